package guard

import (
	"errors"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/parts"
	"wattlease/internal/protocol/lease"
)

const ms = time.Millisecond

var (
	cpu = parts.Rating{Range: datasheet.Range{Min: 100, Max: 400}, Device: datasheet.Device{
		Timing: datasheet.Timing{Write: 5 * ms, Settle: 100 * ms, Sample: 100 * ms, Window: 100 * ms}, Sensor: datasheet.Sensor{Error: 0.01}}}
	gpu = parts.Rating{Range: datasheet.Range{Min: 200, Max: 700}, Device: datasheet.Device{
		Timing: datasheet.Timing{Write: 40 * ms, Settle: 300 * ms, Sample: 100 * ms, Window: 500 * ms}, Sensor: datasheet.Sensor{Error: 0.01, Flag: true}}}
	memory = parts.Rating{Range: datasheet.Range{Min: 50, Max: 50}, Device: cpu.Device}

	// mixed takes 700 W to 2,000 W, and has a write of 100 ms.
	mixed = Config{Parts: []parts.Rating{cpu, gpu, gpu, memory}, Rest: 150}
)

// fault is what a part does with a write.
type fault int

const (
	sound   fault = iota
	locked        // it gives an error
	ignores       // it reports success
	wraps         // it takes 1 W
	lost          // every call of it fails
	hangs         // no call of it returns
)

// fakePart keeps its true limit for every millisecond, apart from all that the guard believes.
type fakePart struct {
	parts.Rating
	fault         fault
	limit         power.Watts
	demand        power.Watts
	limits        []power.Watts
	draws         []power.Watts
	joules        float64
	reads, writes int

	sensorFault fault // sound, lost or hangs
}

func last(values []power.Watts, d time.Duration) []power.Watts {
	return values[max(len(values)-max(int(d/ms), 1), 0):]
}

func (p *fakePart) bound() power.Watts { return slices.Max(last(p.limits, p.Settle)) }
func (p *fakePart) draw() power.Watts  { return p.draws[len(p.draws)-1] }

func (p *fakePart) sense() parts.Reading {
	var sum power.Watts
	window := last(p.draws, p.Window)
	for _, w := range window {
		sum += w
	}
	return parts.Reading{Draw: sum / power.Watts(len(window)), Throttled: p.Flag && p.demand > p.draw(), Joules: p.joules}
}

type failer interface {
	Helper()
	Fatalf(string, ...any)
}

// node runs a guard on fake hardware, a millisecond at a time. It is the guard's Hardware.
type node struct {
	*Guard
	t      failer
	now    clock.Time
	next   clock.Time // of the guard's Step
	fakes  []*fakePart
	serial uint64

	effects, answers []event // calls under way, and results that the guard has yet to take in
	hung             bool    // the guard does not run
	blind            bool    // no sensor is read
}

type event struct {
	at clock.Time
	do func()
}

// boot returns an uncapped node whose guard has yet to run.
func boot(t failer, config Config) *node {
	n := &node{t: t, now: clock.Time(time.Minute)}
	for _, sheet := range config.Parts {
		n.fakes = append(n.fakes, &fakePart{Rating: sheet, limit: sheet.Max, demand: sheet.Max})
	}
	n.restart(config)
	return n
}

func (n *node) restart(config Config) {
	g, err := New(config, n)
	if err != nil {
		n.t.Fatalf("%v", err)
	}
	n.Guard, n.effects, n.answers, n.next, n.hung = g, nil, nil, 0, false
}

// guarded returns a node that has settled at its lowest setting.
func guarded(t failer, config Config) *node {
	n := boot(t, config)
	n.run(2 * time.Second)
	n.expect(Guarding)
	return n
}

func (n *node) expect(state State) {
	n.t.Helper()
	if n.State() != state {
		n.t.Fatalf("the guard is %s, not %s", n.State(), state)
	}
}

func (n *node) after(d time.Duration, do func()) {
	n.effects = append(n.effects, event{n.now.Add(d), do})
}
func (n *node) answer(do func()) { n.answers = append(n.answers, event{n.now, do}) }

func (n *node) SetLimit(part int, limit power.Watts) {
	p := n.fakes[part]
	if p.writes++; p.fault == hangs {
		return
	}
	n.after(p.Write, func() {
		switch p.fault {
		case wraps:
			p.limit = 1
		case sound:
			p.limit = limit
		}
		n.readBack(part, p.fault == locked || p.fault == lost)
	})
}

func (n *node) ReadLimit(part int) {
	if p := n.fakes[part]; p.fault != hangs {
		p.reads++
		n.after(p.Write/2, func() { n.readBack(part, p.fault == lost) })
	}
}

func (n *node) readBack(part int, fails bool) {
	limit, err := n.fakes[part].limit, error(nil)
	if fails {
		limit, err = 0, errors.New("no data")
	}
	n.answer(func() { n.Limited(n.now, part, limit, err) })
}

func (n *node) due(events *[]event) (some bool) {
	waiting := *events
	*events = nil
	for _, e := range waiting {
		if e.at > n.now {
			*events = append(*events, e)
		} else {
			e.do()
			some = true
		}
	}
	return some
}

func (n *node) tick() {
	if n.now = n.now.Add(ms); n.now > clock.Time(15*time.Minute) {
		n.t.Fatalf("what the test waits for never happens")
	}
	n.due(&n.effects)
	for _, p := range n.fakes {
		p.limits = append(last(p.limits, time.Second), p.limit)
		p.draws = append(last(p.draws, time.Second), min(p.demand, p.bound()))
		p.joules += float64(p.draw()) * ms.Seconds()
	}
	if n.hung {
		return
	}
	for i, p := range n.fakes {
		switch {
		case n.blind || time.Duration(n.now)%p.Sample != 0:
		case p.sensorFault == sound:
			n.answer(func() { n.Sampled(n.now, i, p.sense(), nil) })
		case p.sensorFault == lost:
			n.answer(func() { n.Sampled(n.now, i, parts.Reading{}, errors.New("no data")) })
		}
	}
	if n.due(&n.answers) || n.now >= n.next {
		n.next = n.Step(n.now)
	}
}

func (n *node) run(d time.Duration) { n.runUntil(n.now.Add(d)) }

func (n *node) runUntil(end clock.Time) {
	for n.now < end {
		n.tick()
	}
}

// grant writes a setting that lasts for some time, and returns its deadline.
func (n *node) grant(limit, floor power.Watts, term time.Duration) clock.Time {
	n.t.Helper()
	n.serial++
	if err := n.Write(n.now, n.serial, device.Setting{Cap: limit, Floor: floor, Until: n.now.Add(term)}); err != nil {
		n.t.Fatalf("%v", err)
	}
	n.next = n.Step(n.now)
	return n.now.Add(term)
}

// renew gives the setting that has landed a whole term, and returns its deadline.
func (n *node) renew() clock.Time {
	_, serial := n.Read()
	n.Extend(n.now, serial, device.Setting{Until: n.now.Add(lease.NodeTerm)})
	n.next = n.Step(n.now)
	return n.now.Add(lease.NodeTerm)
}

// renewFor runs the node under its setting, and calls check every millisecond.
func (n *node) renewFor(d time.Duration, check func()) {
	for i := range d / ms {
		if i%400 == 0 {
			n.renew()
		}
		n.tick()
		check()
	}
}

func (n *node) hasLanded() bool {
	_, serial := n.Read()
	return serial == n.serial
}

func (n *node) sum(of func(*fakePart) power.Watts) power.Watts {
	sum := n.config.Rest
	for _, p := range n.fakes {
		sum += of(p)
	}
	return sum
}

func (n *node) setting() power.Watts { return n.sum(func(p *fakePart) power.Watts { return p.limit }) }
func (n *node) bound() power.Watts   { return n.sum((*fakePart).bound) }
