package thrift

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/estimate"
	"wattlease/internal/protocol/wire"
	_ "wattlease/internal/testutil/fixedseed"
)

func TestANodeThatWritesWheneverItMayKeepsItsBudget(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const start = clock.Time(time.Hour)
		perMinute := rapid.IntRange(1, 60).Draw(t, "budget")
		b, now := NewBudget(uint32(perMinute), start), start
		var writes []clock.Time
		for range 400 {
			now = now.Add(rapid.SampledFrom([]time.Duration{0, 0, time.Second, 3 * time.Second, 5 * time.Minute}).Draw(t, "gap"))
			if !b.Affords(now, 1) {
				continue
			}
			if b.Pay(now); rapid.Bool().Draw(t, "takeover") {
				b = ResumeBudget(uint32(perMinute), now, b.Tell(now))
			}
			writes = append(writes, now)
			if run := max(now.Sub(start), time.Minute); time.Duration(len(writes))*time.Minute > time.Duration(perMinute)*run {
				t.Fatalf("%d writes in %v", len(writes), run)
			}
			if first := len(writes) - 1 - 2*perMinute; first >= 0 && now.Sub(writes[first]) < time.Minute {
				t.Fatalf("%d writes in %v", 2*perMinute+1, now.Sub(writes[first]))
			}
		}
	})
}

func TestAnyBudgetSavesUpForACut(t *testing.T) {
	for perMinute := uint32(1); perMinute < 10; perMinute++ {
		r := newRig(perMinute, 2500)
		r.run(5*time.Minute, 1500)
		n := &r.nodes[0]
		if n.Setting, n.Share = 3000, 1500; !r.cuts(n) {
			t.Errorf("%d writes a minute never allow one", perMinute)
		}
	}
}

func redfishMembers(count int, span datasheet.Range) []wire.Member {
	device, _ := datasheet.Named("redfish")
	return slices.Repeat([]wire.Member{{Range: span, Timing: device.Timing, WritesPerMin: 6}}, count)
}

func regroup(e *Enclave, now clock.Time, nodes []Node, members []wire.Member) {
	e.Regroup(now, func(yield func(*Node, *wire.Member) bool) {
		for i := range nodes {
			yield(&nodes[i], &members[i])
		}
	})
}

// rig is eight nodes, whose settings follow their wants every 10 s.
type rig struct {
	Enclave
	nodes   []Node
	members []wire.Member
	now     clock.Time
}

// newRig's nodes are in one job, which they bring from another manager.
func newRig(perMinute uint32, setting power.Watts) *rig {
	r := &rig{nodes: make([]Node, 8), members: redfishMembers(8, datasheet.Range{Min: 1200, Max: 3100}), now: clock.Time(time.Hour)}
	for i := range r.members {
		r.members[i].WritesPerMin, r.nodes[i].Budget = perMinute, NewBudget(perMinute, r.now)
	}
	r.start(7)
	for i := range r.nodes {
		r.nodes[i].Claim(setting, false)
	}
	return r
}

func (r *rig) start(job uint64) {
	for i := range r.members {
		r.members[i].Job = job
	}
	regroup(&r.Enclave, r.now, r.nodes, r.members)
}

func (r *rig) run(d time.Duration, demand power.Watts) {
	for end := r.now.Add(d); r.now < end; {
		r.now = r.now.Add(time.Second)
		for i := range r.nodes {
			n := &r.nodes[i]
			if n.Share = n.Want; r.now%clock.Time(10*time.Second) == 0 {
				n.Setting = n.Want
			}
			if draw := min(demand, n.Setting); r.now%clock.Time(2*time.Second) == 0 {
				n.Hear(r.now, &wire.Report{Clock: r.now, Draw: draw, Sensed: wire.Sensed{Draw: draw, Bound: n.Setting, Error: draw / 200, AtBound: draw >= n.Setting-draw/200}})
			}
		}
		r.Update(r.now, Machine{Level: 2.5, Nodes: 100})
	}
}

func TestAWantFindsASteadyDemandFromEitherSideAndStaysNearIt(t *testing.T) {
	for _, c := range []struct{ from, demand power.Watts }{{1300, 2900}, {3100, 1600}, {2000, 2100}} {
		r := newRig(6, c.from)
		r.run(time.Minute, c.demand)
		var off power.Watts
		for range 600 {
			r.run(time.Second, c.demand)
			off += max(r.nodes[0].Want-c.demand, c.demand-r.nodes[0].Want)
		}
		if off/600 > 150 {
			t.Errorf("from %v, the want stays %v from a demand of %v", c.from, off/600, c.demand)
		}
	}
}

func TestAWantOutlastsADipButNotALastingFall(t *testing.T) {
	for _, job := range []uint64{7, 0} {
		r := newRig(6, 3100)
		r.start(job)
		r.run(2*time.Minute, 2800)
		if r.run(2*time.Second, 1300); r.nodes[0].Want < 2200 {
			t.Errorf("in a dip, job %d wants %v", job, r.nodes[0].Want)
		}
		if r.run(24*time.Second, 1300); r.nodes[0].Want > 1500 {
			t.Errorf("after a lasting fall, job %d wants %v", job, r.nodes[0].Want)
		}
	}
}

func TestAJobThatIsTakenOverInADipKeepsItsWatts(t *testing.T) {
	r := newRig(6, 2800)
	if r.run(5*time.Second, 1400); r.nodes[0].Want < 2750 {
		t.Errorf("it wants %v", r.nodes[0].Want)
	}
}

func TestAnIdleNodeKeepsLittleAndStillShowsUnannouncedWork(t *testing.T) {
	r := newRig(6, 2000)
	r.start(0)
	if r.run(3*time.Minute, 1200); r.nodes[0].Setting > 1230 {
		t.Errorf("an idle node has %v", r.nodes[0].Setting)
	}
	if r.run(6*time.Second, 3000); r.nodes[0].Want < 2300 {
		t.Errorf("a busy one wants %v", r.nodes[0].Want)
	}
}

func TestTwoPartsOfAJobComeToOneWant(t *testing.T) {
	light, heavy := newRig(6, 2600), newRig(6, 2600)
	for range 60 {
		x, y := light.Part(light.now, 7), heavy.Part(heavy.now, 7)
		whole := estimate.Part{Nodes: 16, Want: (x.Want + y.Want) / 2, Draw: (x.Draw + y.Draw) / 2, Pinned: (x.Pinned + y.Pinned) / 2, Slack: (x.Slack + y.Slack) / 2, Unseen: x.Unseen}
		for r, demand := range map[*rig]power.Watts{light: 2000, heavy: 2100} {
			r.Hear(r.now.Add(time.Second), 7, whole)
			r.run(time.Second, demand)
		}
	}
	if apart := abs(light.jobs[0].want - heavy.jobs[0].want); apart > 0.01 || light.nodes[0].Want > heavy.nodes[0].Want {
		t.Errorf("the parts' wants are %.3f of the range apart, and their nodes want %v and %v", apart, light.nodes[0].Want, heavy.nodes[0].Want)
	}
}

// One node of eight awaits its raise, and the others wait for it at their barriers.
func TestAJobThatWaitsForAStragglerKeepsItsWant(t *testing.T) {
	r := newRig(6, 2900)
	r.run(time.Minute, 2700)
	for range 15 {
		r.now = r.now.Add(time.Second)
		for i := range r.nodes {
			n, sensed := &r.nodes[i], wire.Sensed{Draw: 1500, Bound: 2700}
			if n.Share = n.Want; i == 0 {
				n.Setting, sensed = 1300, wire.Sensed{Draw: 1300, Bound: 1300, AtBound: true}
			}
			n.Hear(r.now, &wire.Report{Clock: r.now, Draw: sensed.Draw, Sensed: sensed})
		}
		r.Update(r.now, Machine{Level: 2.5, Nodes: 100})
	}
	if want := r.nodes[1].Want; want < 2600 {
		t.Errorf("it wants %v", want)
	}
}

func TestALowJobKeepsPartOfAShareOnlyWhileItIsYoung(t *testing.T) {
	r := newRig(6, 2200)
	for i := range r.members {
		r.members[i].Priority = power.Low
	}
	r.start(8)
	r.run(10*time.Second, 3000)
	young := r.nodes[0].Keeps
	if r.run(20*time.Minute, 3000); young < 0.15 || r.nodes[0].Keeps > 0.005 {
		t.Errorf("it keeps %.3f, and later %.3f", young, r.nodes[0].Keeps)
	}
}

func (r *rig) cuts(n *Node) bool {
	r.Weigh(r.now)
	watts, _ := n.Cut(r.now)
	return watts > 0
}

func TestAnIdleNodeKeepsAStockForItsNextJobAndThenGivesThatUp(t *testing.T) {
	r := newRig(6, 2600)
	r.run(time.Minute, 2500)
	r.members[0].Job = 0
	regroup(&r.Enclave, r.now, r.nodes, r.members)
	r.run(20*time.Second, 1200)
	stock := r.nodes[0].Want
	if r.run(2*time.Minute, 1200); stock < 1500 || stock > 1700 || r.nodes[0].Want > 1260 {
		t.Errorf("it keeps %v, and later %v", stock, r.nodes[0].Want)
	}
}

// A circuit holds one node of a light job at its share.
func TestANodeAtItsShareIsNoStraggler(t *testing.T) {
	r := newRig(6, 2900)
	for range 20 {
		r.now = r.now.Add(time.Second)
		for i := range r.nodes {
			n, sensed := &r.nodes[i], wire.Sensed{Draw: 1800, Bound: 2900}
			if n.Share = n.Want; i == 0 {
				n.Setting, n.Share, sensed = 1300, 1300, wire.Sensed{Draw: 1300, Bound: 1300, AtBound: true}
			}
			n.Hear(r.now, &wire.Report{Clock: r.now, Draw: sensed.Draw, Sensed: sensed})
		}
		r.Update(r.now, Machine{Level: 2.5, Nodes: 100})
	}
	if want := r.nodes[1].Want; want > 2400 {
		t.Errorf("it wants %v", want)
	}
}

func TestAJobWhoseDrawFollowsACutIsClipped(t *testing.T) {
	for slope, want := range map[float32]bool{0: false, 0.8: true} {
		var c clipping
		for _, bound := range []float32{0.7, 0.6} {
			for range 5 {
				c.note(&view{bound: bound, draw: 0.55 - slope*(0.7-bound), lowest: 1})
			}
		}
		if c.clipped != want {
			t.Errorf("with a slope of %v, clipped is %v", slope, c.clipped)
		}
	}
}

func TestAJobThatClimbsWantsWhatItWillSoonDraw(t *testing.T) {
	r := newRig(6, 3100)
	for watts := power.Watts(1600); watts <= 1800; watts += 20 {
		r.run(time.Second, watts)
	}
	if peak := r.nodes[0].Peak; peak < 1950 {
		t.Errorf("at 1800 W, its peak is %v", peak)
	}
}

func TestASlightSurplusIsWorthNoCut(t *testing.T) {
	r := newRig(6, 2500)
	r.run(5*time.Minute, 2400)
	for i := range r.nodes {
		r.nodes[i].Setting, r.nodes[i].Share = 2420, 2410
	}
	if r.cuts(&r.nodes[0]) {
		t.Error("10 W are cut")
	}
}

func TestAForcedCutTakesMoreAsTheBudgetEmpties(t *testing.T) {
	r := newRig(6, 2500)
	r.run(5*time.Minute, 2400)
	n := &r.nodes[0]
	n.Budget = ResumeBudget(6, r.now, wire.Writes{Unspent: 50 * time.Second, Age: time.Minute})
	rich := n.LeastForced(r.now)
	n.Budget = InheritedBudget(6, r.now)
	if poor := n.LeastForced(r.now); rich <= 0 || poor < 2*rich {
		t.Errorf("it takes %v with five writes in hand, and %v with one", rich, poor)
	}
}

// The first nodes to be read are those with high settings, which wait for one that is read later.
func TestANewJobsWaitsShowNoNeedOnceItsStragglerIsSeen(t *testing.T) {
	d := demand{before: prior, high: prior}
	d.note(&view{nodes: 29, draw: 0.38, bound: 0.47, lowest: 1}, leastMargin, 0.39)
	d.note(&view{nodes: 29, draw: 0.31, bound: 0.36, held: 0.6, lowest: 0.21}, leastMargin, 0.5)
	if d.high < 0.8 {
		t.Errorf("it is guessed to need %.2f", d.high)
	}
}

// A second cut is made while the first settles. The node then draws the first's setting, which is neither its old one nor its new one.
func TestAReadingBetweenTwoCutsShowsNoNeed(t *testing.T) {
	for draw, pinned := range map[power.Watts]bool{2400: true, 2200: false} {
		r := newRig(6, 2600)
		n := &r.nodes[0]
		for _, step := range []struct{ setting, draw power.Watts }{{2600, 2600}, {2400, 2600}, {2000, 2600}, {2000, draw}} {
			r.now, n.Setting = r.now.Add(2*time.Second), step.setting
			n.Hear(r.now, &wire.Report{Clock: r.now, Draw: step.draw, Sensed: wire.Sensed{Draw: step.draw, Bound: step.draw, AtBound: true}})
		}
		if n.reading.pinned != pinned {
			t.Errorf("a reading of %v is taken as %+v", draw, n.reading)
		}
	}
}

// A sensor that samples a quick swing shows the job pinned, and then a little under its bound.
func TestAShallowDipDoesNotEndAJobsHunger(t *testing.T) {
	d := demand{before: prior, high: prior}
	for _, v := range []view{{draw: 0.44, held: 1}, {draw: 0.39}, {draw: 0.39}} {
		v.nodes, v.bound, v.lowest = 80, 0.44, 1
		d.note(&v, leastMargin, 0.3)
	}
	if d.high < 0.7 {
		t.Errorf("it is guessed to need %.2f", d.high)
	}
}

func TestAJobThatReturnsFromALongDipIsGuessedToNeedWhatItDrew(t *testing.T) {
	d := demand{before: prior, high: prior}
	for beat := range 42 {
		v := [...]view{{draw: 0.7, bound: 0.75}, {draw: 0.1, bound: 0.12}, {draw: 0.12, bound: 0.12, held: 1}}[beat/20]
		v.nodes, v.lowest = 16, 1
		d.note(&v, leastMargin, 0.3)
	}
	if d.high < 0.65 {
		t.Errorf("it is guessed to need %.2f", d.high)
	}
}

func TestAWantOutlastsACheckpointOfSixSeconds(t *testing.T) {
	r := newRig(6, 3100)
	r.run(2*time.Minute+time.Second, 2800)
	if r.run(7*time.Second, 1300); r.nodes[0].Want < 1700 {
		t.Errorf("it wants %v", r.nodes[0].Want)
	}
}
