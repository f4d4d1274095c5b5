package billing

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/base/ranges"
	"wattlease/internal/protocol/wire"
)

func TestACrowdedNodeIsAskedAboutEachCellOnce(t *testing.T) {
	w, asked := newWorld(t), 0
	w.edit = func(*wire.Answer) { asked++ }
	var jobs []Key
	for i := range 100 {
		jobs = append(jobs, w.startSharing(fmt.Sprint(i), Stake{CPUs: 1}))
		w.pass(200)
	}
	w.endAll(jobs...)
	var sum Sums
	for _, job := range jobs {
		sum.Add(w.last(job).Sums, 1)
	}
	if asked > 300 || sum.Gap != 0 || sum.Joules < 29_700 || sum.Joules > 30_300 {
		t.Errorf("%d questions gave %+v", asked, sum)
	}
}

// packed has many jobs on a few nodes.
type packed struct {
	*world
	rng     *rand.Rand
	jobs    []Key
	nodes   int
	started int

	listGap int // the seconds between lists, if only those give the shares; none does if it is negative
	seconds int
	work    int // of all turns
}

func newPacked(tb testing.TB, jobs, perNode, listGap int) *packed {
	p := &packed{world: newWorld(tb), rng: rand.New(rand.NewPCG(1, 1)), jobs: make([]Key, jobs), nodes: jobs / perNode, listGap: listGap}
	p.edit = func(a *wire.Answer) { a.Draws[0] = power.Watts(a.Joules * 1000 / max(a.Until-a.From, 1)) }
	for place := range p.jobs {
		p.start(place, listGap >= 0)
	}
	return p
}

func (p *packed) placement(place int, shared bool) Placement {
	placed := Placement{Label: Label{Key: p.jobs[place]}, Nodes: ranges.Of(uint32(1 + place%p.nodes)), Hostlist: func() string { return "some" }}
	if shared {
		placed.Stakes = []Stake{{CPUs: 1}}
	}
	return placed
}

func (p *packed) start(place int, shared bool) {
	p.started++
	p.jobs[place] = Key{fmt.Sprint(p.started), p.date()}
	p.entry(func() { p.book.Place(p.placement(place, shared), p.date()) })
}

// second replaces that many jobs in each tick, and gives the collector all the turns that it wants.
func (p *packed) second(perTick int) {
	for range 10 {
		for range perTick {
			place := p.rng.IntN(len(p.jobs))
			p.clock.Now++
			p.end(p.jobs[place], 0, Noticed)
			p.clock.Now++
			p.start(place, p.listGap == 0)
		}
		p.clock.Now -= p.clock.Now % 100
		p.pass(100)
		for p.work += p.collector.work; p.collector.work >= turnWork; p.work += p.collector.work {
			p.turn()
		}
	}
	if p.seconds++; p.listGap > 0 && p.seconds%p.listGap == 0 {
		p.entry(func() {
			for place, job := range p.jobs {
				if len(p.book.Find(job).Stakings) == 0 {
					p.book.Place(p.placement(place, true), p.date())
				}
			}
		})
	}
}

func TestAJobAmong512CostsAboutWhatOneAmong16Does(t *testing.T) {
	for _, listGap := range []int{0, 5, -1} {
		var work []int
		for _, perNode := range []int{16, 512} {
			p := newPacked(t, 1024, perNode, listGap)
			for range 10 {
				p.second(3)
			}
			work = append(work, p.work)
		}
		if 2*work[1] > 3*work[0] {
			t.Errorf("with lists every %d s, the work is %v", listGap, work)
		}
	}
}

func TestEachOf512JobsPaysForItsOwnCore(t *testing.T) {
	p := newPacked(t, 512, 512, 0)
	p.edit = func(a *wire.Answer) { a.Joules, a.Withheld, a.Draws[0] = a.Until-a.From, (a.Until-a.From)/5, 1024 }
	for range 20 {
		p.second(1)
	}
	p.endAll(p.jobs...)
	for range 100 {
		p.turn()
	}
	var all Sums
	for _, job := range p.jobs {
		r := p.last(job)
		if all.Add(r.Sums, 1); r.Sums.Gap != 0 || math.Abs(float64(r.Sums.Joules)-float64(r.Lasted)/512) > 4 || r.Peak > max(3, r.Mean()) {
			t.Fatalf("%+v", r)
		}
	}
	if all.Withheld < all.Joules/8 {
		t.Errorf("a fifth was withheld, and the jobs have %+v", all)
	}
}

// BenchmarkPackedNodes has 8,192 jobs, of which 200 end in each operation, which is a second.
// Slurm's hook is not told a job's share, so the next list brings that.
func BenchmarkPackedNodes(b *testing.B) {
	for _, shares := range []struct {
		name    string
		listGap int
	}{{"notices", 0}, {"lists", 10}, {"none", -1}} {
		for _, perNode := range []int{16, 128, 512} {
			b.Run(fmt.Sprintf("shares=%s/jobs=%d", shares.name, perNode), func(b *testing.B) {
				p := newPacked(b, 8192, perNode, shares.listGap)
				p.second(20)
				for b.Loop() {
					p.second(20)
				}
			})
		}
	}
}

func TestATinyShareIsNotRoundedAwayAtEachCount(t *testing.T) {
	w := newWorld(t)
	large, tiny := w.startSharing("large", Stake{CPUs: 9999}), w.startSharing("tiny", Stake{CPUs: 1})
	w.pass(100_000) // 150 kJ, of which each count gives it 0.3 J
	w.endAll(large, tiny)
	w.wantBill(tiny, 15, 100_000, 0)
}
