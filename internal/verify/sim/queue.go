package sim

import "wattlease/internal/base/clock"

// action is something that happens at one instant.
type action interface{ happen() }

type actionFunc func()

func (f actionFunc) happen() { f() }

type event struct {
	at     clock.Time
	serial uint64 // orders the events of one instant, so that a seed replays exactly
	action action
}

func (e *event) before(f *event) bool { return e.at < f.at || e.at == f.at && e.serial < f.serial }

// queue is a heap of events. It does not use container/heap, which would
// allocate for every event in the simulator's hottest loop.
type queue struct {
	events []event
	serial uint64
}

func (q *queue) push(at clock.Time, a action) {
	q.serial++
	e := event{at, q.serial, a}
	i := len(q.events)
	q.events = append(q.events, e)
	for i > 0 && e.before(&q.events[(i-1)/2]) {
		q.events[i] = q.events[(i-1)/2]
		i = (i - 1) / 2
	}
	q.events[i] = e
}

// next returns the time of the earliest event.
func (q *queue) next() clock.Time {
	if len(q.events) == 0 {
		return clock.Never
	}
	return q.events[0].at
}

func (q *queue) pop() action {
	first, n := q.events[0].action, len(q.events)-1
	last, i := q.events[n], 0
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && q.events[child+1].before(&q.events[child]) {
			child++
		}
		if !q.events[child].before(&last) {
			break
		}
		q.events[i], i = q.events[child], child
	}
	q.events[i] = last
	q.events = q.events[:n]
	return first
}
