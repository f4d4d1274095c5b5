package root

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
)

// Dividing takes about effortPerPart for each part of a shared circuit. Divisions begin restPerPart
// apart for each, so that they leave most of a core to a root that has only one.
const effortPerPart, restPerPart = 600 * time.Nanosecond, 2 * time.Microsecond

// divisionStage says who has the division.
//
//	resting ── the rest has passed ──▶ running ── the Helper is done ──▶ answered ── the next rebalance ──▶ resting
type divisionStage uint8

const (
	resting divisionStage = iota
	running
	answered
)

// dividing runs one division at a time. While that is slow, the parts keep their last targets.
type dividing struct {
	division division
	stage    divisionStage
	rested   clock.Time

	// What the division's parts, circuits and enclaves stand for. Any may have ended since it began.
	lines    []*line
	circuits []*circuit
	enclaves []shapedEnclave
}

// shapedEnclave is an enclave with the shape that it had when a division began.
type shapedEnclave struct {
	*enclave
	shapeThen  uint64
	withinThen power.Watts // for its own line
}

// partsWants is what an enclave's shared parts want of the cap, by the last division.
type partsWants struct {
	curve water.Curve
	shape uint64 // that the enclave had then
}

// divideCircuits takes the last division's answers, and begins the next if that is due.
func (l *leader) divideCircuits(now clock.Time) {
	d := &l.dividing
	if d.stage == answered {
		d.takeAnswers()
	}
	if d.stage != resting || now < d.rested {
		return
	}
	parts := l.circuits.sharedParts
	d.stage, d.rested = running, now.Add(time.Duration(parts)*restPerPart)
	l.briefDivision(now)
	if parts > 0 && l.root.handsOver(time.Duration(parts)*effortPerPart) {
		l.root.config.Helper.Run(d.division.run, func() {
			d.stage = answered
			l.dirty, l.rested = true, 0
		})
		return
	}
	d.division.run()
	d.takeAnswers()
}

func (l *leader) briefDivision(now clock.Time) {
	d, v := &l.dividing, &l.dividing.division
	d.lines, d.circuits, d.enclaves = d.lines[:0], d.circuits[:0], d.enclaves[:0]
	*v = division{l.cap.Level, v.parts[:0], v.circuits[:0], v.enclaves[:0]}
	for _, e := range l.enclaves {
		if e.partUnheard = false; len(e.lines) > 1 {
			d.briefEnclave(now, e)
		} else {
			e.whole().within = 0
		}
	}
	for _, c := range l.circuits.list {
		if !c.Shared {
			continue
		}
		d.circuits = append(d.circuits, c)
		brief := extend(&v.circuits)
		brief.parts, brief.headroom, brief.level, brief.scarce = brief.parts[:0], c.Headroom(), c.Level, c.Scarce
		for _, n := range c.lines {
			brief.parts = append(brief.parts, n.place)
		}
	}
}

func (d *dividing) briefEnclave(now clock.Time, e *enclave) {
	v, first := &d.division, len(d.lines)
	e.whole().place = -1
	for _, n := range e.lines[1:] {
		n.place, d.lines = len(d.lines), append(d.lines, n)
		e.partUnheard = e.partUnheard || n.use.Wants == nil && n.budget.Shared
	}
	within := e.sumStuckInParts()
	for _, n := range e.lines[1:] {
		p := extend(&v.parts)
		p.outer, p.wants, p.target, p.divided = n.outer.place, n.lendWants(), n.Target(), n.budget.Shared
		p.fixed, p.movable = n.fixed(now)
		p.wide = e.hasWideMargins()
	}
	d.enclaves = append(d.enclaves, shapedEnclave{e, e.shape, within})
	brief := extend(&v.enclaves)
	brief.first, brief.end = first, len(d.lines)
}

// sumStuckInParts sets each part's within, and returns the whole enclave's.
func (e *enclave) sumStuckInParts() (all power.Watts) {
	for _, n := range e.lines[1:] {
		n.within = 0
	}
	for _, n := range e.lines[1:] {
		if own := n.use.Stuck - n.use.StuckWithin; own != 0 && n.use.Wants != nil {
			all += own
			for outer := n.outer; outer != e.whole(); outer = outer.outer {
				outer.within += own
			}
		}
	}
	return all
}

func (d *dividing) takeAnswers() {
	d.stage = resting
	for i, e := range d.enclaves {
		e.partsWants.curve, e.partsWants.shape = d.division.enclaves[i].wants, e.shapeThen
		e.whole().within = e.withinThen
	}
	for i, c := range d.circuits {
		if answer := &d.division.circuits[i]; c.Shared {
			c.aimAt(answer.headroom, func(k int) (power.Watts, bool) { return d.answerFor(c.lines[k]) })
			if c.Level, c.Scarce = answer.level, answer.scarce; c.Headroom() < answer.headroom {
				c.FitTargets()
			}
		}
	}
}

// answerFor returns a part's new share. One whose wants were unknown has none, nor has one that came after the division began.
func (d *dividing) answerFor(n *line) (share power.Watts, known bool) {
	if n.place < 0 || n.place >= len(d.lines) || d.lines[n.place] != n {
		return 0, false
	}
	p := &d.division.parts[n.place]
	return p.target, p.divided && p.movable
}
