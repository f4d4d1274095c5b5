package audit

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

// In a tight run every node's ideal is 2,000 W. What is owed is sampled 10 ms before the end of each 100 ms.
const lastSample = 10 * millisecond

// The promise has two rules, and a record on the edge of one may be well past the other.
func isDebt(v Violation) bool { return strings.HasSuffix(v.What, "for 10 s of 20") }

func debtsOnly(r run) *Report   { return r.judgeWithout(func(v Violation) bool { return !isDebt(v) }) }
func lastingOnly(r run) *Report { return r.judgeWithout(isDebt) }

func (r run) judgeWithout(ignored func(Violation) bool) *Report {
	report := r.judge()
	p := report.Promises[Reuse]
	p.Violations = slices.DeleteFunc(p.Violations, ignored)
	p.OK = len(p.Violations) == 0
	report.OK = report.Err() == nil
	return report
}

// restless gives a tight run too much noise for the stricter rule. Its demand stays above the ideal.
func restless(r run) { r.Scenario.Jobs[0].Noise = 0.11 }

// starve sets some nodes low from 5 s on, and the last of them lower by a little.
func starve(r run, first, last int, watts int32, by int64) {
	r.set(first, last, 5*second, onward, watts)
	r.set(last, last, 5*second, onward, watts-int32(by))
}

func TestAllowances(t *testing.T) {
	// On inband a fall at 5 s lowers the bound at 5.1 s, and on bmc at 6 s.
	const fell, slowlyFell = 5*second + 100*millisecond, 6 * second
	checkEdgesBy(t, debtsOnly, []edge{
		{"ideal has 0.55%", Reuse, 5 * second, "the machine", func(r run, by int64) {
			restless(r)
			starve(r, 1, nodes, 1989, by)
		}},
		{"inband has 2.02%", Reuse, fell, "the machine", func(r run, by int64) {
			r.device("inband", 1, nodes)
			starve(r, 1, nodes, 1960, 64+by)
		}},
		{"bmc has 5.5%", Reuse, slowlyFell, "the machine", func(r run, by int64) {
			r.device("bmc", 1, nodes)
			starve(r, 1, nodes, 1890, by)
		}},
		{"a mixed machine has the mean, weighted by max", Reuse, 5 * second, "the machine", func(r run, by int64) {
			r.device("bmc", 1, 40)
			r.Scenario.Machine.Types[0].Max = 9300 // so these weigh as much as all the others: 3.025% is 9,680 W
			r.Scenario.Jobs[0].Nodes = r.Scenario.Jobs[0].Nodes[40:]
			r.Scenario.Jobs = append(r.Scenario.Jobs, scenario.Job{ID: "first", Nodes: upTo(40), End: time.Hour, Priority: power.High, Power: []scenario.Step{{Power: 2000}}})
			starve(r, 41, nodes, 1920, 80+by)
		}},
		{"of the cap as last saved", Reuse, 10 * second, "the machine", func(r run, by int64) {
			restless(r)
			lowering(r, 10*second) // 0.55% is then 1,672 W
			r.set(1, 152, 10*second, onward, 1889)
			r.set(160, 160, 10*second, onward, 1900-int32(by))
		}},
		{"a job has 8% under its lowered ideal", Reuse, 5 * second, "job small", func(r run, by int64) {
			restless(r)
			starve(r, 159, 160, 1989-152, by)
		}},
		{"and 16% on a slow device", Reuse, slowlyFell, "job small", func(r run, by int64) {
			r.device("bmc", 1, nodes)
			starve(r, 159, 160, 1890-304, by)
		}},
		{"if its delays pass 1 s, whichever node has it", Reuse, 5 * second, "job small", func(r run, by int64) {
			r.device("inband", 1, 1)
			r.Scenario.Machine.Types[0].Window = 781*time.Millisecond - time.Duration(by)*time.Millisecond
			starve(r, 159, 160, 1800, 0)
		}},
		{"a circuit is lowered by its own allowance", Reuse, slowlyFell, "job small", func(r run, by int64) {
			r.device("bmc", 159, 160)
			r.Scenario.Machine.Circuits = []scenario.Circuit{{Name: "rack", Nodes: []int{159, 160}, Limit: 4000}}
			starve(r, 159, 160, 1890-304, by)
		}},
		{"the last crumbs are not promised", Reuse, fell, "job small", func(r run, by int64) {
			r.device("inband", 1, nodes) // whose allowance is 6,464 W
			r.Scenario.Jobs[0].Power, r.Scenario.Jobs[1].Priority = []scenario.Step{{Power: []power.Watts{1968, 1967}[by]}}, power.Low
			starve(r, 159, 160, 1200, 0)
		}},
	})
}

func upTo(last int) (nodes []int) {
	for node := range last {
		nodes = append(nodes, node+1)
	}
	return nodes
}

func TestWhatIsOwedForHowLong(t *testing.T) {
	// The small job is owed for 5 s from 2 s on, and again between two times.
	twice := func(r run, from, to int64) {
		r.set(159, 160, 2*second, 7*second, 1200)
		r.set(159, 160, from, to, 1200)
	}
	checkEdgesBy(t, debtsOnly, []edge{
		{"10 s in one piece", Reuse, 5 * second, "job small", func(r run, by int64) { r.set(159, 160, 5*second, 15*second-lastSample+by, 1200) }},
		{"10 s in two", Reuse, 2 * second, "job small", func(r run, by int64) { twice(r, 10*second, 15*second-lastSample+by) }},
		{"within 20 s", Reuse, 2 * second, "job small", func(r run, by int64) {
			late := (1 - by) * 100 * millisecond
			twice(r, 17*second+late, 22*second+late)
		}},
		{"of one healthy stretch", Reuse, 2 * second, "job small", func(r run, by int64) {
			twice(r, 10*second, 18*second)
			r.fault(scenario.Pause, 8*second, 9*second, []string{"n0160", "n0001"}[by])
		}},
		{"a stretch under 10 s is not judged", Reuse, 20 * second, "job small", func(r run, by int64) {
			r.set(159, 160, 0, onward, 1200)
			r.fault(scenario.Degrade, 0, 20*second+1-by, "manager:1")
		}},
		{"nor a job's part of it", Reuse, 5 * second, "job small", func(r run, by int64) {
			r.set(159, 160, 5*second, onward, 1200)
			r.Scenario.Jobs[1].End = 14900*time.Millisecond + time.Duration(by)*100*time.Millisecond
			r.Scenario.Jobs[0].Power = []scenario.Step{{Power: 2000}}
		}},
		{"the ideal is 0 before time zero", Reuse, 4400 * millisecond, "job small", func(r run, by int64) {
			r.device("bmc", 1, 1) // so every node's memory is 4.5 s
			r.set(159, 160, -second, 14400*millisecond-lastSample+by, 1200)
		}},
		{"a job that dips often is promised only its dips", Reuse, 5100 * millisecond, "job small", func(r run, by int64) {
			r.device("inband", 1, nodes) // whose memory is 1.4 s
			r.set(159, 160, 5*second, onward, 1200)
			small, dip := &r.Scenario.Jobs[1], []power.Watts{1200, 2000}[by]
			small.Power = []scenario.Step{{Power: 3100}, {At: 30 * time.Millisecond, Power: dip}, {At: 40 * time.Millisecond, Power: 3100}}
			small.Period = 1400 * time.Millisecond
		}},
		{"a move is unhealthy for its nodes' jobs until it is done", Reuse, 20 * second, "job small", func(r run, by int64) {
			r.set(159, 160, 5*second, onward, 1200)
			done := zero + 20*second + 1 - by
			r.ask(scenario.Event{Do: scenario.Move, Nodes: []int{160}, To: "e002"}, 10*second, r.books(10*second, 320_000, 192_000, 64_000, 64_000)).DoneUS = &done
		}},
	})
}

// A job that gets its watts for 0.3 s in every 8 is never owed them for 10 s on end.
func TestBlipsOfWattsDoNotPayADebt(t *testing.T) {
	for _, device := range []string{"bmc", "ideal", "inband"} {
		r := tightRun(t)
		r.device(device, 1, nodes)
		for at := int64(0); at < runLength; at += 8 * second {
			r.set(1, nodes, at+300*millisecond, min(at+8*second, onward), 1500)
		}
		report := r.judge()
		lowered := map[string]float64{"ideal": 1989, "inband": 1959.6, "bmc": 1890}[device]
		if s := report.Scores; report.Promises[Reuse].Count != 3 || math.Abs(s.OwedPct-25) > 1e-3 || math.Abs(s.OwedJobPct-(lowered-1500)/19) > 1e-3 {
			t.Errorf("%s: got %v, and %+v", device, report.Promises[Reuse].Violations, s)
		}
	}
}

func TestOwedScoresAreTheMostThatLasts10sOf20(t *testing.T) {
	r := tightRun(t)
	r.set(159, 160, 2*second, 8*second, 1200)
	r.set(159, 160, 12*second, 18*second, 1894)
	report := r.judge()
	if s := report.Scores; !report.OK || math.Abs(s.OwedPct-100*2*106/320e3) > 1e-6 || math.Abs(s.OwedJobPct-5) > 1e-6 {
		t.Errorf("got %v, and %+v", report.Err(), s)
	}
}
