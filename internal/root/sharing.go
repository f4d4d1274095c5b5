package root

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/offers"
)

// takeoverTime is how long a silent enclave is expected to get a successor. Less cuts others, down to their floors,
// for watts that it is about to give up. More delays a lowering when it gets none.
const takeoverTime = time.Second

// sharing carries what managers want to the sharing policy, and the policy's answers to the books as targets.
// The policy runs aside from the loop, one division at a time. A slow one only leaves the old targets standing.
type sharing struct {
	// While running is set, the loop must not touch the division, nor any line's or circuit's model.
	running  bool
	division allocate.Division

	layout   uint64     // of the books, when the division was laid out
	enclaves []*enclave // in the order of the division's lines under the cap
	circuits []*circuit // in the order of the division's
	heard    []*line    // those that have news for the next division
	ranges   power.Watts
}

// line is what a manager has said of one of the books' lines.
type line struct {
	*offers.Line
	model   allocate.Line
	limit   *allocate.Limit // nil until the division has the line
	enclave *enclave
	most    power.Watts // takes all its nodes to their highest settings; kept only for parts

	use    wire.Use     // the last one heard; its Wants are nil if it has none
	tells  bool         // that use told of its wants
	recent *recentWants // nil unless the roots are distant
	listed bool         // in sharing.heard
}

// line returns what is known of one of the enclave's lines.
func (e *enclave) line(kept *offers.Line) *line {
	n := e.lines[kept.Part()]
	if n == nil {
		n = &line{Line: kept, enclave: e}
		e.lines[kept.Part()] = n
	}
	return n
}

func (e *enclave) hearUse(now clock.Time, use *wire.Use) {
	kept := e.lease.Line(use.Part)
	if kept == nil {
		return
	}
	n, s := e.line(kept), &e.leader.sharing
	wants := copyCurve(n.use.Wants, use.Wants)
	n.use, n.tells = *use, use.Wants != nil
	n.use.Wants = wants
	n.keepRecentWants(now)
	if !n.listed {
		n.listed, s.heard = true, append(s.heard, n)
	}
}

// copyCurve returns a copy, in old storage if there is some. A curve that takes nothing becomes nil.
func copyCurve(storage, c *water.Curve) *water.Curve {
	switch {
	case c == nil || c.Most() == 0:
		return nil
	case storage == nil:
		return new(*c)
	}
	*storage = *c
	return storage
}

// unmovable returns the watts of the line's that others cannot have for now, and whether it cannot be changed at all.
func (n *line) unmovable(now clock.Time) (watts power.Watts, frozen bool) {
	switch e := n.enclave; {
	case e.fallen || !e.heardLately(now) && now.Sub(e.lease.Renewed()) > takeoverTime:
		return n.Held(), true
	case !e.heardLately(now) || !n.tells: // a successor will soon cut it to its offer, so others need not make room
		return n.Offer(), true
	}
	return n.use.Stuck, false
}

// divide tells the policy what has changed, and starts a division.
func (l *leader) divide(now clock.Time) {
	s, d := &l.sharing, &l.sharing.division
	laidOut := s.layout != l.books.Layout()
	if laidOut {
		l.layOut()
	}
	for _, n := range s.heard {
		n.listed = false
		n.model.Wants = copyCurve(n.model.Wants, n.use.Wants)
		n.brief(now)
	}
	s.heard = s.heard[:0]
	for _, e := range l.enclaves {
		away := e.fallen || !e.heardLately(now)
		if laidOut || away || e.wasAway {
			for _, kept := range e.lease.Lines()[1:] {
				e.line(kept).brief(now)
			}
		}
		e.whole.brief(now)
		e.wasAway = away
	}
	d.Cap.Headroom, d.Top, d.Ramp = l.room(l.books.Cap()), l.highestLevel(now), l.briefRamp(now)
	s.running = true
	l.root.config.Divide(d, l.divided)
}

// brief tells the division of the line. If its circuit is not shared, it sets the line's target instead.
func (n *line) brief(now clock.Time) {
	if n.limit == nil {
		return
	}
	n.model.Fixed, n.model.Frozen = n.unmovable(now)
	n.model.Abandoned, n.model.Share = n.enclave.fallen, n.Promised()
	n.limit.Touch()
	if n.Limit().Advice().Given {
		n.model.Share = n.Advised()
		if n.model.Frozen {
			n.model.Fixed = n.Advised()
		}
		n.Aim(n.constant(now), 0)
	}
	if !n.limit.Shared {
		n.Advise(n.limit.Headroom)
		n.Aim(n.constant(now), 0)
	}
}

// constant returns the target of a line that does not follow its wants: all that its nodes can take, but no raise while it is silent.
func (n *line) constant(now clock.Time) power.Watts {
	most := n.most
	if n.Part() == wire.Whole {
		most = n.enclave.Sums().Most
	}
	if !n.enclave.heardLately(now) {
		return min(most, n.Offer())
	}
	return most
}

// divided takes in a division's answers. The lines may have changed meanwhile, or ended.
func (l *leader) divided() {
	s, d := &l.sharing, &l.sharing.division
	s.running, s.ranges, l.news = false, d.Ranges(), true
	l.books.Cap().SetLevel(d.Cap.Level)
	for _, e := range s.enclaves {
		e.whole.give(e.whole.share())
	}
	for _, model := range d.Divided {
		c := s.circuits[model.Place]
		c.SetLevel(model.Level)
		if model.Moved {
			for _, n := range c.lines {
				n.give(n.share())
			}
		}
	}
	l.ramp.follow(d.Ramp)
}

// share returns what the last division gave the line. One that was frozen has more counted for it than it should be offered.
func (n *line) share() power.Watts {
	if n.model.Frozen {
		return min(n.model.Share, n.Offer())
	}
	return n.model.Share
}
