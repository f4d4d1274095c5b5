package estimate

// misses notices that a job no longer comes back to the level that is remembered from before its dips. If the dips
// are short, no reading shows a lasting level, so the remembered one would otherwise stay for good.
type misses struct {
	count  int     // of rises in a row that fell again short of it, though the setting let them reach it
	missed float64 // the lowest reading that would count as reaching it
	top    reading // the highest since the first of them
}

// draw notes a reading.
func (m *misses) draw(r reading) {
	if r.watts > m.top.watts {
		m.top = r
	}
	if r.watts > m.missed {
		m.count = 0
	}
}

// miss takes in a rise that fell again short of a level, with its last reading. It returns the level to remember.
func (m *misses) miss(last reading, level, step float64) float64 {
	if m.count == 0 {
		m.top, m.missed = last, level-step
	}
	if m.count++; m.count < mostMisses {
		return level
	}
	if m.count = 0; m.top.pinned { // the peaks were over before their watts came
		return level
	}
	return m.top.watts
}
