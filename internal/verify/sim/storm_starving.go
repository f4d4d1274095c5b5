package sim

import (
	"math/rand/v2"
	"time"
)

// starving makes the work that roots do beside their loops slow: applying entries, and dividing watts.
type starving struct {
	rng   *rand.Rand // its own, so that it changes no other draw; nil if this seed starves nothing
	share float64    // of all such work that is handed over for now
}

// drawStarving picks one seed in four.
func (s *storm) drawStarving(seed uint64) {
	const stream = 0x73746172
	if rng := rand.New(rand.NewPCG(seed, stream)); rng.IntN(4) == 0 {
		s.starving.rng = rng
	}
}

func (s *storm) starveRoots(length time.Duration) {
	if rng := s.starving.rng; rng != nil {
		s.starving.share = [...]float64{0.05, 0.3, 1}[rng.IntN(3)]
		s.note("the roots hand %.0f%% of their work to slow helpers", 100*s.starving.share)
		s.lasting(length, func() { s.starving.share = 0 })
	}
}

// slowHelper implements root.Helper.
type slowHelper struct{ *rootProcess }

// Takes nothing until an accepted loss is applied, since the checker then copies that root's state.
func (h slowHelper) Takes(time.Duration) bool {
	return h.w.starving.share > 0 && !h.w.log.awaitsLoss && h.w.starving.rng.Float64() < h.w.starving.share
}

// Run does the work at once and tells of it late, so a root that looked at it meanwhile would act on what it cannot know yet.
func (h slowHelper) Run(work, done func()) {
	rng, life := h.w.starving.rng, h.life
	longest := [...]time.Duration{time.Millisecond, 30 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second}[rng.IntN(4)]
	work()
	h.w.after(time.Duration(rng.Int64N(int64(longest))), func() { replicaLinks(h).postInLife(life, done) })
}
