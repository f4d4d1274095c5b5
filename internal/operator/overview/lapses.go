package overview

import (
	"fmt"
	"slices"
	"time"

	"wattlease/internal/root/state"
)

// The leader sees only the falls that last for some seconds while it leads. It learns of all others afterwards, from the
// nodes' own reports of their lapses. Those are repeated for a minute, so any leader can compare them with the history.

const (
	// The leases that one failure ends run out within fallSpread. It is less than a lease, so a node's second fall counts by itself.
	fallSpread = 2 * time.Second
	// stragglerWait lets the rest of a fall's nodes come back and be counted.
	stragglerWait = 1500 * time.Millisecond
	// smallFallWait shows that a small fall is not the first part of a large one.
	smallFallWait = 10 * time.Second
)

// lapse is a time that some nodes spent at their floors, by the roots' clocks.
type lapse struct {
	nodes       int
	from, until time.Time
}

// untoldLapses returns those for which the history has no fall, the earliest first.
func (w *Watcher) untoldLapses(s *Summary) (untold []lapse) {
	now := s.AgreedTime()
	for _, e := range s.enclaves {
		for _, ended := range e.Lapses.Ended {
			l := lapse{int(ended.Nodes), now.Add(-ended.Ago - ended.Lasted), now.Add(-ended.Ago)}
			margin := fallSpread + ended.Ago/10 // the node's clock may drift from ours
			first, _ := slices.BinarySearch(w.told, l.from.Add(-margin).UnixMilli())
			if (first == len(w.told) || w.told[first] > l.until.Add(margin).UnixMilli()) && !w.inRecovery(l) {
				untold = append(untold, l)
			}
		}
	}
	slices.SortFunc(untold, func(a, b lapse) int { return a.from.Compare(b.from) })
	return untold
}

// firstFall joins the earliest lapses that began together and are of enough nodes. The list must be in order.
func firstFall(lapses []lapse, enough int) (fall lapse, found bool) {
	for i, first := range lapses {
		fall = lapse{from: first.from}
		largest := 0
		for _, l := range lapses[i:] {
			if l.from.Sub(first.from) > fallSpread {
				break
			}
			fall.nodes += l.nodes
			if l.nodes > largest {
				largest, fall.until = l.nodes, l.until
			}
		}
		if fall.nodes >= enough {
			return fall, true
		}
	}
	return lapse{}, false
}

// pastFall returns the event for a fall that has ended and is not in the history. It is dated by the fall's end.
func (w *Watcher) pastFall(s *Summary) (event state.Request) {
	nodes := s.Usage().Nodes
	untold := w.untoldLapses(s)
	fall, found := firstFall(untold, many(nodes))
	if !found {
		return w.scatteredFalls(untold, s.AgreedTime(), many(nodes))
	}
	if s.AgreedTime().Sub(fall.until) < stragglerWait {
		return event
	}
	cause := "their leases were not renewed in time"
	if fall.endedBy(state.Elected, s.events) && !fall.endedBy(state.TookOver, s.events) { // with both, either may be the cause
		cause = "no root led"
	}
	lasted := max(fall.until.Sub(fall.from), 100*time.Millisecond).Round(100 * time.Millisecond)
	event = fallEvent(min(fall.nodes, nodes), nodes, fmt.Sprintf("%s. They were there for about %v", cause, lasted))
	event.At = fall.until.UnixMilli()
	return event
}

// scatteredFalls returns one event for the small falls since the last that was told, once they are of enough nodes together.
func (w *Watcher) scatteredFalls(untold []lapse, now time.Time, enough int) (event state.Request) {
	count := 0
	for _, l := range untold {
		if ended := l.until.UnixMilli(); now.Sub(l.until) >= smallFallWait && (len(w.told) == 0 || ended > w.told[len(w.told)-1]) {
			count, event.At = count+l.nodes, max(event.At, ended)
		}
	}
	if count >= enough {
		event.Kind, event.Title = state.Fell, fmt.Sprintf("nodes fell to their floors a few at a time, %d falls in all, as their leases were not renewed in time", count)
	}
	return event
}

func (l lapse) endedBy(kind state.Kind, events []*state.Change) bool {
	return slices.ContainsFunc(events, func(e *state.Change) bool {
		return e.Request.Kind == kind && fromMillis(e.Request.At).Sub(l.until).Abs() < fallSpread
	})
}

func fallEvent(fallen, nodes int, cause string) state.Request {
	event := state.Request{Kind: state.Fell, Title: fmt.Sprintf("%d of %d nodes fell to their floors, as %s", fallen, nodes, cause)}
	if fallen > nodes/2 {
		event.Name = state.MostNodes
	}
	return event
}

// LastFalls returns the times of the history's newest fall of most nodes, and of its newest smaller one. Each may be zero.
func (s Stamp) LastFalls() (ofMost, ofSome time.Time) {
	newest := map[string]int64{}
	for _, e := range s.events {
		if r := &e.Request; r.Kind == state.Fell {
			newest[r.Name] = max(newest[r.Name], r.At)
		}
	}
	return fromMillis(newest[state.MostNodes]), fromMillis(newest[""])
}
