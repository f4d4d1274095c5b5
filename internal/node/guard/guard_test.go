package guard

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/parts"
	"wattlease/internal/protocol/lease"
	_ "wattlease/internal/testutil/fixedseed"
)

func (n *node) expectSetting(want power.Watts) {
	n.t.Helper()
	if n.setting() != want {
		n.t.Fatalf("the parts add up to %v, not %v", n.setting(), want)
	}
}

// leased returns a node that has settled at 1,800 W over a floor of 900 W, and its deadline.
func leased(t *testing.T) (*node, clock.Time) {
	n := guarded(t, mixed)
	n.grant(1800, 900, lease.NodeTerm)
	n.run(time.Second)
	until := n.renew()
	n.run(100 * ms)
	n.expectSetting(1800)
	return n, until
}

func TestSheet(t *testing.T) {
	sheet, err := mixed.Sheet()
	want := datasheet.Sheet{Range: datasheet.Range{Min: 700, Max: 2000}, Device: gpu.Device, Mode: datasheet.Enforce}
	if want.Write, want.Flag = 100*ms, false; err != nil || sheet != want {
		t.Errorf("got %+v, %v; want %+v", sheet, err, want)
	}
	slow, sluggish := gpu, gpu
	slow.Write, sluggish.Settle = 491*ms, 3*time.Second
	for reason, parts := range map[string][]parts.Rating{"at most 490ms": {slow}, "settle": {sluggish}, "no part": {memory}} {
		if _, err := (Config{Parts: parts}).Sheet(); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("got %v, want an error with %q", err, reason)
		}
	}
}

func TestStartsAtTheLastFloorIfItIsInRange(t *testing.T) {
	for floor, want := range map[power.Watts]power.Watts{0: 700, 900: 900, 2001: 700} {
		config := mixed
		config.Floor = floor
		n := boot(t, config)
		for n.State() == Starting {
			if n.Admit(n.now) {
				t.Fatal("an agent was let in before the floor was in force")
			}
			n.tick()
		}
		if n.expectSetting(want); n.bound() != want {
			t.Errorf("it is ready while the node may draw %v", n.bound())
		}
	}
}

func TestTheFloorIsInForceByTheDeadline(t *testing.T) {
	// The guard may be in the middle of any call when the fall is due.
	for phase := time.Duration(0); phase < 200*ms; phase += 7 * ms {
		n, _ := leased(t)
		n.run(phase)
		until := n.renew()
		n.runUntil(until.Add(-300 * ms))
		n.fakes[1].demand = 0
		n.runUntil(until.Add(-n.lead - ms))
		if n.setting() < 1500 {
			t.Fatalf("the node fell early, to %v", n.setting())
		}
		n.runUntil(until.Add(-lateness))
		if n.setting() > 900 {
			t.Fatalf("the parts add up to %v at the deadline", n.setting())
		}
		n.run(5 * time.Second)
		n.expectSetting(900)
	}
}

func TestARenewalCountsUntilTheDeadlineAndNoLonger(t *testing.T) {
	for late, want := range map[time.Duration]power.Watts{-ms: 1800, 0: 900} {
		n, until := leased(t)
		n.runUntil(until.Add(late))
		n.renew()
		n.run(200 * ms)
		n.expectSetting(want)
	}
}

func TestNoAgentGetsMoreThanATerm(t *testing.T) {
	n := guarded(t, mixed)
	n.grant(1800, 900, time.Hour)
	n.run(lease.NodeTerm)
	n.expectSetting(900)
	n.grant(1800, 900, time.Second)
	n.run(200 * ms)
	n.Extend(n.now, n.serial, device.Setting{Until: clock.Never})
	n.run(lease.NodeTerm)
	n.expectSetting(900)
}

func TestRefusedWrites(t *testing.T) {
	n, until := leased(t)
	for _, w := range []write{
		{device.Setting{Cap: 1000, Floor: 900}, n.serial},
		{device.Setting{Cap: 1000, Floor: 699}, n.serial + 1},
		{device.Setting{Cap: 899, Floor: 900}, n.serial + 1},
		{device.Setting{Cap: 2001, Floor: 900}, n.serial + 1},
	} {
		if w.Until = until; n.Write(n.now, w.serial, w.Setting) == nil {
			t.Errorf("took %+v", w)
		}
	}
}

func TestWritesLandWithinTheSheetsTime(t *testing.T) {
	n := guarded(t, mixed)
	for i, limit := range []power.Watts{2000, 700, 1500, 1499, 900, 1900, 1000} {
		n.fakes[i%3].demand = power.Watts(i%2) * 700
		n.grant(limit, 700, lease.NodeTerm)
		n.run(n.lead - lateness)
		if !n.hasLanded() || n.setting() > limit {
			t.Fatalf("a write of %v has not landed, and the parts add up to %v", limit, n.setting())
		}
		n.run(time.Duration(i) * 130 * ms)
	}
}

func TestAWriteThatDoesNotReadBackNeverLands(t *testing.T) {
	for _, fault := range []fault{locked, ignores, wraps, lost, hangs} {
		for _, limit := range []power.Watts{1000, 2000} {
			n, _ := leased(t)
			n.fakes[1].fault = fault
			n.grant(limit, 900, lease.NodeTerm)
			n.run(2 * time.Second)
			if part, err := n.Failure(n.now); n.hasLanded() || part != 1 || err == nil {
				t.Errorf("fault %d, %v: landed is %v, and the failure is of part %d: %v", fault, limit, n.hasLanded(), part, err)
			}
		}
	}
}

func TestLimitsThatAreStuckAboveTheFloorShowInTheReadingOfAnIdleNode(t *testing.T) {
	n, until := leased(t)
	n.fakes[1].fault, n.fakes[2].fault = ignores, ignores
	n.runUntil(until)
	for _, p := range n.fakes {
		p.demand = 10
	}
	n.run(time.Second)
	if n.expect(Failing); n.Sense().Draw != n.setting() || n.Sense().Counted != 40 {
		t.Errorf("the parts add up to %v, and the node reads %+v", n.setting(), n.Sense())
	}
	if !n.Admit(n.now) {
		t.Error("no new agent is let in to say so")
	}
}

// The last write that landed was the floor, so by that alone the agent would tell its manager that the node holds nothing.
func TestANewAgentReadsWhatStuckPartsHoldOfAWriteThatNeverLanded(t *testing.T) {
	n := guarded(t, mixed)
	n.grant(900, 900, lease.NodeTerm)
	n.run(time.Second)
	n.fakes[0].fault = ignores
	n.grant(1800, 900, lease.NodeTerm)
	n.run(time.Second)
	n.fakes[1].fault, n.fakes[2].fault = ignores, ignores
	n.run(2 * lease.NodeTerm)
	if n.expect(Failing); n.hasLanded() || !n.Admit(n.now) {
		t.Fatal("the write has landed, or no new agent is let in")
	}
	if read, _ := n.Read(); read.Cap < n.setting() || read.At(n.now) != 900 {
		t.Errorf("the parts add up to %v, and the agent reads %+v", n.setting(), read)
	}
}

// A GPU refuses every call while it is being reset, and for good once it has fallen off the bus.
func TestTheOtherPartsMakeRoomForOneThatIsLostUntilItIsBack(t *testing.T) {
	n := guarded(t, mixed)
	n.grant(1400, 900, lease.NodeTerm)
	n.run(time.Second)
	n.fakes[1].fault, n.fakes[1].limit = lost, gpu.Max
	n.renewFor(readGap+n.lead, func() {})
	n.renewFor(5*time.Second, func() {
		n.expect(Guarding)
		n.expectSetting(1400)
	})
	n.fakes[1].fault = sound
	n.renewFor(3*time.Second, func() {})
	if n.expectSetting(1400); n.fakes[1].limit > 500 {
		t.Errorf("the GPU that is back has %v", n.fakes[1].limit)
	}
}

func TestTheFloorIsInTimeBehindSlowWrites(t *testing.T) {
	socket := cpu
	socket.Write = 400 * ms
	for before := time.Duration(0); before < 500*ms; before += 20 * ms {
		n := boot(t, Config{Parts: []parts.Rating{socket}})
		n.run(2 * time.Second)
		until := n.grant(300, 100, lease.NodeTerm)
		n.runUntil(until.Add(-n.lead - before - ms))
		n.grant(400, 100, until.Sub(n.now)) // This write is under way when the fall is due.
		n.runUntil(until.Add(-lateness))
		n.expectSetting(100)
	}
}

// New wants must not move the targets during a fall, or the part that was done would have to be written again.
func TestTheFloorIsInTimeWhileWantsChange(t *testing.T) {
	n, until := leased(t)
	n.blind = true
	n.runUntil(until.Add(-n.lead))
	for ; n.now < until.Add(-lateness); n.tick() {
		n.parts[1].want, n.parts[2].want = gpu.Min, gpu.Max
		if n.parts[1].asked < n.parts[2].asked {
			n.parts[1].want, n.parts[2].want = gpu.Max, gpu.Min
		}
		n.parts[1].steady, n.parts[2].steady = n.parts[1].want, n.parts[2].want
		before := n.parts[1].target
		n.demandIsNew = true
		if n.next = n.Step(n.now); n.setting() > 900 && n.parts[1].target != before {
			t.Fatalf("a target moved from %v to %v", before, n.parts[1].target)
		}
	}
	if n.setting() > 900 {
		t.Errorf("the parts add up to %v", n.setting())
	}
}

func TestOneHungPartHoldsUpNoOther(t *testing.T) {
	n, until := leased(t)
	n.fakes[1].fault = hangs
	n.run(staleAfter + ms)
	n.grant(700, 700, until.Sub(n.now))
	n.run(n.lead)
	if n.fakes[0].limit != cpu.Min || n.fakes[2].limit != gpu.Min {
		t.Errorf("the sound parts have %v and %v", n.fakes[0].limit, n.fakes[2].limit)
	}
}

func TestARevertedLimitIsWrittenAgainAndSoonerIfItIsDrawn(t *testing.T) {
	for reverted, within := range map[power.Watts]time.Duration{gpu.Max: 2 * gpu.Sample, 1: readGap} {
		for phase := time.Duration(0); phase < readGap; phase += 170 * ms {
			n := guarded(t, mixed)
			n.run(time.Second + phase)
			n.fakes[1].limit = reverted
			n.run(within + n.lead)
			n.expectSetting(700)
			n.expect(Guarding)
		}
	}
}

func TestASoundPartsLimitIsReadOnceASecond(t *testing.T) {
	n, _ := leased(t)
	before := n.fakes[0].reads
	if n.renewFor(10*time.Second, func() {}); n.fakes[0].reads-before > 10 {
		t.Errorf("it was read %d times in 10 s", n.fakes[0].reads-before)
	}
}

func TestAGuardThatWasPausedPastTheDeadlineWritesTheFloorAtOnce(t *testing.T) {
	n, _ := leased(t)
	n.hung = true
	n.run(time.Minute)
	n.hung = false
	n.renew()
	n.run(n.lead)
	if n.setting() > 900 {
		t.Errorf("the parts add up to %v", n.setting())
	}
	n.run(2 * time.Second)
	n.expectSetting(900)
}

func TestANewAgentFindsNoWriteUnderWay(t *testing.T) {
	n, _ := leased(t)
	n.fakes[0].fault = ignores
	n.grant(2000, 900, lease.NodeTerm)
	for !n.Admit(n.now) {
		n.next = n.now
		n.tick()
	}
	n.fakes[0].fault = sound
	n.renewFor(time.Second, func() {
		if n.hasLanded() || n.setting() > 1800 {
			t.Fatalf("the earlier agent's write landed, or the parts add up to %v", n.setting())
		}
	})
}

// A write that has not landed keeps the parts up. The next agent never hears of it, and would say that the node fell at the old deadline.
func TestNoAgentIsLetInWhileADroppedWriteHasPutOffTheFloor(t *testing.T) {
	n, until := leased(t)
	n.runUntil(until.Add(-n.lead - ms))
	n.fakes[1].fault = ignores // so that the next write does not land
	n.grant(1700, 900, lease.NodeTerm)
	n.runUntil(until.Add(-ms))
	n.fakes[1].fault = sound
	for !n.Admit(n.now) {
		n.next = 0
		n.tick()
	}
	if n.runUntil(until); n.setting() > 900 {
		t.Errorf("the parts add up to %v", n.setting())
	}
	n.run(time.Second) // The others made room for the part that failed, and get that back.
	n.expectSetting(900)
}

// The parts are a little above the newest write each time, and far above the one that has landed.
func TestAStreamOfSmallCutsAfterARaiseIsNoFailure(t *testing.T) {
	n := guarded(t, mixed)
	n.grant(2000, 700, lease.NodeTerm)
	n.run(20 * ms)
	for cut := range power.Watts(120) {
		n.grant(1990-10*cut, 700, lease.NodeTerm)
		n.expect(Guarding)
		n.run(30 * ms)
	}
}

func TestNoAgentIsLetInWhileThePartsHoldAWriteThatWasReplaced(t *testing.T) {
	n := guarded(t, mixed)
	n.grant(2000, 700, lease.NodeTerm)
	n.run(20 * ms)
	if n.grant(1900, 700, lease.NodeTerm); n.Admit(n.now) {
		t.Errorf("an agent is let in while the parts may hold %v", n.held(n.now))
	}
}

func TestStopLeavesTheFloorSplitEvenly(t *testing.T) {
	n, _ := leased(t)
	n.fakes[1].demand = 0
	n.renewFor(2*time.Second, func() {})
	n.Stop()
	if n.Admit(n.now) || n.Write(n.now, n.serial+1, device.Setting{Cap: 900, Floor: 900}) == nil {
		t.Error("a stopping guard serves agents")
	}
	n.renew()
	n.run(500 * ms)
	n.expect(Stopped)
	n.expectSetting(900)
	if apart := n.fakes[1].limit - n.fakes[2].limit; apart < -1 || apart > 1 {
		t.Errorf("the GPUs are %v apart", apart)
	}
}

func TestStopMendsALimitThatHasJustBeenReverted(t *testing.T) {
	for wait := time.Duration(0); wait < readGap+100*ms; wait += 3 * ms { // so that it finds the part's reads at every stage
		n := guarded(t, mixed)
		n.run(wait)
		n.hung = true // answers from before the revert reach the guard after it
		n.run(ms)
		n.fakes[1].limit, n.hung = gpu.Max, false
		n.Stop()
		n.next = 0
		n.run(time.Second)
		n.expect(Stopped)
		n.expectSetting(700)
	}
}

func TestAStopIsNotDoneAboveTheFloor(t *testing.T) {
	n, _ := leased(t)
	n.fakes[1].fault = ignores
	n.Stop()
	n.run(5 * time.Second)
	n.expect(Stopping)
}

// parent counts a node's watts as its manager does: each write until a later one has landed, or its deadline has passed.
type parent struct {
	writes []write
	counts []power.Watts // for every millisecond
}

func (p *parent) count(n *node) (most power.Watts) {
	_, landed := n.Read()
	for _, w := range p.writes {
		if w.serial >= landed {
			most = max(most, w.At(n.now))
		}
	}
	return most
}

func TestTheBoundsPassWhatTheParentCountsOnlyIfTheReadingSaysSo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := guarded(t, mixed)
		p := parent{writes: []write{{Setting: device.Setting{Floor: 700}}}}
		faulty := rapid.Bool().Draw(t, "faulty")
		var broken bool
		var honest clock.Time // when the parts last fitted what the parent counts, or the reading showed that they did not
		for range 40 {
			switch act := rapid.IntRange(0, 11).Draw(t, "act"); {
			case act < 3:
				floor := power.Watts(rapid.IntRange(700, 1000).Draw(t, "floor"))
				limit := power.Watts(rapid.IntRange(int(floor), 2000).Draw(t, "cap"))
				until := n.grant(limit, floor, time.Duration(rapid.IntRange(0, 2800).Draw(t, "term"))*ms)
				p.writes = append(p.writes, write{device.Setting{Cap: limit, Floor: floor, Until: until}, n.serial})
			case act < 5 && n.hasLanded():
				if until := n.renew(); n.now < p.writes[n.serial].Until {
					p.writes[n.serial].Until = until
				}
			case act < 10:
				n.fakes[rapid.IntRange(0, 2).Draw(t, "part")].demand = power.Watts(rapid.IntRange(0, 800).Draw(t, "demand"))
			case act == 10 && faulty:
				n.fakes[rapid.IntRange(0, 2).Draw(t, "part")].fault, broken = fault(rapid.IntRange(0, int(hangs)).Draw(t, "fault")), true
			case act == 11:
				n.fakes[rapid.IntRange(0, 2).Draw(t, "part")].sensorFault = rapid.SampledFrom([]fault{sound, lost, hangs}).Draw(t, "sensor")
			}
			for range rapid.IntRange(1, 600).Draw(t, "ms") {
				n.tick()
				counted := p.count(n)
				if p.counts = append(p.counts, counted); n.setting() <= counted || n.Sense().Draw >= n.setting() {
					honest = n.now
				}
				if n.now.Sub(honest) > n.lead+n.sheet.Sample+sampleGrace {
					t.Fatalf("the parts add up to %v, the parent counts %v, and the node reads %+v", n.setting(), counted, n.Sense())
				}
				if bound := slices.Max(last(p.counts, n.sheet.Settle)); n.bound() > bound && !broken {
					t.Fatalf("the parts' bounds add up to %v, and the node's is %v", n.bound(), bound)
				}
			}
		}
	})
}
