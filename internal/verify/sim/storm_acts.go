package sim

import (
	"fmt"
	"time"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// act is something that happens to a node in a healthy cluster too.
type act func(s *storm, n *node)

var acts = []act{
	(*storm).shiftDemand, (*storm).shiftDemand, (*storm).swingDemand, (*storm).lowerCap, (*storm).lowerCap, (*storm).anyCap,
	(*storm).setFloor, (*storm).flipFloor, (*storm).move, (*storm).shuttle, (*storm).addOrRemove, (*storm).reshape,
	(*storm).startJob, (*storm).readState, (*storm).copyDisks, (*storm).inspect, (*storm).setRange, (*storm).setFeed,
}

// request asks for a change, and sometimes misses the first answers.
func (s *storm) request(r state.Request) { s.ask(r).deaf = pick(s.world, 0, 0, 0, 1, 2) }

// group draws the node and perhaps some others.
func (s *storm) group(n *node) string {
	names := []string{n.name}
	for range pick(s.world, 0, 0, 1, 3) {
		names = append(names, s.anyNode().name)
	}
	return hostlist.Compress(names)
}

// shiftDemand makes watts flow from the node to all the others, or back.
func (s *storm) shiftDemand(n *node) {
	own, others := lowest, highest
	if n.demand() < n.sheet.Max {
		own, others = highest, pick(s.world, lowest, highest)
	}
	for _, other := range s.world.nodes {
		if other != n && s.chance(0.8) {
			s.setDemand(other, others)
		}
	}
	s.setDemand(n, own)
}

func (s *storm) swingDemand(*node) {
	gap := pick(s.world, 60*time.Millisecond, 700*time.Millisecond)
	for at := time.Duration(0); at < 8*gap; at += gap {
		s.soon(at, s.drawDemands)
	}
}

func (s *storm) lowerCap(*node) {
	floors, limit := s.log.state.Floors(), s.log.state.Cap
	s.request(state.Request{Kind: state.SetCap, Watts: pick(s.world, floors, s.watts(floors, limit), s.watts(floors, limit))})
}

func (s *storm) anyCap(*node) {
	count := power.Watts(len(s.nodes))
	s.request(state.Request{Kind: state.SetCap, Watts: s.watts(count*(lowest-300), count*highest)})
}

func (s *storm) setFloor(n *node) {
	s.request(state.Request{Kind: state.SetFloor, Nodes: s.group(n), Watts: pick(s.world, n.sheet.Min, s.watts(n.sheet.Min, n.sheet.Max))})
}

// repeat does something a few times in quick succession, so that a late answer to
// one time may be taken for another's.
func (s *storm) repeat(do func(odd bool)) {
	var at time.Duration
	for i := range 2 + s.rng.IntN(4) {
		s.soon(at, func() { do(i%2 == 1) })
		at += s.span(0, pick(s.world, 5*time.Millisecond, 100*time.Millisecond, time.Second))
	}
}

func (s *storm) flipFloor(n *node) {
	floors := map[bool]power.Watts{false: rescale(s.watts(lowest, lowest+600), n.sheet.Range), true: n.sheet.Min}
	s.repeat(func(odd bool) { s.request(state.Request{Kind: state.SetFloor, Nodes: n.name, Watts: floors[odd]}) })
}

func (s *storm) anyEnclave() string { return fmt.Sprintf("e%03d", 1+s.rng.IntN(4)) }

func (s *storm) move(n *node) {
	s.request(state.Request{Kind: state.MoveNodes, Nodes: s.group(n), To: s.anyEnclave()})
}

func (s *storm) shuttle(n *node) {
	homes := map[bool]string{false: s.anyEnclave(), true: s.anyEnclave()}
	if saved := s.log.state.Node(n.name); saved != nil {
		homes[true] = saved.Enclave
	}
	s.repeat(func(odd bool) { s.request(state.Request{Kind: state.MoveNodes, Nodes: n.name, To: homes[odd]}) })
}

func (s *storm) setFeed(*node) {
	s.request(state.Request{Kind: state.SetFeed, Watts: pick(s.world, s.log.state.Cap, s.watts(s.log.state.Floors(), 2*s.log.state.Cap))})
}

// setRange registers a range that the node's device may or may not have.
func (s *storm) setRange(n *node) {
	r := pick(s.world, n.sheet.Range, usualRange, pick(s.world, otherRanges...))
	s.request(state.Request{Kind: state.SetHardware, Nodes: s.group(n), Min: pick(s.world, 0, r.Min), Max: pick(s.world, 0, r.Max, r.Max)})
}

// addOrRemove also powers the spare machine up, once it has been added.
func (s *storm) addOrRemove(n *node) {
	n = pick(s.world, n, s.spare())
	s.repeat(func(bool) {
		r := state.Request{Kind: state.RemoveNodes, Nodes: n.name}
		if s.log.state.Node(n.name) == nil {
			r.Kind = state.AddNodes
			if s.chance(0.8) {
				r.Min, r.Max, r.Device = n.sheet.Min, n.sheet.Max, &n.sheet.Device
			}
		} else if n == s.spare() {
			s.powerUp(n)
		}
		s.request(r)
	})
}

func (s *storm) reshape(*node) {
	s.request(pick(s.world,
		state.Request{Kind: state.SplitEnclave, Name: s.anyEnclave(), To: s.anyEnclave()},
		state.Request{Kind: state.MergeEnclaves, Names: []string{s.anyEnclave()}, To: s.anyEnclave()},
		state.Request{Kind: state.EndEnclave, Name: s.anyEnclave()}))
}

func (s *storm) startJob(n *node) {
	name := fmt.Sprint("job", len(s.requests))
	s.request(state.Request{Kind: state.StartJob, Name: name, Nodes: s.group(n), Priority: pick(s.world, power.High, power.Normal, power.Low)})
	s.soon(s.duration(), func() { s.request(state.Request{Kind: state.EndJob, Name: name}) })
}

func (s *storm) readState(*node) {
	s.repeat(func(bool) {
		for _, r := range s.roots {
			s.read(r)
		}
	})
}

// inspect has the leader gather what operators see, whatever state it is in.
func (s *storm) inspect(*node) {
	s.repeat(func(bool) {
		r := s.leader()
		r.do(func() {
			r.root.Inspect(r.now())
			r.root.View(r.now())
			r.root.Readings(s.anyEnclave())
		})
	})
}

// copyDisks keeps what a root may come back with later.
func (s *storm) copyDisks(*node) {
	for _, r := range s.roots {
		r.oldDisk = r.disk
	}
}
