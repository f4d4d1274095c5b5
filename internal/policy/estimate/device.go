package estimate

import (
	"embed"
	"sync"
	"time"

	"wattlease/internal/base/datasheet"
)

// policy is what tools/trainer has found for one class of devices.
type policy struct {
	name    string        // of its weights
	tick    time.Duration // the trainer's step. No job is looked at more often
	cycle   time.Duration
	slight  float32 // a change of a want that is not worth a write
	horizon float32 // the longest time, in seconds, that the networks are told of
	slow    bool    // its devices are held to the looser terms of reuse

	node, job network
}

// The classes, with the devices that they are for.
const (
	quick    = iota // ideal
	middling        // inband
	lagging         // those that settle quickly, but are slow to write or to read
	slow            // bmc
	sliding         // gpu, whose readings overlap
	untimed         // redfish
)

//go:embed weights
var weights embed.FS

var policies = sync.OnceValue(func() []policy {
	all := []policy{
		quick:    {name: "quick", tick: 10 * time.Millisecond, cycle: 4 * time.Second, slight: 0.002, horizon: 15},
		middling: {name: "middling", tick: 20 * time.Millisecond, cycle: 4 * time.Second, slight: 0.004, horizon: 15},
		lagging:  {name: "lagging", tick: 50 * time.Millisecond, cycle: 4 * time.Second, slight: 0.004, horizon: 25},
		slow:     {name: "slow", tick: 100 * time.Millisecond, cycle: 8 * time.Second, slight: 0.006, horizon: 40, slow: true},
		sliding:  {name: "sliding", tick: 100 * time.Millisecond, cycle: 8 * time.Second, slight: 0.012, horizon: 40, slow: true},
		untimed:  {name: "untimed", tick: 100 * time.Millisecond, cycle: 10 * time.Second, slight: 0.006, horizon: 70, slow: true},
	}
	for i := range all {
		p := &all[i]
		data, _ := weights.ReadFile("weights/" + p.name) // if it is missing, there is too little to decode
		p.node, data = decodeNetwork(data, nodeInputs)
		p.job, _ = decodeNetwork(data, jobInputs)
	}
	return all
})

func classOf(t datasheet.Timing) int {
	switch lap := t.Write + t.Settle + t.Sample + t.Window; {
	case !t.HasTimer():
		return untimed
	case t.Settle >= 500*time.Millisecond && t.Sample >= rareSamples:
		return slow
	case t.Settle >= 500*time.Millisecond:
		return sliding
	case lap >= 600*time.Millisecond:
		return lagging
	case lap >= 150*time.Millisecond:
		return middling
	}
	return quick
}

// device is a node's timing, and the policy that suits it.
type device struct {
	*policy
	write, settle, sample, window float32 // in seconds
	lap                           float32 // their sum
	lowest                        float32 // its lowest setting, counted from no watts at all

	hurried, calm         time.Duration // between two steps of a job, with real news and without
	beat                  time.Duration // of its jobs' echoes
	round                 time.Duration // of a trial: long enough for a cut, the raise that it pays for, and a whole reading of that
	probeEnds, restBegins time.Duration // in each cycle
	traits                [6]float32    // what the networks are told of it
}

func deviceOf(t datasheet.Timing, span datasheet.Range) device {
	p := &policies()[classOf(t)]
	t.Sample = max(t.Sample, p.tick)
	inTicks := func(d time.Duration) time.Duration { return (d + p.tick - 1).Truncate(p.tick) }
	d := device{
		policy: p, write: seconds(t.Write), settle: seconds(t.Settle), sample: seconds(t.Sample), window: seconds(t.Window), lap: seconds(t.Write + t.Settle + t.Sample + t.Window),
		hurried: inTicks(t.Sample / 5), calm: inTicks(t.Sample * 3 / 5), restBegins: p.cycle - 3*time.Second,
	}
	d.beat = max(((t.Write+t.Settle+t.Sample+t.Window)/12).Truncate(p.tick)+p.tick, 2*p.tick)
	if !p.slow { // just long enough for a cut and the raise that it pays for
		d.restBegins = p.cycle - ((2*t.Write+t.Settle)*9/8 + 160*time.Millisecond).Truncate(time.Millisecond)
	}
	// A probe waits for the cuts that pay for it, and must then last through a whole reading.
	d.probeEnds = min(t.Write+t.Settle+max(t.Window+t.Sample-t.Settle, t.Write)+p.tick, d.restBegins)
	d.round = 2*t.Write + t.Settle + t.Sample + t.Window + 300*time.Millisecond
	d.lowest = float32(span.Min) / float32(max(span.Span(), 1))
	d.traits = [...]float32{d.write / d.lap, d.settle / d.lap, d.sample / d.lap, d.window / d.lap, squash(d.lap, 1), squash(d.lowest, 1)}
	return d
}

// silence returns for how long a node may give no reading before it counts for nothing in its job.
func (d *device) silence() float32 { return 3 + d.lap }
