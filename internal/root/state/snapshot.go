package state

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/wire"
)

// Format is the version of snapshots and log entries that this code writes. It also reads formats 1 and 2.
const Format = 3

// image is a State as it is stored.
type image struct {
	Format   int
	Machine  Machine
	Enclaves []Enclave
	Sheets   []datasheet.Sheet // each once
	Nodes    []storedNode      // by enclave, in order of joining
	Off      []storedNode      `cbor:",omitempty"` // by name
	Strays   []Stray           `cbor:",omitempty"` // by name
	Departed []storedFloor     `cbor:",omitempty"` // only in format 1
	Gaps     []Gap             `cbor:",omitempty"`
	Wiring   storedWiring      `cbor:",omitempty"`
	Keys     []storedKey       `cbor:",omitempty"` // by name
	Jobs     []Job
	Pending  []Pending
	History  []*Change
	Denials  []*Change
	Events   []*Change `cbor:",omitempty"`
	Notices  []notice
	Readings []notice `cbor:",omitempty"`
	Fitted   []uint64 `cbor:",omitempty"` // of the unmet readings, up to the last that has one
	Accounts []Account
}

// storedNodeSize is ample for an encoded node and its part of the rest, if its name is the longest.
const storedNodeSize = 320

type storedNode struct {
	*Node
	SheetAt    int    `cbor:",omitempty"` // its place in image.Sheets
	ReportedAt int    `cbor:",omitempty"` // that of its Hardware's
	ID         uint64 `cbor:",omitempty"` // of its Hardware; 0 if it has none
	JobName    string `cbor:",omitempty"`
	Sharing    []int  `cbor:",omitempty"` // places in image.Jobs
}

// Names and reasons are stored as given, so the decoder takes any bytes as text.
var decoder = must(cbor.DecOptions{MaxArrayElements: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode())

func encode(v any) []byte { return must(cbor.Marshal(v)) }

// must is for calls that fail only if this package's types or options are wrong.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Snapshot encodes the state. That takes too long for a root's loop.
func (s *State) Snapshot() []byte {
	img := image{
		Format: Format, Machine: s.Machine, Nodes: make([]storedNode, 0, len(s.nodes)),
		Jobs:    make([]Job, 0, len(s.jobs)),
		Pending: s.Pending, Accounts: s.Accounts, Strays: s.storedStrays(), Gaps: s.Gaps, Wiring: s.storeWiring(), Keys: s.storeKeys(),
		History: s.History, Denials: s.Denials, Events: s.Events, Notices: s.notices, Readings: s.readings,
	}
	for _, e := range s.Enclaves {
		img.Enclaves = append(img.Enclaves, *e)
		for _, n := range e.Members {
			stored := storedNode{Node: n}
			if n.Job != nil {
				stored.JobName = n.Job.Name
			}
			img.Nodes = append(img.Nodes, stored)
		}
	}
	for _, n := range s.off {
		img.Off = append(img.Off, storedNode{Node: n})
	}
	for _, j := range s.jobs {
		img.Jobs = append(img.Jobs, *j)
	}
	slices.SortFunc(img.Jobs, func(a, b Job) int { return cmp.Compare(a.Name, b.Name) })
	slices.SortFunc(img.Off, func(a, b storedNode) int { return cmp.Compare(a.Name, b.Name) })
	slices.SortStableFunc(img.Strays, func(a, b Stray) int { return cmp.Compare(a.Node, b.Node) })
	img.storeSheets()
	img.storeSharing()
	img.storeFitted()
	// Growing a buffer this large would hold up the whole process, for as long
	// as the other roots wait before they elect a new leader.
	buffer := bytes.NewBuffer(make([]byte, 0, img.roomNeeded()))
	return must(buffer, cbor.MarshalToBuffer(img, buffer)).Bytes()
}

// roomNeeded returns a little more than the image's encoded size.
func (img *image) roomNeeded() int {
	const changeSize, jobSize, noticeSize = 200, 80, 48 // without their texts
	room := (len(img.Nodes) + len(img.Off) + len(img.Strays) + len(img.Keys)) * storedNodeSize
	for _, n := range img.Nodes {
		room += len(n.Name) - wire.MaxName + len(n.Version) + len(n.JobName) + 3*len(n.Sharing)
	}
	for _, j := range img.Jobs {
		room += jobSize + len(j.Name) + len(j.Title) + j.Owner.textSize()
	}
	for _, c := range slices.Concat(img.History, img.Denials, img.Events) {
		room += changeSize + c.textSize()
	}
	for _, n := range img.Notices {
		room += noticeSize + len(n.Ended) + n.Result.textSize()
	}
	return room + img.Wiring.roomNeeded()
}

// storeSheets stores each data sheet once, as thousands of nodes have the same.
func (img *image) storeSheets() {
	img.Sheets = nil
	places := map[datasheet.Sheet]int{}
	place := func(sheet datasheet.Sheet) int {
		if _, seen := places[sheet]; !seen {
			places[sheet], img.Sheets = len(img.Sheets), append(img.Sheets, sheet)
		}
		return places[sheet]
	}
	for _, nodes := range [][]storedNode{img.Nodes, img.Off} {
		for i := range nodes {
			n := &nodes[i]
			n.SheetAt = place(*n.Sheet)
			if n.Hardware != nil {
				n.ReportedAt, n.ID = place(n.Hardware.Sheet), n.Hardware.ID
			}
		}
	}
}

// node undoes storeSheets for one node.
func (img *image) node(stored *storedNode) (*Node, error) {
	n := *stored.Node
	if min(stored.SheetAt, stored.ReportedAt) < 0 || max(stored.SheetAt, stored.ReportedAt) >= len(img.Sheets) {
		return nil, fmt.Errorf("the snapshot lacks a data sheet of node %q", n.Name)
	}
	n.Sheet = &img.Sheets[stored.SheetAt]
	if stored.ID != 0 {
		n.Hardware = &datasheet.Hardware{ID: stored.ID, Sheet: img.Sheets[stored.ReportedAt]}
	}
	return &n, nil
}

// Restore reads a snapshot.
func Restore(data []byte) (*State, error) {
	var img image
	if err := decoder.Unmarshal(data, &img); err != nil {
		return nil, fmt.Errorf("not a snapshot of wattlease: %w", err)
	}
	if img.Format < 1 || img.Format > Format {
		return nil, fmt.Errorf("the snapshot has format %d, and this version reads formats 1 to %d", img.Format, Format)
	}
	if slices.Contains(slices.Concat(img.History, img.Denials, img.Events), nil) {
		return nil, errors.New("the snapshot's history has an empty entry")
	}
	if slices.ContainsFunc(slices.Concat(img.Nodes, img.Off), func(n storedNode) bool { return n.Node == nil }) {
		return nil, errors.New("the snapshot has an empty node")
	}
	if err := img.restoreFitted(); err != nil {
		return nil, err
	}
	s := New()
	s.Machine, s.Pending, s.Accounts, s.Gaps = img.Machine, img.Pending, img.Accounts, img.Gaps
	s.History, s.Denials, s.Events, s.notices = img.History, img.Denials, img.Events, img.Notices
	for _, c := range s.History {
		s.index(c.Request.ID, c.Result)
		s.historyText += c.textSize()
	}
	s.readings = img.Readings
	for _, n := range slices.Concat(s.notices, s.readings) {
		s.index(n.ID, n.Result)
	}
	for _, e := range img.Enclaves {
		s.Enclaves = append(s.Enclaves, &e)
	}
	for _, j := range img.Jobs {
		s.putJob(&j)
	}
	if img.Format == 1 {
		s.migrate(&img)
	}
	if err := s.restoreNodes(&img); err != nil {
		return nil, err
	}
	s.restoreKeys(img.Keys)
	for _, stray := range img.Strays {
		s.addStray(stray)
	}
	err := errors.Join(s.restoreWiring(img.Wiring), s.restoreJobs(&img))
	s.jobChanges = JobChanges{}
	return s, err
}

func (s *State) restoreNodes(img *image) error {
	for i := range img.Off {
		n, err := img.node(&img.Off[i])
		if err != nil {
			return err
		}
		s.off[n.Name] = n
	}
	for i := range img.Nodes {
		n, err := img.node(&img.Nodes[i])
		if err != nil {
			return err
		}
		e, target := s.Enclave(n.Enclave), s.Enclave(n.Target)
		if e == nil || target == nil && n.Target != "" {
			return fmt.Errorf("the snapshot lacks an enclave of node %q", n.Name)
		}
		s.addMember(n)
		e.Members = append(e.Members, n)
		if target != nil {
			target.Size++
		}
		s.count(n)
		s.noteMismatch(n)
		s.setOverdraw(n, n.Overdraw)
	}
	return nil
}
