package root

import (
	"time"

	"wattlease/internal/clock"
	"wattlease/internal/state"
)

// gone is the silence after which a removed node counts as powered off. One that
// runs announces itself several times in that while.
const gone = 15 * time.Second

// departures watches the removed nodes whose floors are still reserved.
type departures struct {
	heard  map[string]clock.Time // or when it was first listed
	looked clock.Time
}

func (d *departures) hear(now clock.Time, node string) {
	if _, listed := d.heard[node]; listed {
		d.heard[node] = now
	}
}

// silent returns the nodes that are gone.
func (d *departures) silent(now clock.Time, s *state.State) (nodes []string) {
	if now.Sub(d.looked) < time.Second {
		return nil
	}
	d.looked = now
	heard := map[string]clock.Time{}
	for _, node := range s.Departed() {
		at, listed := d.heard[node]
		if !listed {
			at = now
		}
		if heard[node] = at; now.Sub(at) > gone {
			nodes = append(nodes, node)
		}
	}
	d.heard = heard
	return nodes
}
