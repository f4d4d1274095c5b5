package sim

import (
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/root/state"
)

// FirstUncappedSeed and the seeds after it, up to FirstPartSeed, begin with every guard enforcing. Machines then lose their
// limits, and are taken through the requests that might make the roots forget that.
const FirstUncappedSeed = 460_000_000_000

func (s *storm) drawUncapped() {
	for _, n := range s.world.nodes {
		n.mode = datasheet.Enforce
	}
	s.faults = append(s.faults, (*storm).cycleUncapped, (*storm).cycleUncapped, (*storm).cycleUncapped)
}

// cycleUncapped has a guard go back to watching. Its machine is then powered down, and comes back before its agent does.
func (s *storm) cycleUncapped(n *node) {
	s.rearranged = true
	restart := n.down()
	n.mode = datasheet.Watch
	restart()
	steps := []func(){func() { s.powerDown(n) }, nil, nil, nil, nil, nil, nil} // `node off` is refused until it has been silent for a while
	for _, kind := range pick(s.world,
		[]state.Kind{state.NodesOff, state.NodesOn},
		[]state.Kind{state.NodesOff, state.RemoveNodes, state.AddNodes},
		[]state.Kind{state.RemoveNodes, state.NodesOff, state.AddNodes},
	) {
		steps = append(steps, func() { s.request(state.Request{Kind: kind, Nodes: n.name}) }, nil)
	}
	steps = append(steps, func() {
		s.lasting(s.duration(), n.down())
		s.powerUp(n)
	})
	for i, step := range steps {
		if step != nil {
			s.soon(time.Duration(i+1)*time.Second, step)
		}
	}
	s.lasting(forGood, func() { s.powerUp(n) })
}
