package estimate

import "math"

// strides learns how far a node's rises go. A pinned reading cannot show that, so a first rise is taken to go all the way.
// That is right for a job with two levels. A demand that drifts or wanders would waste most of its range at each small rise,
// so once rises have been small, the next gets a stride like theirs first.
type strides struct {
	// These are the last two rises that began outside a dip, and in one.
	fromWork, fromDip lastRises

	// These describe the rise under way, which lasts until a reading is free.
	from   float64 // the level before it; 0 if there is none
	inDip  bool
	drawn  float64 // the highest reading since
	taken  int     // strides
	leaped bool    // it has been taken to go all the way
}

type lastRises struct {
	watts [2]float64 // the newest first
	known bool
}

func (l lastRises) longest() float64 { return max(l.watts[0], l.watts[1]) }

func (s *strides) earlier() *lastRises {
	if s.inDip {
		return &s.fromDip
	}
	return &s.fromWork
}

// striding reports whether the level is a guess that a stride has made.
func (s *strides) striding() bool { return s.taken > 0 && !s.leaped }

// next returns the level to guess after a reading that is above the present one, or false if that is the whole way to top.
// step is the least change of level. A slow device has time for one stride only.
func (s *strides) next(watts, level, top, step float64, dipping, slow bool) (guess float64, ok bool) {
	if s.from == 0 {
		s.from, s.inDip = level, dipping
	}
	stride := max(strideSpare*s.earlier().longest(), step) * math.Pow(strideGrowth, float64(s.taken))
	guess = max(s.from+stride, watts+stride/2)
	if s.inDip { // the end of a dip is worth telling the job's other nodes of
		top = s.from + mostOfDip*(top-s.from)
	}
	spent := s.taken == mostStrides || slow && s.taken > 0
	if s.leaped = s.leaped || !s.earlier().known || guess >= top || spent; s.leaped {
		return 0, false
	}
	s.taken++
	return guess, true
}

// draw notes a reading.
func (s *strides) draw(watts float64) {
	if s.from > 0 {
		s.drawn = max(s.drawn, watts)
	}
}

// end takes in a free reading, and reports whether it ends a rise.
func (s *strides) end(watts float64) bool {
	if s.from == 0 {
		return false
	}
	last, came := s.earlier(), max(s.drawn-s.from, 0)
	// If the next dip began before the watts arrived, the rise may have gone further than was seen.
	if cutShort := s.inDip && watts < s.drawn; !cutShort || last.known && came > last.longest() {
		*last = lastRises{watts: [2]float64{came, last.watts[0]}, known: true}
	}
	*s = strides{fromWork: s.fromWork, fromDip: s.fromDip}
	return true
}
