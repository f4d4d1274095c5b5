package agent

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

const (
	// briefOvershoot is how long readings may be above a node's bound, in all, before it is overdrawn. Real
	// caps bound an average, and a jump of demand can pass one for a fifth of a second.
	briefOvershoot = 250 * time.Millisecond
	// Real caps are also passed by about 1% for moments. So a reading that is above its bound by no more
	// than slightOvershoot counts only once readings have been above theirs for a moment longer than within them.
	slightOvershoot, moment = 0.02, time.Second
	// Real caps have been measured to be passed by 19% at most. Readings that pass theirs by grossOvershoot are forgiven
	// only after maxRelapse, since a device that ignores its grants shows only in its job's peaks.
	grossOvershoot = 0.25
	// probation is how long all readings must be within the bound for earlier ones to be forgiven. Less would
	// clear a device in each dip of its job, and more keeps a mended one at its floor for longer.
	probation = 5 * time.Second
	// A device that relapses within maxRelapse of its last high reading may never have been mended, so its next probation is longer.
	maxRelapse = 5 * time.Minute
	// A device is named once so many of its overshoots have been forgiven, each within maxRelapse of the last. No watt is
	// set aside for that: a sound device overshoots just so at each jump of a job's demand.
	manyPeaks = 6
)

// conduct is what the readings say of whether the device obeys its settings. It adds up the high ones,
// so that a job which dips now and then cannot hide a device that ignores its grants.
type conduct struct {
	overshot time.Duration // how long readings have been so, since the last probation was served
	gross    clock.Time    // when one of them was last above its bound by grossOvershoot; 0 if none was
	credible bool          // one of those readings was one that the hardware can draw
	obedient clock.Time    // when the present run of readings within their bounds began; Never if there is none
	judged   clock.Time    // the time of the last reading
	within   bool          // that run has lasted for a probation

	passing time.Duration // how much longer readings have lately been above their bounds, however slightly, than within them
	passed  power.Watts   // the last of those that was above its bound

	peaks int // how many brief overshoots have lately been forgiven

	untested bool        // it has been overdrawn, and has passed no test since
	proven   bool        // it has passed one since it was last untested, or a test began
	partly   bool        // with proven: some part was idle in that test
	testedAt power.Watts // the setting of the test that its manager asks for; 0 for none
	trial    trial
	blame    blame
	tried    bool   // this run has been untested at some time
	suspects uint64 // the parts that its high readings covered, as in device.Reading.Covers

	extension time.Duration // by how much relapses have lengthened the probation
	pardon    *pardon       // nil unless it was overdrawn before the present run
}

// blame says which parts must pass a test that ends a quarantine: those that the device has caught, or all if it names none.
type blame struct {
	named     bool // the device has named some
	inherited bool // an earlier run began the quarantine
	forgotten bool // the device no longer knew that run's, so any that it names now may not be all
}

// hear takes in a reading's Untested.
func (b *blame) hear(untested bool) {
	b.forgotten = b.forgotten || b.inherited && !b.named && !untested
	b.named = b.named || untested && !b.forgotten
}

// pardon describes a probation that has been served. An idle node serves one whether or not it obeys.
type pardon struct {
	bound   power.Watts // that it was served under
	resumed clock.Time  // when the node first drew more than that again; Never until then
}

// relapse doubles the probation. If the job was idle for longer than that, and may so have hidden the device, the next outlasts such a pause.
func (c *conduct) relapse() {
	pause := c.pardon.resumed.Sub(c.obedient)
	c.extension = min(max(2*(probation+c.extension), pause*5/4)-probation, maxRelapse)
}

// skip leaves a gap in the readings out of the probation. One that outlasts a lease begins it anew.
func (c *conduct) skip(span, gap time.Duration) {
	if c.obedient == clock.Never || gap > span+lease.NodeTerm {
		c.obedient = clock.Never
	} else {
		c.obedient = c.obedient.Add(gap)
	}
}

// judge takes in a reading that stands for some time, and by which the node drew at least so much.
func (c *conduct) judge(at clock.Time, span time.Duration, drawn, bound power.Watts, possible bool) {
	if at.Sub(c.judged) > span+stalledAfter && !c.within { // the node may have drawn anything while it was not read
		c.skip(span, at.Sub(c.judged))
	}
	c.judged = at
	if drawn > bound {
		c.passing, c.passed = min(c.passing, moment)+span, drawn
	} else {
		c.passing = max(min(c.passing, moment)-span, 0)
	}
	high := c.passing > moment || float64(drawn) > float64(bound)*(1+slightOvershoot)
	if c.pardon != nil && (high || drawn > c.pardon.bound) {
		c.pardon.resumed = min(c.pardon.resumed, at)
	}
	if high {
		if c.pardon != nil {
			c.relapse()
		}
		if c.within && c.overshot == 0 && c.pardon == nil {
			c.peaks++
		}
		c.overshot, c.credible = c.overshot+span, c.credible || possible
		if float64(drawn) > float64(bound)*(1+grossOvershoot) {
			c.gross = at
		}
		c.obedient, c.within, c.pardon = clock.Never, false, nil
		return
	}
	c.obedient = min(c.obedient, at)
	if at.Sub(c.obedient) >= probation+c.extension {
		if c.overdrawn() {
			c.pardon, c.peaks = &pardon{bound, clock.Never}, 0
		}
		if c.within = true; c.departs() || c.gross == 0 || at.Sub(c.gross) > maxRelapse {
			c.overshot, c.credible, c.gross = 0, false, 0
		}
	}
	if c.within && at.Sub(c.obedient) > maxRelapse {
		c.pardon, c.extension, c.peaks = nil, 0, 0
	}
}

// suspect follows judge, with the parts that the reading covered. A quarantine is for a device that passes
// a limit which reads back right, and only a sensor can show that.
func (c *conduct) suspect(covered uint64, sensed bool) {
	high := c.obedient == clock.Never
	if high && sensed && c.overdrawn() && !c.untested {
		c.untested, c.blame = true, blame{}
	}
	c.tried, c.proven = c.tried || c.untested, c.proven && !c.untested
	if !c.departs() && !c.untested {
		c.suspects = 0
	} else if high {
		c.suspects |= covered
	}
}

// isTested reports whether a test is under way.
func (c *conduct) isTested() bool { return c.testedAt != 0 && !c.proven }

// decide ends the test if enough parts have passed. It is not called while one that was caught has yet to.
func (c *conduct) decide(at clock.Time, limited uint64) {
	followed := c.trial.followed()
	partly := followed != limited
	if followed == 0 || limited == 0 || c.trial.awaitsBusyPart(at) || partly && c.untested && !c.blame.named {
		return
	}
	c.untested, c.proven, c.partly, c.peaks, c.blame = false, true, partly, 0, blame{}
}

// hear takes in what a grant says of tests and quarantines, and returns the setting for the device. covered is as for resumeTrial.
func (c *conduct) hear(now clock.Time, g *wire.Grant, covered uint64) power.Watts {
	switch {
	case g.Cleared && !c.overdrawn():
		c.untested, c.blame = false, blame{}
	case g.OnTrial:
		c.resumeTrial(covered)
	}
	if g.Test && c.testedAt == 0 {
		c.trial, c.proven = trial{}, false
	}
	if c.testedAt = 0; g.Test {
		c.testedAt = g.Floor + g.Headroom
	}
	if c.isTested() {
		return c.trial.setting(now, g)
	}
	c.trial = trial{}
	return g.Floor + g.Headroom
}

// resumeTrial takes over an earlier run's quarantine. Any of the measured parts may have brought it on. One
// whose sensor has failed is left to its guard, or no reading would ever count.
func (c *conduct) resumeTrial(covered uint64) {
	if !c.untested {
		c.trial, c.blame = trial{}, blame{inherited: true}
	}
	c.untested, c.tried, c.proven, c.suspects = true, true, false, c.suspects|covered
}

// keepsPeaking reports whether the device is to be named for its brief overshoots.
func (c *conduct) keepsPeaking() bool { return c.peaks >= manyPeaks }

// departs reports whether operators should hear of the readings.
func (c *conduct) departs() bool { return c.overshot > briefOvershoot }

// overdrawn reports whether others must be cut for them. A broken sensor should starve nobody.
func (c *conduct) overdrawn() bool { return c.departs() && c.credible }

// OnTrial is as in wire.Report. A manager that hands a trial on must hear of it, however soon it is passed.
func (a *Agent) OnTrial() bool { return a.meter.conduct.untested || a.grant.OnTrial }

// Quarantined returns the next agent's Config.Quarantined.
func (a *Agent) Quarantined() bool { return a.meter.conduct.untested }

func (a *Agent) keepQuarantine() {
	if on := a.Quarantined(); on != a.config.Quarantined && a.config.KeepQuarantine != nil {
		a.config.Quarantined = on
		a.config.KeepQuarantine(on)
	}
}
