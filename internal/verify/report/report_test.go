package report

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/testutil/browsertest"
	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

const markupName = "</script><img src=x onerror=alert(1)>\x1b[2J"

// halfServed is 18 s in which 100 nodes that want 3 kW are held at 2 kW under a cap that would allow it all.
func halfServed(t *testing.T) *record.Record {
	s, err := scenario.Parse([]byte(`
duration: 18s
machine: {nodes: 128, cap: 400kW, enclave_size: 128, roots: 3, managers: 1}
jobs:
  - {id: modest, nodes: "n[0101-0128]", start: 0s, end: 9s, power: 1.5kW}
  - {id: hungry, nodes: "n[0001-0100]", start: 0s, power: 3kW}`))
	if err != nil {
		t.Fatal(err)
	}
	s.Name, s.Jobs[1].ID = markupName, markupName
	r := record.New(s)
	const zero, second = 100e6, 1e6
	r.Run = record.Run{ZeroUS: zero, EndUS: zero + 18*second}
	r.Ledger = []record.Ledger{{TimeUS: zero - second, Revision: 1, Cap: 400_000, Floors: 128 * 1200, Held: map[string]power.Watts{"e001": 128 * 800}}}
	r.Faults = []record.Fault{{Do: scenario.Pause, FromUS: zero + 2*second, ToUS: zero + 3*second, Target: []string{"root:2"}}}
	for at := int64(zero); at < r.Run.EndUS; at += second {
		for node := 1; node <= 128; node++ {
			row := record.Setting{TimeUS: at, Node: s.Machine.NodeName(node), Cap: 2000, Floor: 1200, UntilUS: at + 2*second, Enclave: "e001", Manager: 1}
			if err := r.Settings.Add(row); err != nil {
				t.Fatal(err)
			}
		}
	}
	return r
}

func open(t *testing.T, r *record.Record) *browsertest.Tab {
	verdict, err := audit.Judge(r)
	if err != nil {
		t.Fatal(err)
	}
	path, err := Write(t.TempDir(), r, verdict)
	if err != nil {
		t.Fatal(err)
	}
	return browsertest.Open(t, "file://"+path)
}

func TestReportShowsABrokenRunInABrowser(t *testing.T) {
	tab := open(t, halfServed(t))
	tab.See("#verdict", "the run broke reuse")
	tab.See("#promises", "broken")
	tab.See("#promises .good", "held")
	tab.See("#events", "pause root:2")
	tab.See("#events", "job modest ends on 28 nodes")
	tab.See("#power .u-legend", "233.6 kW") // the last draw: 100 nodes at 2 kW, and 28 idle
	tab.See("#loss .u-legend", "100.0 kW")

	// 100 nodes for 18 s: 1 kWh at 2 kW each, 1.5 kWh at 3 kW.
	const firstJob = `[...document.querySelector("#jobs tbody tr").cells].map(cell => cell.textContent)`
	want := []string{`</script><img src=x onerror=alert(1)>\x1b[2J`, "normal", "100", "0.0", "18.0", "1.000", "1.500", "0.500", "33.33", "18.0", "0"}
	if got := browsertest.Eval[[]string](tab, firstJob); !slices.Equal(got, want) {
		t.Errorf("the first job is %q, want %q", got, want)
	}
	if browsertest.Eval[bool](tab, `document.images.length + performance.getEntriesByType("resource").length > 0`) {
		t.Error("the report has an image or loads a file")
	}
	tab.Click("#jobs th:nth-child(3) button")
	tab.Click("#jobs th:nth-child(3) button")
	tab.See("#jobs tbody tr", "modest")
}

func TestARunThatCannotBeJudgedHasNoGreenTick(t *testing.T) {
	r := halfServed(t)
	r.Run.DevicesHeld = true
	tab := open(t, r)
	tab.See("#verdict", "cannot be judged")
	tab.See("#promises tr", "not judged")
	if tab.Shown(".good") {
		t.Error("a promise is said to have held")
	}
}

func TestReportShowsBoundsThatHaveNotSettled(t *testing.T) {
	r := halfServed(t)
	r.Scenario.Machine.Device.Settle = 2 * time.Second
	for _, rows := range r.Settings.Rows {
		rows[len(rows)-1].Cap = 1500
	}
	tab := open(t, r)
	tab.See("#power .u-legend", "192.0 kW") // the last settings
	tab.See("#power .u-legend", "Bounds")
	tab.See("#power .u-legend", "256.0 kW")
	tab.See("main", "bounds have 2s more")
}

func TestReportShowsTheTightestCircuitFirst(t *testing.T) {
	r := halfServed(t)
	r.Scenario.Machine.Circuits = []scenario.Circuit{{Name: "roomy", Nodes: []int{1}, Limit: 3000}, {Name: markupName, Nodes: []int{2, 3}, Limit: 3999}}
	tab := open(t, r)
	tab.See("#scores", "Lowering of a circuit")
	tab.See("#circuits tbody tr", "<img src=x")
	tab.See("#circuits .bad", "-1W")
}

func TestThinningKeepsSingleBadSamples(t *testing.T) {
	series := make([]audit.Sample, 180_001)
	for i := range series {
		series[i] = audit.Sample{At: time.Duration(i) * audit.SamplePeriod, Cap: 1000, Bounds: 1000}
	}
	series[77_777].Bounds++
	series[77_778].Misplaced++
	kept := thin(series)
	if len(kept) > maxSamples || !slices.Contains(kept, series[77_777]) || !slices.Contains(kept, series[77_778]) {
		t.Errorf("%d samples were kept, and a bad one is lost or they are too many", len(kept))
	}
}

func TestReportMarksARequestThatDidNotEndAsExpected(t *testing.T) {
	r := halfServed(t)
	for i, expected := range []scenario.Outcome{scenario.Refused, scenario.OK} {
		e := scenario.Event{Do: scenario.SetCap, At: time.Duration(4+i) * time.Second, Cap: 1000, Expect: expected}
		request := record.NewRequest(&r.Scenario.Machine, &e, r.Run.ZeroUS+e.At.Microseconds()+900)
		request.Outcome = scenario.Refused
		r.Scenario.Events, r.Requests = append(r.Scenario.Events, e), append(r.Requests, request)
	}
	tab := open(t, r)
	tab.See(".unexpected", "Event 3 did not end as expected")
	tab.See("#events .bad", "the scenario expects: ok")
	tab.Await(`document.querySelectorAll("#events .bad").length === 1`)
}
