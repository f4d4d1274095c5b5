package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"wattlease/internal/root/consensus"
	"wattlease/internal/root/state"
)

// FirstResizingSeed begins a billion seeds that all remove and add roots.
const FirstResizingSeed = 150_000_000_000

func isResizingSeed(seed uint64) bool { return seed-FirstResizingSeed < 1_000_000_000 }

func withFiveRoots(draw func(*world) layout) func(*world) layout {
	return func(w *world) layout {
		l := draw(w)
		l.roots = 5
		return l
	}
}

// drawResizing has a third of the plain storms with five or six roots remove roots and add them again, all the
// while. It has random numbers of its own, so that it changes no other draw.
func (s *storm) drawResizing(seed uint64) {
	const stream = 0x726f6f74
	if rng := rand.New(rand.NewPCG(seed, stream)); len(s.roots) >= 5 && rng.IntN(3) == 0 || isResizingSeed(seed) {
		s.resizing = true
		s.resize(rng)
	}
}

// resize asks for one change, and again after a while. Once the storm is over it only adds roots.
func (s *storm) resize(rng *rand.Rand) {
	s.after(time.Duration(rng.Int64N(int64(time.Second))), func() { s.resize(rng) })
	r, victim := s.leader(), 1+rng.IntN(2*len(s.roots))
	if !r.up || s.log.state.Format() < state.Format4 {
		return
	}
	r.post(func() {
		m, id, err := r.replica.WithAdded(fmt.Sprint("added-", rng.Uint32()))
		if victim <= len(s.roots) && !s.healed {
			id = victim
			m, err = r.replica.WithRemoved(id)
		}
		staying := slices.DeleteFunc(slices.Clone(m.Roles[:]), func(role consensus.Role) bool { return role != consensus.Voter })
		if err == nil && id <= len(s.roots) && len(staying) >= 3 && r.replica.Change(m) == nil {
			s.note("%s makes root %d %v", r, id, m.Role(id))
		}
	})
}

// minority returns how many roots may have lost their disks at once.
func (s *storm) minority() int {
	if s.resizing {
		return 1
	}
	return (len(s.roots) - 1) / 2
}
