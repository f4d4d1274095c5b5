package meter

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
)

// steadier keeps a load still while its need wavers. Each rise of a load cuts nodes, which wears slow ones, and the ceiling is
// not in force until they have obeyed. So a load rises at once to a little more than it needs, and falls only when that is worth a later rise.
type steadier struct {
	load  float64
	peaks []peak // the oldest first, and each is lower than the one before
}

// peak is the highest need since some time.
type peak struct {
	since clock.Time
	watts float64
}

// manner is how a load follows its need.
type manner struct {
	spare float64 // is added to a need, but takes the load no higher than most
	most  float64
	worth func(gain float64, after time.Duration) bool // whether to give back watts that have not been needed for so long
}

// steady returns a load that is at least the need.
func (s *steadier) steady(now clock.Time, need float64, m manner) float64 {
	latest := peak{now, need}
	if i := slices.IndexFunc(s.peaks, func(p peak) bool { return p.watts <= need }); i >= 0 {
		latest.since, s.peaks = s.peaks[i].since, s.peaks[:i]
	}
	s.peaks = append(s.peaks, latest)
	for len(s.peaks) > 1 && now.Sub(s.peaks[1].since) > remembered {
		s.peaks = s.peaks[1:]
	}
	withSpare := func(need float64) float64 { return max(min(need+m.spare, m.most), need) }
	if need > s.load {
		s.load = withSpare(need)
	}
	for _, p := range s.peaks {
		if lower := withSpare(p.watts); lower < s.load && m.worth(s.load-lower, min(now.Sub(p.since), remembered)) {
			s.load = lower
		}
	}
	return s.load
}

// capManner is that of a load which is taken off the cap. A fall of one step waits 3 s, and one of a quarter step 16 times as long.
func (m *Meter) capManner() manner {
	step := max(float64(m.OtherRise), 2*m.Error*m.bounds[len(m.bounds)-1].watts)
	return manner{step / 16, float64(m.OtherMost), func(gain float64, after time.Duration) bool {
		return gain*gain*after.Seconds() > 3*step*step
	}}
}
