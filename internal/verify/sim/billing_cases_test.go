package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/root/state"
	"wattlease/internal/verify/scenario"
)

const dayOfOneHost = `
machine: {nodes: 64, cap: 160kW, enclave_size: 64, managers: 2, roots: 3}
duration: 60s
jobs:
  - {id: before, start: 500ms, end: 8s, power: 1250W, nodes: "n[0001-0008]"}
  - {id: host, start: 8s, end: 41s, power: [[0s, 3000W], [2s, 1500W]], period: 3s, nodes: "n[0001-0008]"}
  - {id: short, start: 41s, end: 44.2s, power: 3100W, nodes: "n[0001-0008]"}
events:
`

// A grant shows only that a root has led within this time. So a restore with no outage, which ends the grants at once, leaves that much unwitnessed.
const unsure = lease.RootTerm - lease.NodeTerm

// Each of these once gave a wrong bill in a drawn seed, while every root made its own.
func TestBillsThatSeedsOnceFoundWrong(t *testing.T) {
	const second = time.Second
	cutPower := func(b *billingRun, at time.Duration) { b.after(at, func() { b.crashRoots(3 * second) }) }
	for name, c := range map[string]struct {
		events string
		plan   func(*billingRun)
	}{
		"nodes hear late of both edges while their clocks drift": {
			`[{at: 1s, do: drift, target: "n[0001-0008]", rate: 0.05, for: 41s}, {at: 7s, do: cut, target: "n[0001-0008]", for: 4s},
    {at: 40s, do: degrade, target: "n[0001-0008]", delay: 400ms, jitter: 100ms, for: 8s}]`,
			func(*billingRun) {},
		},
		"all roots lose power, and the nodes never hear of a guest": {
			`[{at: 19s, do: cut, target: "n[0001-0008]", for: 8s}]`,
			func(b *billingRun) { cutPower(b, 12*second); cutPower(b, 26*second) },
		},
		"a guest comes and goes between a backup and its restore": {
			`[]`, func(b *billingRun) { b.planRestore(15*second, 13*second, true) },
		},
		"a list moves a guest's start back, and a restore forgets it": {
			`[]`,
			func(b *billingRun) {
				guest := &b.jobs[len(b.jobs)-1]
				guest.Start = 15 * second // its notice still comes at 20 s
				b.after(22*second, func() {
					lines, began := []state.ListedJob{b.lineOf(b.jobOf("host")), b.lineOf(*guest)}, map[string]int64{guest.ID: b.dateOf(guest.Start)}
					b.ask(state.Request{Kind: state.ReconcileJobs, AsOf: b.log.state.Revision, Jobs: lines, Notes: state.ListNotes{Began: began}})
				})
				b.planRestore(12*second, 23*second, true)
			},
		},
		"a restore brings back a guest that had ended": {
			`[{at: 1s, do: drift, target: "n[0001-0008]", rate: -0.05, for: 50s}]`,
			func(b *billingRun) { b.planRestore(22*second, 6*second, true) },
		},
		"a root with no file leads after the clocks have stepped back": {
			`[]`,
			func(b *billingRun) {
				b.after(30*second, func() { b.stepClocks(-time.Hour) })
				b.after(33*second, func() { b.clerks[0].damage = func([]byte) []byte { return nil } })
				cutPower(b, 39*second)
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBilling(t, parse(t, dayOfOneHost+"  "+c.events), 1)
			b.jobs = append(b.jobs, scenario.Job{ID: guestOf("host"), Nodes: []int{1, 2, 3, 4, 5, 6}, Start: 20 * second, End: 25 * second, Priority: power.High})
			b.playAndCheck(func() {
				b.playScheduler(0)
				c.plan(b)
			})
		})
	}
}

// The host's end at 41 s is told after the backup. Its record is saved with a gap, and the restore comes before its nodes answer.
func TestARecordThatARestoreTookFromTheLogIsStillCorrected(t *testing.T) {
	t.Parallel()
	b := newBilling(t, parse(t, dayOfOneHost+`  [{at: 38s, do: cut, target: "n[0001-0008]", for: 19s}]`), 1)
	b.jobs = []scenario.Job{b.jobOf("host")}
	b.playAndCheck(func() {
		b.playScheduler(1)
		b.planRestore(46*time.Second, 10*time.Second, true)
	})
}

// The host runs from 8 s to 41 s, and "short" then takes its nodes for good. No list ever dates the host's end.
// A file's copy has a gap since its last checkpoint, if the agents have restarted.
func TestARestoredRunLastsForAsLongAsAWitnessVouchesForIt(t *testing.T) {
	const second = time.Second
	for name, c := range map[string]struct {
		events           string
		backup           time.Duration
		restores         []restoring
		lasted, measured time.Duration
	}{
		"it has ended, and is restored twice":       {`[]`, 30 * second, []restoring{{later: 13 * second}, {later: 11 * second}}, 33 * second, 33 * second},
		"the backup lacks it, and its copy is old":  {`[]`, 2 * second, []restoring{{later: 37 * second, kept: true}}, 31*second - unsure, 31*second - unsure},
		"it ends just before a crash":               {`[]`, 2 * second, []restoring{{39100 * time.Millisecond, 15 * second, true, 0}}, 33 * second, 32 * second},
		"it is cleared away before its nodes speak": {`[{at: 42s, do: cut, target: "n[0001-0008]", for: 30s}]`, 12 * second, []restoring{{later: 31 * second}}, 33 * second, 33 * second},
		"only a file remembers it":                  {`[{at: 38s, do: kill, target: "n[0001-0008]", for: 10s}]`, 11 * second, []restoring{{28 * second, 5 * second, true, 0}}, 20600 * time.Millisecond, 19500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBilling(t, parse(t, dayOfOneHost+"  "+c.events), 1)
			b.jobs, b.noLists = b.jobs[1:], true
			b.jobs[1].End = billingDay
			b.playAndCheck(func() {
				b.playScheduler(0)
				b.planRestores(c.backup, c.restores...)
				b.after(65*second, func() { b.ask(state.Request{Kind: state.ReconcileJobs, AsOf: b.log.state.Revision}) })
			})
			var lasted, measured, gap time.Duration
			for key, r := range b.read {
				if key.ID == "host" {
					lasted, measured = lasted+time.Duration(r.Sums.Had/8)*time.Millisecond, measured+time.Duration(r.Measured/8)*time.Millisecond
					gap += time.Duration(r.Sums.Gap/8) * time.Millisecond
				}
			}
			// An agent vouches for a job only up to the last grant that named it. The rest, which is at most one renewal, is a gap.
			slack := c.lasted / 100
			if lasted < c.lasted-max(lease.NodeRenewal, slack) || lasted > c.lasted+slack || max(lasted, measured+gap) < c.lasted-slack || (measured-c.measured).Abs() > second {
				t.Errorf("it has %v, of which %v are measured; want %v and %v", lasted, measured, c.lasted, c.measured)
			}
		})
	}
}

// The host runs from 8 s to 41 s, and the roots crash at 36 s. Its guest comes at 30 s. No list ever names the host or dates its end.
func TestARestoredRunHasAGapForAsLongAsItMayHaveGoneOn(t *testing.T) {
	const second = time.Second
	for name, c := range map[string]struct {
		backup, outage time.Duration
		agents, lent   int
		lasted, shown  time.Duration // as node time, and as measured or a gap
	}{
		"its agents crash, and it ends in the outage":          {12 * second, 10 * second, 8, 0, 20 * second, 57 * second},
		"its agents crash, and only a file has it":             {2 * second, 10 * second, 8, 0, 20 * second, 57 * second},
		"only a file has it, and it outlasts the restore":      {2 * second, 0, 0, 0, 28*second - unsure, 33 * second},
		"a guest has half of its nodes":                        {12 * second, 0, 0, 4, 33 * second, 33 * second},
		"a guest has all of its nodes but one":                 {12 * second, 0, 0, 7, 33 * second, 33 * second},
		"a guest has all of its nodes, as its successor would": {12 * second, 0, 0, 8, 25 * second, 33 * second}, // its copy is renewed for 3 s
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBilling(t, parse(t, dayOfOneHost+"  []"), 1)
			host := b.jobOf("host")
			if b.jobs, b.noLists = []scenario.Job{host}, true; c.lent > 0 {
				b.jobs = append(b.jobs, scenario.Job{ID: guestOf("host"), Nodes: host.Nodes[:c.lent], Start: 30 * second, End: 38 * second, Priority: power.High})
			}
			b.playAndCheck(func() {
				b.playScheduler(0)
				b.planRestores(c.backup, restoring{36*second - c.backup, c.outage, true, c.agents})
				b.after(65*second, func() { b.ask(state.Request{Kind: state.ReconcileJobs, AsOf: b.log.state.Revision}) })
			})
			var lasted, shown time.Duration
			for key, r := range b.read {
				if key.ID == "host" {
					lasted, shown = lasted+time.Duration(r.Sums.Had/8)*time.Millisecond, shown+time.Duration((r.Measured+r.Sums.Gap)/8)*time.Millisecond
				}
			}
			if (lasted-c.lasted).Abs() > second || (shown-c.shown).Abs() > c.shown/100 {
				t.Errorf("it has %v, and %v are measured or a gap; want %v and %v", lasted, shown, c.lasted, c.shown)
			}
		})
	}
}

// Only a file has the host, which runs on through restores at 31.5 s and 40.5 s. The agents crash at the second.
func TestARecordWithAGuessedEndIsStillCorrectedAfterAnotherRestore(t *testing.T) {
	t.Parallel()
	b := newBilling(t, parse(t, dayOfOneHost+"  []"), 1)
	b.jobs, b.noLists = []scenario.Job{b.jobOf("host")}, true
	b.playAndCheck(func() {
		b.playScheduler(0)
		b.planRestores(2*time.Second, restoring{later: 28*time.Second + unsure, kept: true}, restoring{later: 9 * time.Second, kept: true, agents: 8})
		b.after(65*time.Second, func() { b.ask(state.Request{Kind: state.ReconcileJobs, AsOf: b.log.state.Revision}) })
	})
	for _, r := range b.read {
		if r.Lasted < 21_500 {
			t.Errorf("what the first agents vouched for is lost: %+v", r)
		}
	}
}

// The host ends at 41 s, while the roots are down and its manager still grants. They are restored at 55 s, and no list dates that end.
func TestAJobThatEndsWhileTheRootsAreDownPaysOnlyUntilTheirCrash(t *testing.T) {
	const second = time.Second
	for name, listed := range map[string]time.Duration{"a list comes first": 56 * second, "its nodes answer first": 80 * second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBilling(t, parse(t, dayOfOneHost+"  []"), 1)
			b.jobs, b.noLists = []scenario.Job{b.jobOf("host")}, true
			b.playAndCheck(func() {
				b.playScheduler(0)
				b.planRestores(12*second, restoring{later: 28 * second, outage: 15 * second})
				b.after(listed, func() { b.ask(state.Request{Kind: state.ReconcileJobs, AsOf: b.log.state.Revision}) })
			})
			for _, r := range b.read {
				if !r.EndGuessed || r.Ended > b.dateOf(40*second) || r.Measured/8 < 31_000 {
					t.Errorf("it ends at %d ms, and has the record %+v", r.Ended-b.dateOf(0), r)
				}
			}
		})
	}
}

// The host runs from 8 s to 41 s, and its end notice is lost. The roots crash at 49 s, before the next list, and are restored at 52 s.
func TestARestoreBillsNoTimeAfterALostEndNotice(t *testing.T) {
	const second = time.Second
	for name, c := range map[string]struct {
		backup      time.Duration
		dated       bool // by a second list
		least, most int64
	}{
		"the backup has it, and a list of 30 s": {35 * second, false, 18_000, 22_000},
		"only a file has it":                    {5 * second, false, 18_000, 22_000},
		"a date comes later":                    {35 * second, true, 32_670, 33_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBilling(t, parse(t, dayOfOneHost+"  []"), 1)
			b.jobs = b.jobs[:2]
			host := b.lineOf(b.jobOf("host"))
			list := func(at time.Duration, ended map[string]int64, jobs ...state.ListedJob) {
				b.after(at, func() {
					b.ask(state.Request{Kind: state.ReconcileJobs, AsOf: b.log.state.Revision, Jobs: jobs, Notes: state.ListNotes{Ended: ended}})
				})
			}
			b.playAndCheck(func() {
				list(second, nil, b.lineOf(b.jobOf("before")))
				list(8*second, map[string]int64{"before": b.dateOf(8 * second)}, host)
				list(30*second, nil, host)
				b.planRestores(c.backup, restoring{later: 49*second - c.backup, outage: 3 * second, kept: true})
				if list(80*second, nil); c.dated {
					list(90*second, map[string]int64{"host": b.dateOf(41 * second)})
				}
			})
			var measured, gap int64
			for key, r := range b.read {
				if key.ID == "host" {
					measured, gap = measured+r.Measured/8, gap+r.Sums.Gap/8
				}
			}
			if measured < c.least || measured > c.most || measured+gap < 33_000 {
				t.Errorf("%d ms are measured and %d a gap, want %d to %d of 33 s measured", measured, gap, c.least, c.most)
			}
		})
	}
}

// The host starts at 8 s, after the backup, and the roots crash at 15 s. No list comes.
func TestAJobThatBeganShortlyBeforeACrashKeepsItsBill(t *testing.T) {
	t.Parallel()
	b := newBilling(t, parse(t, dayOfOneHost+"  []"), 1)
	b.jobs, b.noLists = []scenario.Job{b.jobOf("host")}, true
	b.playAndCheck(func() {
		b.playScheduler(0)
		b.planRestores(2*time.Second, restoring{later: 13 * time.Second, outage: 5 * time.Second, kept: true})
	})
	for _, r := range b.read {
		if r.Measured < 8*6000 {
			t.Errorf("it ran for 7 s before the crash, and has %+v", r)
		}
	}
}
