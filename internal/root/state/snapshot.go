package state

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// Format is the version of snapshots and log entries that this code writes.
const Format = 1

// image is a State as it is stored. It shares nothing that Apply changes.
type image struct {
	Format   int
	Machine  Machine
	Enclaves []Enclave
	Nodes    []storedNode  // by enclave, in order of joining
	Departed []storedFloor `cbor:",omitempty"`
	Jobs     []Job
	Pending  []Pending
	History  []Change
	Denials  []Change
	Notices  []notice
	Accounts []Account
}

// storedNodeSize is ample for an encoded node and its part of the rest.
const storedNodeSize = 512

type storedFloor struct {
	Node  string
	Floor power.Watts
}

type storedNode struct {
	Node
	JobName string `cbor:",omitempty"`
	Sharing []int  `cbor:",omitempty"` // places in image.Jobs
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

// Snapshot captures the state. The function that it returns encodes the capture,
// and may run on another goroutine.
func (s *State) Snapshot() func() []byte {
	img := image{
		Format: Format, Machine: s.Machine, Nodes: make([]storedNode, 0, len(s.nodes)),
		Pending: slices.Clone(s.Pending), Accounts: s.Accounts,
		History: s.History, Denials: s.Denials, Notices: s.notices, // only ever appended to
	}
	for _, e := range s.Enclaves {
		img.Enclaves = append(img.Enclaves, *e)
		for _, n := range e.Members {
			stored := storedNode{Node: *n}
			if n.Job != nil {
				stored.JobName = n.Job.Name
			}
			img.Nodes = append(img.Nodes, stored)
		}
	}
	for _, name := range s.Departed() {
		img.Departed = append(img.Departed, storedFloor{name, s.departed[name]})
	}
	for _, j := range s.jobs {
		img.Jobs = append(img.Jobs, *j)
	}
	return func() []byte {
		slices.SortFunc(img.Jobs, func(a, b Job) int { return cmp.Compare(a.Name, b.Name) })
		img.storeSharing()
		// Growing a buffer this large would hold up the whole process, for as long
		// as the other roots wait before they elect a new leader.
		buffer := bytes.NewBuffer(make([]byte, 0, len(img.Nodes)*storedNodeSize))
		return must(buffer, cbor.MarshalToBuffer(img, buffer)).Bytes()
	}
}

// Restore reads a snapshot.
func Restore(data []byte) (*State, error) {
	var img image
	if err := decoder.Unmarshal(data, &img); err != nil {
		return nil, fmt.Errorf("not a snapshot of wattlease: %w", err)
	}
	if img.Format != Format {
		return nil, fmt.Errorf("the snapshot has format %d, and this version reads format %d", img.Format, Format)
	}
	s := New()
	s.Machine, s.Pending, s.Accounts = img.Machine, img.Pending, img.Accounts
	s.Device = cmp.Or(s.Device, datasheet.Ideal)
	s.History, s.Denials, s.notices = img.History, img.Denials, img.Notices
	for _, c := range s.History {
		s.index(c.Request.ID, c.Result)
	}
	for _, n := range s.notices {
		s.index(n.ID, n.Result)
	}
	for _, e := range img.Enclaves {
		s.Enclaves = append(s.Enclaves, &e)
	}
	for _, d := range img.Departed {
		s.setDeparted(d.Node, d.Floor)
	}
	for _, j := range img.Jobs {
		s.jobs[j.Name] = &j
	}
	for _, stored := range img.Nodes {
		if err := s.restoreNode(stored.Node); err != nil {
			return nil, err
		}
	}
	return s, s.restoreJobs(&img)
}

func (s *State) restoreNode(n Node) error {
	e, target := s.Enclave(n.Enclave), s.Enclave(n.Target)
	if e == nil || target == nil && n.Target != "" {
		return fmt.Errorf("the snapshot lacks an enclave of node %q", n.Name)
	}
	n.Sheet = cmp.Or(n.Sheet, s.defaultSheet())
	s.nodes[n.Name], e.Members = &n, append(e.Members, &n)
	if target != nil {
		target.Size++
	}
	s.reserved += n.Reserved
	s.needed += n.need()
	if n.Floor > n.Reserved {
		s.raising = append(s.raising, &n)
	}
	return nil
}
