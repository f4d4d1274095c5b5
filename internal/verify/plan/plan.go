// Package plan is a model of what a cap would cost. It schedules a log's jobs anew on machines of several sizes,
// shares each cap among them as a cluster would, and lets the jobs that are throttled run longer.
package plan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/workload"
)

const (
	maxSettings = 100
	maxNodes    = 1_000_000

	// uncapped is the cap of the machine that the others are compared with.
	uncapped power.Watts = 1 << 50
)

// Options say which machines to try.
type Options struct {
	Nodes   []int         // the log's by default
	Caps    []power.Watts // by default, a few under what the first size would draw if it were full
	ScaleTo int           // the jobs are resized as if they had run on so many nodes; 0 leaves them as they are
	Load    float64       // jobs arrive so many times as fast
	Curve   float64       // as a scenario's, but 0 slows no job
}

// Plan is the outcome for each size and cap.
type Plan struct {
	Options
	Queue *workload.Queue
	// Results are by size. Those of one size are by cap, and the last has none.
	Results []*Result

	ended atomic.Int64 // jobs, in all the replays
}

// New checks the options and completes them. Run then fills in the results.
func New(q *workload.Queue, o Options) (*Plan, error) {
	o.ScaleTo = cmp.Or(o.ScaleTo, q.Nodes)
	if len(o.Nodes) == 0 {
		o.Nodes = []int{o.ScaleTo}
	}
	if len(o.Caps) == 0 {
		o.Caps = usualCaps(q, o.Nodes[0])
	}
	o.Nodes, o.Caps = slices.Compact(slices.Sorted(slices.Values(o.Nodes))), slices.Compact(slices.Sorted(slices.Values(o.Caps)))
	p := &Plan{Options: o, Queue: q}
	if err := p.check(); err != nil {
		return nil, err
	}
	p.Queue = q.Scaled(o.ScaleTo)
	for _, nodes := range o.Nodes {
		free := &Result{Nodes: nodes, Cap: uncapped}
		for _, limit := range o.Caps {
			p.Results = append(p.Results, &Result{Nodes: nodes, Cap: limit, uncapped: free})
		}
		p.Results, free.uncapped = append(p.Results, free), free
	}
	return p, nil
}

func usualCaps(q *workload.Queue, nodes int) (caps []power.Watts) {
	if q.Cap != 0 {
		return []power.Watts{q.Cap}
	}
	for _, percent := range []power.Watts{45, 60, 75, 90} {
		caps = append(caps, (power.Watts(nodes) * (q.Floor + (q.Busy-q.Floor)*percent/100)).Round())
	}
	return caps
}

func (p *Plan) check() error {
	largest := slices.Max(p.Nodes)
	switch least := max(p.Queue.Floor, p.Queue.Idle); {
	case min(p.Nodes[0], p.ScaleTo) < 1 || max(largest, p.ScaleTo) > maxNodes:
		return fmt.Errorf("--nodes and --scale-to must be from 1 to %d; write them with no thousands mark", maxNodes)
	case len(p.Nodes)*len(p.Caps) > maxSettings:
		return fmt.Errorf("%d sizes and %d caps are too many; the limit is %d pairs", len(p.Nodes), len(p.Caps), maxSettings)
	case !(p.Load >= 0.1 && p.Load <= 10):
		return errors.New("--load must be from 0.1 to 10")
	case !(p.Curve >= 0 && p.Curve <= 1):
		return errors.New("--curve must be from 0 to 1")
	case p.Queue.Highest > power.Megawatt:
		return fmt.Errorf("a node would demand %v; --power and --shape are for one node", p.Queue.Highest)
	case p.Queue.Highest <= least:
		return fmt.Errorf("no job demands more than the %v that every node gets; check --power, --idle and --floor", least)
	case p.Caps[0] <= least*power.Watts(largest):
		return fmt.Errorf("%d nodes of %v take %v with no job, so a cap of %v would run none; raise the cap, or check --idle",
			largest, least, least*power.Watts(largest), p.Caps[0])
	}
	return nil
}

// Run replays the queue once for each result, on all cores.
func (p *Plan) Run(ctx context.Context) error {
	var replays errgroup.Group
	replays.SetLimit(runtime.GOMAXPROCS(0))
	arrivals := arrivalOrder(p.Queue.Jobs)
	for _, result := range p.Results {
		replays.Go(func() error { return newReplay(p, result, arrivals).run(ctx) })
	}
	return replays.Wait()
}

// Progress returns how much of a Run is done, from 0 to 1. It may be called meanwhile.
func (p *Plan) Progress() float64 {
	return float64(p.ended.Load()) / float64(len(p.Results)*len(p.Queue.Jobs))
}

// Period returns the seconds over which work, energy and hours are counted.
func (p *Plan) Period() float64 { return p.Queue.Span / p.Load }
