package estimate

import (
	"math"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
)

// point is a draw under a setting.
type point struct{ watts, setting float64 }

// mayBeClipped reports whether a demand that is above the setting for half of the time could have so low a mean.
func (p point) mayBeClipped(r datasheet.Range) bool {
	return 2*p.watts > p.setting+float64(r.Min)
}

// ratchet notices a draw that follows its setting down. The mean of a clipped swing is under the setting, so it
// reads as free, and each cut to that mean lowers it again. A demand that falls by itself can look the same.
type ratchet struct {
	sheet     datasheet.Sheet
	unclipped point      // a recent draw, with the lowest setting under which it was seen; zero if there is none
	recent    point      // the latest readings, smoothed
	blurred   clock.Time // until then, windows hold the level before a fall too
	restless  float64    // how far the draw has lately moved by itself
}

// leastFall returns how far the draw must follow the setting to be worth a search.
func (t *ratchet) leastFall() float64 {
	span := float64(t.sheet.Span())
	noise := (2 + spareMargin) * t.sheet.Error * t.unclipped.watts
	return min(max(1.5*t.restless, noise, leastRatchet*span), mostRatchet*span)
}

// movedAlone notes a change of the draw that no setting caused.
func (t *ratchet) movedAlone(by float64) {
	t.restless = max(t.restless, min(math.Abs(by), mostRatchet*float64(t.sheet.Span())))
}

// restart takes a reading for the unclipped draw.
func (t *ratchet) restart(r reading) {
	t.unclipped = point{r.watts, r.highest}
	t.recent = t.unclipped
}

func (t *ratchet) blur(now clock.Time) { t.blurred = now.Add(t.sheet.Window + t.sheet.Sample/2) }

// observe takes in a reading, and reports whether the draw has followed the setting far enough.
// A reading that is at its setting throughout says nothing of that.
func (t *ratchet) observe(r reading, atSetting bool) bool {
	span, now := float64(t.sheet.Span()), point{r.watts, r.highest}
	t.restless *= 1 - t.sheet.Sample.Seconds()/restlessMemory.Seconds()
	if t.unclipped.watts == 0 { // a level is often first measured because the demand has just fallen
		t.blur(r.at)
	}
	if r.at < t.blurred {
		t.restart(r)
		return false
	}
	// One cut to the mean lowers that by a quarter of the swing at most, and no cut lowers it by more than itself.
	fall, cut := t.unclipped.watts-r.watts, max(t.unclipped.setting-r.setting, 0)
	if fall > cut+readingSlack*span || t.recent.watts-r.watts > max(span/4+meanSlack*span, t.recent.setting-r.setting) {
		t.movedAlone(fall)
		t.restart(r)
		t.blur(r.at)
		return false
	}
	weight := min(t.sheet.Sample.Seconds()/smoothing.Seconds(), 1)
	t.recent.watts += weight * (now.watts - t.recent.watts)
	t.recent.setting += weight * (now.setting - t.recent.setting)
	return !atSetting && t.followed(r)
}

// followed compares the smoothed readings with the unclipped draw, and moves that where the setting does not explain them.
func (t *ratchet) followed(r reading) bool {
	fall, slack := t.unclipped.watts-t.recent.watts, meanSlack*float64(t.sheet.Span())
	cut := max(t.unclipped.setting-min(t.recent.setting, r.setting), 0)
	switch {
	case fall < 0 || fall > cut+slack:
		if raised := r.watts >= r.setting || t.recent.setting >= t.unclipped.setting+slack; fall > 0 || !raised {
			t.movedAlone(fall)
		}
		t.unclipped = t.recent
	case fall < slack/2:
		t.unclipped.setting = min(t.unclipped.setting, t.recent.setting)
	case !(point{r.watts, r.setting}).mayBeClipped(t.sheet.Range):
		t.unclipped = point{}
	default:
		return fall > t.leastFall() && !r.pinned
	}
	return false
}

// lasted reports whether a later mean bears out the fall that observe reported.
func (t *ratchet) lasted(mean point) bool {
	fall, cut := t.unclipped.watts-mean.watts, t.unclipped.setting-mean.setting
	free := mean.setting-mean.watts > meanSlack*float64(t.sheet.Span())
	return free && fall > t.leastFall()*3/4 && fall < cut+t.leastFall()/2
}
