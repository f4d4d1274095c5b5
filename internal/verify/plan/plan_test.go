package plan

import (
	"context"
	"errors"
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"wattlease/internal/base/power"
	"wattlease/internal/testutil/browsertest"
	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/generate"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/workload"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func run(t *testing.T, q *workload.Queue, o Options) *Plan {
	o.Load = max(o.Load, 1)
	p := must(New(q, o))
	must(0, p.Run(t.Context()))
	return p
}

// tenNodes idle at 1 kW.
func tenNodes(hours float64, jobs ...workload.Submission) *workload.Queue {
	return &workload.Queue{Jobs: jobs, Span: hours * hour, Nodes: 10, Idle: 1000, Floor: 1000, Busy: 3000, Highest: 3000}
}

// steady demands 3 kW a node.
func steady(nodes int, at, hours float64) workload.Submission {
	return workload.Submission{At: at * hour, Length: hours * hour, Nodes: nodes, Demand: func(float64) float64 { return 3000 }}
}

func wantAbout(t *testing.T, what string, got, want float64) {
	t.Helper()
	if !(math.Abs(got-want) <= 0.01*want+1e-6) {
		t.Errorf("%s is %g, want %g", what, got, want)
	}
}

// The cap gives a job half of what it demands above idle, so each takes 2 h in place of 1.
func TestAThrottledJobRunsLongerAndDelaysTheNext(t *testing.T) {
	q := tenNodes(2, steady(10, 0, 1), steady(10, 0, 1))
	r := run(t, q, Options{Caps: []power.Watts{20_000}, Curve: 1}).Results[0]
	wantAbout(t, "work", r.WorkPct(), 50)
	wantAbout(t, "slowdown", r.All.SlowdownPct(), 100)
	wantAbout(t, "the mean wait", r.All.MeanWaitS(), hour)
	wantAbout(t, "the time capped", r.CappedS, 2*hour)
	wantAbout(t, "the energy withheld", r.WithheldJ, 20*joulesPerKWh)
	wantAbout(t, "work on a flatter curve", run(t, q, Options{Caps: []power.Watts{20_000}, Curve: 0.5}).Results[0].WorkPct(), 70.7)
}

func TestMoreNodesGiveRoomAndFewerStretchAJob(t *testing.T) {
	results := run(t, tenNodes(2, steady(10, 0, 1), steady(10, 0, 1)), Options{Nodes: []int{5, 20}, Caps: []power.Watts{power.Megawatt}, Curve: 1}).Results
	small, large := results[0], results[2]
	wantAbout(t, "the mean wait on 5 nodes", small.All.MeanWaitS(), hour)
	wantAbout(t, "the work of 5 nodes", small.WorkS, 10*hour)
	wantAbout(t, "the mean wait on 20 nodes", large.All.MeanWaitS(), 0)
	wantAbout(t, "the work of 20 nodes", large.WorkS, 20*hour)
}

func TestAHighJobIsServedFirst(t *testing.T) {
	high := steady(5, 0, 1)
	high.Priority = power.High
	_, groups := run(t, tenNodes(2, steady(5, 0, 1), high), Options{Caps: []power.Watts{20_000}, Curve: 1}).Results[0].groups()
	wantAbout(t, "the high job's slowdown", groups[0].SlowdownPct(), 0)
	wantAbout(t, "the other's", groups[1].SlowdownPct(), 100)
}

// The second job waits 2 h for the whole machine. The third would delay it, and waits 3 h. The fourth starts at once.
func TestOnlyAJobThatDelaysNobodyPassesTheFirst(t *testing.T) {
	q := tenNodes(6, steady(6, 0, 2), steady(10, 0, 1), steady(4, 0, 3), steady(4, 0, 1))
	wantAbout(t, "the sum of the waits", run(t, q, Options{Caps: []power.Watts{power.Megawatt}}).Results[0].All.WaitS, 5*hour)
}

// Half of the work demands only 1.2 kW. The other half runs at a quarter of its speed, so all of it takes 2.5 times as long.
func TestAThrottledPhaseLastsLonger(t *testing.T) {
	swinging := steady(10, 0, 400)
	swinging.Demand = func(done float64) float64 { return []float64{3000, 1200}[int(done)%2] }
	wantAbout(t, "slowdown", run(t, tenNodes(400, swinging), Options{Caps: []power.Watts{15_000}, Curve: 1}).Results[0].All.SlowdownPct(), 150)
}

func TestAQueueThatWouldTakeForEverIsGivenUp(t *testing.T) {
	p := run(t, tenNodes(2, steady(10, 0, 1), steady(10, 0, 1)), Options{Caps: []power.Watts{10_001}, Curve: 1})
	if r := p.Results[0]; r.Unfinished != 2 || r.wait(r.All) != "at least 3 h" || p.Progress() != 1 {
		t.Errorf("got %+v", r)
	}
	stopped, stop := context.WithCancel(t.Context())
	if stop(); !errors.Is(p.Run(stopped), context.Canceled) {
		t.Error("a plan cannot be interrupted")
	}
}

func TestWithNoSlowingTheEnergyWithheldIsTheIdeals(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		day := must(generate.Day("small-day", seed, ""))
		day.Events = nil
		ideal := 0.0
		for _, s := range must(audit.Score(&record.Record{Scenario: day, Settings: record.NewSettings(&day.Machine), Run: record.Run{EndUS: int64(day.Duration / time.Microsecond)}})).Series {
			ideal += float64(s.Demand-s.Ideal) * audit.SamplePeriod.Seconds()
		}
		if got := run(t, must(workload.QueueOfScenario(day)), Options{}).Results[0].WithheldJ; ideal == 0 || math.Abs(got-ideal) > ideal/10 {
			t.Errorf("seed %d: the plan withholds %.0f J, and the ideal %.0f J", seed, got, ideal)
		}
	}
}

func TestThePageDrawsItsPlotAndFitsAPhone(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "plan.html")
	must(0, run(t, tenNodes(2, steady(10, 0, 1), steady(4, 0, 1)), Options{Nodes: []int{10, 14}, Curve: 1}).WritePage(path, "<b>jobs</b>"))
	tab := browsertest.Open(t, "file://"+path)
	tab.See("h1", "<b>jobs</b>")
	tab.See("#work .u-legend", "14 nodes")
	tab.See("#assumptions", "backfilling")
	tab.Do(chromedp.EmulateViewport(360, 640))
	tab.Await(`document.documentElement.scrollWidth <= 360`)
}

func TestAShortJobOnAnEmptyMachineIsCappedOnlyWhileItRuns(t *testing.T) {
	var jobs []workload.Submission
	for at := range 200 {
		jobs = append(jobs, steady(10, float64(at), 25.0/hour))
	}
	r := run(t, tenNodes(200, jobs...), Options{Caps: []power.Watts{20_000}, Curve: 1}).Results[0]
	wantAbout(t, "the time capped", r.CappedS, 200*50)
	wantAbout(t, "the energy withheld", r.WithheldJ, 200*50*10_000)
}
