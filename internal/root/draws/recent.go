package draws

import (
	"cmp"
	"slices"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// RecentSeconds is how far back a meter's reader can line a reading up with the draw.
const RecentSeconds = 180

// Total is what the whole machine drew in one second.
type Total struct {
	Number int64
	wire.Sum
	Circuits map[string]wire.Sum // nil once it is KeptSeconds old
}

// Lag is for how many milliseconds after its beginning a second waits for its sums. A manager waits up to 3.8 s for its nodes, and a site for its halls too.
func Lag(s *state.State) int64 {
	if s.IsSite {
		return 5800
	}
	return 4300
}

// Misdated returns by how many milliseconds a reader may misdate a second. A site takes each second of a hall's for the nearest of its own.
func Misdated(s *state.State) int64 {
	if s.IsSite {
		return 700
	}
	return 200
}

// Ready adds up each second from next on that all enclaves have told of, or that has waited too long for them. It returns
// the number of the second that follows those. A new leader passes 0 for next. The time is the book's, in milliseconds.
func (d *Draws) Ready(s *state.State, now, next int64) (seconds []Second, _ int64) {
	d.Begin(s, now/1000)
	if next == 0 {
		next = s.Book().Draw.Next
	}
	next = max(cmp.Or(next, now/1000), now/1000-KeptSeconds)
	for ; next < now/1000 && (now-1000*next > Lag(s) || d.Told(s, next)); next++ {
		seconds = append(seconds, d.Second(s, next))
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, second := range seconds {
		d.recent = slices.DeleteFunc(d.recent, func(t Total) bool { return t.Number >= second.Number || t.Number < second.Number-RecentSeconds })
		d.recent = append(d.recent, Total{second.Number, second.Sums[""], second.Sums})
		if old := len(d.recent) - 1 - KeptSeconds; old >= 0 {
			d.recent[old].Circuits = nil
		}
	}
	return seconds, next
}

// Recent returns the last seconds that Ready has added up, the oldest first.
func (d *Draws) Recent() []Total {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.recent)
}
