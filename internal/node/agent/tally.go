package agent

import (
	"cmp"
	"math"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// These are milliseconds.
const (
	// The readings on either side stand for those that the agent was too late for, up to this much time, if they are about alike.
	longestGuess = 250

	// Counters are reported as of multiples of this, so that nodes which fall silent together can be answered for together.
	counterStep = 100

	// The leader's next question begins within keptBefore of the last grant. A job is counted for that long after its last grant, too.
	keptBefore, keptAfter = 3500, 1000
)

// maxStints is how many of its jobs an agent remembers.
const maxStints = 32

// tallies answers the leader's questions about what the node has drawn.
type tallies struct {
	past   past
	dating dating
	last   usage // at the last reading
	stints []stint
	legacy *legacy // or nil

	seconds wire.Seconds // as last reported

	level, reached float32 // the mean of the last few readings, and the highest that this has been in the present stint

	asked     []wire.Span // by the last grant
	stopping  bool        // the next report is the last
	startSent bool        // a report has had the counter of the agent's start
}

// stint is a time in which the node's grants, with no break and in one epoch, named one job or none.
type stint struct {
	job, epoch  uint32
	from, until float64 // as dating.elapsed
	heard       float64 // by when its first grant had come; from is only the last reading before that
	led         float64 // up to when a root surely led. Grants go on for a while without one, and then cannot show a job's end
}

func newTallies(now clock.Time) tallies { return tallies{dating: dating{read: now, pace: 1}} }

// count takes in a reading from a sensor that gives one each period. It stands for the time since from, and the last one for any before.
func (t *tallies) count(from, at clock.Time, period time.Duration, u usage) {
	earlier := float64(max(from.Sub(t.dating.read), 0)) / float64(at.Sub(t.dating.read))
	span := t.dating.advance(at, period)
	before, missed := &t.last, span-millis(period)
	if before.measured == 0 {
		before = &u
	}
	if earlier *= span; missed > millis(period)/2 {
		// A guess may cost half the energy of one reading, which is 0.5% of a job of 100.
		doubt := missed * math.Abs(float64(before.draw-u.draw))
		if earlier = missed / 2; missed > longestGuess || doubt > millis(period)*float64(min(before.draw, u.draw)) {
			earlier, before = missed, &usage{}
		}
	}
	t.past.add(earlier, before)
	t.past.add(span-earlier, &u)
	t.last, t.level = u, t.level+(u.draw-t.level)/8
	t.reached = max(t.reached, t.level)
}

// hear takes in a grant. lag is by how long the sensor's readings trail the draw.
func (t *tallies) hear(now clock.Time, g *wire.Grant, lag time.Duration) {
	if said := g.Dating; said.Earliest != 0 {
		said.Earliest, said.Latest = said.Earliest-lag.Milliseconds(), said.Latest-lag.Milliseconds()
		if skipped := t.dating.check(now, said, &t.past); skipped > 0 {
			t.backdateStints(skipped)
		}
	}
	t.asked = append(t.asked[:0], g.Asks...)
	t.past.keepFrom, t.past.keepUntil = t.past.end()-keptBefore, t.past.end()+keptAfter
	at, epoch := t.dating.elapsed, uint32(g.Fence.Epoch)
	i := len(t.stints) - 1
	if i >= 0 && t.stints[i].job != g.Job {
		t.past.closed = true
	}
	if unbroken := i >= 0 && at-t.stints[i].until < millis(lease.NodeTerm); unbroken && t.stints[i].job == g.Job {
		if t.stints[i].until = at; t.stints[i].epoch == epoch {
			t.stints[i].led = max(t.stints[i].led, at+millis(g.Until.Sub(now)-lease.RootTerm))
			return
		}
	} else if t.level, t.reached = 0, 0; unbroken && t.stints[i].epoch == epoch {
		t.stints[i].led = t.stints[i].until // only a leader can have changed the job
	}
	t.stints = append(slices.Delete(t.stints, 0, max(len(t.stints)+1-maxStints, 0)), stint{g.Job, epoch, at, at, t.dating.elapsedAt(now) + millis(lag), at})
}

// backdateStints keeps them with their readings when the leader's clock skips some time, as after a restore that has lost a step of the clocks.
func (t *tallies) backdateStints(by float64) {
	for i := range t.stints {
		s := &t.stints[i]
		s.from, s.until, s.heard, s.led = s.from-by, s.until-by, s.heard-by, s.led-by
	}
}

// fill gives a report the answers that are ready, and perhaps the node's counter.
func (t *tallies) fill(r *wire.Report) {
	if r.Renew {
		t.dating.noteReport(r.Clock)
	}
	if !t.dating.found {
		return
	}
	if !t.startSent {
		r.Counters, t.startSent = append(r.Counters, t.counterAt(int64(t.past.start))), true
	}
	for _, span := range t.asked {
		if float64(span.Until) <= t.past.end() {
			r.Tallies = append(r.Tallies, t.tally(span))
		}
	}
	if earlier := t.usableLegacy(); earlier != nil && len(r.Tallies) > 0 {
		r.Recalls = int64(earlier.start)
	}
	if len(r.Tallies) > 0 { // the next question will begin where the last of these ends
		latest := slices.MaxFunc(r.Tallies, func(a, b wire.Tally) int { return cmp.Compare(a.Until, b.Until) })
		r.Counters = append(r.Counters, t.counterAt(latest.Until))
	}
	if (r.Renew || t.stopping) && t.latelyHadJob() {
		r.Counters = append(r.Counters, t.counterAt(int64(t.past.end())/counterStep*counterStep))
	}
	if t.stopping {
		t.addCheckpoints(r)
	}
}

// addCheckpoints gives a last report the counters at which open questions may begin. A manager that has just taken over has none of them.
func (t *tallies) addCheckpoints(r *wire.Report) {
	const gap, count = 2000, 3 // the leader's checkpoints are at multiples of that
	newest := int64(t.past.end()) / gap * gap
	for at := newest; at > newest-count*gap && float64(at) > t.past.start; at -= gap {
		r.Counters = append(r.Counters, t.counterAt(at))
	}
	slices.SortFunc(r.Counters, func(a, b wire.Counter) int { return cmp.Compare(a.At, b.At) })
}

// lastSeconds divides the past at the leader's whole seconds. rest is what the node draws beyond its sensors.
func (t *tallies) lastSeconds(rest power.Watts) wire.Seconds {
	end, before := int64(t.past.end())/1000, t.seconds
	if !t.dating.found || end == before.End {
		return before
	}
	t.seconds = wire.Seconds{End: end}
	for age := range t.seconds.Draws {
		second := end - 1 - int64(age)
		if t.seconds.Draws[age] = before.In(second); second < before.End && before.End < end {
			continue
		}
		var s sums
		if t.past.sum(&s, float64(1000*second), float64(1000*second+1000), math.MaxFloat32, 1); s.millis >= 1000-closeEnough {
			t.seconds.Draws[age] = power.Watts(s.energy/s.millis+0.5) + rest
		}
	}
	return t.seconds
}

func (t *tallies) latelyHadJob() bool {
	for _, s := range slices.Backward(t.stints) {
		if s.job != 0 {
			return t.dating.elapsed-s.until < keptBefore
		}
	}
	return false
}

func (t *tallies) counterAt(at int64) wire.Counter {
	s := t.past.total
	t.past.sum(&s, float64(at), t.past.end(), math.MaxFloat32, -1)
	return wire.Counter{At: at, Counts: s.onWire()}
}

func (t *tallies) tally(span wire.Span) wire.Tally {
	from, until, slack := float64(span.From), float64(span.Until), float64(span.Slack)
	tally := wire.Tally{Span: span}
	var s sums
	if span.Job == 0 {
		t.past.sum(&s, from, until, slack, 1)
		if earlier := t.usableLegacy(); earlier != nil && from < t.past.start {
			earlier.sum(&s, from, min(until, t.past.start), slack, 1)
		}
	}
	vouches, named := false, false // whether this epoch may vouch for the job, and has
	for i, stint := range t.stints {
		if i == 0 || stint.epoch != t.stints[i-1].epoch {
			vouches, named = stint.epoch == span.Epoch || tally.Kept == 1, false
		}
		began, ended := stint.from+t.dating.offset(), stint.until+t.dating.offset()
		switch {
		case span.Job == 0 || began >= until || stint.job == span.Job && !vouches:
		case stint.job == span.Job:
			t.past.sum(&s, max(from, began), min(until, ended), slack, 1)
			if tally.Witness, named = (wire.Witness{Kept: 1, Vouched: tally.Vouched}), true; stint.epoch == span.Epoch { // a later one may only repeat a backup
				tally.Vouched = int64(min(until, stint.led+t.dating.offset()))
			}
		case ended > from || tally.Vouched != 0: // the span may lie wholly in an outage, long after the job has left
			tally.Kept, tally.Turned = 0, cmp.Or(tally.Turned, int64(began))
			if named && stint.job == 0 {
				tally.Left, tally.Freed = 1, cmp.Or(tally.Freed, int64(stint.heard+t.dating.offset()))
			}
		}
	}
	if tally.Counts = s.onWire(); tally.Millis == span.Until-span.From { // or a draw might be a mean that reaches beyond the span
		for i := range tally.Draws {
			tally.Draws[i] = power.Watts(t.drawAt(from+(until-from)*(float64(i)+0.5)/float64(len(tally.Draws))) + 0.5)
		}
	}
	return tally
}

func (t *tallies) drawAt(at float64) float32 {
	if earlier := t.usableLegacy(); earlier != nil && at < t.past.start {
		return earlier.drawAt(at)
	}
	return t.past.drawAt(at)
}

// SendLastTallies is for an agent that is about to stop. No other may follow it, to take up its Legacy.
func (a *Agent) SendLastTallies() {
	if !a.tallies.latelyHadJob() || !a.manager.IsValid() {
		return
	}
	a.tallies.stopping = true
	a.send(a.look(), false)
}

// sensorLag returns by how long the middle of a reading's window lies before the middle of the time since the reading before.
func (a *Agent) sensorLag() time.Duration {
	if a.meter.counted > 0 {
		return 0
	}
	return max(a.hardware.Window-a.hardware.Sample, 0) / 2
}

// countReading adds the sensor's reading to the node's past, if it is new.
func (a *Agent) countReading(now clock.Time) {
	m := &a.meter
	if m.sampled <= a.tallies.dating.read {
		return
	}
	u := usage{draw: float32(cmp.Or(m.counted, m.draw)), mayLack: float32(m.mayLack), measured: 1, cause: min(a.grant.Cause, wire.Causes-1)}
	if now >= a.writes.landed.Until {
		u.cause = wire.NoLease
	}
	if a.isThrottled(now, u.cause) {
		u.throttled = 1
	}
	if m.incomplete || !m.possible() {
		u = usage{}
	}
	a.tallies.count(m.readingBegan(a.tallies.dating.read), m.sampled, m.period, u)
}

// isThrottled reports whether the last reading shows the node held under its demand. The gauge learns that demand by being given more, and a node
// at its floor or under a ramp is not. So there it is enough that the node draws all of its setting, and under a ramp with no flag that its job has drawn more.
func (a *Agent) isThrottled(now clock.Time, cause wire.Cause) bool {
	landed, span := &a.writes.landed, a.meter.sheet.Span()
	setting := landed.At(now)
	atFloor := !wire.Throttled(setting-landed.Floor, span)
	if !atFloor && a.grant.AtMax && landed.Cap >= a.grant.Floor+a.grant.Headroom { // as at the hardware's own highest setting
		return false
	}
	switch m := &a.meter; {
	case m.gauge.Pinned() && wire.Throttled(a.grant.Want-setting, span):
		return true
	case atFloor:
		return wire.Throttled(m.sheet.Max-setting, span) && m.drawsAllOfSetting(m.sheet.Error+m.sheet.Bias)
	default:
		return cause == wire.ByRamp && !m.sheet.Flag && wire.Throttled(power.Watts(a.tallies.reached)-setting, span) && m.drawsAllOfSetting(m.sheet.Error)
	}
}

// drawsAllOfSetting reports whether the last reading is that of a node which is held back. With no flag, it may be some fraction short of the setting.
func (m *meter) drawsAllOfSetting(short float64) bool {
	if m.sheet.Flag {
		return m.throttled
	}
	lowest, _ := m.settings.between(m.sampled.Add(-lease.Settling(m.sheet.Window)), m.sampled)
	return float64(m.draw+1) >= float64(lowest)*(1-short) && m.leastDrawn() <= lowest
}
