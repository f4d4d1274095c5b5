package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/power"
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

// Each of these once gave a wrong bill in a drawn seed, while every root made its own.
func TestBillsThatSeedsOnceFoundWrong(t *testing.T) {
	const second = time.Second
	cutPower := func(b *billingRun, at time.Duration) {
		b.after(at, func() {
			for _, r := range b.roots {
				b.after(3*second, r.down())
			}
		})
	}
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
