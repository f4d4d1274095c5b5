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

// Keeper is the lab's side of a table.
type Keeper struct {
	table Table
	run   *lockstep.Run
	nodes []mirror
}

// mirror follows one node's hardware.
type mirror struct {
	device model.Device
	landed uint64        // how many settings it has taken from the table
	span   scenario.Span // of the latest demand
}

// NewKeeper returns a keeper at time zero, and fills in the first tick's demands.
func NewKeeper(t Table, s *scenario.Scenario) *Keeper {
	k := &Keeper{table: t, run: lockstep.New(s), nodes: make([]mirror, len(t))}
	for i := range k.nodes {
		sheet := s.Machine.Sheet(i + 1)
		lowest := model.Write{Setting: device.Setting{Cap: sheet.Min, Floor: sheet.Min}}
		k.nodes[i].device = model.New(model.Config{Device: sheet.Device, Dial: model.Exact{}}, lowest)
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
		m.follow(&k.table[i], began)
		draw += min(m.span.Demand, m.device.Bound(began))
	}
	k.run.Step(func(i int) float64 { return float64(k.nodes[i].device.Bound(began)) })
	k.publish()
	return draw
}

// follow takes the settings that landed by a time.
func (m *mirror) follow(n *slot, until clock.Time) {
	landed := n.landed.Load()
	if landed-m.landed >= settingsKept { // the older ones have been overwritten
		m.landed = landed - settingsKept + 1
	}
	for ; m.landed < landed; m.landed++ {
		s := n.settings[m.landed%settingsKept]
		if s.At > until {
			return
		}
		m.device.Put(s.At, model.Write{Setting: device.Setting{Cap: s.Cap, Floor: s.Floor, Until: s.Expires}})
	}
}

func (k *Keeper) publish() {
	for i := range k.nodes {
		m, n := &k.nodes[i], &k.table[i]
		if k.run.Now() >= m.span.Until {
			m.span = k.run.Span(i, k.run.Now())
		}
		n.demands[n.ticks.Load()%ticksKept] = int32(m.span.Demand)
		n.ticks.Add(1)
	}
}
