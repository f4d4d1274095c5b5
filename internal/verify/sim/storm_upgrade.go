package sim

import (
	"math/rand/v2"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/state"
)

// drawUpgrade has one seed in six begin in the oldest format that may run, as if some root were old, and switch in
// the middle of its storm. It has random numbers of its own, so that it changes no other draw.
func (s *storm) drawUpgrade(seed uint64) {
	const stream, latest = 0x666f726d, 12 * time.Second
	if rng := rand.New(rand.NewPCG(seed, stream)); rng.IntN(6) == 0 {
		s.upgradedAt = clock.Time(rng.Int64N(int64(latest)))
		s.note("the last root is upgraded at %v", time.Duration(s.upgradedAt))
	}
}

// knownFormat returns the newest format that all roots know by now.
func (w *world) knownFormat() state.Format {
	if w.now < w.upgradedAt {
		return state.OldestRunning
	}
	return state.Newest
}

// upgradingLog holds a root to that format.
type upgradingLog struct {
	consensus.Log
	w *world
}

func (l upgradingLog) CommonFormat() uint8 {
	return min(l.Log.CommonFormat(), uint8(l.w.knownFormat()))
}
