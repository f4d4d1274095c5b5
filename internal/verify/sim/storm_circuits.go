package sim

import (
	"fmt"
	"slices"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// Wired reports whether a seed has circuits. The others draw nothing for them.
func Wired(seed uint64) bool { return seed%5 < 2 }

// circuitNames is how many names operators choose from. It is few, so that a name soon
// means another circuit than it did.
const circuitNames = 12

var circuitActs = []act{
	(*storm).lowerLimit, (*storm).lowerLimit, (*storm).lowerLimit, (*storm).anyLimit, (*storm).flipLimit, (*storm).shiftWithin,
	(*storm).addCircuit, (*storm).removeCircuit, (*storm).recycleCircuit, (*storm).importLimits, (*storm).importAnew,
	(*storm).fillWithFloor, (*storm).confirmCircuits,
}

// mixInCircuits has about half of a seed's acts change circuits, and aims faults at their lowerings.
func (s *storm) mixInCircuits() {
	acts := some(s.world, circuitActs)
	s.acts = slices.Concat(s.acts, slices.Repeat(acts, 1+len(s.acts)/len(acts)))
	s.faults = slices.Concat(s.faults, slices.Repeat([]fault{(*storm).strikeLowering}, pick(s.world, 0, 1, 1+len(s.faults)/2)))
}

// circuitAround draws one of the saved circuits that a node lies in, or else any, or else nil.
func (s *storm) circuitAround(n *node) *state.Circuit {
	circuits := slices.Collect(s.log.state.CircuitOf(n.name).Outward())
	if len(circuits) == 0 {
		circuits = s.log.state.Circuits
	}
	if len(circuits) == 0 {
		return nil
	}
	return pick(s.world, circuits...)
}

// onCircuit does something to a circuit around the node. If there is none, it asks for one.
func (s *storm) onCircuit(n *node, do func(c *state.Circuit)) {
	if c := s.circuitAround(n); c != nil {
		do(c)
	} else {
		s.addCircuit(n)
	}
}

func (s *storm) setLimit(c *state.Circuit, limit power.Watts) {
	s.request(state.Request{Kind: state.SetLimit, Name: c.Name, Watts: limit})
}

// bindingLimit draws a limit that is under what a circuit's nodes may have now.
func (s *storm) bindingLimit(c *state.Circuit) power.Watts {
	between := s.watts(c.Floors(), min(c.Limit, c.Floors()+c.Held()))
	return pick(s.world, c.Floors(), between, between)
}

func (s *storm) lowerLimit(n *node) {
	s.onCircuit(n, func(c *state.Circuit) { s.setLimit(c, s.bindingLimit(c)) })
}

func (s *storm) anyLimit(n *node) {
	s.onCircuit(n, func(c *state.Circuit) {
		s.setLimit(c, power.Watts(c.Size)*pick(s.world, s.watts(lowest-300, highest), 2*highest))
	})
}

func (s *storm) flipLimit(n *node) {
	s.onCircuit(n, func(c *state.Circuit) {
		limits := map[bool]power.Watts{false: s.bindingLimit(c), true: c.Limit}
		s.repeat(func(odd bool) { s.setLimit(c, limits[odd]) })
	})
}

// shiftWithin makes watts flow to the node from the others of one circuit, or back.
func (s *storm) shiftWithin(n *node) {
	s.onCircuit(n, func(c *state.Circuit) {
		own, others := lowest, highest
		if n.demand() < n.sheet.Max {
			own, others = highest, lowest
		}
		for _, other := range s.world.nodes {
			if slices.Contains(slices.Collect(s.log.state.CircuitOf(other.name).Outward()), c) {
				s.setDemand(other, others)
			}
		}
		s.setDemand(n, own)
	})
}

// addCircuit asks for a circuit on the node alone, on all nodes, or on a few. Those may partly
// overlap another circuit, and are then refused.
func (s *storm) addCircuit(n *node) {
	all, few := s.rng.Perm(len(s.nodes)-1), []int{n.number, s.anyNode().number, s.anyNode().number}
	slices.Sort(few)
	c := s.drawCircuit(&s.layout, fmt.Sprint("c", 1+s.rng.IntN(circuitNames)), pick(s.world, []int{n.number}, all, slices.Compact(few)))
	s.request(state.Request{Kind: state.AddCircuit, Name: c.Name, Nodes: c.Nodes, Watts: c.Limit})
}

func (s *storm) removeCircuit(n *node) {
	s.onCircuit(n, func(c *state.Circuit) { s.request(state.Request{Kind: state.RemoveCircuit, Name: c.Name}) })
}

// recycleCircuit removes a circuit and adds it again, so that a late lease for the old one may
// be taken for the new one's.
func (s *storm) recycleCircuit(n *node) {
	s.onCircuit(n, func(c *state.Circuit) {
		requests := map[bool]state.Request{
			false: {Kind: state.RemoveCircuit, Name: c.Name},
			true:  {Kind: state.AddCircuit, Name: c.Name, Nodes: c.Nodes, Watts: s.bindingLimit(c)},
		}
		s.repeat(func(odd bool) { s.request(requests[odd]) })
	})
}

// importLimits lowers some circuits and raises others, as one change.
func (s *storm) importLimits(n *node) {
	s.onCircuit(n, func(*state.Circuit) {
		r := state.Request{Kind: state.ImportCircuits, Prune: s.chance(0.3)}
		for _, c := range some(s.world, s.log.state.Circuits) {
			r.Circuits = append(r.Circuits, state.ListedCircuit{Name: c.Name, Nodes: c.Nodes, Limit: pick(s.world, c.Limit, s.bindingLimit(c), power.Watts(c.Size)*highest)})
		}
		s.request(r)
	})
}

// importAnew gives the circuits' names to other nodes, perhaps the spare machine's too.
func (s *storm) importAnew(*node) {
	count := len(s.nodes) - 1
	if s.log.state.Node(s.layout.nodes[count]) != nil {
		count++
	}
	s.request(state.Request{Kind: state.ImportCircuits, Circuits: s.drawWiring(&s.layout, count), Prune: s.chance(0.8)})
}

// fillWithFloor asks for a floor that takes all of a circuit's headroom, or a watt more.
func (s *storm) fillWithFloor(n *node) {
	s.onCircuit(n, func(c *state.Circuit) {
		floor := n.setting.Floor + s.log.state.CircuitHeadroom(c) + pick[power.Watts](s.world, 0, 0, 1)
		s.request(state.Request{Kind: state.SetFloor, Nodes: n.name, Watts: min(floor, n.sheet.Max)})
	})
}

func (s *storm) confirmCircuits(*node) { s.request(state.Request{Kind: state.ConfirmCircuits}) }

// strikeLowering has a takeover, a move or an election meet a circuit's lowering or its addition:
// just before that is asked for, while it is saved, or while it is being enforced.
func (s *storm) strikeLowering(n *node) {
	const lead = 400 * time.Millisecond // time for the roots to notice a death
	lower := pick(s.world, (*storm).lowerLimit, (*storm).lowerLimit, (*storm).lowerLimit, (*storm).addCircuit, (*storm).importAnew)
	s.soon(lead, func() { lower(s, n) })
	for range pick(s.world, 1, 1, 2, 3) {
		strike := pick(s.world,
			(*storm).crashManager, (*storm).deposeManager, (*storm).move, (*storm).shuttle, (*storm).reshape, (*storm).loseCuts,
			(*storm).deposeLeader, (*storm).crashLeader, (*storm).withholdWiring)
		at := pick(s.world, s.span(0, lead), lead+s.span(0, 20*s.latency), lead+s.span(0, 2500*time.Millisecond))
		s.soon(at, func() { strike(s, pick(s.world, n, n, s.anyNode())) })
	}
}

func (s *storm) crashLeader(*node) { s.takeDown(s.leader().self(), s.duration()) }

// withholdWiring keeps from a manager either which nodes a part has, or what it may have.
func (s *storm) withholdWiring(n *node) {
	m, p := pick[wire.Message](s.world, &wire.Roster{}, &wire.Offer{}), s.managerFor(n)
	s.block(s.duration(), traffic(nil, p, m.Route().Kind), fmt.Sprintf("no %s reaches %s", kindName(m), p))
}

// lowerAround leaves some headroom under the cap or, in a wired seed, under a circuit of the
// node's. That may be a new one, around all nodes.
func (s *storm) lowerAround(n *node, headroom power.Watts) {
	saved := s.log.state
	r := state.Request{Kind: state.SetCap, Watts: saved.Floors() + headroom}
	if c := s.circuitAround(n); c != nil && s.chance(0.7) {
		r = state.Request{Kind: state.SetLimit, Name: c.Name, Watts: c.Floors() + headroom}
	} else if s.wired {
		r.Kind, r.Name, r.Nodes = state.AddCircuit, "besieged", s.genesis.Nodes
	}
	s.request(r)
}
