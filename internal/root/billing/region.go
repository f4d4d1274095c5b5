package billing

import (
	"math"
	"slices"

	"wattlease/internal/base/ranges"
)

// Forever is the end of a period that still lasts.
const Forever = math.MaxInt64

// Period is a span of the book's time, in milliseconds. It includes From, and not Until.
type Period struct {
	From  int64 `cbor:"30,keyasint,omitempty"`
	Until int64 `cbor:"31,keyasint,omitempty"`
}

// Length is 0 for a period that is empty.
func (p Period) Length() int64 { return max(p.Until-p.From, 0) }

// Overlaps reports whether any time is in both periods.
func (p Period) Overlaps(other Period) bool { return p.common(other).Length() > 0 }

func (p Period) common(other Period) Period {
	return Period{max(p.From, other.From), min(p.Until, other.Until)}
}

// within is common, but returns the zero Period if that is empty.
func (p Period) within(other Period) Period {
	if !p.Overlaps(other) {
		return Period{}
	}
	return p.common(other)
}

// covering returns the shortest period that has both.
func (p Period) covering(other Period) Period {
	switch {
	case p.Length() == 0:
		return other
	case other.Length() == 0:
		return p
	}
	return Period{min(p.From, other.From), max(p.Until, other.Until)}
}

// Region is some nodes, by their numbers, during one period.
type Region struct {
	Nodes ranges.Set `cbor:"32,keyasint"`
	Period
}

func (r Region) empty() bool { return r.Length() == 0 || len(r.Nodes) == 0 }

func (r Region) meets(other Region) bool {
	return r.Overlaps(other.Period) && r.Nodes.Meets(other.Nodes)
}

func (r Region) common(other Region) Region {
	if !r.Overlaps(other.Period) {
		return Region{}
	}
	return Region{r.Nodes.Common(other.Nodes), r.Period.common(other.Period)}
}

// regions do not overlap, and no two have the same period. No method changes the list that it is called on.
type regions []Region

func (list regions) with(more ...Region) regions {
	list = slices.Clone(list)
	for _, r := range more {
		if r.empty() {
			continue
		}
		if i := slices.IndexFunc(list, func(other Region) bool { return other.Period == r.Period }); i >= 0 {
			list[i].Nodes = list[i].Nodes.Union(r.Nodes)
		} else {
			list = append(list, r)
		}
	}
	return list
}

func (list regions) without(cut Region) regions {
	var whole, remains regions
	for _, r := range list {
		lost := r.common(cut)
		if lost.empty() {
			whole = append(whole, r)
			continue
		}
		remains = append(remains,
			Region{r.Nodes.Without(lost.Nodes), r.Period}, Region{lost.Nodes, Period{r.From, lost.From}}, Region{lost.Nodes, Period{lost.Until, r.Until}})
	}
	return whole.with(remains...)
}

func (list regions) during(p Period) regions {
	parts := make([]Region, len(list))
	for i, r := range list {
		parts[i] = Region{r.Nodes, r.Period.common(p)}
	}
	return regions(nil).with(parts...)
}

// cutAt divides the regions that span a time.
func (list regions) cutAt(at int64) regions {
	if !slices.ContainsFunc(list, func(r Region) bool { return r.From < at && at < r.Until }) {
		return list
	}
	return append(list.during(Period{0, at}), list.during(Period{at, Forever})...)
}

func (list regions) covers(r Region) bool {
	rest := regions{r}
	for _, have := range list {
		if have.meets(r) {
			rest = rest.without(have)
		}
	}
	return len(rest) == 0
}

// hull returns the smallest region that has them all.
func (list regions) hull() (hull Region) {
	for _, r := range list {
		hull = Region{hull.Nodes.Union(r.Nodes), hull.covering(r.Period)}
	}
	return hull
}

// nodeMillis returns their size within a period that has an end.
func (list regions) nodeMillis(p Period) (sum int64) {
	for _, r := range list {
		sum += int64(r.Nodes.Size()) * r.Period.common(p).Length()
	}
	return sum
}
