package pace

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/hardware/model"
	"wattlease/internal/verify/lockstep"
	"wattlease/internal/verify/scenario"
)

// Keeper is the lab's side of a table. It must play a tick of 20,000 nodes in far less than a tick, so it looks
// at a node's device or its trace only when its bound or its demand may have changed.
type Keeper struct {
	table   Table
	jobs    []scenario.Job
	run     *lockstep.Run
	nodes   []mirror
	devices []model.Device
}

// mirror follows one node's hardware.
type mirror struct {
	landed        uint64 // how many settings it has taken from the table
	bound, demand int32
	boundUntil    clock.Time
	demandUntil   time.Duration
}

// NewKeeper returns a keeper at time zero, and fills in the first tick's demands.
func NewKeeper(t Table, s *scenario.Scenario) *Keeper {
	k := &Keeper{table: t, jobs: s.Jobs, run: lockstep.New(s), nodes: make([]mirror, len(t.slots)), devices: make([]model.Device, len(t.slots))}
	for i := range k.nodes {
		sheet := s.Machine.Sheet(i + 1)
		lowest := model.Write{Setting: device.Setting{Cap: sheet.Min, Floor: sheet.Min}}
		k.devices[i], k.nodes[i].demand = model.New(model.Config{Device: sheet.Device, Dial: model.Exact{}}, lowest), -1
	}
	k.publish()
	return k
}

// Due returns how long after time zero Step should be called next. That is halfway through the tick, when
// the settings of its start are in the table, and no sensor has yet asked for the next tick's demand.
func (k *Keeper) Due() time.Duration { return k.run.Now() + lockstep.Tick/2 }

// Now returns the start of the next tick to play.
func (k *Keeper) Now() time.Duration { return k.run.Now() }

// Step plays one tick, and returns what all nodes draw in it.
func (k *Keeper) Step(zero clock.Time) (draw power.Watts) {
	began := zero.Add(k.run.Now())
	for i := range k.nodes {
		m := &k.nodes[i]
		if began >= m.boundUntil || k.table.landed[i].Load() != m.landed {
			k.follow(i, began)
		}
		draw += power.Watts(min(m.demand, m.bound))
	}
	k.run.Step(func(i int) float64 { return float64(k.nodes[i].bound) })
	k.publish()
	return draw
}

// follow takes the settings that landed on a node by a time, and works out its bound then.
func (k *Keeper) follow(node int, at clock.Time) {
	m, d, landed := &k.nodes[node], &k.devices[node], k.table.landed[node].Load()
	if landed-m.landed >= settingsKept { // the older ones have been overwritten
		m.landed = landed - settingsKept + 1
	}
	for ; m.landed < landed; m.landed++ {
		s := k.table.slots[node].settings[m.landed%settingsKept]
		if s.At > at {
			break
		}
		d.Put(s.At, model.Write{Setting: device.Setting{Cap: s.Cap, Floor: s.Floor, Until: s.Expires}})
	}
	bound, until := d.BoundSpan(at)
	m.bound, m.boundUntil = int32(bound), until
}

func (k *Keeper) publish() {
	now := k.run.Now()
	for node, demand := range k.run.Changed() {
		k.setDemand(node, demand)
	}
	for i := range k.nodes {
		if m := &k.nodes[i]; now >= m.demandUntil {
			span := k.run.Span(i, now)
			if m.demandUntil = span.Until; span.Job >= 0 && k.jobs[span.Job].Synchronous() {
				m.demandUntil = k.jobs[span.Job].End
			}
			k.setDemand(i, span.Demand)
		}
	}
	k.table.ticks.Add(1)
}

func (k *Keeper) setDemand(node int, demand power.Watts) {
	if m, n := &k.nodes[node], &k.table.slots[node]; m.demand != int32(demand) {
		m.demand = int32(demand)
		n.changes[n.changed.Load()%changesKept] = change{int32(k.run.Now() / lockstep.Tick), m.demand}
		n.changed.Add(1)
	}
}
