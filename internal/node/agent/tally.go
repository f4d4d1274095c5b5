package agent

import (
	"cmp"
	"math"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

const (
	// A report carries the tallies at most this often, and as often as that while its job is young.
	minTallyGap, maxTallyGap = time.Second, 5 * time.Second

	// A closed tally is sent until a root has it, or wire.TallyLife has passed, at least maxTallyGap apart. It is sent this many
	// times even so, for roots that missed it, and since an older leader acknowledges what it has not written.
	closedSends = 3
	// This many closed tallies fit a report, and that many are kept.
	closedPerReport, maxClosed = 3, 64

	// A reading stands for the time since the one before, unless it is this much overdue. That time is then left uncounted.
	overdueReading = time.Second
)

// tallies counts energy and time throttled for the node's job, and for those that it has just had.
type tallies struct {
	run, nextID uint32
	open        tally
	closed      []tally // oldest first
	due         clock.Time
	sent        []wire.Tally // storage for a report's

	counted clock.Time // how far the open tally goes
	last    usage
	recent  recent
}

func newTallies(run uint64) tallies {
	return tallies{run: wire.TallyRun(run), nextID: uint32(run)}
}

// usage is how a node stands at one reading.
type usage struct {
	draw      power.Watts
	mayLack   power.Watts // the most that its demand can have been above its setting
	throttled bool        // the readings show that it lacks watts
	cause     wire.Cause
}

type tally struct {
	name            wire.TallyName
	previous        uint32
	began           clock.Time
	edges           wire.Edges
	sends           int
	resend, expires clock.Time // once it is closed
	acknowledged    bool

	measured, missed time.Duration
	joules, withheld float64
	throttled        [wire.Causes]time.Duration
}

// count takes in a reading from a sensor that gives one each period. It stands for the time since from, and the last one for any before.
func (t *tallies) count(from, at clock.Time, period time.Duration, u usage) {
	from = max(from, t.counted)
	if at.Sub(t.counted) > period+overdueReading {
		from = at.Add(-period)
		t.miss(from.Sub(t.counted))
	} else {
		t.add(from.Sub(t.counted), t.last)
	}
	t.add(at.Sub(from), u)
	t.counted, t.last = at, u
}

func (t *tallies) miss(span time.Duration) { t.open.missed, t.recent = t.open.missed+span, recent{} }

func (t *tallies) add(span time.Duration, u usage) {
	t.recent.add(span, u)
	t.open.measured += span
	t.open.joules += float64(u.draw) * span.Seconds()
	t.open.withheld += float64(u.mayLack) * span.Seconds()
	if u.throttled {
		t.open.throttled[u.cause] += span
	}
}

// setJob closes the open tally if the job has changed. Its last reading stands for the time since.
func (t *tallies) setJob(now clock.Time, period time.Duration, job uint32) {
	if job == t.open.name.Job {
		return
	}
	since := max(now.Sub(t.counted), 0)
	if t.last.draw > 0 && since <= period+overdueReading {
		t.add(since, t.last)
	} else {
		t.miss(since)
	}
	edge := t.recent.onWire()
	if t.open.name.Job != 0 {
		t.open.edges.Closing, t.open.expires = edge, now.Add(wire.TallyLife)
		t.closed, t.due = append(t.closed[max(0, len(t.closed)+1-maxClosed):], t.open), now
	} else {
		t.due = now.Add(minTallyGap / 2)
	}
	t.nextID++
	name := wire.TallyName{Job: job, ID: t.nextID, Run: t.run}
	edges := wire.Edges{Opening: edge, Timed: true, MayLack: t.recent.mayLack()}
	t.open, t.counted = tally{name: name, previous: cmp.Or(t.open.name.Job, t.open.previous), began: now, edges: edges}, now
}

// report returns the tallies that are due, which are valid until the next call.
func (t *tallies) report(now clock.Time) []wire.Tally {
	if now < t.due {
		return nil
	}
	t.sent, t.due = t.sent[:0], now.Add(maxTallyGap)
	if t.open.name.Job != 0 {
		t.due = now.Add(min(max(now.Sub(t.open.began), minTallyGap), maxTallyGap))
		t.sent = append(t.sent, t.open.onWire(now, nil))
	}
	crowded := len(t.closed) > closedPerReport
	t.closed = slices.DeleteFunc(t.closed, func(c tally) bool {
		return now > c.expires || c.acknowledged && (c.sends >= closedSends || crowded)
	})
	room := closedPerReport
	for _, repeats := range []bool{false, true} {
		for i := range t.closed {
			switch c := &t.closed[i]; {
			case now < c.resend || repeats != (c.sends > 0):
			case room == 0:
				t.due = now
			default:
				t.sent = append(t.sent, c.onWire(now, new(c.edges)))
				c.sends, c.resend, room = c.sends+1, now.Add(maxTallyGap), room-1
			}
		}
	}
	return t.sent
}

// soFar returns the open tally, if the node has a job. It is valid until the next call of either this or report.
func (t *tallies) soFar(now clock.Time) []wire.Tally {
	if t.open.name.Job == 0 {
		return nil
	}
	t.sent = append(t.sent[:0], t.open.onWire(now, nil))
	return t.sent
}

// acknowledge takes tallies that a root has.
func (t *tallies) acknowledge(names []wire.TallyName) {
	for i := range t.closed {
		c := &t.closed[i]
		c.acknowledged = c.acknowledged || slices.Contains(names, c.name)
	}
}

func (t *tally) onWire(now clock.Time, edges *wire.Edges) wire.Tally {
	w := wire.Tally{
		Job: t.name.Job, ID: t.name.ID, Run: t.name.Run, Previous: t.previous, Edges: edges,
		Age: uint64(now.Sub(t.began).Milliseconds()), Missed: uint64(t.missed.Milliseconds()),
		Millis: uint64(t.measured.Milliseconds()), Joules: uint64(math.Round(t.joules)), Withheld: uint64(math.Round(t.withheld)),
	}
	for cause, span := range t.throttled {
		w.Throttled[cause] = uint64(span.Milliseconds())
	}
	return w
}

// SendLastTallies is for an agent that is about to stop. It has no disk, so what it has not sent would be lost.
func (a *Agent) SendLastTallies() {
	if a.tallies.open.name.Job == 0 || !a.manager.IsValid() {
		return
	}
	now := a.look()
	a.tallies.setJob(now, a.hardware.Sample, 0)
	a.unanswered = 0 // there is no later chance
	a.send(now, false)
}

// countReading adds the sensor's new reading to the job's tally.
func (a *Agent) countReading(now clock.Time) {
	u := usage{draw: cmp.Or(a.meter.counted, a.meter.draw), mayLack: a.meter.mayLack, throttled: a.meter.gauge.Throttled(), cause: min(a.grant.Cause, wire.NoLease)}
	if now >= a.writes.landed.Until {
		u.cause = wire.NoLease
	} else if a.grant.AtMax && a.writes.landed.Cap >= a.grant.Floor+a.grant.Headroom { // as at the hardware's own highest setting
		u.throttled = false
	}
	a.tallies.count(a.meter.readingBegan(a.tallies.counted), a.meter.sampled, a.hardware.Sample, u)
}
