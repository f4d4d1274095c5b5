package train

import (
	"time"

	"wattlease/internal/base/datasheet"
)

// market stands for the rest of a machine: other jobs, which take every watt that the trained nodes leave.
type market struct {
	// levels says for each tick how far up its range a node may rise. From 1 on all wants are met, and
	// the level then goes on as the sharing's does: up to the peaks at 2, and the highest settings at 3.
	levels []float32
	scarce bool          // the others are so few that they miss each watt badly
	room   time.Duration // how long a raise waits for their cuts to settle
	queue  float32       // how much that differs between nodes, as a part of it
	step   float32       // of the shares, as a part of a range
}

func (d dice) market(length time.Duration, t datasheet.Timing) market {
	m := market{levels: make([]float32, length/tick+1), room: time.Duration(float64(t.Write+t.Settle) * min(d.between(0.4, 1.8), 1.1))}
	m.scarce, m.queue, m.step = d.chance(0.05), float32(d.sometimes(0.6, 0.2, 1.5)), float32(d.anyScale(0.008, 0.035))
	throttled, lasting := d.chance(0.45) && !m.scarce, d.anyScale(5, 600)
	level, sway, swayEvery := d.between(0.3, 0.92), d.sometimes(0.75, 0.005, 0.12), d.anyScale(0.4, 8)
	var offset, spareUntil float64
	for i := range m.levels {
		if i%10 == 0 {
			if d.chance(0.1 / lasting) {
				throttled, level = d.chance(0.45), d.between(0.05, 0.95)
				spareUntil = float64(i) + d.sometimes(0.4, 50, 1000)
			}
			if d.chance(0.1 / swayEvery) {
				offset = sway * d.between(-1, 1)
			}
		}
		switch m.levels[i] = 1; {
		case float64(i) < spareUntil:
			m.levels[i] = float32(1 + 2*level)
		case throttled:
			m.levels[i] = float32(min(max(level+offset, 0), 1))
		}
	}
	return m
}

// holdNear keeps the market at one level throughout.
func (m *market) holdNear(level float32) {
	for i := range m.levels {
		m.levels[i] = min(max(level, 0), 1)
	}
}
