package layout

import (
	"iter"
	"math/bits"

	"wattlease/internal/verify/scenario"
)

// Set holds endpoints, one bit each. The zero value is empty.
type Set []byte

// Add puts e in the set.
func (s *Set) Add(e Endpoint) {
	if short := int(e)/8 + 1 - len(*s); short > 0 {
		*s = append(*s, make([]byte, short)...)
	}
	(*s)[e/8] |= 1 << (e % 8)
}

// Has reports whether e is in the set.
func (s Set) Has(e Endpoint) bool { return int(e)/8 < len(s) && s[e/8]&(1<<(e%8)) != 0 }

// All yields the set's endpoints in order.
func (s Set) All() iter.Seq[Endpoint] {
	return func(yield func(Endpoint) bool) {
		for i, b := range s {
			for ; b != 0; b &= b - 1 {
				if !yield(Endpoint(8*i + bits.TrailingZeros8(b))) {
					return
				}
			}
		}
	}
}

// Where returns the endpoints that keep accepts.
func (l Layout) Where(keep func(Endpoint) bool) Set {
	var s Set
	for e := range Endpoint(l.Endpoints()) {
		if keep(e) {
			s.Add(e)
		}
	}
	return s
}

// Targets writes a set as faults.jsonl has it.
func (l Layout) Targets(m *scenario.Machine, set Set) []string {
	names := []string{}
	var nodes []int
	for e := range set.All() {
		cluster, own := l.ClusterOf(e)
		switch role, n := l.Role(e); role {
		case Root:
			names = append(names, m.FormatTarget(scenario.Target{Kind: scenario.TargetRoot, Cluster: cluster, N: own}))
		case Manager:
			names = append(names, m.FormatTarget(scenario.Target{Kind: scenario.TargetManager, Cluster: cluster, N: own}))
		case Node:
			nodes = append(nodes, n)
		}
	}
	if len(nodes) > 0 {
		names = append(names, m.Hostlist(nodes))
	}
	return names
}
