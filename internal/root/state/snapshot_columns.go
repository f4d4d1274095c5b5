package state

import (
	"errors"
	"iter"
	"net/netip"
	"slices"

	"wattlease/internal/base/datasheet"
)

// columns are the members in a snapshot of format 4, by enclave and in order of joining. Neighbours are alike in all but
// their names, addresses and machines, so the rest is stored once for each run of them.
type columns struct {
	Likes   []storedNode // what each run has in common
	Lengths []int        // of those runs

	Names   []string
	Numbers []uint32
	Addrs   []netip.AddrPort
	IDs     []uint64 // of their Hardware
	Keys    []uint32

	Jobs []jobRun
}

// jobRun is some neighbours that have the same jobs.
type jobRun struct {
	_      struct{} `cbor:",toarray"`
	Length int
	Jobs   []int // places in image.Jobs, the oldest job first
}

var errColumns = errors.New("the snapshot's lists of nodes do not agree")

// members yields them in the order of a snapshot.
func (s *State) members(yield func(*Node) bool) {
	for _, e := range s.Enclaves {
		for _, n := range e.Members {
			if !yield(n) {
				return
			}
		}
	}
}

// likeness returns the node less what is its own. Its Hardware is the other's if both have reported the same sheet.
func (n *Node) likeness(other *Node) Node {
	like := *n
	like.Name, like.place, like.Number, like.Addr, like.Key = "", 0, 0, netip.AddrPort{}, 0
	like.seat, like.Circuit = nil, nil
	if other.Sheet != nil && *other.Sheet == *n.Sheet {
		like.Sheet = other.Sheet
	}
	if other.Hardware != nil && n.Hardware != nil && other.Hardware.Sheet == n.Hardware.Sheet {
		like.Hardware = other.Hardware
	}
	return like
}

func (s *State) storeColumns() *columns {
	count := 0
	for _, e := range s.Enclaves {
		count += len(e.Members)
	}
	c := &columns{
		Names: make([]string, count), Numbers: make([]uint32, count), Addrs: make([]netip.AddrPort, count),
		IDs: make([]uint64, count), Keys: make([]uint32, count),
	}
	i, last := 0, new(Node)
	for n := range s.members {
		if like := n.likeness(last); like != *last {
			last = new(like)
			c.Likes, c.Lengths = append(c.Likes, storedNode{Node: last}), append(c.Lengths, 0)
		}
		c.Lengths[len(c.Lengths)-1]++
		c.Names[i], c.Numbers[i], c.Addrs[i], c.Keys[i] = n.Name, n.Number, n.Addr, n.Key
		if n.Hardware != nil {
			c.IDs[i] = n.Hardware.ID
		}
		i++
	}
	return c
}

// members returns the image's members. They lie in one array, in the order in which rosters and reads visit them.
func (img *image) members() ([]Node, error) {
	c := img.Columns
	if c == nil {
		return img.nodes(img.Nodes)
	}
	likes, err := img.nodes(c.Likes)
	count := len(c.Names)
	if err != nil || len(c.Lengths) != len(likes) || slices.ContainsFunc([]int{len(c.Numbers), len(c.Addrs), len(c.IDs), len(c.Keys)}, func(n int) bool { return n != count }) {
		return nil, errors.Join(errColumns, err)
	}
	nodes := make([]Node, 0, count)
	for run, like := range likes {
		for range min(c.Lengths[run], count-len(nodes)) {
			n, i := like, len(nodes)
			n.Name, n.Number, n.Addr, n.Key = c.Names[i], c.Numbers[i], c.Addrs[i], c.Keys[i]
			if like.Hardware != nil {
				n.Hardware = &datasheet.Hardware{ID: c.IDs[i], Sheet: like.Hardware.Sheet}
			}
			nodes = append(nodes, n)
		}
	}
	if len(nodes) != count {
		return nil, errColumns
	}
	return nodes, nil
}

func storeJobRuns(members iter.Seq[*Node], places map[string]int) (runs []jobRun) {
	var last *Node
	for n := range members {
		if last == nil || n.Job() != last.Job() || !slices.Equal(n.Sharing(), last.Sharing()) {
			var run jobRun
			for _, j := range n.seat.Jobs() {
				run.Jobs = append(run.Jobs, places[j.Name])
			}
			last, runs = n, append(runs, run)
		}
		runs[len(runs)-1].Length++
	}
	return runs
}

// restoreJobRuns is called once the image's nodes and jobs are in the state.
func (s *State) restoreJobRuns(img *image) error {
	rest := s.ordered
	for _, run := range img.Columns.Jobs {
		jobs, found := s.jobsAt(img, run.Jobs)
		if !found || run.Length < 0 || run.Length > len(rest) {
			return errColumns
		}
		for _, n := range rest[:run.Length] {
			s.editJobs().Restore(n.seat, jobs)
		}
		rest = rest[run.Length:]
	}
	return nil
}
