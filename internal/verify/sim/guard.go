package sim

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/guard"
	"wattlease/internal/node/hardware/model"
	"wattlease/internal/node/parts"
)

// guarded is a node that is made of parts, and the production guard that stands between those and its agent.
// The node's own model then only follows what the guard says has landed. The checker adds what the parts really hold.
type guarded struct {
	*guard.Guard
	n     *node
	parts []*part
	rest  power.Watts

	asked   []model.Write // that the guard has taken and not landed
	lender  string        // the enclave of the last write that had headroom
	waiting []func()      // what it has yet to take in, as it hangs
	alarm   clock.Time    // true time of its next step
	demand  power.Watts   // the node's, as the parts last shared it
}

// part is a package or a GPU. Its limit never expires.
type part struct {
	parts.Rating
	hardware model.Device
	writing  power.Watts // the limit of a write that is under way, which may land however late
	joules   float64
	fault    partFault
}

// partFault is what is wrong with a part.
type partFault string

const (
	sound          partFault = ""
	refusesWrites  partFault = "refuses writes"
	ignoresWrites  partFault = "ignores writes"
	failsReadBack  partFault = "takes writes, but cannot be read back"
	answersLate    partFault = "answers no call until it is mended"
	hasNoSensor    partFault = "has a sensor that fails"
	hasSilentMeter partFault = "has a sensor that hangs"
)

// guardConfig splits a node's range evenly among parts that have those devices. A tenth of its lowest setting is outside them.
func guardConfig(whole datasheet.Range, devices []datasheet.Device) guard.Config {
	count := power.Watts(len(devices))
	each := datasheet.Range{Min: whole.Min * 9 / 10 / count}
	each.Max = each.Min + whole.Span()/count
	config := guard.Config{Rest: whole.Min - count*each.Min, Boot: whole.Min}
	for _, d := range devices {
		config.Parts = append(config.Parts, parts.Rating{Range: each, Device: d})
	}
	config.Parts[0].Max += whole.Span() % count
	return config
}

// assemble boots the node's parts with no limits, and starts a guard.
func (n *node) assemble() {
	config := guardConfig(n.sheet.Range, n.w.partDevices)
	config.Floor = n.setting.Floor
	g := &guarded{n: n, rest: config.Rest, alarm: clock.Never}
	for _, rating := range config.Parts {
		hardware := model.Config{Device: rating.Device, Dial: &n.clock, Demand: model.Steady(rating.Min), Seed: n.w.rng.Uint64()}
		g.parts = append(g.parts, &part{Rating: rating, hardware: model.New(hardware, partLimit(rating.Max))})
	}
	var err error
	if g.Guard, err = guard.New(config, g); err != nil {
		panic(err) // the seed has drawn parts that make no node
	}
	n.guard = g
}

func partLimit(limit power.Watts) model.Write {
	return model.Write{Setting: device.Setting{Cap: limit, Floor: limit}}
}

// do has the guard take something in, and step. A guard that hangs does so when it wakes.
func (g *guarded) do(f func()) {
	n := g.n
	if n.guard != g || n.unpowered { // its machine has lost its power
		return
	}
	if g.waiting = append(g.waiting, f); len(n.hangs) > 0 {
		return
	}
	for _, f := range g.waiting {
		f()
	}
	g.waiting = nil
	if next := n.clock.When(g.Step(n.now())); next < g.alarm || g.alarm <= n.w.now {
		g.alarm = next
		g.later(next.Sub(n.w.now), func() {})
	}
	if setting, serial := g.Read(); serial != 0 && (serial != n.serial || setting != n.setting) {
		g.asked = slices.DeleteFunc(g.asked, func(w model.Write) bool { return w.Serial <= serial })
		n.device.Put(n.w.now, model.Write{Setting: setting, Serial: serial})
		n.landed()
	}
}

func (g *guarded) later(d time.Duration, f func()) { g.n.afterDelay(d, func() { g.do(f) }) }

// admit reports whether a new agent may begin.
func (g *guarded) admit() bool {
	if len(g.n.hangs) > 0 || !g.Admit(g.n.now()) {
		return false
	}
	g.asked = nil
	return true
}

func (g *guarded) write(w model.Write) {
	if g.asked = append(g.asked, w); w.Cap > w.Floor {
		g.lender = w.Enclave
	}
	g.do(func() { _ = g.Write(g.n.now(), w.Serial, w.Setting) }) // one that is refused never lands
}

// SetLimit implements guard.Hardware.
func (g *guarded) SetLimit(index int, limit power.Watts) {
	g.parts[index].writing = limit
	g.call(index, func(p *part) (failed bool) {
		p.writing = 0
		if p.fault != refusesWrites && p.fault != ignoresWrites {
			p.hardware.Put(g.n.w.now, partLimit(limit))
		}
		return p.fault == refusesWrites
	})
}

// ReadLimit implements guard.Hardware.
func (g *guarded) ReadLimit(index int) { g.call(index, func(*part) bool { return false }) }

// call has a part act within its time for a write, and then reads its limit back.
func (g *guarded) call(index int, act func(*part) (failed bool)) {
	p, w := g.parts[index], g.n.w
	g.n.afterDelay(w.span(0, p.Write), func() {
		if p.fault == answersLate {
			w.after(p.Sample, func() { g.call(index, act) })
			return
		}
		var err error
		if act(p) || p.fault == failsReadBack {
			err = errDevice
		}
		limit := p.hardware.Setting(w.now)
		g.do(func() { g.Limited(g.n.now(), index, limit, err) })
	})
}

// sample reads every part's sensor, and returns the node's reading.
func (g *guarded) sample() device.Reading {
	g.shareDemand()
	for i, p := range g.parts {
		sensed := p.hardware.Sample(g.n.w.now)
		p.joules += float64(sensed.Draw) * p.Sample.Seconds()
		var err error
		if p.fault == hasNoSensor {
			err = errDevice
		}
		if p.fault != hasSilentMeter && len(g.n.hangs) == 0 {
			g.do(func() {
				g.Sampled(g.n.now(), i, parts.Reading{Draw: sensed.Draw, Throttled: sensed.Throttled, Joules: p.joules}, err)
			})
		}
	}
	return g.Sense()
}

// shareDemand puts a new demand on one part after another, so that the guard must move watts between them.
func (g *guarded) shareDemand() {
	if g.demand == g.n.demand() || g.State() == guard.Starting { // a node takes no work until its floor is in force
		return
	}
	g.demand = g.n.demand()
	left := g.demand - g.n.sheet.Min
	for _, i := range g.n.w.rng.Perm(len(g.parts)) {
		p := g.parts[i]
		more := min(left, p.Span())
		p.hardware.SetDemand(g.n.w.now, model.Steady(p.Min+more))
		left -= more
	}
}

// most returns what the parts' limits, or their bounds, add up to. Until its guard has run, a node draws only what it boots with.
func (g *guarded) most(of func(*model.Device, clock.Time) power.Watts) power.Watts {
	if g.State() == guard.Starting {
		return g.n.sheet.Min
	}
	sum := g.rest
	for _, p := range g.parts {
		sum += max(of(&p.hardware, g.n.w.now), p.writing)
	}
	return sum
}
