package apiserver_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/clustertest"
	"wattlease/internal/testutil/poll"
)

// wired has a row of three racks, of which the last is idle. No limit binds yet.
func wired(t *testing.T) rig {
	r := start(t)
	r.StartNodes()
	must(r.Admin.ImportCircuits(t.Context(), api.ImportCircuits{Circuits: []api.ListedCircuit{
		{Name: "row", Nodes: "n[001-192]", LimitW: 500_000},
		{Name: "rack1", Nodes: "n[001-064]", LimitW: 200_000},
		{Name: "rack2", Nodes: "n[065-128]", LimitW: 200_000},
		{Name: "rack3", Nodes: "n[129-192]", LimitW: 200_000},
		{Name: "spare", Nodes: "n[193-200]", LimitW: 30_000},
	}}))
	must(r.Admin.StartJob(t.Context(), api.StartJob{JobNotice: api.JobNotice{ID: "7", Name: "weather", Nodes: "n[001-128]"}}))
	r.awaitCircuit("row", func(c api.Circuit) bool { return near(c.DrawW, 474_000) && near(c.WantW, 474_000) })
	return r
}

func near(got, want int64) bool { return max(got-want, want-got) <= want/50 }

func (r rig) awaitCircuit(name string, wanted func(api.Circuit) bool) (c api.Circuit) {
	r.t.Helper()
	if !poll.Until(func() bool {
		c = must(r.Admin.Circuits(r.t.Context(), name)).Circuits[0]
		return wanted(c)
	}) {
		r.t.Fatalf("gave up waiting, at %+v", c)
	}
	return c
}

func TestCircuitsAreListedAsATreeAndUnknownIsNotZero(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := wired(t)
		for name, want := range map[string]string{"": "0row 1rack1 1rack2 1rack3 0spare", "row": "0row 1rack1 1rack2 1rack3", "rack2": "1rack2"} {
			var got []string
			for _, c := range must(r.Admin.Circuits(t.Context(), name)).Circuits {
				got = append(got, fmt.Sprint(c.Depth)+c.Name)
			}
			if strings.Join(got, " ") != want {
				t.Errorf("%q lists %v, want %s", name, got, want)
			}
		}
		r.want(1, r.AdminToken, "/v1/circuits?name=rack9", "", http.StatusNotFound, "no circuit is named")
		r.want(1, r.AdminToken, "/v1/nodes?nodes=n065", "", http.StatusOK, `"circuit":"rack2"`)

		r.StopRack(1)
		const floors = 64 * clustertest.Min
		rack := r.awaitCircuit("rack1", func(c api.Circuit) bool { return c.Answering == 0 && c.SettingW == floors })
		if rack.DrawW != floors || rack.UnmeasuredW != floors || rack.FloorsW != floors || rack.MarginW != 200_000-floors {
			t.Errorf("a silent rack is %+v", rack)
		}
		must(r.Admin.RemoveNodes(t.Context(), api.RemoveNodes{Nodes: "n[193-194]"}))
		r.awaitCircuit("spare", func(c api.Circuit) bool { return c.Nodes == 6 && c.UnmeasuredW == 2*clustertest.Min })
	})
}

func TestALimitDoesWhatItsPreviewSaysAndWhyNamesIt(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := wired(t)
		ctx, dry := t.Context(), api.Change{DryRun: true}
		lower := preview(r, r.Admin.SetLimit, api.SetLimit{Change: dry, Name: "rack1", LimitW: 140_000})
		if len(lower.Circuits) != 1 || !lower.Circuits[0].Binds || !near(lower.Circuits[0].AfterW, 140_000) || lower.Effects[0].Job != "7" {
			t.Errorf("the preview is %+v", lower)
		}
		must(r.Admin.SetLimit(ctx, api.SetLimit{Name: "rack1", LimitW: 140_000}))
		r.awaitCircuit("rack1", func(c api.Circuit) bool { return c.Binds && c.EnforcedW == 140_000 && near(c.DrawW, 140_000) })
		r.Await("the draw that was previewed", func(s api.Status) bool { return s.Binding == 1 && near(s.DrawW, lower.DrawAfterW) })
		byCircuit := func(subject, circuits, nodes string) {
			t.Helper()
			var why api.Why
			if !poll.Until(func() bool {
				why = must(r.Admin.Why(ctx, subject))
				return slices.ContainsFunc(why.Limits, func(l api.Limit) bool { return l.Circuits == circuits && l.Nodes == nodes })
			}) {
				t.Errorf("why %s: got %+v, want %s on %s", subject, why, circuits, nodes)
			}
		}
		byCircuit("n001", "rack1", "n001")
		byCircuit("weather", "rack1", "n[001-064]")
		byCircuit("row", "rack1", "n[001-064]")

		// Nothing but its limit can give the rack more, and a tighter row takes over from it.
		if p := preview(r, r.Admin.SetJobPriority, api.SetJobPriority{Change: dry, ID: "7", Priority: "high"}); len(p.Effects) > 0 {
			t.Errorf("a higher priority would pass the limit: %+v", p)
		}
		if p := preview(r, r.Admin.RemoveCircuit, api.RemoveCircuit{Change: dry, Name: "rack1"}); !near(p.DrawAfterW-p.DrawBeforeW, 58_400) {
			t.Errorf("without the circuit: %+v", p)
		}
		if p := preview(r, r.Admin.AddCircuit, api.AddCircuit{Change: dry, ListedCircuit: api.ListedCircuit{Name: "shelf", Nodes: "n[065-074]", LimitW: 12_000}}); p.Circuits[0].AfterW != 12_000 {
			t.Errorf("with a new circuit: %+v", p)
		}
		effects := preview(r, r.Admin.SetLimit, api.SetLimit{Change: dry, Name: "row", LimitW: 300_000}).Circuits
		if len(effects) != 2 || effects[0].Name != "row" || !effects[0].Binds || effects[1].Name != "rack1" || effects[1].Binds {
			t.Errorf("with a tighter row: %+v", effects)
		}
		must(r.Admin.SetLimit(ctx, api.SetLimit{Name: "row", LimitW: 300_000}))
		byCircuit("7", "row", "n[001-128]")
		r.want(r.leader(), r.AdminToken, "/metrics", "", http.StatusOK, `wattlease_circuit_binds{circuit="row"} 1`)
	})
}

func TestOnlyTheOutermostCircuitsGetSeries(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := startSized(t, 2560)
		circuits := []api.ListedCircuit{{Name: "z-hall", Nodes: "n[001-2560]", LimitW: 9e6}}
		for n := 1; n <= 2500; n++ {
			circuits = append(circuits, api.ListedCircuit{Name: fmt.Sprint("c", n), Nodes: fmt.Sprintf("n%03d", n), LimitW: 3000})
		}
		must(r.Admin.ImportCircuits(t.Context(), api.ImportCircuits{Circuits: circuits}))
		metrics := r.want(r.leader(), r.AdminToken, "/metrics", "", http.StatusOK, `wattlease_circuit_limit_watts{circuit="z-hall"}`)
		if n := strings.Count(metrics, "wattlease_circuit_draw_watts{"); n != 2000 || !strings.Contains(metrics, "wattlease_circuits 2501\n") {
			t.Errorf("%d circuits have series", n)
		}
	})
}

// Each scrape leaves a capture behind that is recent enough for the next, but for the change between them.
func TestAScrapeShowsEveryAcknowledgedLimit(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		must(r.Admin.AddCircuit(t.Context(), api.AddCircuit{ListedCircuit: api.ListedCircuit{Name: "rack", Nodes: "n[001-064]", LimitW: 150_000}}))
		for limit := int64(140_000); limit > 100_000; limit -= 10_000 {
			must(r.Admin.SetLimit(t.Context(), api.SetLimit{Name: "rack", LimitW: limit}))
			r.want(r.leader(), r.AdminToken, "/metrics", "", http.StatusOK, fmt.Sprintf("wattlease_circuit_limit_watts{circuit=\"rack\"} %d\n", limit))
		}
	})
}

func TestABillNamesTheCircuitThatSetsItsJobsPace(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r, ctx := start(t), t.Context()
		r.StartNodes()
		must(r.Admin.AddCircuit(ctx, api.AddCircuit{ListedCircuit: api.ListedCircuit{Name: "rack", Nodes: "n[001-032]", LimitW: 51_000}}))
		must(r.Admin.StartJob(ctx, api.StartJob{JobNotice: api.JobNotice{ID: "7", Nodes: "n[001-128]", JobRange: api.JobRange{Lockstep: true}}}))
		time.Sleep(8 * time.Second)
		r.endJobs("7")
		byCircuit := map[string]float64{}
		for _, hold := range must(r.Admin.Job(ctx, "7")).ThrottledBy {
			if hold.Code == "circuit" {
				byCircuit[hold.Circuit] += hold.Seconds
			}
		}
		if byCircuit["rack"] < 5 || len(byCircuit) != 1 {
			t.Errorf("the seconds by circuit are %v", byCircuit)
		}
	})
}
