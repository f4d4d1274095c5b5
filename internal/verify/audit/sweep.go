package audit

import (
	"math"
	"slices"
	"sort"

	"wattlease/internal/base/power"
)

// delta is a change in a sum of watts. The changes of one instant count together.
type delta struct {
	at    int64
	watts power.Watts
}

// signal is a sum of watts over time, as its deltas. Each check adds up what is used, takes off
// what is allowed, and looks for the times at which the result is above zero.
type signal []delta

// add nets a change against the last one where it can, so that a renewal, which
// ends one lease and starts an equal one, leaves nothing to sort.
func (s *signal) add(at int64, watts power.Watts) {
	last := len(*s) - 1
	switch {
	case watts == 0:
	case last < 0 || (*s)[last].at != at:
		*s = append(*s, delta{at, watts})
	case (*s)[last].watts == -watts:
		*s = (*s)[:last]
	default:
		(*s)[last].watts += watts
	}
}

// hold adds watts to the sum for a time.
func (s *signal) hold(during interval, watts power.Watts) {
	if !during.empty() {
		s.add(during.from, watts)
		s.add(during.to, -watts)
	}
}

// merge puts the deltas of all parts in time order. It deals them into
// stretches of the run, and sorts each, on all cores.
func (a *auditor) merge(parts ...signal) signal {
	total := 0
	for _, part := range parts {
		total += len(part)
	}
	const deltasPerStretch, mostDealers = 1 << 14, 32
	stretches := int64(1 + total/deltasPerStretch)
	length := (a.end-a.zero)/stretches + 1
	stretch := func(d delta) int64 { return min(max(d.at-a.zero, 0)/length, stretches-1) }
	// Each dealer takes some of the parts. It first counts its deltas in each stretch, and is then told where those go.
	dealers := slices.Collect(slices.Chunk(parts, 1+len(parts)/min(mostDealers, int(stretches))))
	next := make([][]int, len(dealers))
	parallel(len(dealers), func(dealer int) {
		next[dealer] = make([]int, stretches)
		for _, part := range dealers[dealer] {
			for _, d := range part {
				next[dealer][stretch(d)]++
			}
		}
	})
	starts, all := make([]int, stretches+1), make(signal, total)
	for i := range stretches {
		place := starts[i]
		for _, own := range next {
			own[i], place = place, place+own[i]
		}
		starts[i+1] = place
	}
	parallel(len(dealers), func(dealer int) {
		for _, part := range dealers[dealer] {
			for _, d := range part {
				place := &next[dealer][stretch(d)]
				all[*place] = d
				*place++
			}
		}
	})
	parallel(int(stretches), func(i int) { all[starts[i]:starts[i+1]].sort() })
	return all
}

// sort puts the deltas in time order. It is a radix sort, since the times of one stretch differ in only two or three bytes.
func (s signal) sort() {
	if len(s) == 0 {
		return
	}
	first, last := s[0].at, s[0].at
	for _, d := range s {
		first, last = min(first, d.at), max(last, d.at)
	}
	from, to := s, make(signal, len(s))
	for shift := 0; uint64(last-first)>>shift > 0; shift += 8 {
		var next [256]int // first each byte's count, then where its next delta goes
		for _, d := range from {
			next[byte(uint64(d.at-first)>>shift)]++
		}
		start := 0
		for b, count := range next {
			next[b], start = start, start+count
		}
		for _, d := range from {
			b := byte(uint64(d.at-first) >> shift)
			to[next[b]] = d
			next[b]++
		}
		from, to = to, from
	}
	copy(s, from)
}

// plus adds two signals that are in time order. It is quick if the second is short.
func (s signal) plus(other signal) signal {
	sum := make(signal, 0, len(s)+len(other))
	for _, d := range other {
		before := sort.Search(len(s), func(i int) bool { return s[i].at >= d.at })
		sum, s = append(append(sum, s[:before]...), d), s[before:]
	}
	return append(sum, s...)
}

// lasts returns the time from one delta of a signal in time order until the next.
func (s signal) lasts(i int) interval {
	if i+1 < len(s) {
		return interval{s[i].at, s[i+1].at}
	}
	return interval{s[i].at, never}
}

// highest returns the most that a signal in time order comes to within a window.
func (s signal) highest(window interval) power.Watts {
	var sum power.Watts
	most := power.Watts(math.MinInt64)
	for i, d := range s {
		sum += d.watts
		if sum > most && !s.lasts(i).within(window).empty() {
			most = sum
		}
	}
	return most
}

// excess is an unbroken time for which a sum was above its limit.
type excess struct {
	interval
	peak    power.Watts
	certain bool // no error of the clocks could explain it
}

// over sweeps a signal that is in time order, and returns where it is above limit.
func (s signal) over(limit power.Watts, window interval) []excess {
	var all []excess
	sum := -limit
	for i, d := range s {
		sum += d.watts
		during := s.lasts(i).within(window)
		if sum <= 0 || during.empty() {
			continue
		}
		if last := len(all) - 1; last >= 0 && all[last].to == during.from {
			all[last].to, all[last].peak = during.to, max(all[last].peak, sum)
		} else {
			all = append(all, excess{during, sum, true})
		}
	}
	return all
}

// excesses returns where the sum of parts is above zero.
func (a *auditor) excesses(window interval, parts ...signal) []excess {
	return a.excessesOf(a.merge(parts...), window)
}

// excessesOf returns where a signal in time order is above zero, and spoils the signal.
// An excess is certain if some of it is left when every rise is put off by the clock
// error, which is the most forgiving order that the machines' clocks allow.
func (a *auditor) excessesOf(sum signal, window interval) []excess {
	all := sum.over(0, window)
	if a.clockError == 0 || len(all) == 0 {
		return all
	}
	for i, d := range sum {
		if d.watts > 0 {
			sum[i].at += a.clockError
		}
	}
	sure := a.merge(sum).over(0, window)
	for i := range all {
		all[i].certain = false
		for len(sure) > 0 && sure[0].from < all[i].to {
			all[i].certain, sure = true, sure[1:]
		}
	}
	return all
}
