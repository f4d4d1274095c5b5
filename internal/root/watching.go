package root

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/root/state"
)

// staleReadings is the age at which an enclave's readings no longer stand for its draw.
const staleReadings = 3 * inspectionGap

// hearOfReal takes a hall's or the site's word on whether it has real nodes. One real hall puts every hall's untold simulations in doubt.
func (l *leader) hearOfReal(hasReal bool) {
	if hasReal && !l.state.HasReal && l.state.Format() >= state.Format6 {
		l.next.update.HasReal, l.news = true, true
	}
}

// sumWatchedDraws has the next entry say what was drawn, over the time that has passed, under each limit that has watched machines.
// A node that is silent, or whose reading is impossible, adds nothing, so the time over a limit is never overstated.
func (l *leader) sumWatchedDraws(now clock.Time, passed time.Duration) {
	if l.state.Watched() == 0 {
		return
	}
	sums := map[*state.Circuit]state.WatchedDraw{} // The machine's is under nil.
	for _, e := range l.enclaves {
		if readings := &e.tenure.readings.whole; now.Sub(readings.At) < staleReadings {
			addDraws(sums, l.state, readings)
		}
	}
	if sums[nil].Draw == 0 {
		return
	}
	w := &l.next.update.Watching
	w.For, w.Draws, l.news = min(w.For+passed, staleReadings), append(w.Draws[:0], sums[nil]), true
	for _, c := range l.state.Circuits {
		if sum := sums[c]; c.Watched() > 0 && sum.Draw > 0 {
			sum.Circuit = c.Name
			w.Draws = append(w.Draws, sum)
		}
	}
}

// addDraws adds an enclave's readings to the sums of the machine and of their circuits.
func addDraws(sums map[*state.Circuit]state.WatchedDraw, s *state.State, readings *Readings) {
	// Neighbours mostly share their circuits, so each run of them is added once.
	var innermost *state.Circuit
	var run state.WatchedDraw
	addTo := func(c *state.Circuit) {
		sums[c] = state.WatchedDraw{Draw: sums[c].Draw + run.Draw, Withheld: sums[c].Withheld + run.Withheld}
	}
	endRun := func() {
		addTo(nil)
		for c := range innermost.Outward() {
			addTo(c)
		}
		run = state.WatchedDraw{}
	}
	for i, r := range readings.Nodes {
		if c := s.CircuitOf(readings.Names[i]); c != innermost {
			endRun()
			innermost = c
		}
		run.Draw, run.Withheld = run.Draw+r.Draw, run.Withheld+r.Withheld
	}
	endRun()
}
