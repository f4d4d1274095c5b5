package clock

import "slices"

// rung is the time of an alarm that waits to be taken.
const rung = -Never

// blockSize is how many alarms share one entry among the firsts. They fill two lines of the processor's cache.
const blockSize = 16

// Alarms holds a time for each of some hundred things, which are known by their indexes. Most are put off again and
// again and never ring, so setting one costs only a write or two, where a heap would sort it in.
type Alarms struct {
	times  []Time
	firsts []Time // the earliest in each block that has not rung, or rung if that has to be found again
	rung   []int
	taken  []int // storage
}

// NewAlarms returns alarms that are all set for Never.
func NewAlarms(count int) *Alarms {
	return &Alarms{times: slices.Repeat([]Time{Never}, count), firsts: slices.Repeat([]Time{Never}, (count+blockSize-1)/blockSize)}
}

// Set replaces an alarm's time, unless it has rung and has not been taken.
func (a *Alarms) Set(index int, at Time) {
	was, first := a.times[index], &a.firsts[index/blockSize]
	if was == rung {
		return
	}
	if a.times[index] = at; was == *first && was != Never {
		*first = rung
	} else if at != rung {
		*first = min(*first, at)
	}
}

// Ring has the next Take return an alarm, whatever its time.
func (a *Alarms) Ring(index int) {
	if a.times[index] != rung {
		a.Set(index, rung)
		a.rung = append(a.rung, index)
	}
}

// First returns the earliest time. It lies in the past if an alarm has rung.
func (a *Alarms) First() Time {
	if len(a.rung) > 0 {
		return rung
	}
	first := Never
	for b := range a.firsts {
		if a.firsts[b] == rung {
			a.firsts[b] = slices.Min(a.block(b))
		}
		first = min(first, a.firsts[b])
	}
	return first
}

func (a *Alarms) block(b int) []Time {
	return a.times[b*blockSize : min((b+1)*blockSize, len(a.times))]
}

// Take returns the alarms that have rung or are due, and sets them for Never. The list is valid until the next call.
func (a *Alarms) Take(now Time) []int {
	for b, first := range a.firsts {
		if first > now || now == rung {
			continue
		}
		for i, at := range a.block(b) {
			if at <= now {
				a.Ring(b*blockSize + i)
			}
		}
	}
	a.taken, a.rung = a.rung, a.taken[:0]
	for _, index := range a.taken {
		a.times[index] = Never
	}
	return a.taken
}
