package train

import (
	"cmp"
	"math/rand/v2"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/hardware/model"
	"wattlease/internal/policy/estimate"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/verify/lockstep"
)

// zero is the clock at time zero. The nodes idle for warmUp before it.
const (
	zero    = clock.Time(time.Minute)
	warmUp  = 2 * time.Second
	forEver = zero + clock.Time(time.Hour)
)

// stepsLast is for how long after a move of the level the shares are off it by their steps.
const stepsLast = 2 * time.Second

// play is one network's run through an exercise. It has the real devices, gauges and estimator, but
// no leases, messages or roots, so it is about fifty times as fast for each node as the simulator.
type play struct {
	*exercise
	now        clock.Time
	level      float32
	levelMoved clock.Time
	run        *lockstep.Run
	enclave    estimate.Enclave
	nodes      []node
	notice     time.Duration     // when a job next starts or ends
	ahead      time.Duration     // as in estimate.Supply
	progress   [][]time.Duration // by job and tick; nil unless lessons are taken
	watched    []*watched
	tally
}

// node is a device, its agent, and its manager's view of it.
type node struct {
	device model.Device
	gauge  estimate.Gauge
	wire.Member
	estimate estimate.Node

	share, offer, bound power.Watts
	turn                float32       // from -0.5 to 0.5: how it fares with the steps of the sharing, and in the queue for room
	short               clock.Time    // since when its offer has been under its share; 0 if it is not
	changing            clock.Time    // until when its bound may change
	bounds              []power.Watts // by tick, around a ring that is one window long

	nextSample, nextReport clock.Time
}

func (x *exercise) newPlay(network *estimate.Network) *play {
	rng := rand.New(rand.NewPCG(x.seed, 1))
	p := &play{exercise: x, now: zero.Add(-warmUp), run: lockstep.New(x.Scenario), nodes: make([]node, x.Machine.Nodes), ahead: time.Duration(rng.Int64N(1e12))}
	p.enclave.Network, p.held = network, make([]float64, len(x.Jobs))
	setting := x.sheet.Min + power.Watts(x.start*float32(x.sheet.Span()))
	var sample clock.Time
	for i := range p.nodes {
		if i%x.Machine.NodesPerProcess == 0 {
			sample = p.now.Add(time.Duration(rng.Int64N(int64(x.sheet.Sample))))
		}
		n := &p.nodes[i]
		config := model.Config{Device: x.sheet.Device, Dial: model.Exact{}, Demand: p.run.Demand(i, zero), Seed: rng.Uint64()}
		n.device, n.gauge = model.New(config, p.setting(setting)), estimate.NewGauge(x.sheet)
		n.Range, n.Timing, n.share, n.offer, n.bound, n.nextSample = x.sheet.Range, x.sheet.Timing, setting, setting, setting, sample
		n.turn = rng.Float32() - 0.5
		for range max(x.sheet.Window/tick, 1) {
			n.bounds = append(n.bounds, setting)
		}
	}
	p.announce()
	return p
}

func (p *play) setting(watts power.Watts) model.Write {
	return model.Write{Setting: device.Setting{Cap: watts, Floor: p.sheet.Min, Until: forEver}}
}

// finish plays to the end.
func (p *play) finish() *play {
	bound := func(i int) float64 { return float64(p.nodes[i].bound) }
	for at := -warmUp; at < p.Duration; at += tick {
		p.now = zero.Add(at)
		if at >= p.notice {
			p.announce()
		}
		for i := range p.nodes {
			if n := &p.nodes[i]; n.nextSample <= p.now {
				p.sense(n)
			} else if n.nextReport != 0 && n.nextReport <= p.now {
				p.tell(n)
			}
		}
		p.enclave.Update(p.now, func(place int) { p.share(&p.nodes[place]) })
		if at < 0 {
			continue
		}
		p.moveWatts(at)
		p.score(at)
		p.noteProgress()
		if !p.run.Over() {
			p.run.Step(bound)
		}
	}
	return p
}

// announce tells the manager which jobs run now.
func (p *play) announce() {
	at := p.now.Sub(zero)
	p.notice = p.Duration
	for i := range p.nodes {
		p.nodes[i].Job, p.nodes[i].JobRange.Lockstep = 0, false
	}
	for j := range p.Jobs {
		switch job := &p.Jobs[j]; {
		case job.Unannounced || job.End <= at:
		case at < job.Start:
			p.notice = min(p.notice, job.Start)
		default:
			p.notice = min(p.notice, job.End)
			for place, number := range job.Nodes {
				// To the estimator, the part of a job that is in another enclave is another job.
				elsewhere := uint64(min(p.enclaves, max(len(job.Nodes)/14, 1)) * place / len(job.Nodes))
				p.nodes[number-1].Job, p.nodes[number-1].JobRange.Lockstep = uint64(j+1)<<8|elsewhere, p.hinted && job.Synchronous()
			}
		}
	}
	p.enclave.Regroup(p.now, func(yield func(*estimate.Node, *wire.Member) bool) {
		for i := 0; i < len(p.nodes) && yield(&p.nodes[i].estimate, &p.nodes[i].Member); {
			i++
		}
	})
}

// sense takes a sample, and reports as an agent would.
func (p *play) sense(n *node) {
	r := n.device.Sample(p.now - 1)
	n.nextSample = n.nextSample.Add(p.sheet.Sample)
	s := estimate.Sample{At: p.now, Draw: r.Draw, Throttled: r.Throttled}
	s.Bound, s.Highest = n.bound, n.bound
	if p.now <= n.changing.Add(p.sheet.Window) {
		sum, lowest := power.Watts(0), n.bound
		for _, bound := range n.bounds {
			sum, lowest, s.Highest = sum+bound, min(lowest, bound), max(s.Highest, bound)
		}
		s.Bound, s.Unsteady, s.Highest = sum/power.Watts(len(n.bounds)), s.Highest-lowest, max(s.Highest, n.offer)
		for k := range s.Bounds {
			s.Bounds[k] = n.bounds[k*len(n.bounds)/len(s.Bounds)]
		}
	}
	n.gauge.Observe(&s, n.estimate.Want > n.offer)
	if _, news := n.gauge.News(); news || n.nextReport <= p.now {
		p.tell(n)
	}
}

// tell sends the node's manager a report.
func (p *play) tell(n *node) {
	n.nextReport = p.now.Add(lease.NodeRenewal)
	p.report.Clock, p.report.Sensed = p.now, n.gauge.Tell(p.now)
	if n.estimate.Hear(p.now, &p.report, estimate.Supply{Scarce: p.scarce, Ahead: p.ahead}) {
		p.share(n)
	}
}

// share works out what the sharing would give a node.
func (p *play) share(n *node) {
	e, lowest, span := &n.estimate, p.sheet.Min, float32(p.sheet.Span())
	want, peak := max(e.Want, lowest), max(e.Peak, e.Want, lowest)
	switch {
	case p.level < 1:
		level := p.level
		if p.now.Sub(p.levelMoved) < stepsLast {
			level = max(level+p.step*n.turn, 0)
		}
		n.share = min(want, lowest+power.Watts(level*span*(1+e.Extra)))
	case p.level < 2:
		n.share = min(want, lowest+power.Watts(span*(1+e.Extra))) + power.Watts((p.level-1)*span)
		n.share = min(n.share, peak)
	default:
		n.share = min(peak+power.Watts((p.level-2)*span), p.sheet.Max)
	}
}

// moveWatts takes each node's setting towards its share.
func (p *play) moveWatts(at time.Duration) {
	if p.level != p.levels[at/tick] || at == 0 {
		p.level, p.levelMoved = p.levels[at/tick], p.now
	}
	moved := p.levelMoved == p.now || p.levelMoved.Add(stepsLast) == p.now
	slot := int(at/tick) % len(p.nodes[0].bounds)
	for i := range p.nodes {
		n := &p.nodes[i]
		if moved {
			p.share(n)
		}
		if n.share != n.offer {
			p.write(n)
		} else {
			n.short = 0
		}
		if p.now <= n.changing {
			for due := n.device.Due(); due <= p.now; due = n.device.Due() {
				n.device.Land(p.now)
			}
			n.bound = n.device.Bound(p.now)
		}
		n.bounds[slot] = n.bound
	}
}

// write makes a cut at once. A raise beyond what the node still holds waits for room.
func (p *play) write(n *node) {
	n.short = cmp.Or(n.short, p.now)
	offer := min(n.share, max(n.offer, n.bound))
	if offer == n.share || p.now.Sub(n.short) >= p.room+time.Duration(n.turn*p.queue*float32(p.room)) {
		offer, n.short = n.share, 0
	}
	if offer != n.offer {
		p.countWrite(n.offer - offer)
		n.offer, n.changing = offer, p.now.Add(2*p.sheet.Write+p.sheet.Settle+3*tick)
		n.device.Write(p.now, p.setting(offer))
	}
}
