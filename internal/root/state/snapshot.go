package state

import (
	"fmt"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/billing"
)

// image is a State as it is stored.
type image struct {
	Format        Format
	Machine       storedMachine
	Enclaves      []Enclave
	Sheets        []datasheet.Sheet      // each once
	Nodes         []storedNode           // by enclave, in order of joining; before format 4
	Columns       *columns               `cbor:",omitempty"` // the same, from format 4 on
	Off           []storedNode           `cbor:",omitempty"` // by name
	Strays        []Stray                `cbor:",omitempty"` // by name
	UnlimitedIfOn map[string]power.Watts `cbor:",omitempty" format:"7"`
	Departed      []storedFloor          `cbor:",omitempty"` // only in format 1
	Gaps          []Gap                  `cbor:",omitempty"`
	Wiring        storedWiring           `cbor:",omitempty"`
	Keys          []storedKey            `cbor:",omitempty"` // by name
	Jobs          []Job
	Pending       []Pending
	History       []*Change
	Denials       []*Change
	Events        []*Change `cbor:",omitempty"`
	Notices       []notice
	Readings      []notice `cbor:",omitempty"`
	Fitted        []uint64 `cbor:",omitempty"` // of the unmet readings, up to the last that has one
	Accounts      []Account
	Endings       Endings       `cbor:",omitempty" format:"6"`
	Bills         billing.Image `cbor:",omitzero"`
}

// section copies one feature's part of the state to its fields of an image, and back. A single value needs
// no section, since all of Machine is stored.
type section struct {
	store   func(*State, *image)
	restore func(*State, *image) error
}

// sections are in the order in which they depend on each other.
var sections = []section{
	{(*State).storeMachine, (*State).restoreMachine},
	historySection,
	nodeSection,
	hallSection,
	wiringSection,
	jobSection,
}

// Names and reasons are stored as given, so the decoder takes any bytes as text.
var decoder = must(cbor.DecOptions{MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode())

// The encoder sorts the keys of maps, so that equal states give equal bytes.
var encoder = must(cbor.EncOptions{Sort: cbor.SortBytewiseLexical}.UserBufferEncMode())

func encode(v any) []byte { return must(encoder.Marshal(v)) }

// must is for calls that fail only if this package's types or options are wrong.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// roomNeeded returns a little more than the image's encoded size.
func (img *image) roomNeeded() int {
	const changeSize, jobSize, noticeSize = 200, 80, 48 // without their texts
	const columnsSize = 56                              // of a node with a usual name
	room := (len(img.Nodes) + len(img.Off) + len(img.Strays) + len(img.Keys) + len(img.UnlimitedIfOn)) * storedNodeSize
	for _, n := range img.Nodes {
		room += len(n.Name) - wire.MaxName + len(n.Version) + len(n.JobName) + 3*len(n.Sharing)
	}
	if c := img.Columns; c != nil {
		room += len(c.Likes)*storedNodeSize + len(c.Names)*columnsSize
	}
	for _, j := range img.Jobs {
		room += jobSize + len(j.Name) + len(j.Title) + j.Owner.TextSize()
	}
	for _, c := range slices.Concat(img.History, img.Denials, img.Events) {
		room += changeSize + c.textSize()
	}
	for _, n := range img.Notices {
		room += noticeSize + len(n.Ended) + n.Result.textSize()
	}
	return room + img.Wiring.roomNeeded()
}

// Restore reads a snapshot.
func Restore(data []byte) (*State, error) {
	var img image
	if err := decoder.Unmarshal(data, &img); err != nil {
		return nil, fmt.Errorf("not a snapshot of wattlease: %w", err)
	}
	if img.Format < Format1 || img.Format > Newest {
		return nil, fmt.Errorf("the snapshot has format %d, and this version reads formats 1 to %d", img.Format, Newest)
	}
	s := New()
	s.format = img.Format
	for _, section := range sections {
		if err := section.restore(s, &img); err != nil {
			return nil, err
		}
	}
	runs, err := unpackRuns(img.Bills.Packed)
	if err != nil {
		return nil, err
	}
	s.book.Load(billing.Image{Head: img.Bills.Head, Runs: append(img.Bills.Runs, runs...)})
	s.head = headOf(s.book)
	s.followBounds(s.Circuits)
	return s, nil
}

func (s *State) storeMachine(img *image) {
	img.Machine.store(s.Machine)
	img.Pending, img.Accounts, img.Gaps = s.Pending, s.Accounts, s.Gaps
	img.Endings = s.Endings
	img.storeFitted()
}

func (s *State) restoreMachine(img *image) error {
	err := img.restoreFitted()
	s.Machine, s.Pending, s.Accounts, s.Gaps = img.Machine.restore(), img.Pending, img.Accounts, img.Gaps
	s.Endings = img.Endings
	return err
}
