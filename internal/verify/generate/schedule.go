package generate

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"wattlease/internal/verify/scenario"
)

const (
	smallestJob = 8

	// tick is how often the scheduler looks at its queue. Every drawn time of a job is a multiple of it.
	tick = 10 * time.Millisecond

	queueLength = 8
	spareShare  = 0.02            // of a pool, left free on purpose; the gaps between jobs add to it
	lastStart   = 2 * time.Second // before a pool closes
)

// shape gives a job its power and its traits. The job has its nodes and its times.
type shape func(*scenario.Job)

// shapes are those of a day's jobs.
type shapes struct{ climate, training, others shape }

// fill draws a day on each partition. A job on five twelfths of the nodes, climate, ends a
// third of the way in. Backfill takes its nodes for a while, and then training starts on them.
// All along, small jobs come and go on the other nodes.
func (g *generator) fill(s shapes) {
	for _, p := range g.partitions() {
		count, length := len(p.Nodes), g.Duration
		big, rest := g.divide(p.Nodes)
		ends := (length / 3).Truncate(tick) + g.ticks(0, min(time.Second, length/10))
		starts := (length * 2 / 3).Truncate(tick) + g.ticks(0, min(time.Second, length/10))
		g.addJob(p, scenario.Job{ID: "climate", Nodes: big, End: ends}, s.climate)
		g.addJob(p, scenario.Job{ID: "training", Nodes: big, Start: starts, End: length}, s.training)
		for _, pool := range []pool{
			{prefix: "j", nodes: rest, until: length, tail: 2.3, queue: []int{count / 25, count / 50, count / 75}},
			{prefix: "b", nodes: big, from: ends + (length / 60).Truncate(tick), until: starts - 500*time.Millisecond, tail: 1.1, queue: []int{count / 10, count / 20}},
		} {
			for _, job := range g.keepBusy(pool) {
				g.addJob(p, job, s.others)
			}
		}
	}
}

// addJob shapes a job, and fits it to its partition.
func (g *generator) addJob(p scenario.Type, job scenario.Job, shape shape) {
	job.Nodes = slices.Sorted(slices.Values(job.Nodes))
	if p.Name != "" {
		job.ID = p.Name + "-" + job.ID
	}
	shape(&job)
	for i := range job.Power {
		job.Power[i].Power = scale(job.Power[i].Power, p.Range)
	}
	if job.Wait > 0 {
		job.Wait = scale(job.Wait, p.Range)
	}
	g.Jobs = append(g.Jobs, job)
}

// divide returns the nodes of a big job and the rest, each as shuffled runs of
// neighbours, like a fragmented free list.
func (g *generator) divide(nodes []int) (big, rest []int) {
	var runs [][]int
	for left := nodes; len(left) > 0; {
		length := min(pick(g, 2, 4, 8, 16, 32), len(left))
		runs, left = append(runs, left[:length]), left[length:]
	}
	g.rng.Shuffle(len(runs), func(i, j int) { runs[i], runs[j] = runs[j], runs[i] })
	scattered := slices.Concat(runs...)
	return scattered[:len(nodes)*5/12], scattered[len(nodes)*5/12:]
}

// pool is some nodes that a scheduler has for a time.
type pool struct {
	prefix      string // of its jobs' ids
	nodes       []int
	from, until time.Duration
	queue       []int   // the sizes of the first jobs
	tail        float64 // of the later ones' sizes: the lower, the more are large
}

// keepBusy returns the jobs that a first-fit scheduler runs on a pool, without their shapes.
func (g *generator) keepBusy(p pool) (jobs []scenario.Job) {
	free, freed := slices.Clone(p.nodes), map[time.Duration][]int{}
	queue := slices.DeleteFunc(p.queue, func(size int) bool { return size == 0 })
	fits := func(size int) bool { return float64(size) <= float64(len(free))-spareShare*float64(len(p.nodes)) }
	for now := p.from; now == 0 || now < p.until-lastStart; now += tick {
		free = append(free, freed[now]...)
		// The pool is filled at time zero. After that, at most one job starts in a tick.
		for first := true; first || now == 0; first = false {
			for len(queue) < queueLength {
				queue = append(queue, g.jobSize(p.tail, len(p.nodes)/4))
			}
			i := slices.IndexFunc(queue, fits)
			if i < 0 {
				break
			}
			size := queue[i]
			job := scenario.Job{ID: fmt.Sprintf("%s%04d", p.prefix, len(jobs)+1), Nodes: free[:size], Start: now, End: min(p.until, now+g.jobLength(now))}
			jobs, free, queue = append(jobs, job), free[size:], slices.Delete(queue, i, i+1)
			cleaned := job.End + g.ticks(100*time.Millisecond, time.Second)
			freed[cleaned] = append(freed[cleaned], job.Nodes...)
		}
	}
	return jobs
}

// jobSize draws from a Pareto distribution.
func (g *generator) jobSize(tail float64, largest int) int {
	return cmp.Or(int(min(smallestJob/math.Pow(1-g.rng.Float64(), 1/tail), float64(largest))), 1)
}

func (g *generator) jobLength(start time.Duration) time.Duration {
	if start == 0 { // it may be nearly over
		return g.ticks(time.Second, time.Minute)
	}
	return g.ticks(4*time.Second, time.Minute)
}

// ticks draws a whole number of ticks from low to high.
func (g *generator) ticks(low, high time.Duration) time.Duration {
	return g.span(low, high).Truncate(tick)
}
