package rootd

import (
	"net/netip"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/consensus"
)

// handler implements datagram.Handler.
type handler struct{ *Server }

func (h handler) Receive(now clock.Time, from netip.AddrPort, m wire.Message) {
	h.root.Receive(now, from, m)
}

// Step lets the replica and the root take turns until neither has more for the other.
func (h handler) Step(now clock.Time) (next clock.Time) {
	if err := h.followFounding(); err != nil {
		h.stop(err)
		return clock.Never
	}
	for again := true; again; again = h.replica.Pending() {
		next = h.stepReplica(now)
		if err := h.replica.Err(); err != nil {
			h.stop(err)
			return clock.Never
		}
		next = min(next, h.root.Step(now))
	}
	h.checkWall()
	h.jobs.SendReceipts()
	h.publish()
	return next
}

func (s *Server) stepReplica(now clock.Time) (next clock.Time) {
	s.withReplica(func() {
		s.pulse.noteStep()
		next = s.replica.Step(now)
		s.links.Flush()
	})
	return next
}

// post has the loop run f with the replica, unless the root stops first.
func (s *Server) post(f func()) { _ = s.loop.Post(s.ctx, func() { s.withReplica(f) }) }

// network implements consensus.Network.
type network struct{ *Server }

func (n network) Send(m consensus.Message) { n.filter(m, m.To, true, n.links.Send) }

// receiver implements peers.Receiver.
type receiver struct{ *Server }

func (r receiver) Receive(m consensus.Message) {
	r.post(func() { r.filter(m, m.From, false, r.replica.Receive) })
}

func (r receiver) HungUp(id int) { r.post(func() { r.replica.HungUp(id) }) }

// filter passes m on as Config.PeerFilter says.
func (s *Server) filter(m consensus.Message, peer int, outbound bool, pass func(consensus.Message)) {
	if s.config.PeerFilter == nil {
		pass(m)
		return
	}
	after := func(delay time.Duration) {
		if delay <= 0 {
			pass(m)
		} else {
			time.AfterFunc(delay, func() { s.post(func() { pass(m) }) })
		}
	}
	if verdict := s.config.PeerFilter(peer, outbound); !verdict.Drop {
		after(verdict.Delay)
		if verdict.Duplicate {
			after(verdict.DuplicateDelay)
		}
	}
}
