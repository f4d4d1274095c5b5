package sim

import (
	"time"

	"wattlease/internal/wire"
)

// moment recognises a message that marks a dangerous instant for a node.
type moment struct {
	name string
	is   func(n *node, m wire.Message) bool
}

var moments = []moment{
	{"a cut is sent", func(n *node, m wire.Message) bool {
		g, ok := m.(*wire.Grant)
		return ok && g.Node == n.name && g.Floor+g.Headroom < n.limit()
	}},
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
	{"an enclave's offer falls", func(_ *node, m wire.Message) bool {
		o, ok := m.(*wire.Offer)
		return ok && o.Headroom < o.Held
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

// plot aims compound faults at one node. Each scene is a few acts and faults at
// once, and the next scene opens at a dangerous moment that they bring about.
func (s *storm) plot(n *node, scenes int) {
	for range pick(s.world, 0, 1, 1, 2) {
		pick(s.world, s.acts...)(s, n)
	}
	for range pick(s.world, 1, 1, 2, 3) {
		delay := s.span(0, pick(s.world, 0, 0, 5*s.latency, 50*time.Millisecond))
		s.soon(delay, func() { pick(s.world, s.menu...)(s, pick(s.world, n, n, s.anyNode())) })
	}
	if scenes > 0 {
		s.upon(n, func() { s.plot(n, scenes-1) })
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
			if fired = moment.is(n, m); fired {
				s.note("%s (%v)", moment.name, r)
				s.soon(0, next)
				break
			}
		}
		return fired
	}
	s.lasting(forGood, s.impose(r))
}
