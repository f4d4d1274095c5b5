package sim

import (
	"math/rand/v2"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
)

// starving makes the work that roots do beside their loops slow: applying entries, and dividing watts. It also
// keeps managers from sharing watts, or has all sharing aim at nonsense.
type starving struct {
	rng   *rand.Rand // its own, so that it changes no other draw; nil if this seed starves nothing
	share float64    // of all such work that is handed over for now

	noPasses int        // while above zero, managers only keep their leases up
	garbling *rand.Rand // nil unless offers are garbled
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

func (s *storm) starveManagers(length time.Duration) {
	switch rng := s.starving.rng; {
	case rng == nil:
	case rng.IntN(2) == 0:
		s.stopPasses(time.Duration(rng.Int64N(int64(length) + 1)))
	default:
		s.garbleTargets(length, rng)
	}
}

func (s *storm) stopPasses(length time.Duration) {
	s.note("the managers make no passes for %v", length)
	s.starving.noPasses++
	s.lasting(length, func() { s.starving.noPasses-- })
}

func (s *storm) garbleTargets(length time.Duration, rng *rand.Rand) {
	s.note("the sharing is told nonsense")
	s.starving.garbling = rng
	s.lasting(length, func() { s.starving.garbling = nil })
}

// garble spoils what only the sharing reads of an offer or a summary. The kernels then get targets of any sum.
func (s *starving) garble(m wire.Message) {
	if summary, isSummary := m.(*wire.Summary); isSummary && s.garbling != nil {
		s.garbleWants(summary)
	}
	o, isOffer := m.(*wire.Offer)
	if !isOffer || s.garbling == nil {
		return
	}
	nonsense := func() (power.Watts, water.Level) {
		return power.Watts(s.garbling.IntN(100_000)), water.Level(s.garbling.Float64()) * water.Top
	}
	o.Share, o.Level = nonsense()
	for i := range o.Parts {
		o.Parts[i].Share, o.Parts[i].Level = nonsense()
	}
}

// garbleWants only adds to the stuck watts, since the kernel needs them for a lowering.
func (s *starving) garbleWants(summary *wire.Summary) {
	for i := range summary.Uses {
		if use := &summary.Uses[i]; use.Wants != nil {
			use.Stuck, use.Wants = use.Stuck+power.Watts(s.garbling.IntN(2)*s.garbling.IntN(100_000)), new(water.Curve)
			var wanted int64
			for knot := range use.Wants {
				wanted += s.garbling.Int64N(2) * s.garbling.Int64N(5000)
				use.Wants[knot] = wanted
			}
		}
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
