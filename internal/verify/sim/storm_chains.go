package sim

import (
	"slices"
	"time"

	"wattlease/internal/protocol/wire"
)

// moment recognises a message that marks a dangerous instant for a node.
type moment struct {
	name string
	is   func(n *node, m wire.Message) bool
}

var moments = []moment{
	{"a cut is sent", isCut},
	{"a raise is sent", func(n *node, m wire.Message) bool {
		g, ok := m.(*wire.Grant)
		return ok && g.Node == n.name && g.Floor+g.Headroom > n.limit()
	}},
	{"a new floor is sent", func(n *node, m wire.Message) bool {
		g, ok := m.(*wire.Grant)
		return ok && g.Node == n.name && g.Floor != n.setting.Floor
	}},
	{"a grant is acknowledged", func(n *node, m wire.Message) bool {
		r, ok := m.(*wire.Report)
		return ok && r.Node == n.name && !r.Renew
	}},
	{"a node is called", func(_ *node, m wire.Message) bool {
		_, ok := m.(*wire.Call)
		return ok
	}},
	{"a node makes its claim", func(_ *node, m wire.Message) bool {
		r, ok := m.(*wire.Report)
		return ok && r.Acked == 0
	}},
	{"a takeover begins", func(_ *node, m wire.Message) bool {
		o, ok := m.(*wire.Offer)
		return ok && o.Confirmed.Number == 0
	}},
	{"an enclave's or a part's offer falls", func(_ *node, m wire.Message) bool {
		o, ok := m.(*wire.Offer)
		return ok && (o.Headroom < o.Held || slices.ContainsFunc(o.Parts, func(p wire.PartOffer) bool { return p.Headroom < p.Held }))
	}},
	{"a roster is sent", func(_ *node, m wire.Message) bool {
		_, ok := m.(*wire.Roster)
		return ok
	}},
	{"progress is reported", func(_ *node, m wire.Message) bool {
		_, ok := m.(*wire.Progress)
		return ok
	}},
}

func isCut(n *node, m wire.Message) bool {
	g, ok := m.(*wire.Grant)
	return ok && g.Node == n.name && g.Floor+g.Headroom < n.limit()
}

// mix is the faults and acts that one seed draws from.
type mix struct {
	faults []fault
	acts   []act
}

// mixes are those that removing a safety rule showed to be the most telling.
var mixes = []mix{
	{ // managers that do not know they are deposed, and agents that forget
		[]fault{(*storm).deposeManager, (*storm).deposeManager, (*storm).restartAgent, (*storm).restartAgent, (*storm).isolateNode, (*storm).echo},
		[]act{(*storm).lowerCap, (*storm).shiftDemand, (*storm).move},
	},
	{ // lowerings whose cuts are lost across a takeover
		[]fault{(*storm).loseCuts, (*storm).loseCuts, (*storm).deposeManager, (*storm).crashManager, (*storm).spoilKind},
		[]act{(*storm).lowerCap, (*storm).lowerCap, (*storm).startJob, (*storm).swingDemand},
	},
	{ // devices that lag behind their agents
		[]fault{(*storm).spoilDevice, (*storm).spoilDevice, (*storm).restartAgent, (*storm).crashManager},
		[]act{(*storm).flipFloor, (*storm).shiftDemand, (*storm).swingDemand, (*storm).shuttle},
	},
	{ // leaders that do not know they are deposed, and entries that hang
		[]fault{(*storm).deposeLeader, (*storm).deposeLeader, (*storm).stallDisk, (*storm).loseDisk, (*storm).blackout, (*storm).echo},
		[]act{(*storm).lowerCap, (*storm).anyCap, (*storm).swingDemand, (*storm).setFloor, (*storm).readState},
	},
	{ // late answers to earlier moves and floors
		[]fault{(*storm).echo, (*storm).isolateNode, (*storm).spoilKind, (*storm).crashManager},
		[]act{(*storm).shuttle, (*storm).flipFloor, (*storm).addOrRemove},
	},
	{ // machines that are not what the roots were told
		[]fault{(*storm).replaceMachine, (*storm).maintain, (*storm).misinform, (*storm).plugIn, (*storm).isolateNode, (*storm).crashManager, (*storm).echo},
		[]act{(*storm).setFloor, (*storm).setRange, (*storm).addOrRemove, (*storm).lowerCap, (*storm).move},
	},
	{ // backups that have missed changes
		[]fault{(*storm).backUpOrRestore, (*storm).backUpOrRestore, (*storm).loseMostDisks, (*storm).maintain, (*storm).plugIn, (*storm).isolateNode},
		[]act{(*storm).setFloor, (*storm).flipFloor, (*storm).addOrRemove, (*storm).lowerCap, (*storm).anyCap, (*storm).setFeed},
	},
}

// chainFaults aims a few acts and faults at one node at once. It then does so again, for so many more
// rounds, mostly at a dangerous moment that the last round brings about.
func (s *storm) chainFaults(n *node, rounds int) {
	for range pick(s.world, 0, 1, 1, 2) {
		pick(s.world, s.acts...)(s, n)
	}
	for range pick(s.world, 1, 1, 2, 3) {
		delay := s.span(0, pick(s.world, 0, 0, 5*s.latency, 50*time.Millisecond))
		s.soon(delay, func() { pick(s.world, s.faults...)(s, pick(s.world, n, n, s.anyNode())) })
	}
	switch {
	case rounds == 0:
	case s.chance(0.3):
		s.soon(s.span(0, 2500*time.Millisecond), func() { s.chainFaults(n, rounds-1) })
	default:
		s.upon(n, func() { s.chainFaults(n, rounds-1) })
	}
}

// upon calls next at the first of some moments. The message that marks it may
// go through, be lost, or come much later.
func (s *storm) upon(n *node, next func()) {
	awaited, fired := some(s.world, moments), false
	r := &rule{loss: pick(s.world, 0, 0, 1.0), delay: pick(s.world, 0, 0, s.duration())}
	r.match = func(_, _ *process, m wire.Message) bool {
		if fired || m == nil {
			return false
		}
		for _, moment := range awaited {
			if moment.is(n, m) {
				fired = true
				s.note("%s (%v)", moment.name, r)
				s.soon(0, next)
				break
			}
		}
		return fired
	}
	s.lasting(forGood, s.impose(r))
}
