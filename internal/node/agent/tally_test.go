package agent

import (
	"math"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/wire"
)

const (
	samplePeriod = 100 * time.Millisecond
	noon         = 1_800_000_000_000 // the date at which a counter begins
)

// counter plays a sensor and a manager to a node's tallies. Its times are true milliseconds from noon.
type counter struct {
	tallies
	at   int64
	now  clock.Time
	last usage
	rate float64 // of the node's clock
}

func newCounter(window time.Duration) *counter {
	b := &counter{tallies: tallies{past: newPast(1, datasheet.Timing{Sample: samplePeriod, Window: window})}, now: 1, rate: 1}
	b.tell()
	return b
}

func (b *counter) wait(millis int64) {
	b.at, b.now = b.at+millis, b.now.Add(time.Duration(b.rate*float64(millis)*float64(time.Millisecond)))
}

// read takes readings until a time.
func (b *counter) read(until int64, u usage) {
	for b.at < until {
		b.wait(samplePeriod.Milliseconds())
		if b.past.timing.Window > 0 || b.last.draw == 0 {
			b.last = u
		}
		b.count(b.now, b.last, u)
		b.last = u
	}
}

// tell delivers a grant that was not delayed.
func (b *counter) tell(stays ...wire.Stay) { b.tellDate(b.at, b.at, stays...) }

func (b *counter) tellDate(earliest, latest int64, stays ...wire.Stay) {
	b.hear(b.now, &wire.Grant{Anchor: b.now, Dating: wire.Dating{Earliest: noon + earliest, Latest: noon + latest}, Stays: stays})
}

func between(job uint32, from, until int64) wire.Stay {
	return wire.Stay{Job: job, From: noon + from, Until: noon + until}
}

func since(job uint32, from int64) wire.Stay { return wire.Stay{Job: job, From: noon + from} }

// want checks that the next report has a closed tally for each of the jobs 1, 2 and so on, with these joules.
func (b *counter) want(t *testing.T, joules ...float64) []wire.Tally {
	t.Helper()
	got := map[uint32]wire.Tally{}
	report := b.report(b.now)
	for _, tally := range report {
		got[tally.Job] = tally
	}
	for i, want := range joules {
		if tally := got[uint32(i+1)]; !tally.Closed || math.Abs(float64(tally.Joules)-want) > 1 {
			t.Errorf("job %d has %+v, want %.0f J", i+1, tally, want)
		}
	}
	return report
}

func TestJobsThatANodeHearsOfAfterTheirEndsGetJustTheirOwnEnergy(t *testing.T) {
	for _, rate := range []float64{0.95, 1, 1.05} {
		b := newCounter(samplePeriod)
		b.read(1000, usage{draw: 1200})
		b.tell(since(1, 1000))
		b.read(3000, usage{draw: 3000})
		b.rate = rate // while it is cut off
		b.read(6000, usage{draw: 1200})
		b.read(6300, usage{draw: 1500})
		b.rate = 1
		b.read(9000, usage{draw: 3000})
		b.tell(between(2, 6000, 6300), between(1, 1000, 6000))
		b.want(t, 2*3000+3*1200, 450)
	}
}

func TestATallyLeavesOutAPauseAndIsSentThreeTimesOnceClosed(t *testing.T) {
	b := newCounter(samplePeriod)
	b.read(300, usage{draw: 1200})
	b.read(1300, usage{draw: 2000, throttled: 0.5, withheld: 500, least: 100, most: 900, cause: wire.ByCircuit})
	b.wait(600)
	b.read(3000, usage{draw: 3000})
	b.tell(between(7, 300, 2950))
	want := wire.Tally{
		Job: 7, Seq: 1, Millis: 2050, Joules: 5150, Withheld: 500, LeastWithheld: 100, MostWithheld: 900, Throttled: [wire.Causes]uint64{wire.ByCircuit: 500}, Peak: 3000,
		Through: noon + 2950, Closed: true, Dated: true,
	}
	var sent []int64
	for range 600 {
		for _, got := range b.report(b.now) {
			if sent = append(sent, b.at); got != want {
				t.Fatalf("got %+v, want %+v", got, want)
			}
		}
		b.read(b.at+1, usage{draw: 3050})
	}
	if len(sent) != 3 || sent[2]-sent[0] < 10_000 || sent[2]-sent[0] > 20_000 {
		t.Errorf("it was sent at %v ms", sent)
	}
}

func TestJobsThatShareANodeDivideItsEnergy(t *testing.T) {
	b := newCounter(samplePeriod)
	b.read(2000, usage{draw: 1000})
	b.read(6000, usage{draw: 3000})
	b.tell(between(1, 0, 4000))
	b.want(t, 8000)
	b.tell(between(2, 2000, 5000))
	b.want(t, 5000, 6000)
	small, large := between(1, 0, 4000), between(2, 2000, 5000)
	small.Weight, large.Weight = 8, 24
	b.tell(small, large)
	b.want(t, 3500, 7500)
}

// If the node is then removed, that tally is its last.
func TestAnOpenTallyLeavesOutTheTimeSinceTheLastWordOfTheLeader(t *testing.T) {
	b := newCounter(samplePeriod)
	b.read(1000, usage{draw: 1000})
	b.tell(since(1, 0))
	b.read(5000, usage{draw: 1000})
	if sent := b.report(b.now); len(sent) != 1 || sent[0].Joules != 1000 || sent[0].Through != noon+1000 {
		t.Errorf("though another job may have shared the node, it sent %+v", sent)
	}
}

func TestAStayThatTheRootsHaveLostTakesNoShare(t *testing.T) {
	b := newCounter(samplePeriod)
	b.read(2000, usage{draw: 1000})
	b.tell(since(9, 0), between(1, 0, 1000))
	if sent := b.report(b.now); len(sent) != 1 || sent[0].Job != 9 || !sent[0].Asks {
		t.Errorf("though it may have missed an end, it sent %+v", sent)
	}
	b.tell(wire.Stay{Job: 9, From: noon, Known: noon + 2000})
	b.want(t, 500)
	b.tell(wire.Stay{Job: 9, Void: true})
	b.want(t, 1000)
}

func TestAStayThatARestoreBringsBackStaysOver(t *testing.T) {
	b := newCounter(samplePeriod)
	b.read(9000, usage{draw: 1000})
	for _, told := range []wire.Stay{between(1, 0, 2000), since(1, 0), between(1, 0, 8000)} {
		b.tell(told)
		b.want(t, 2000)
	}
}

func TestAWeekLongJobIsCountedInBoundedMemory(t *testing.T) {
	const hours, hour = 7 * 24, 3_600_000
	b := newCounter(samplePeriod)
	b.tell(since(1, 0))
	for b.at < hours*hour {
		b.read(b.at+2000, usage{draw: 3000})
		b.read(b.at+1000, usage{draw: 1500})
	}
	b.read(b.at+60_000, usage{draw: 3100})
	b.tell(between(1, 0, hours*hour))
	if b.want(t, 2500*hours*3600); len(b.past.stretches) > maxStretches {
		t.Errorf("it keeps %d stretches", len(b.past.stretches))
	}
}

func TestAnInstantReadingCountsOnlyForTheJobThatItSaw(t *testing.T) {
	b := newCounter(0)
	b.read(1000, usage{draw: 3000})
	b.read(2000, usage{draw: 1000})
	b.read(3000, usage{draw: 3000})
	b.tell(between(1, 1010, 2090), between(2, 2090, 2500))
	b.want(t, 1080, 1230)
}

func TestOnlyTheLeadersClockMovesTheDates(t *testing.T) {
	const hour = 3_600_000
	for name, c := range map[string]struct {
		grant func(b *counter)
		shift int64
	}{
		"a delay":                    {func(b *counter) { b.tellDate(b.at-400, b.at+400) }, 0},
		"a manager's stopped clock":  {func(b *counter) { b.tellDate(0, 1) }, 0},
		"a clock that was set ahead": {func(b *counter) { b.tellDate(b.at+hour, b.at+hour) }, hour},
		"a clock that was set back":  {func(b *counter) { b.tellDate(b.at-hour, b.at-hour) }, -hour},
	} {
		t.Run(name, func(t *testing.T) {
			b := newCounter(samplePeriod)
			for _, draw := range []float32{3000, 3000, 3000, 1000, 3000} {
				b.read(b.at+500, usage{draw: draw})
				c.grant(b)
			}
			b.hear(b.now, &wire.Grant{Stays: []wire.Stay{between(1, c.shift+1500, c.shift+2000)}})
			b.want(t, 500)
		})
	}
}

func TestAFirstGrantThatWasHeldUpMisdatesNoJob(t *testing.T) {
	b := &counter{tallies: tallies{past: newPast(1, datasheet.Timing{Sample: samplePeriod, Window: samplePeriod})}, now: 1, rate: 1}
	b.read(1000, usage{draw: 1000})
	b.read(2000, usage{draw: 3000})
	b.tellDate(b.at, b.at+600, between(1, 0, 1000))
	if early := b.report(b.now); len(early) > 0 {
		t.Errorf("it sent %+v", early)
	}
	b.read(2500, usage{draw: 3000})
	b.tell()
	b.want(t, 1000)
}

func TestWideBoundsAreBelievedOnlyOnceLaterOnesAreNoBetter(t *testing.T) {
	b := &counter{tallies: tallies{past: newPast(1, datasheet.Timing{Sample: samplePeriod, Window: samplePeriod})}, now: 1, rate: 1}
	b.read(2000, usage{draw: 1000})
	b.tellDate(b.at-300, b.at+300, between(1, 0, 1000))
	b.read(8000, usage{draw: 1000})
	if early := b.report(b.now); len(early) > 0 {
		t.Errorf("with no other bounds, it sent %+v", early)
	}
	b.tellDate(b.at-300, b.at+300)
	b.want(t, 1000)
}

func TestASensorThatIsSlowerThanItsSheetIsDatedByGrants(t *testing.T) {
	b := newCounter(samplePeriod)
	for i := range 200 {
		b.read(b.at+500, usage{draw: float32(1000 + i/100*2000)})
		b.at += 10
		b.tell()
	}
	b.read(b.at+1, usage{draw: 1000})
	b.tell(between(1, 0, 51_000), between(2, 51_000, 102_000))
	b.want(t, 51_000, 153_000)
}

func TestAnInstantReadingThatMayHaveSeenTheNextJobIsLeftOut(t *testing.T) {
	b := &counter{tallies: tallies{past: newPast(1, datasheet.Timing{Sample: samplePeriod})}, now: 1, rate: 1}
	b.tellDate(-30, 0) // the dates are 15 ms early
	b.read(1000, usage{draw: 3000})
	b.read(2000, usage{draw: 1000})
	b.read(3000, usage{draw: 3000})
	b.hear(b.now, &wire.Grant{Stays: []wire.Stay{between(1, 1010, 2095)}})
	b.want(t, 1085)
}

func TestTheLastReadingOfAJobCountsThoughItsSettingRoseJustBefore(t *testing.T) {
	b := newCounter(0)
	b.read(900, usage{draw: 1000})
	b.wait(100)
	b.count(b.now, usage{draw: 1000}, usage{draw: 1400})
	b.last = usage{draw: 3000} // as the reading showed
	b.read(2000, usage{draw: 2000})
	b.tell(between(1, 0, 1040))
	b.want(t, 950+70+120)
}

func TestMissedReadingsAreBridgedOnlyBetweenOnesThatAreAlike(t *testing.T) {
	for after, millis := range map[float32]uint64{2900: 2000, 1200: 1800} {
		b := newCounter(0)
		b.read(1000, usage{draw: 3000})
		b.wait(200)
		b.read(2500, usage{draw: after})
		b.tell(between(1, 100, 2100))
		if got := b.report(b.now)[0].Millis; got != millis {
			t.Errorf("with %v W after the pause, it measured %d ms, want %d", after, got, millis)
		}
	}
}

func TestATallyIsCountedAgainOnceTheLeadersClockIsBetterKnown(t *testing.T) {
	b := &counter{tallies: tallies{past: newPast(1, datasheet.Timing{Sample: samplePeriod, Window: samplePeriod})}, now: 1, rate: 1}
	b.read(2000, usage{draw: 1000})
	b.tellDate(b.at, b.at+400, between(1, 0, 1000))
	b.read(6000, usage{draw: 1000})
	b.tellDate(b.at, b.at+400)
	b.want(t, 800)
	b.read(6500, usage{draw: 1000})
	b.tell()
	b.want(t, 1000)
}

func TestAManagerWhoseClockStoodForAMomentMovesTheDatesNoFasterThanDrift(t *testing.T) {
	b := newCounter(samplePeriod)
	b.read(1000, usage{draw: 1000})
	b.tell()
	for range 2 {
		b.read(b.at+100, usage{draw: 1000})
		b.tellDate(b.at-250, b.at-250)
	}
	if off := fromMillis(noon + b.at).Sub(b.past.end()); off > drift(200*time.Millisecond) {
		t.Errorf("the dates went back by %v", off)
	}
}

func TestAPauseIsTimedAtThePaceThatTheReadingsShowed(t *testing.T) {
	for _, rate := range []float64{0.95, 1.05} {
		b := &counter{tallies: tallies{past: newPast(1, datasheet.Timing{Sample: samplePeriod, Window: samplePeriod})}, now: 1, rate: rate}
		b.read(100, usage{draw: 3000})
		b.read(600, usage{draw: 1000})
		b.read(900, usage{draw: 3000})
		b.wait(5000) // before any grant has come
		b.read(6500, usage{draw: 3000})
		b.tell(between(1, 100, 600))
		b.want(t, 500)
	}
}

func TestAManagerWhoseClockStoodForSecondsSetsNoDatesBack(t *testing.T) {
	b := newCounter(samplePeriod)
	b.read(1000, usage{draw: 1000})
	b.tell()
	b.read(3000, usage{draw: 3000})
	for range 5 { // its clock runs again, and it has yet to hear the leader
		b.tellDate(b.at-1700, b.at-1700)
		b.read(b.at+100, usage{draw: 3000})
	}
	b.read(20_000, usage{draw: 3000})
	b.tell(between(1, 0, 1000))
	b.want(t, 1000)
}

func TestNoTallyIsSentWhileTheRootsClocksMayHaveBeenSetBack(t *testing.T) {
	const back = 5000
	b := newCounter(samplePeriod)
	b.read(10_000, usage{draw: 3000})
	b.tell()
	b.read(11_000, usage{draw: 1000})
	for b.at < 13_000 {
		b.tellDate(b.at-back, b.at-back, between(1, 10_000-back, 11_000-back))
		if early := b.report(b.now); len(early) > 0 {
			t.Fatalf("it sent %+v", early)
		}
		b.read(b.at+500, usage{draw: 3000})
	}
	b.tellDate(b.at-back, b.at-back)
	b.want(t, 1000)
}

func TestTheFirstTallyOfAJobThatSharesANodeComesWithTheOthers(t *testing.T) {
	b := newCounter(samplePeriod)
	b.read(1000, usage{draw: 1000})
	b.tell(since(1, 0))
	b.read(4000, usage{draw: 1000})
	b.tell(wire.Stay{Job: 1, From: noon, Known: noon + 4000})
	b.report(b.now)
	b.tell(wire.Stay{Job: 2, From: noon + 2000, Known: noon + 4000})
	if sent := b.report(b.now); len(sent) != 2 || sent[0].Joules != 3000 {
		t.Errorf("it sent %+v", sent)
	}
}
