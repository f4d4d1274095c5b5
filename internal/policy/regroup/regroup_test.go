package regroup

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	_ "wattlease/internal/testutil/fixedseed"
)

func drawModel(t *rapid.T) *model {
	size := rapid.OneOf(rapid.IntRange(MinSize, MaxSize), rapid.SampledFrom([]int{MinSize, meanSize, MaxSize}))
	return newModel(rapid.SliceOfN(size, 1, 12).Draw(t, "sizes")...)
}

// scatteredIdle returns the idle nodes as shuffled runs of neighbours.
func (m *model) scatteredIdle(seed uint64, run int) []string {
	idle := slices.DeleteFunc(slices.Clone(m.nodes), func(node string) bool { return m.jobOf[node] != "" })
	runs := slices.Collect(slices.Chunk(idle, run))
	rand.New(rand.NewPCG(seed, 0)).Shuffle(len(runs), reflect.Swapper(runs))
	return slices.Concat(runs...)
}

// churn starts or ends one job.
func (m *model) churn(t *rapid.T, name string) {
	idle := m.scatteredIdle(rapid.Uint64().Draw(t, "seed"), rapid.IntRange(1, 128).Draw(t, "run"))
	if len(m.nodesOf) > 0 && (len(idle) == 0 || rapid.IntRange(0, 3).Draw(t, "end") == 3) {
		m.end(rapid.SampledFrom(slices.Sorted(maps.Keys(m.nodesOf))).Draw(t, "job"))
		return
	}
	m.start(name, idle[:rapid.IntRange(1, len(idle)).Draw(t, "size")])
}

func TestEveryBatchIsValidBoundedAndRepeatable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := drawModel(t)
		for i := range 12 {
			m.churn(t, fmt.Sprint("j", i))
			for _, e := range m.Enclaves() {
				m.busy[e.Name] = rapid.IntRange(0, 15).Draw(t, "busy") == 15
			}
			twins := [2]Planner{m.planner, m.planner}
			twins[0].waiting, twins[1].waiting = slices.Clone(m.planner.waiting), slices.Clone(m.planner.waiting)
			if a, b := twins[0].Plan(m), twins[1].Plan(m); !reflect.DeepEqual(a, b) {
				t.Fatalf("two plans for one machine: %v and %v", a, b)
			}
			if moved := len(m.step(t)); moved > batchNodes+MaxSize+MinSize {
				t.Fatalf("one batch moved %d nodes", moved)
			}
			clear(m.busy)
		}
		m.settle(t)
	})
}

func TestASmallJobAmongFullEnclavesIsGatheredOnceOneIsSplit(t *testing.T) {
	m := newModel(MaxSize, MaxSize, MaxSize, MaxSize)
	m.start("j", m.scatteredIdle(0, 1)[:8])
	if m.settle(t); m.span("j") != 1 {
		t.Errorf("the job is in %d enclaves: %v", m.span("j"), m.Enclaves())
	}
}

func TestJobsAreGatheredAndStaySo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := drawModel(t)
		spans := map[string]int{}
		for i := range 12 {
			m.churn(t, fmt.Sprint("j", i))
			m.settle(t)
			for job, nodes := range m.nodesOf {
				before, seen := spans[job]
				spans[job] = m.span(job)
				if seen && spans[job] > before {
					t.Fatalf("%s went from %d enclaves to %d", job, before, spans[job])
				}
				// One enclave may keep strays: it needs them to stay within
				// bounds, and no other has room to merge with it.
				if len(m.nodes) >= 4*MaxSize && spans[job] > Span(len(nodes))+1 {
					t.Fatalf("%s has %d nodes in %d enclaves: %v", job, len(nodes), spans[job], m.Enclaves())
				}
			}
		}
	})
}

func TestIdleMachineSettlesInsideTheBand(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := drawModel(t)
		m.settle(t)
		if fewest, most := band(len(m.nodes)); len(m.members) < fewest || len(m.members) > most {
			t.Fatalf("%d enclaves, want %d to %d", len(m.members), fewest, most)
		}
	})
}

func TestSmallJobJoinsItsLargestShare(t *testing.T) {
	m := newModel(256, 256)
	m.start("j", m.nodes[250:270])
	want := []Move{{Nodes: m.nodes[250:256], To: "e002"}}
	if got := m.planner.Plan(m); !reflect.DeepEqual(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestJobWaitsForABusyEnclaveWithoutHoldingUpOthers(t *testing.T) {
	m := newModel(256, 256, 256)
	m.busy["e001"] = true
	m.start("waits", m.nodes[250:270])
	m.start("goes", m.nodes[500:520])
	if m.step(t); m.span("waits") != 2 || m.span("goes") != 1 {
		t.Fatalf("spans are %d and %d, want 2 and 1", m.span("waits"), m.span("goes"))
	}
	clear(m.busy)
	if m.step(t); m.span("waits") != 1 {
		t.Fatal("the job was forgotten while its enclave was busy")
	}
}

func TestOneStuckEnclaveDoesNotStopALargeJob(t *testing.T) {
	m := newModel(slices.Repeat([]int{256}, 20)...)
	m.busy["e007"] = true
	m.start("j", m.scatteredIdle(1, 4)[:2000])
	for range 10 {
		m.step(t)
	}
	if moved := m.step(t); m.span("j") != Span(2000)+1 || len(moved) > 0 {
		t.Fatalf("the job is in %d enclaves, and %d nodes still move", m.span("j"), len(moved))
	}
	clear(m.busy)
	if m.settle(t); m.span("j") != Span(2000) {
		t.Fatalf("the job is in %d enclaves", m.span("j"))
	}
}

func TestStuckEnclavesCauseNoEndlessMoves(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := drawModel(t)
		m.busy["e001"] = true
		for i := range 6 {
			m.churn(t, fmt.Sprint("j", i))
		}
		for range 40 {
			m.step(t)
		}
		for range 5 {
			if moved := m.step(t); len(moved) > 0 {
				t.Fatalf("%d nodes still move: %v", len(moved), m.Enclaves())
			}
		}
	})
}

func TestSplitMovesIdleNodes(t *testing.T) {
	m := newModel(512, 512)
	m.start("a", m.nodes[:300])
	m.start("b", m.nodes[512:812])
	moved := m.step(t)
	if len(m.members) != 3 {
		t.Fatalf("%d enclaves, want 3", len(m.members))
	}
	for node := range moved {
		if m.jobOf[node] != "" {
			t.Fatalf("%s was moved while it ran a job", node)
		}
	}
}

// BenchmarkPlan times the worst batches: a 100,000-node machine whose jobs are all new.
func BenchmarkPlan(b *testing.B) {
	for _, size := range []int{0, 16, 4000, 40000} {
		b.Run(fmt.Sprint("job=", size), func(b *testing.B) {
			m := newModel(slices.Repeat([]int{250}, 400)...)
			if size > 0 {
				for nodes := range slices.Chunk(m.scatteredIdle(1, 8), size) {
					m.start(nodes[0], nodes)
				}
			}
			for b.Loop() {
				planner := Planner{waiting: slices.Clone(m.planner.waiting)}
				planner.Plan(m)
			}
		})
	}
}
