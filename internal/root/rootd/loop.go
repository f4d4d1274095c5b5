package rootd

import (
	"cmp"
	"net/netip"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/consensus"
)

const (
	// longestPiece is the most work that the loop does itself in one piece. Handing one over costs about 0.1 ms.
	longestPiece = 3 * time.Millisecond
	// breathGap spaces heartbeats within a long turn. A follower campaigns after missing about six.
	breathGap = 25 * time.Millisecond
	// sendsPerLook is how many messages are sent between two looks at the clock.
	sendsPerLook = 64
)

// handler implements datagram.Handler.
type handler struct{ *Server }

func (h handler) Receive(now clock.Time, from netip.AddrPort, m wire.Message) {
	h.breathe(now)
	if h.rehearsal.Load() {
		return
	}
	h.answerRootsQuery(from, m)
	if !h.isFromStranger(m) && !h.showsLaterRoots(m) {
		h.root.Receive(now, from, m)
	}
}

// Step lets the replica and the root take turns until neither has more for the other.
func (h handler) Step(now clock.Time) (next clock.Time) {
	if err := h.followFounding(); err != nil {
		h.stop(err)
		return clock.Never
	}
	for again := true; again; again = h.replica.Pending() {
		next = h.stepReplica(now)
		if err := cmp.Or(h.replica.Err(), h.root.Err()); err != nil {
			h.stop(err)
			return clock.Never
		}
		next = min(next, h.root.Step(now))
	}
	if h.loop.Space(h.root.Spacing()); !h.root.Leading() { // a late tick counts once, so late ones would slow an election
		h.loop.Space(min(h.root.Spacing(), next.Sub(now)))
	}
	h.checkWall()
	h.publish()
	return next
}

func (s *Server) stepReplica(now clock.Time) clock.Time {
	if s.root.Stuck(now) {
		s.replica.Resign()
	}
	s.holdChanges()
	next := s.replica.Step(now)
	s.links.Flush()
	s.breathed = now
	return next
}

// breathe sends Raft's heartbeats between two pieces of work, if the turn has become long. So only
// a loop that makes no progress falls silent, and it is replaced as quickly as one that has died.
func (s *Server) breathe(now clock.Time) {
	if now.Sub(s.breathed) > breathGap {
		s.breathed = now
		s.replica.StillBusy(now)
		s.links.Flush()
	}
}

// post has the loop run f, unless the root stops first.
func (s *Server) post(f func()) { _ = s.loop.Post(s.ctx, f) }

// send and knock are the only ways out for a datagram. A rehearsal has the real cluster's keys, so it sends none.
func (s *Server) send(to netip.AddrPort, m wire.Message) {
	if !s.rehearsal.Load() {
		s.loop.Send(to, m)
	}
}

func (s *Server) knock(to netip.AddrPort, m wire.Message, refused func(clock.Time)) {
	if !s.rehearsal.Load() {
		s.loop.Knock(to, m, refused)
	}
}

// outbox implements wire.Outbox.
type outbox struct{ *Server }

func (o outbox) Send(to netip.AddrPort, m wire.Message) {
	o.send(to, m)
	if o.sends++; o.sends%sendsPerLook == 0 {
		o.breathe(o.config.Clock.Now())
	}
}

// helper implements root.Helper.
type helper struct{ *Server }

// Takes also takes work that is said to be short once heartbeats are overdue, so they survive a run of entries whose costs were guessed too low.
func (h helper) Takes(cost time.Duration) bool {
	return cost > longestPiece || h.config.Clock.Now().Sub(h.breathed) > 2*breathGap
}

func (h helper) Run(work, done func()) {
	h.work.Go(func() {
		work()
		h.post(done)
	})
}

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
