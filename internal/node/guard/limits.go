package guard

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/parts"
)

const (
	// readGap is the time between two readings of a part's limit, which firmware or a driver's reload may have
	// reverted. Each read of a RAPL limit interrupts a core three times, so only a high draw has it read sooner.
	readGap = time.Second
	// retryGap is the time between two tries of a call that fails.
	retryGap = 100 * time.Millisecond
	// staleAfter is for how long a limit is believed without being read again. It leaves time for the slowest sound call twice over.
	staleAfter = readGap + time.Second
	// unknown stands for a limit that has not read back, or that is not in force.
	unknown = parts.Uncapped
)

// call is what a part is being asked.
type call int

const (
	idle call = iota
	reading
	writing
)

// part is what the guard knows of one part's limit.
type part struct {
	parts.Rating
	demand
	conduct
	share  power.Watts // of the budget
	target power.Watts // its share, or less while another part is stuck

	// handover is how long after a cut another part may be given the watts. The cut must have settled, and
	// must show in this part's readings as soon as the raise does in the other's, or they would add up to too much.
	handover time.Duration

	limit    power.Watts // as last read back
	readAt   clock.Time
	undercut bool    // as parts.ErrUndercut says, so the same limit must be written again
	past     history // of held

	call    call
	asked   power.Watts // in the last write
	failure error       // why that write did not read back, or the last read failed
	readDue clock.Time
	retryAt clock.Time // when the last write may be repeated
	owed    int        // answers that must still come before the guard may stop
}

// held returns the highest limit that the part may have now. A write counts from when it is begun.
func (p *part) held(now clock.Time) power.Watts {
	switch {
	case p.Fixed():
		return p.Max
	case p.limit == unknown:
		return p.Peak()
	case p.stale(now):
		return max(p.limit, p.Peak())
	case p.call == writing:
		return max(p.limit, p.asked)
	}
	return p.limit
}

func (p *part) stale(now clock.Time) bool { return p.readAt != 0 && now.Sub(p.readAt) > staleAfter }

// fault returns why the part does not obey, or nil.
func (p *part) fault(now clock.Time) error {
	if p.failure == nil && p.stale(now) {
		return errSilent
	}
	return p.failure
}

// checkDraw has the limit read at once if the part draws more than it has held within reach, and reports whether that is more than slightly.
func (p *part) checkDraw(now clock.Time, draw power.Watts, reach time.Duration) (passed bool) {
	_, highest := p.past.since(now.Add(-reach))
	most := float64(highest) * (1 + p.Error + p.Bias)
	if float64(draw) > most {
		p.readDue = min(p.readDue, now)
	}
	return float64(draw) > most*(1+slightExcess)
}

// bound returns the most that the part may draw now, or that its reading may still show.
func (p *part) bound(now clock.Time) power.Watts {
	_, highest := p.past.since(now.Add(-p.handover))
	return max(highest, p.held(now))
}

// held returns the highest setting that the node may have now.
func (g *Guard) held(now clock.Time) power.Watts { return g.sum(now, (*part).held) }

// bound returns the most that the node may draw now.
func (g *Guard) bound(now clock.Time) power.Watts { return g.sum(now, (*part).bound) }

func (g *Guard) sum(now clock.Time, of func(*part, clock.Time) power.Watts) power.Watts {
	sum := g.config.Rest
	for i := range g.parts {
		sum += of(&g.parts[i], now)
	}
	return sum
}

// aim returns the limit that a part should have now. A cut goes at once. A raise takes only watts
// that no other part can still be drawing, so the parts' bounds never add up to more than the node's.
func (g *Guard) aim(now clock.Time, i int) power.Watts {
	p := &g.parts[i]
	if p.limit != unknown && p.target <= p.limit {
		return p.target
	}
	others := g.bound(now) - g.config.Rest - p.bound(now)
	room := g.budget - others
	if p.limit == unknown { // it may be lower than its target, in which case that would be a raise
		return min(p.target, max(room, p.Min))
	}
	return min(p.target, max(room, p.limit))
}

// driveParts starts the calls that are due, and returns when the next is. A raise that waits for a handover is made at the next sample after it.
func (g *Guard) driveParts(now clock.Time) (next clock.Time) {
	g.notePast(now)
	next = now.Add(readGap)
	for i := range g.parts {
		p := &g.parts[i]
		if !p.Fixed() && p.call == idle {
			g.drivePart(now, i)
		}
		for _, at := range [...]clock.Time{p.readDue, p.retryAt} {
			if at > now {
				next = min(next, at)
			}
		}
	}
	g.notePast(now)
	return next
}

func (g *Guard) drivePart(now clock.Time, i int) {
	p, aim := &g.parts[i], g.aim(now, i)
	// After a write has failed, the limit is read before anything else is tried.
	unread := p.limit == unknown && now >= p.readDue
	switch {
	case (aim != p.limit || p.undercut) && !unread && (aim != p.asked || now >= p.retryAt):
		p.call, p.asked = writing, aim
		g.hardware.SetLimit(i, aim)
	case now >= p.readDue || p.owed > 0:
		p.call = reading
		g.hardware.ReadLimit(i)
	}
}

// Limited answers a call of Hardware.SetLimit or Hardware.ReadLimit with the limit that was read back.
func (g *Guard) Limited(now clock.Time, part int, limit power.Watts, err error) {
	p := &g.parts[part]
	wrote := p.call == writing
	if !wrote && err == nil && limit > p.limit {
		p.excuse(now)
	}
	p.call, p.limit, p.readAt, p.readDue = idle, min(limit, unknown), now, now.Add(readGap)
	p.owed = max(p.owed-1, 0)
	if p.undercut = !wrote && errors.Is(err, parts.ErrUndercut); p.undercut {
		err = nil
	}
	switch {
	case err != nil:
		p.limit, p.failure = unknown, err
	case wrote && limit != p.asked: // registers wrap, and firmware ignores writes
		p.failure = fmt.Errorf("%v was written and %v read back", p.asked, limit)
	case wrote || limit == p.target:
		p.failure = nil
	}
	if p.failure != nil {
		p.readDue = now.Add(retryGap)
	}
	if wrote && p.failure != nil {
		p.retryAt = now.Add(retryGap)
	}
	if wrote && err != nil {
		p.readDue = now
	}
}

// obeyed reports whether each part reads back its target, or less only because another has yet to settle.
func (g *Guard) obeyed(now clock.Time) bool {
	for i := range g.parts {
		if p := &g.parts[i]; !p.Fixed() && (p.call == writing || p.fault(now) != nil || p.limit != g.aim(now, i)) {
			return false
		}
	}
	return true
}

// doubt has the part's limit read back once more. A call that is under way may have read it already.
func (p *part) doubt() {
	if p.owed = 1; p.call != idle {
		p.owed++
	}
}

// finished reports whether no part is being written or doubted, and each has its target or has failed to take it.
func (g *Guard) finished() bool {
	return !slices.ContainsFunc(g.parts, func(p part) bool {
		return !p.Fixed() && (p.call == writing || p.owed > 0 || p.limit != p.target && p.failure == nil)
	})
}

// Failure returns a part that does not obey and the reason, or a nil error.
func (g *Guard) Failure(now clock.Time) (part int, err error) {
	for i := range g.parts {
		if err := g.parts[i].fault(now); err != nil {
			return i, err
		}
	}
	return 0, nil
}

// notePast records what the parts hold, for as long as a reading may show it.
func (g *Guard) notePast(now clock.Time) {
	for i := range g.parts {
		g.parts[i].past.note(now, g.parts[i].held(now), g.reach())
	}
}
