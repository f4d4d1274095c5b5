package root

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/root/state"
)

// goneAfter is the seconds of silence after which a removed node counts as powered
// off. One that runs announces itself several times in that while.
const goneAfter = 15

// departures watches the removed nodes whose floors are still reserved. It counts
// looks, a second or more apart, so a pause of the leader is not taken for silence.
type departures struct {
	looks  map[string]int // since a node was heard, or first listed
	looked clock.Time
}

func (d *departures) hear(node string) { delete(d.looks, node) }

// silent returns the nodes that are gone.
func (d *departures) silent(now clock.Time, s *state.State) (nodes []string) {
	if now.Sub(d.looked) < time.Second {
		return nil
	}
	d.looked = now
	looks := map[string]int{}
	for _, node := range s.Departed() {
		if looks[node] = d.looks[node] + 1; looks[node] > goneAfter {
			nodes = append(nodes, node)
		}
	}
	d.looks = looks
	return nodes
}
