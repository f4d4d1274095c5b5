package guard

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/protocol/lease"
)

func (n *node) expectSetting(want power.Watts) {
	n.t.Helper()
	if n.setting() != want || n.down() {
		n.t.Fatalf("the parts add up to %v, not %v, or the node is down: %v", n.setting(), want, n.down())
	}
}

// leased returns a node that has settled at 1,800 W over a floor of 900 W, and its deadline.
func leased(t *testing.T) (*node, clock.Time) {
	n := guarded(t, mixed)
	n.grant(1800, 900, lease.NodeTerm)
	n.run(time.Second)
	until := n.renew()
	n.run(feedGap + ms)
	n.expectSetting(1800)
	return n, until
}

func TestSheet(t *testing.T) {
	sheet, err := mixed.Sheet()
	want := datasheet.Sheet{Range: datasheet.Range{Min: 700, Max: 2000}, Device: gpu.Device}
	if want.Write, want.Flag = 100*ms, false; err != nil || sheet != want {
		t.Errorf("got %+v, %v; want %+v", sheet, err, want)
	}
	slow, sluggish := gpu, gpu
	slow.Write, sluggish.Settle = 241*ms, 3*time.Second
	for reason, parts := range map[string][]datasheet.Sheet{"at most 240ms": {slow}, "settle": {sluggish}, "no part": {memory}} {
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
			if n.Admit(n.now) || n.fed != 0 && n.setting() > want {
				t.Fatal("an agent was let in, or the watchdog armed, before the floor was in force")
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
		n.runUntil(until.Add(-n.sheet.Write - ms))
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

func TestARenewalNamesItsWriteAndNeverShortensIt(t *testing.T) {
	n, until := leased(t)
	n.run(time.Second)
	n.Extend(n.now, n.serial+1, device.Setting{Until: n.now.Add(lease.NodeTerm)})
	n.Extend(n.now, n.serial, device.Setting{Cap: 2000, Until: n.now.Add(ms)})
	if s, _ := n.Read(); s != (device.Setting{Cap: 1800, Floor: 900, Until: until}) {
		t.Errorf("the setting became %+v", s)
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
		n.run(n.sheet.Write - lateness)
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

func TestACutThatCannotBeWrittenTakesTheNodeDownAfterTheOldDeadline(t *testing.T) {
	n, until := leased(t)
	n.fakes[1].fault, n.fakes[2].fault = ignores, ignores
	for n.now < until {
		n.grant(1000, 900, lease.NodeTerm)
		n.run(100 * ms)
	}
	if n.expect(Failing); n.down() {
		t.Fatal("the node went down within its lease")
	}
	n.runUntil(n.fed.Add(n.timeout - ms))
	n.kill()
	if n.runUntil(until.Add(Linger)); !n.down() {
		t.Error("the node is still up")
	}
}

func TestAPartThatCannotBeReadTakesTheNodeDown(t *testing.T) {
	n := guarded(t, mixed)
	n.fakes[1].fault = lost
	if n.run(readGap + n.sheet.Write + Linger); !n.down() {
		t.Error("the node is still up")
	}
}

// New wants must not move the targets during a fall, or the part that was done would have to be written again.
func TestTheFloorIsInTimeWhileWantsChange(t *testing.T) {
	n, until := leased(t)
	n.blind = true
	n.runUntil(until.Add(-n.sheet.Write))
	for ; n.now < until.Add(-lateness); n.tick() {
		n.parts[1].want, n.parts[2].want = gpu.Min, gpu.Max
		if n.parts[1].asked < n.parts[2].asked {
			n.parts[1].want, n.parts[2].want = gpu.Max, gpu.Min
		}
		n.parts[1].steady, n.parts[2].steady = n.parts[1].want, n.parts[2].want
		before := n.parts[1].target
		n.sensing.news = true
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
	n.expect(Failing)
	n.grant(700, 700, until.Sub(n.now))
	n.run(n.sheet.Write)
	if n.fakes[0].limit != cpu.Min || n.fakes[2].limit != gpu.Min {
		t.Errorf("the sound parts have %v and %v", n.fakes[0].limit, n.fakes[2].limit)
	}
}

func TestARevertedLimitIsWrittenAgain(t *testing.T) {
	for _, reverted := range []power.Watts{gpu.Max, 1} {
		n := guarded(t, mixed)
		n.fakes[1].limit = reverted
		n.run(readGap + n.sheet.Write)
		n.expectSetting(700)
		n.expect(Guarding)
	}
}

func TestAHungGuardsNodeIsDownInTimeEvenIfItIsThenKilled(t *testing.T) {
	for hangs := time.Duration(0); hangs < 2700*ms; hangs += 50 * ms {
		n, until := leased(t)
		n.run(hangs)
		n.hung = true
		n.run(ms)
		n.runUntil(n.fed.Add(n.timeout - ms))
		n.kill()
		if n.runUntil(until.Add(Linger)); !n.down() && n.setting() > 900 {
			t.Fatalf("a guard that hung %v into its lease left the node up and above its floor", hangs)
		}
	}
}

func TestAShortLeaseWaitsForAShortTimeout(t *testing.T) {
	// The first is a raise from the floor, and the second a cut that ends before the setting that it replaces.
	raised := guarded(t, mixed)
	cut, _ := leased(t)
	for _, n := range []*node{raised, cut} {
		before := n.setting()
		n.feedDelay = 300 * ms
		n.grant(1500, 900, time.Second)
		for n.timeout == longTimeout {
			if n.hasLanded() || n.setting() > before {
				t.Fatalf("the write landed, or the parts add up to %v", n.setting())
			}
			n.tick()
		}
		n.run(n.sheet.Write)
		n.expectSetting(1500)
	}
}

// deaf is hardware whose watchdog takes no feeds, and never fires.
type deaf struct{ *node }

func (d deaf) Feed(time.Duration) { d.answer(func() { d.Fed(d.now, errors.New("no answer")) }) }

func TestWithABrokenWatchdogTheNodeStaysAtItsFloor(t *testing.T) {
	n, _ := leased(t)
	n.hardware, n.fed = deaf{n}, 0
	n.renewFor(Linger+n.sheet.Write+readGap, func() {})
	n.expect(Failing)
	n.expectSetting(900)
	n.grant(1900, 900, lease.NodeTerm)
	if n.run(time.Second); n.hasLanded() {
		t.Error("a raise landed")
	}
	n.hardware = n
	n.run(time.Second)
	n.expectSetting(1900)
}

func TestAGuardThatComesBackQuicklyKeepsItsNode(t *testing.T) {
	n, _ := leased(t)
	n.kill()
	n.run(1800 * ms)
	n.restart(mixed)
	n.run(5 * time.Second)
	n.expectSetting(700)
}

func TestAGuardThatKeepsRestartingDoesNotKeepAnUncappedNodeUp(t *testing.T) {
	n, until := leased(t)
	n.fakes[1].fault = locked
	n.kill()
	for n.now < until.Add(Linger) {
		n.restart(mixed)
		n.run(300 * ms)
	}
	if !n.down() {
		t.Error("the node is still up")
	}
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
	n.runUntil(until.Add(-n.sheet.Write - ms))
	n.fakes[1].fault = ignores // so that the next write does not land
	n.grant(1700, 900, lease.NodeTerm)
	n.runUntil(until.Add(-ms))
	n.fakes[1].fault = sound
	for !n.Admit(n.now) {
		n.next = 0
		n.tick()
	}
	n.runUntil(until)
	n.expectSetting(900)
}

// The parts are a little above the newest write each time, and far above the one that has landed.
func TestTheWatchdogIsFedThroughAStreamOfSmallCutsAfterARaise(t *testing.T) {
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
	for wait := time.Duration(0); wait < 2*readGap; wait += ms { // so that it finds the part's reads at every stage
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

func TestStopDoesNotDisarmAboveTheFloor(t *testing.T) {
	n, until := leased(t)
	n.fakes[1].fault = ignores
	n.Stop()
	n.runUntil(until.Add(Linger))
	if n.expect(Stopping); !n.down() {
		t.Error("the node is still up")
	}
}

// parent counts a node's watts as its manager does: each write until a later one has landed, or its deadline has passed by some time.
type parent struct {
	writes []write
	counts []power.Watts // for every millisecond
}

func (p *parent) count(n *node, wait time.Duration) (most power.Watts) {
	_, landed := n.Read()
	for _, w := range p.writes {
		if w.serial >= landed {
			most = max(most, w.At(n.now.Add(-wait)))
		}
	}
	return most
}

func TestTheBoundsNeverPassWhatTheParentCounts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := guarded(t, mixed)
		p := parent{writes: []write{{Setting: device.Setting{Floor: 700}}}}
		var wait time.Duration // only a fault earns the watchdog's time
		faulty, killed := rapid.Bool().Draw(t, "faulty"), false
		for range 40 {
			switch act := rapid.IntRange(0, 12).Draw(t, "act"); {
			case act < 3 && !n.hung && !n.down():
				floor := power.Watts(rapid.IntRange(700, 1000).Draw(t, "floor"))
				limit := power.Watts(rapid.IntRange(int(floor), 2000).Draw(t, "cap"))
				until := n.grant(limit, floor, time.Duration(rapid.IntRange(0, 2800).Draw(t, "term"))*ms)
				p.writes = append(p.writes, write{device.Setting{Cap: limit, Floor: floor, Until: until}, n.serial})
			case act < 5 && !n.hung && !n.down() && n.hasLanded():
				if until := n.renew(); n.now < p.writes[n.serial].Until {
					p.writes[n.serial].Until = until
				}
			case act < 10:
				n.fakes[rapid.IntRange(0, 2).Draw(t, "part")].demand = power.Watts(rapid.IntRange(0, 800).Draw(t, "demand"))
			case act == 10 && faulty:
				n.fakes[rapid.IntRange(0, 2).Draw(t, "part")].fault, wait = fault(rapid.IntRange(0, int(hangs)).Draw(t, "fault")), Linger
			case act == 11 && faulty && !killed:
				n.hung, wait = !n.hung, Linger
			case act == 12 && faulty && !killed:
				n.kill()
				killed, wait = true, Linger
			}
			for range rapid.IntRange(1, 600).Draw(t, "ms") {
				n.tick()
				p.counts = append(p.counts, p.count(n, wait))
				if n.down() && !faulty {
					t.Fatal("a sound node went down")
				}
				if bound := slices.Max(last(p.counts, n.sheet.Settle)); n.bound() > bound && !n.down() {
					t.Fatalf("the parts' bounds add up to %v, and the node's is %v", n.bound(), bound)
				}
			}
		}
	})
}
