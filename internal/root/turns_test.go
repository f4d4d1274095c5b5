package root

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// newLargeDesk has enclaves of 500 nodes, racks of 40 and rows of 800, so that many racks and all rows span enclaves.
func newLargeDesk(nodes int) *desk {
	d := &desk{now: 1e9}
	d.Root = New(Config{}, d, d)
	genesis := &state.Genesis{
		Limits: state.Limits{Min: 1200, Max: 3100, EnclaveSize: 500}, Cap: 2500 * power.Watts(nodes), Nodes: fmt.Sprintf("n[000001-%06d]", nodes),
	}
	for _, size := range []int{40, 800} {
		for first := 0; first < nodes; first += size {
			list := fmt.Sprintf("n[%06d-%06d]", first+1, min(first+size, nodes))
			genesis.Circuits = append(genesis.Circuits, state.ListedCircuit{Name: fmt.Sprintf("c%d-%d", size, first), Nodes: list, Limit: 2700 * power.Watts(size)})
		}
	}
	d.Propose(state.Command{Genesis: genesis}.Encode())
	d.commit()
	var u state.Update
	for _, e := range d.state.Enclaves {
		u.Assignments = append(u.Assignments, state.Assignment{Enclave: e.Name, Manager: wire.Session{Manager: 1, Run: 1}})
	}
	d.Propose(state.Command{Update: &u}.Encode())
	d.commit()
	d.leadAgain()
	d.step()
	return d
}

func (d *desk) leadAgain() {
	d.Follow()
	d.proposed, d.index = nil, d.index+1
	d.Lead(d.index)
}

// acknowledge has every manager say that it has the last offer and the newest roster.
func (d *desk) acknowledge() {
	for _, e := range d.leader.enclaves {
		d.Receive(d.now, netip.MustParseAddrPort("127.0.0.1:1"), &wire.Summary{
			Tenure: e.tenure.Tenure, Renewal: wire.Renewal{Number: e.tenure.summary.Renewal.Number + 1}, Roster: e.rosterVersion(),
			Leader: d.leader.fence, Seen: d.offer.Seq, Patches: true, Uses: stuck(0),
		})
	}
}

// scatteredJobs share out the nodes in runs of 7. The first job has two fifths of them.
func scatteredJobs(nodes, jobs int) (list []state.ListedJob) {
	const run = 7
	ranges, random := make([][]string, jobs), rand.New(rand.NewPCG(1, 1))
	for first := 1; first+run <= nodes; first += run {
		j := max(random.IntN(jobs*5/3)-jobs*2/3, 0)
		ranges[j] = append(ranges[j], fmt.Sprintf("%06d-%06d", first, first+run-1))
	}
	for j, runs := range ranges {
		if runs != nil {
			list = append(list, state.ListedJob{Name: fmt.Sprint(1000 + j), Nodes: "n[" + strings.Join(runs, ",") + "]"})
		}
	}
	return list
}

// BenchmarkTurns times what holds the leader's loop on the largest cluster: applying some entries, and the longest of the steps that follow.
func BenchmarkTurns(b *testing.B) {
	d, list := newLargeDesk(state.MaxNodes), scatteredJobs(state.MaxNodes, 9000)
	d.config.Divide = func(*allocate.Division, func()) {} // it runs beside the loop
	ask := func(requests ...state.Request) func() {
		return func() {
			for _, r := range requests {
				d.Submit(r, func(result state.Result, err error) {
					if err != nil || result.Refusal != nil {
						b.Fatal(err, result.Refusal)
					}
				})
			}
		}
	}
	var ends []state.Request
	for _, j := range list[1:][:400] { // as many as share a commit
		ends = append(ends, state.Request{Kind: state.EndJob, Name: j.Name})
	}
	none, all := ask(state.Request{Kind: state.ReconcileJobs}), ask(state.Request{Kind: state.ReconcileJobs, Jobs: list})
	for _, c := range []struct {
		name          string
		before, timed func()
	}{
		{"nothing", ask(), ask()},
		{"first list", none, all},
		{"same list", all, all},
		{"list that ends one job", all, ask(state.Request{Kind: state.ReconcileJobs, Jobs: list[:len(list)-1]})},
		{"empty list", all, none},
		{"large start", none, ask(state.Request{Kind: state.StartJob, Name: list[0].Name, Nodes: list[0].Nodes})},
		{"large end", all, ask(state.Request{Kind: state.EndJob, Name: list[0].Name})},
		{"400 ends", all, ask(ends...)},
		{"400 ends of unknown jobs", func() { all(); ask(ends...)() }, ask(ends...)},
		{"lowering", ask(state.Request{Kind: state.SetCap, Watts: 2500 * state.MaxNodes}), ask(state.Request{Kind: state.SetCap, Watts: 2000 * state.MaxNodes})},
		{"election", ask(), d.leadAgain},
	} {
		b.Run(c.name, func(b *testing.B) {
			var applies, steps []time.Duration
			for b.Loop() {
				c.before()
				d.turns()
				c.timed()
				apply, step := d.turns()
				applies, steps = append(applies, apply), append(steps, step)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(medianMS(applies), "ms/apply")
			b.ReportMetric(medianMS(steps), "ms/step")
		})
	}
}

// turns takes a few, and returns the longest that one took to apply its entries, and to step.
func (d *desk) turns() (apply, step time.Duration) {
	for range 8 {
		began := time.Now()
		d.commit()
		applied := time.Now()
		d.step()
		apply, step = max(apply, applied.Sub(began)), max(step, time.Since(applied))
		d.Confirmed(d.barrier)
		d.acknowledge()
	}
	return apply, step
}

func medianMS(times []time.Duration) float64 {
	slices.Sort(times)
	return times[len(times)/2].Seconds() * 1000
}
