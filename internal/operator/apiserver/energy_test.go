package apiserver

import (
	"math"
	"testing"
	"time"

	"wattlease/internal/root/consensus"
)

// Two roots take turns to be paused for 1.5 s. The other is elected 0.2 s into each pause, and the paused one learns of that a tick after it wakes.
func TestTheRootsCountEachMomentOnceThroughPauses(t *testing.T) {
	const turn, turns = 3 * time.Second, 20
	var roots [2]energy
	for at := energyTick; at <= turns*turn; at += energyTick {
		term, since := int(at/turn), at%turn
		for id := range roots {
			status := consensus.Status{ID: id + 1, Leader: term%2 + 1, Term: uint64(term + 1)}
			switch deposed := term > 0 && id != term%2; {
			case deposed && since < 1500*time.Millisecond:
				continue
			case deposed && since == 1500*time.Millisecond, term > 0 && since < 200*time.Millisecond:
				status.Leader, status.Term = (term+1)%2+1, uint64(term)
			}
			status.Leading = status.Leader == status.ID
			roots[id].tick(time.Unix(1000, 0).Add(at), status)
			roots[id].watts = joules{measured: 1, byEnclave: map[string]float64{}}
		}
	}
	if got := roots[0].read().measured + roots[1].read().measured; math.Abs(got/(turns*turn).Seconds()-1) > 0.02 {
		t.Errorf("%v s were counted in %v", got, turns*turn)
	}
}
