package root

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
)

// tightnessAge is how long a sum over all nodes is used.
const tightnessAge = 5 * time.Second

// tightness says whether the machine is tight, as in wire.Grant.
type tightness struct {
	tight    bool
	under    power.Watts // the headroom under which it is
	nextLook clock.Time
}

func (l *leader) followTightness(now clock.Time) {
	t := &l.cap.tightness
	if l.cap.Scarce && now >= t.nextLook {
		t.under, t.nextLook = 0, now.Add(tightnessAge)
		for _, e := range l.enclaves {
			for _, n := range e.Members {
				t.under += allocate.TightHeadroom(n.Published, n.Timing())
			}
		}
	}
	t.tight = l.cap.Scarce && l.headroom() < t.under
}
