package agent

import (
	"math"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

const leadersZero = 1_800_000_000_000

// metered is an agent's tallies, with a sensor, a clock that may drift, and a leader some way off. Its times are true milliseconds.
type metered struct {
	tallies
	now, leaderAhead int64
	clock            clock.Time
	drift            float64
	out, back        int64 // the delays to the leader and from it
	cut              bool
	job, epoch       uint32
	paused           bool
}

func newMetered() *metered {
	m := &metered{tallies: newTallies(1), clock: 1}
	m.draw(1000, 1000)
	return m
}

// draw lets time pass at some watts, with a grant twice a second.
func (m *metered) draw(watts float32, millis int64) {
	for range millis / 50 {
		m.now, m.clock = m.now+50, m.clock.Add(time.Duration(float64(period)*(1+m.drift)))
		if m.paused {
			continue
		}
		m.count(m.dating.read, m.clock, period, usage{draw: watts, measured: 1})
		if leader := leadersZero + m.leaderAhead + m.now; m.now%500 == 0 && !m.cut {
			m.fill(&wire.Report{Clock: m.clock, Renew: true})
			dating := wire.Dating{Earliest: leader - m.back, Report: m.clock, Latest: leader + m.out}
			m.hear(m.clock, &wire.Grant{Job: m.job, Fence: lease.Fence{Epoch: uint64(m.epoch)}, Until: m.clock.Add(lease.RootTerm), Dating: dating}, 0)
		}
	}
}

func (m *metered) ask(from, until int64, job uint32) wire.Tally {
	return m.tally(wire.Span{From: leadersZero + from, Until: leadersZero + until, Slack: 12, Job: job})
}

func wantTally(t *testing.T, got wire.Tally, millis, joules int64) {
	t.Helper()
	if got.Millis != millis || math.Abs(float64(got.Joules-joules)) > 0.002*float64(joules) {
		t.Errorf("want %d J in %d ms, and the tally is %+v", joules, millis, got)
	}
}

func TestEnergyIsCutAtTheLeadersDates(t *testing.T) {
	for name, trouble := range map[string]func(*metered){
		"nothing":            func(*metered) {},
		"a delay one way":    func(m *metered) { m.back = 400 },
		"a cut, with drift":  func(m *metered) { m.cut, m.drift = true, 0.05 },
		"roots that are far": func(m *metered) { m.tallies, m.out, m.back = newTallies(m.clock), 300, 300 },
	} {
		t.Run(name, func(t *testing.T) {
			m := newMetered()
			trouble(m)
			m.draw(3100, 9000)
			m.draw(1200, 6000)
			for range 60 { // so the question comes two minutes late
				m.draw(3100, 1000)
				m.draw(1300, 1000)
			}
			got := m.ask(10_000, 16_000, 0)
			if wantTally(t, got, 6000, 7200); got.Draws[3] != 1200 {
				t.Errorf("its draws are %v", got.Draws)
			}
		})
	}
}

func TestAJobsPeakIsNotTheMeanOfTheJobBefore(t *testing.T) {
	m := newMetered()
	m.draw(2208, 4950)
	m.job = 7
	m.draw(2208, 50)
	m.draw(2195, 300)
	m.draw(1200, 700)
	if got := m.ask(6000, 6400, 0); got.Draws[0] != 2195 {
		t.Errorf("its draws are %v", got.Draws)
	}
}

func TestAPauseIsNotMeasured(t *testing.T) {
	m := newMetered()
	m.paused = true
	m.draw(1000, 2000)
	m.paused = false
	m.draw(1000, 2000)
	wantTally(t, m.ask(0, 5000, 0), 3000, 3000)
}

func TestAnEndThatIsRememberedOnlyCoarselyLeavesAGap(t *testing.T) {
	m := newMetered()
	for range 2000 {
		m.draw(3000, 1000)
		m.draw(1000, 1000)
	}
	if got := m.ask(100_000, 101_000, 0); got.Millis != 0 || len(m.past.stretches) > maxStretches {
		t.Errorf("%d stretches give %+v", len(m.past.stretches), got)
	}
	wantTally(t, m.ask(0, 4_001_000, 0), 4_001_000, 8_001_000)
}

func TestAJumpOfTheLeadersClockChargesNothingTwice(t *testing.T) {
	for ahead, measured := range map[int64]int64{800: 5000, -800: 4200} {
		m := newMetered()
		m.draw(1000, 1000)
		m.leaderAhead = ahead
		m.draw(1000, 3000)
		wantTally(t, m.ask(0, 5000+ahead, 0), measured, measured)
	}
}

func TestANewLeaderWhoseClockIsALittleAheadLeavesNoGapAndAddsNoEnergy(t *testing.T) {
	m := newMetered()
	m.draw(1000, 1000)
	m.leaderAhead = 80
	m.draw(1000, 3000)
	wantTally(t, m.ask(0, 5080, 0), 5080, 5000)
}

// A manager answers for a silent node by the difference of two counters.
func TestCountersFollowACorrectionOfTheDates(t *testing.T) {
	m := newMetered()
	before := m.counterAt(leadersZero + 900)
	m.leaderAhead = 5
	m.draw(1000, 2000)
	if after := m.counterAt(leadersZero + 2900); after.Millis-before.Millis != 2000 {
		t.Errorf("the counters are %+v and %+v", before, after)
	}
}

func TestASpanThatNamesAJobCountsOnlyWhileGrantsDid(t *testing.T) {
	m := newMetered()
	for _, m.job = range []uint32{7, 8} {
		m.draw(1000, 5000)
	}
	left, kept := m.ask(3000, 11_000, 7), m.ask(8000, 11_000, 8)
	if wantTally(t, left, 3000, 3000); left.Turned != leadersZero+6500 || left.Kept != 0 || kept.Kept != 1 {
		t.Errorf("the tallies are %+v and %+v", left, kept)
	}
	outage := wire.Span{From: leadersZero + 20_000, Until: leadersZero + 21_000, Job: 7}
	if late := m.tally(outage); late.Witness != left.Witness {
		t.Errorf("for a span with no grant in it, the tally is %+v", late)
	}
}

func TestAJobKeepsItsTimeWhenTheLeadersClockSkipsAnHour(t *testing.T) {
	const hour = 3_600_000
	m := newMetered()
	m.job = 7
	m.draw(1000, 10_000)
	m.leaderAhead, m.epoch = hour, 1
	m.draw(1000, 2000)
	got := m.ask(3000, hour+11_000, 7)
	if wantTally(t, got, 8000, 8000); got.Kept != 1 || got.Vouched > leadersZero+11_500 {
		t.Errorf("the tally is %+v", got)
	}
}

func TestAnAgentThatStopsSendsItsCounter(t *testing.T) {
	b, m := newBench(), newMetered()
	m.job = 7
	m.draw(1000, 1300)
	b.tallies, b.tallies.dating.read = m.tallies, b.now
	b.SendLastTallies()
	if got := b.last().Counters; len(got) != 2 || got[0].At != leadersZero+2000 || got[1].At != leadersZero+2300 || got[1].Joules != 2300 {
		t.Errorf("it sent %+v", got)
	}
}

func TestANodeAtItsRegisteredMaximumIsNotCountedAsWaitingForWatts(t *testing.T) {
	for _, atMax := range []bool{false, true} {
		b := newBench()
		b.reading.Draw, b.reading.Throttled = 1800, true
		b.Receive(somewhere, &wire.Grant{
			Node: "n1", Run: 7, Fence: lease.Fence{Revision: 5}, Seq: 1, Floor: 1200, Headroom: 600, Want: 3100, Job: 7, AtMax: atMax,
			Anchor: b.now, Until: b.now.Add(lease.NodeTerm),
		})
		b.wait(time.Second)
		if waited := b.tallies.past.total.throttled[wire.CatchingUp]; (waited > 100) == atMax {
			t.Errorf("at its maximum: %v; it waited for %v", atMax, waited)
		}
	}
}

// A node on probation is offered only its floor, so its grants say that it has all that it may.
func TestANodeThatIsKeptAtItsFloorIsThrottled(t *testing.T) {
	b := newBench()
	b.reading.Draw, b.reading.Throttled = 1200, true
	b.Receive(somewhere, &wire.Grant{
		Node: "n1", Run: 7, Fence: lease.Fence{Revision: 5}, Seq: 1, Floor: 1200, Job: 7, AtMax: true, Cause: wire.Departing,
		Anchor: b.now, Until: b.now.Add(lease.NodeTerm),
	})
	if b.wait(time.Second); b.tallies.past.total.throttled[wire.Departing] < 900 {
		t.Errorf("it was throttled for %v ms", b.tallies.past.total.throttled)
	}
}

// Job 7 is asked about, from a backup of epoch 0. Each stint takes 5 s.
func TestARestoredClustersGrantsVouchOnlyForAJobThatTheNodeHadKept(t *testing.T) {
	kept, turned := wire.Witness{Kept: 1, Vouched: leadersZero + 15_000}, wire.Witness{Vouched: leadersZero + 6000, Turned: leadersZero + 6500}
	for name, c := range map[string]struct {
		jobs, epochs [3]uint32
		millis       int64
		want         wire.Witness
	}{
		"it left the node idle":      {[3]uint32{7, 0, 7}, [3]uint32{0, 0, 1}, 3000, wire.Witness{Left: 1, Vouched: turned.Vouched, Turned: turned.Turned, Freed: turned.Turned}},
		"it left under a guest":      {[3]uint32{7, 8, 0}, [3]uint32{0, 0, 0}, 3000, wire.Witness{Left: 1, Vouched: turned.Vouched, Turned: turned.Turned, Freed: turned.Turned + 5000}},
		"it took the node again":     {[3]uint32{7, 0, 7}, [3]uint32{0, 0, 0}, 6500, kept},
		"a restore forgot it":        {[3]uint32{7, 0, 0}, [3]uint32{0, 1, 1}, 3000, turned},
		"another job followed it":    {[3]uint32{7, 8, 7}, [3]uint32{0, 0, 1}, 3000, turned},
		"a guest interrupted it":     {[3]uint32{7, 8, 7}, [3]uint32{0, 0, 0}, 6500, kept},
		"it ran through restores":    {[3]uint32{7, 7, 7}, [3]uint32{0, 1, 2}, 12_000, wire.Witness{Kept: 1, Vouched: turned.Vouched}},
		"it ended between restores":  {[3]uint32{7, 8, 7}, [3]uint32{0, 1, 2}, 3000, turned},
		"the agent began afterwards": {[3]uint32{7, 7, 7}, [3]uint32{1, 1, 2}, 0, wire.Witness{}},
	} {
		m := newMetered()
		m.stints = nil
		for i := range c.jobs {
			m.job, m.epoch = c.jobs[i], c.epochs[i]
			m.draw(1000, 5000)
		}
		whole, last := m.ask(3000, 15_000, 7), m.ask(13_000, 15_000, 7)
		for _, got := range []wire.Tally{whole, last} {
			if whole.Millis != c.millis || got.Witness != c.want {
				t.Errorf("if %s, a tally is %+v", name, got)
			}
		}
	}
}

func TestAReadingThatTheNodeCannotDrawIsAGap(t *testing.T) {
	b := newBench()
	b.wait(time.Second)
	b.reading.Draw = 4_294_967
	b.tick() // The last sound reading stands for half the time to this one.
	before := b.tallies.past.total
	if b.wait(time.Second); b.tallies.past.total != before {
		t.Errorf("the sums went from %+v to %+v", before, b.tallies.past.total)
	}
}
