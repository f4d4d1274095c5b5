package sim

import (
	"cmp"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// The room under a limit, from the requests alone.

// circuitsLoad names the load that has the table of circuits.
const circuitsLoad = "circuits"

// watchedTable is a whole table, from the moment that it was saved.
type watchedTable struct {
	lines []state.CircuitLoad
	saved clock.Time
}

func (t watchedTable) line(circuit string) state.CircuitLoad {
	for _, line := range t.lines {
		if line.Circuit == circuit {
			return line
		}
	}
	return state.CircuitLoad{}
}

// checkRoomAtWorst takes floors that a request has raised. They must fit every limit that is saved, with each load at its fallback and a feed lost.
func (c *checker) checkRoomAtWorst(l *watchedLimit, floors power.Watts) {
	if l.limit == 0 || c.state.Format() < state.Format7 {
		return
	}
	w, limit, loads := &c.schedule, l.limit, power.Watts(0)
	for _, named := range w.limits {
		if named.circuit == l.circuit && named.until.After(c.wallTime().Add(loweringLimit)) {
			limit = min(limit, named.watts)
		}
	}
	if l.circuit == "" {
		for _, readings := range w.loads {
			loads += readings[len(readings)-1].watts
		}
	} else if len(w.tables) > 0 {
		line := w.tables[len(w.tables)-1].line(l.circuit)
		limit, loads = min(limit, cmp.Or(line.Alone, limit)), line.Fallback
	}
	if floors+loads > limit {
		c.fail("cap_change", "a change was saved after which floors of %d W and loads of up to %d W may pass %d W, under %s", floors, loads, limit, l)
	}
}

// checkLoadsOnCircuits holds each circuit to what its line leaves, once that has had the time of a lowering.
func (c *checker) checkLoadsOnCircuits() {
	for _, l := range c.limits[1:] {
		allowed := func(grace time.Duration) power.Watts {
			limit, most := l.inForce(c.now, grace), power.Max
			for _, t := range c.schedule.tables {
				line, leaves := t.line(l.circuit), limit
				if line.Lost {
					leaves = min(limit, line.Alone)
				}
				if leaves -= line.Watts; c.now >= max(t.saved, l.wired).Add(grace) || leaves > most {
					most = leaves
				}
			}
			return max(most, l.least(c.now.Add(-grace))) + l.found
		}
		if l.settings > allowed(loweringLimit) || l.bounds > allowed(loweringLimit+c.settle) {
			c.fail("cap", "beside its loads, circuit %s may have settings of %d W and bounds of %d W: %s", l.circuit, l.settings, l.bounds, c.potentials())
		}
	}
}
