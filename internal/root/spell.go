package root

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/root/state"
)

const (
	// barrierGap spaces read barriers, and hurriedGap those that something waits for.
	barrierGap = 50 * time.Millisecond
	hurriedGap = time.Millisecond
	// barrierTimeout is the wait for a barrier after which another is started beside it.
	barrierTimeout = 50 * time.Millisecond
)

// spell is one spell of leadership: the proposals and barriers under way.
type spell struct {
	root     *Root
	index    uint64
	creating bool

	proposals []func(state.Result, error) // applied in this order; nil for the leader's own
	reads     []read                      // oldest first
	offChecks []*offCheck

	started clock.Time // of the newest barrier
	open    bool       // it has not been confirmed
	hurry   bool
}

type read struct {
	barrier uint64 // the first one started after it arrived
	done    func(error)
}

func (s *spell) create() {
	if !s.creating {
		s.creating = true
		genesis := s.root.config.Genesis()
		s.propose(state.Command{Genesis: &genesis}, nil)
	}
}

func (s *spell) propose(c state.Command, done func(state.Result, error)) {
	s.proposals = append(s.proposals, done)
	s.root.log.Propose(c.Encode())
}

func (s *spell) applied(result state.Result) {
	done := s.proposals[0]
	if s.proposals = s.proposals[1:]; done != nil {
		done(result, nil)
	}
}

func (s *spell) step(now clock.Time) clock.Time {
	if next := s.nextBarrier(); s.started != 0 && now < next {
		return next
	}
	s.started, s.open, s.hurry = now, true, false
	s.root.barriers++
	s.root.log.Barrier(s.root.barriers)
	return s.nextBarrier()
}

func (s *spell) nextBarrier() clock.Time {
	switch {
	case s.open:
		return s.started.Add(barrierTimeout)
	case s.hurry:
		return s.started.Add(hurriedGap)
	}
	return s.started.Add(barrierGap)
}

func (s *spell) confirmed(barrier uint64) {
	s.open = s.open && barrier != s.root.barriers
	for len(s.reads) > 0 && s.reads[0].barrier <= barrier {
		done := s.reads[0].done
		s.reads = s.reads[1:]
		done(nil)
	}
	if l := s.root.leader; l != nil {
		l.confirmed(barrier)
	}
}

func (s *spell) end() {
	for _, done := range s.proposals {
		if done != nil {
			done(state.Result{}, ErrUnknown)
		}
	}
	for _, r := range s.reads {
		r.done(ErrNotLeader)
	}
	for _, c := range s.offChecks {
		c.done(state.Result{}, ErrNotLeader)
	}
}
