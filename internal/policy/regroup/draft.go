package regroup

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// draft is the machine as it will be after the moves planned so far.
type draft struct {
	machine  Machine
	enclaves []*Enclave
	byName   map[string]*Enclave
	known    int // enclaves[:known] are the machine's; the rest are new
	movedTo  map[string]*Enclave
	moves    []Move
}

func newDraft(machine Machine) *draft {
	listed := slices.Clone(machine.Enclaves())
	d := &draft{
		machine: machine,
		byName:  make(map[string]*Enclave, len(listed)),
		known:   len(listed),
		movedTo: map[string]*Enclave{},
	}
	for i := range listed {
		d.add(&listed[i])
	}
	return d
}

func (d *draft) add(e *Enclave) {
	d.enclaves = append(d.enclaves, e)
	d.byName[e.Name] = e
}

func (d *draft) full() bool { return len(d.movedTo) >= batchNodes }

// create names a new enclave after the highest-numbered one.
func (d *draft) create() *Enclave {
	highest := uint64(0)
	for _, e := range d.enclaves {
		if n, err := strconv.ParseUint(strings.TrimPrefix(e.Name, "e"), 10, 63); err == nil {
			highest = max(highest, n)
		}
	}
	e := &Enclave{Name: fmt.Sprintf("e%03d", highest+1)}
	d.add(e)
	return e
}

func (d *draft) enclaveOf(node string) *Enclave {
	if e, moved := d.movedTo[node]; moved {
		return e
	}
	return d.byName[d.machine.EnclaveOf(node)]
}

func (d *draft) members(e *Enclave) []string {
	var candidates []string
	if slices.Contains(d.enclaves[:d.known], e) {
		candidates = slices.Clone(d.machine.Members(e.Name))
	}
	for _, move := range d.moves {
		if move.To == e.Name {
			candidates = append(candidates, move.Nodes...)
		}
	}
	slices.Sort(candidates)
	return slices.DeleteFunc(slices.Compact(candidates), func(node string) bool { return d.enclaveOf(node) != e })
}

func (d *draft) move(nodes []string, to *Enclave) {
	for _, node := range nodes {
		d.enclaveOf(node).Size--
		d.movedTo[node] = to
	}
	to.Size += len(nodes)
	d.moves = append(d.moves, Move{Nodes: nodes, To: to.Name})
}

// smallest returns the smallest enclave that may be touched and that suits, or nil.
func (d *draft) smallest(suits func(*Enclave) bool) *Enclave {
	var best *Enclave
	for _, e := range d.enclaves {
		available, smaller := e.Size > 0 && !e.Busy, best == nil || e.Size < best.Size
		if available && smaller && suits(e) {
			best = e
		}
	}
	return best
}

// merge ends an enclave by moving all of it into the smallest one that has
// room and is not spared. It reports whether there was one.
func (d *draft) merge(ending *Enclave, spared []*Enclave) bool {
	into := d.smallest(func(e *Enclave) bool {
		return e != ending && e.Size+ending.Size <= MaxSize && !slices.Contains(spared, e)
	})
	if into != nil {
		d.move(d.members(ending), into)
	}
	return into != nil
}

// groupBy sorts nodes into groups, largest first and otherwise in order of first appearance.
func groupBy[K comparable](nodes []string, keyOf func(string) K) []group[K] {
	var groups []group[K]
	index := map[K]int{}
	for _, node := range nodes {
		key := keyOf(node)
		i, seen := index[key]
		if !seen {
			i = len(groups)
			index[key] = i
			groups = append(groups, group[K]{key: key})
		}
		groups[i].nodes = append(groups[i].nodes, node)
	}
	slices.SortStableFunc(groups, func(a, b group[K]) int { return len(b.nodes) - len(a.nodes) })
	return groups
}

type group[K comparable] struct {
	key   K
	nodes []string
}
