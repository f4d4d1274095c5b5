package agent

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/proof"
	"wattlease/internal/policy/estimate"
	"wattlease/internal/protocol/lease"
)

// meter reads the sensor, and sets each reading beside the settings that it was taken under.
type meter struct {
	device   device.Device
	sheet    datasheet.Sheet
	period   time.Duration // between samples, whatever is registered
	gauge    estimate.Gauge
	settings history // as they were seen to land
	// ceilings are the most that the node may have been let draw. They cover a write that landed
	// and was replaced before the agent looked, which would pass for a high gain of the sensor.
	ceilings history
	// firstCeiling is the highest of them in the agent's first moments, if it found the device long at its floor, and otherwise the top of the range.
	// The readings of those moments teach the sensor's gain. A node of a parallel job may never be held back so plainly again.
	firstCeiling power.Watts

	began        clock.Time
	untoldSettle time.Duration // by how much the registered settle may be longer than the sheet's, until a manager has told of it
	cached       time.Duration // how old a reading may be when the device gives it
	sampled      clock.Time    // 0 until there is a reading
	awaited      clock.Time    // since when the next reading has been waited for, less the agent's pauses
	draw         power.Watts
	counted      power.Watts  // as in device.Reading
	withheld     power.Watts  // as in device.Reading
	rest         power.Watts  // as in device.Reading
	tied         power.Watts  // as in device.Reading
	throttled    bool         // as in device.Reading
	incomplete   bool         // as in device.Reading
	guessed      power.Watts  // as in device.Reading
	covers       uint64       // as in device.Reading
	untested     bool         // as in device.Reading
	parts        device.Parts // likewise
	slack        bool         // likewise
	unlimited    bool         // as in device.Reading
	ungoverned   bool         // as in device.Reading
	retiring     bool         // as in device.Reading
	measured     clock.Time   // of the last reading in which nothing was guessed
	complete     clock.Time   // of the last reading that was not incomplete
	mayLack      power.Watts  // the most that the node can have lacked since the reading before
	conduct      conduct
	dips         dips
	undone       undoneCut

	fell   clock.Time // when the setting was first seen to have run out; 0 while it has not
	lapsed change     // the last such setting, which goes on settling under a later write
}

func newMeter(now clock.Time, dev device.Device) meter {
	sheet := dev.Describe().Sheet
	landed, _ := dev.Read()
	first := sheet.Max
	if sheet.HasTimer() && (landed.Until == 0 || landed.Until < now.Add(-lease.Settling(sheet.Settle+sheet.Window))) {
		first = max(landed.Floor, landed.Cap) // a node that hung may have fallen only now
	}
	return meter{
		firstCeiling: first, device: dev, sheet: sheet, period: sheet.Sample, gauge: estimate.NewGauge(sheet),
		// What came before is unknown, and may not have settled.
		settings: history{earlier: []change{{now, sheet.Max}}, latest: change{now, landed.At(now)}}, ceilings: history{latest: change{now, sheet.Max}},
		untoldSettle: max(datasheet.MaxSettle-sheet.Settle, 0), began: now, awaited: now, measured: now, complete: now, conduct: conduct{obedient: clock.Never},
	}
}

// read notes the setting in force, and takes in the sensor's sample if it is new. ceiling is the most that
// the node may draw from now on, which takes in a higher floor that is still settling. short is as in Gauge.Observe.
func (m *meter) read(now clock.Time, landed *device.Setting, ceiling power.Watts, short bool) {
	window := lease.Settling(m.sheet.Window) // the device's clock may run fast
	reach := window + lease.Settling(m.sheet.Settle)
	m.settings.note(now, landed.At(now), reach+m.cached+2*m.sheet.Sample)
	m.firstCeiling = max(m.firstCeiling, ceiling)
	// An earlier agent may have replaced a higher setting. What the node still draws of that would be learned as its sensor's gain.
	if now.Sub(m.began) < lease.Settling(m.sheet.Settle) {
		ceiling = m.sheet.Max
	}
	// So would what it drew past a deadline while it hung. It may have fallen only now.
	if now < landed.Until {
		m.fell = 0
	} else if m.fell == 0 {
		m.fell, m.lapsed = now, change{now, landed.Cap}
	}
	if now.Sub(m.lapsed.at) <= lease.Settling(m.sheet.Settle) {
		ceiling = max(ceiling, m.lapsed.watts)
	}
	m.ceilings.note(now, ceiling, window+m.cached+2*m.sheet.Sample)
	r := m.device.Sense()
	if r.At == m.sampled {
		return
	}
	m.tied, m.throttled, m.untested, m.parts, m.slack, m.retiring = r.Tied, r.Throttled, r.Untested, r.Parts, r.Slack, r.Retiring
	m.draw, m.counted = min(max(r.Draw, 0), power.Max), min(max(r.Counted, 0), power.Max)
	m.withheld, m.rest, m.incomplete = min(max(r.Withheld, 0), power.Max), min(max(r.Rest, 0), power.Max), r.Incomplete
	m.guessed, m.covers, m.unlimited, m.ungoverned = min(max(r.Guessed, 0), m.draw), r.Covers, r.Unlimited, r.Ungoverned
	m.weigh(now, r.At, landed, short)
}

// steady reports whether the last reading could repeat itself without showing anything new.
func (m *meter) steady() bool {
	setting := m.settings.latest
	obeyed := m.sheet.Settle == 0 && setting.at < m.sampled && m.draw <= setting.watts
	return m.sheet.ReadsExactly() && obeyed && m.gauge.Steady(m.sampled, m.draw, setting.watts, m.throttled)
}

// repeat takes in the reading that device.Reading.Repeat makes of the last, and returns its time.
func (m *meter) repeat(landed *device.Setting, short bool) clock.Time {
	at := m.sampled.Add(m.period)
	if m.counted > 0 {
		m.counted = m.draw
	}
	m.weigh(at, at, landed, short)
	return at
}

// weigh sets a new reading, which was taken at a time, beside the settings.
func (m *meter) weigh(now, at clock.Time, landed *device.Setting, short bool) {
	window := lease.Settling(m.sheet.Window)
	reach := window + lease.Settling(m.sheet.Settle) + m.cached
	m.mayLack = m.mostLacked(at)
	m.awaited, m.sampled = now, at
	if !m.incomplete {
		m.complete = at
	}
	// Watts that an idle part ties up must be granted too, so the gauge takes them for drawn.
	needed := max(m.draw, min(m.draw+m.tied, landed.At(now)))
	if m.guessed == 0 {
		m.measured = at
	} else { // or the guess would be learned as the sensor's gain
		needed = min(needed, landed.At(now))
	}
	sample := estimate.Sample{At: at, Draw: needed, Counted: m.counted, Throttled: m.throttled}
	sample.Bound, sample.Unsteady = m.settings.meanBound(at, m.sheet.Window, m.sheet.Settle)
	sample.Setting, _ = m.settings.meanBound(at, m.sheet.Window, 0)
	_, sample.Highest = m.ceilings.between(at.Add(-window-m.cached), now+1)
	switch {
	case m.ungoverned: // It counts as overdrawn, but no sensor has shown it to ignore a limit.
		m.conduct.judge(at, m.sheet.Sample, m.sheet.Max, 0, true)
	case m.began < at.Add(-reach): // or the settings behind the reading are unknown
		// A reading is a mean, so a cut that had settled by the middle of its window already shows in it.
		mean := (m.mostDrawn(at, window+m.cached, now) + m.mostDrawn(at, window/2+m.cached, now) + 1) / 2
		known, mayBeSettling := m.sheet.LeastDrawn(m.draw-m.guessed), at.Add(-reach-m.untoldSettle) <= m.began
		if known > mean && !mayBeSettling || known <= mean && m.mayClear() {
			m.conduct.judge(at, m.sheet.Sample, known, mean, m.possible())
			m.conduct.suspect(m.covers, m.sensed())
		}
		if m.conduct.blame.hear(m.untested); m.conduct.isTested() {
			m.test(at, reach)
		}
		sample.Departing = m.conduct.departs()
		m.gauge.Observe(&sample, short)
	default:
		m.gauge.Calibrate(&estimate.Sample{At: at, Draw: needed, Highest: m.firstCeiling})
	}
	m.dips.note(at, m.evident(), m.throttled, &m.sheet.Device)
}

// sensed reports whether the last reading, if it is high, is so by a sensor's word, and not by a guess or a limit that reads back too high.
func (m *meter) sensed() bool { return m.untested || !m.unlimited && (!m.incomplete || m.covers != 0) }

// mayClear reports whether the last reading may count in the device's favour. A failed sensor is no proof
// that its part obeys, but the others speak for the node if that part is not under suspicion.
func (m *meter) mayClear() bool {
	return m.guessed == 0 || m.covers != 0 && m.conduct.suspects&^m.covers == 0
}

// test takes the last reading into the device's test. reach is for how long a setting can show in a reading.
func (m *meter) test(at clock.Time, reach time.Duration) {
	c, parts := &m.conduct, m.parts
	rating := proof.Rating{Sensor: m.sheet.Sensor, Span: m.sheet.Span(), Window: m.sheet.Window, Reach: lease.Landing(m.sheet.Timing) + reach + 2*m.sheet.Sample}
	switch {
	case c.obedient == clock.Never: // it is above its setting
		c.trial.rose, c.trial.fell, c.trial.whole, parts = 0, 0, proof.Proof{}, device.Parts{}
	case m.sheet.Mode == datasheet.Watch || m.unlimited || !m.mayClear(): // a watched node's readings only pretend to follow
		c.trial.whole.Interrupt()
		parts = device.Parts{}
	case parts.Limited == 0:
		if parts = c.trial.measure(rating, at, m.draw-m.guessed+m.tied, m.throttled && m.sheet.Flag); m.slack {
			parts.Limited |= 0b10 // stands for those that are idle
		}
	}
	if landed := m.settings.latest; landed.watts != c.trial.asked || at < landed.at { // the parts tell of an earlier setting
		parts = device.Parts{}
	}
	if c.trial.observe(rating, at, parts) && !m.untested {
		c.decide(at, parts.Limited)
	}
}

// mostDrawn returns the most that a node which obeys can have drawn in the last part of a reading's window.
func (m *meter) mostDrawn(read clock.Time, part time.Duration, now clock.Time) power.Watts {
	_, setting := m.settings.between(read.Add(-part-lease.Settling(m.sheet.Settle)), read)
	_, ceiling := m.ceilings.between(read.Add(-part), now+1)
	return max(setting, ceiling)
}

// mostLacked returns how far the demand can have been above the setting, between the last reading and a new one.
// No sensor shows how much more a node would have drawn, and most cannot even show that it would have drawn no more.
func (m *meter) mostLacked(at clock.Time) power.Watts {
	if m.sheet.Mode == datasheet.Watch { // It lacks nothing, so its bill says what it would have lacked.
		return m.withheld
	}
	if m.sheet.SeesEveryPeak() && !m.throttled {
		return 0
	}
	lowest, _ := m.settings.between(m.sampled, at)
	return max(m.sheet.Max-lowest, 0)
}

// patience is how long a sensor may give no reading before cuts are confirmed without it.
func (m *meter) patience() time.Duration { return 2*m.sheet.Sample + stalledAfter }

// guardHangs reports whether a real node's readings have stopped. Its guard gives them even while every sensor fails.
func (m *meter) guardHangs(now clock.Time) bool {
	return m.sheet.Mode != datasheet.Simulate && now.Sub(m.awaited) >= m.patience()+lease.NodeTerm
}

// sensorFailed reports whether some sensor has been failing for longer than a hiccup, or reads the impossible now.
func (m *meter) sensorFailed() bool {
	return !m.possible() || m.incomplete && m.sampled.Sub(m.complete) >= m.patience()
}

// told returns the draw for reports. An impossible reading is told as none.
func (m *meter) told() power.Watts {
	if !m.possible() {
		return 0
	}
	return m.draw
}

// evident returns the draw that cuts are confirmed by. It leaves out the guesses for sensors that have been given up on.
func (m *meter) evident() power.Watts {
	if m.sampled.Sub(m.measured) >= m.patience() {
		return m.draw - m.guessed
	}
	return m.draw
}

// leastDrawn returns the least that the node can have drawn, by the last reading and the sensor's figures.
func (m *meter) leastDrawn() power.Watts { return m.sheet.LeastDrawn(m.evident()) }

// possible reports whether the last reading is one that the hardware could draw, with room to spare. Any other is a broken sensor's,
// unless the limits themselves allow it.
func (m *meter) possible() bool {
	return m.unlimited || m.draw-m.guessed <= 2*(m.sheet.Max+m.sheet.Boost)
}

// above returns the least that the node drew by the last reading if that is more than a bound, and otherwise 0. That confirms
// the node's cuts, so the highest setting stands in for a first reading. Only a sensor that has stopped or is broken is given up on.
func (m *meter) above(now clock.Time, bound power.Watts) power.Watts {
	drawn := m.leastDrawn()
	if m.sampled == 0 {
		drawn = m.sheet.Max
	}
	suspect := m.conduct.passing > 0 && m.sampled.Sub(m.conduct.judged) < m.patience() // neither a dip between high readings nor a raise after one confirms anything
	if suspect {
		drawn = max(drawn, m.conduct.passed)
	}
	drawn = max(drawn, m.dips.drawnBefore())
	drawn = max(drawn, m.undoneInDip(drawn, bound, suspect))
	stopped := now.Sub(m.awaited) >= m.patience()
	if m.conduct.overdrawn() || !stopped && m.possible() && (drawn > bound || suspect) {
		return max(drawn, bound)
	}
	return 0
}

// undoneCut follows a cut that a raise may undo before the sensor has confirmed it.
type undoneCut struct {
	cutTo      power.Watts // the bound that the node was above when last asked; 0 if it was within it
	raisedTo   power.Watts // the highest bound since a raise in a dip undid a cut; 0 for none
	raised     clock.Time  // of the last reading before that raise
	doubtLasts clock.Time  // readings before this confirm no cut
}

// undoneInDip returns a draw that confirms no cut if a raise in a short dip has lately undone one, and otherwise 0. Such a raise is paid
// for by cuts of other nodes, which the same dip may hide. Later dips do not prolong the doubt, since each cut that is obeyed looks like one.
func (m *meter) undoneInDip(drawn, bound power.Watts, suspect bool) power.Watts {
	u := &m.undone
	dipped := m.dips.began(m.sheet.MostDrawn(m.draw))
	if dipped != clock.Never && drawn <= bound && (suspect || 0 < u.cutTo && u.cutTo < drawn) {
		u.raisedTo, u.raised = max(u.raisedTo, bound), m.sampled
	}
	if u.cutTo = 0; drawn > bound {
		u.cutTo = bound
	}
	if u.raisedTo > 0 && (dipped <= u.raised || suspect) {
		u.raisedTo, u.doubtLasts = max(u.raisedTo, bound), m.sampled.Add(m.sheet.Sample*3/2) // until their sensors have shown its end too
	}
	if m.sampled >= u.doubtLasts {
		u.raisedTo = 0
		return 0
	}
	return u.raisedTo + 1
}

// readingBegan returns from when the last reading is likely to have held, given the time of the one before. A sensor
// with no window and no energy counter sees only instants. The draw then most likely changed with the setting, or else halfway between the two.
func (m *meter) readingBegan(previous clock.Time) clock.Time {
	if m.sheet.Window > 0 || m.counted > 0 {
		return previous
	}
	if changed := m.settings.lastChange(m.sampled); previous <= changed {
		return changed
	}
	return previous + (m.sampled-previous)/2
}
