package apiserver_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/clustertest"
)

// Each seed draws a cluster, and follows each piece of advice for one job, in a fresh copy of that cluster.
func TestEachPieceOfAdviceMovesWatts(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			for turn, pieces := 0, 1; turn < pieces; turn++ {
				clustertest.VirtualAlone(t, func(t *testing.T) {
					r := drawCluster(t, seed)
					pieces = 0
					for _, held := range must(r.Admin.Why(t.Context(), "0")).Limits {
						for _, advice := range held.Advice {
							if pieces++; pieces == turn+1 {
								r.follow(held, advice)
							}
						}
					}
					if pieces == 0 {
						t.Error("a throttled job got no advice")
					}
				})
			}
		})
	}
}

const settling = 5 * time.Second

func drawCluster(t *testing.T, seed uint64) rig {
	r, ctx, dice := start(t), t.Context(), rand.New(rand.NewPCG(seed, 0))
	r.StartNodes()
	must(r.Admin.SetCap(ctx, api.SetCap{CapW: 340_000}))
	for id, nodes := range []string{"n[001-032]", "n[017-064]", "n[065-128]"} {
		job := api.JobNotice{ID: fmt.Sprint(id), Nodes: nodes, Priority: []string{"high", "normal", "low"}[dice.IntN(3)]}
		must(r.Admin.StartJob(ctx, api.StartJob{JobNotice: job}))
		if dice.IntN(3) == 0 {
			must(r.Admin.SetJobRange(ctx, api.SetJobRange{ID: job.ID, MaxW: new(int64(1400))}))
		}
	}
	must(r.Admin.AddCircuit(ctx, api.AddCircuit{ListedCircuit: api.ListedCircuit{Name: "rack", Nodes: "n[001-032]", LimitW: []int64{44_800, 100_000}[dice.IntN(2)]}}))
	for _, limit := range []api.AddLimit{ // some tie with the cap, or with the circuit's own limit
		{Name: "grid", LimitTerms: api.LimitTerms{LimitW: []int64{330_000, 340_000}[dice.IntN(2)]}},
		{Name: "feed", Circuit: "rack", LimitTerms: api.LimitTerms{LimitW: 44_800}},
	} {
		if dice.IntN(3) == 0 {
			must(r.Admin.AddLimit(ctx, limit))
		}
	}
	if dice.IntN(2) == 0 {
		must(r.Admin.SetLoad(ctx, api.SetLoad{Name: "pumps", LoadW: 10_000}))
	}
	if dice.IntN(3) == 0 {
		must(r.Admin.SetNodes(ctx, parse[api.SetNodes](`{"nodes":"n[001-008]","max_w":1350}`)))
	}
	time.Sleep(settling)
	return r
}

func (r rig) follow(held api.Limit, advice api.Advice) {
	ctx := r.t.Context()
	before := must(r.Admin.Why(ctx, held.Nodes)).DrawW
	for _, step := range advice.Steps {
		switch step.Do {
		case api.RaiseCap:
			must(r.Admin.SetCap(ctx, api.SetCap{CapW: int64(clustertest.Cap)}))
		case api.RaiseLimit:
			must(r.Admin.RemoveLimit(ctx, api.RemoveLimit{Name: step.Name}))
		case api.RaiseCircuit:
			must(r.Admin.SetLimit(ctx, api.SetLimit{Name: step.Name, LimitW: 100_000}))
		case api.RaiseJobMax:
			must(r.Admin.SetJobRange(ctx, api.SetJobRange{ID: step.Name, MaxW: new(int64)}))
		case api.RaiseNodeMax:
			must(r.Admin.SetNodes(ctx, parse[api.SetNodes](fmt.Sprintf(`{"nodes":%q,"max_w":3100}`, step.Nodes))))
		case api.RaiseFloor:
			must(r.Admin.SetFloor(ctx, api.SetFloor{Nodes: step.Nodes, FloorW: step.ToW}))
		case api.RaisePriority:
			must(r.Admin.SetJobPriority(ctx, api.SetJobPriority{ID: step.Name, Priority: "high"}))
		case api.LowerLoads:
			must(r.Admin.RemoveLoad(ctx, api.RemoveLoad{Name: "pumps"}))
		default:
			r.t.Fatalf("cannot follow %+v", step)
		}
	}
	time.Sleep(settling)
	after := must(r.Admin.Why(ctx, held.Nodes)).DrawW
	r.t.Logf("%s: %v took the draw from %d to %d W", held.Code, advice.Steps, before, after)
	if after < before+10*int64(held.Count) {
		r.t.Errorf("that advice moved no watts to %s: %s", held.Nodes, held.Text)
	}
}

func TestAnEndedJobNamesASharersMaximumAndALimitOnItsCircuit(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r, ctx := start(t), t.Context()
		r.StartNodes()
		must(r.Admin.AddCircuit(ctx, api.AddCircuit{ListedCircuit: api.ListedCircuit{Name: "rack", Nodes: "n[001-016]", LimitW: 50_000}}))
		must(r.Admin.AddLimit(ctx, api.AddLimit{Name: "feed", Circuit: "rack", LimitTerms: api.LimitTerms{LimitW: 24_000}}))
		must(r.Admin.StartJob(ctx, api.StartJob{JobNotice: api.JobNotice{ID: "8", Nodes: "n[017-032]", JobRange: api.JobRange{MaxW: 1500}}}))
		must(r.Admin.StartJob(ctx, api.StartJob{JobNotice: api.JobNotice{ID: "7", Nodes: "n[001-032]", Priority: "high"}}))
		time.Sleep(settling)
		must(r.Admin.EndJob(ctx, api.EndJob{ID: "7"}))
		must(r.Admin.RemoveLimit(ctx, api.RemoveLimit{Name: "feed"}))
		for _, text := range []string{"by the limit feed on circuit rack", "at a maximum of 1.5kW"} {
			r.want(1, r.AdminToken, "/v1/why?subject=7", "", http.StatusOK, text)
		}
	})
}
