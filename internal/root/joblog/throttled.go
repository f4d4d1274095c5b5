package joblog

import (
	"math"

	"wattlease/internal/protocol/wire"
)

// This file moves a tally's time throttled onto the time between its job's notices, as fit.go does with its energy.

// throttledIn returns the time that a node's recent draw has between two times before its end, and how much of it was throttled.
func throttledIn(recent *wire.Recent, newer, older int64, pace float64) (millis int64, throttled [wire.Causes]int64) {
	var age int64
	for _, s := range recent {
		length := int64(math.Round(pace * float64(s.Millis)))
		part := max(min(age+length, older)-max(age, newer), 0)
		throttled[min(s.Cause, wire.NoLease)] += part * int64(min(s.Throttled, 100)) / 100
		age, millis = age+length, millis+part
	}
	return millis, throttled
}

// throttledBefore returns the time throttled and the energy withheld between two times before a tally opened.
func throttledBefore(edges *wire.Edges, newer, older int64, pace float64) counts {
	millis, throttled := throttledIn(&edges.Opening, newer, older, pace)
	return counts{Throttled: throttled, Withheld: millis * int64(edges.MayLack) / 1000}
}

// throttledWithin returns a tally's time throttled and its energy withheld, less some time that is cut. Of that, it has run for
// some past its job's end, and the node's recent draw tells what to take off for it. Where that does not, a node that hears
// of an end late has mostly lost its lease meanwhile, so that cause goes first, and the others in proportion.
func throttledWithin(t *wire.Tally, pace float64, past, cut int64) (c counts) {
	var told int64
	var after [wire.Causes]int64
	if t.Closed() && t.Edges.Timed {
		told, after = throttledIn(&t.Edges.Closing, 0, min(past, cut), pace)
	}
	for cause, span := range t.Throttled {
		c.Throttled[cause] = max(int64(pace*float64(span))-after[cause], 0)
	}
	unleased := min(cut-told, c.Throttled[wire.NoLease])
	c.Throttled[wire.NoLease] -= unleased
	whole := pace * float64(t.Millis)
	c.scale(max(1-float64(cut-told-unleased)/max(whole-float64(told+unleased), 1), 0))
	// The energy withheld is an upper bound. It grows fastest at the floor, so only that time's share can safely be taken off.
	c.Withheld = int64(float64(t.Withheld) * max(whole-float64(after[wire.NoLease]+unleased), 0) / float64(max(t.Millis, 1)))
	return c
}
