package joblog

import (
	"cmp"
	"slices"
)

// maxLost is how many periods a Lost keeps apart. Past it the two oldest become one.
const maxLost = 100

// Period is the time from From to Until.
type Period struct {
	_           struct{} `cbor:",toarray"`
	From, Until int64
}

// A new archive lacks all the past. Its first period begins at unexplained while a root or an
// operator may still have those records, and at Beginning once nobody is expected to.
const (
	unexplained = 0
	Beginning   = 1
)

// Lost lists, in order, the periods whose ended jobs an archive may lack. A list is never changed in place.
type Lost []Period

// with returns the periods and one more.
func (l Lost) with(from, until int64) (joined Lost) {
	if from >= until {
		return l
	}
	all := append(slices.Clone(l), Period{From: from, Until: until})
	slices.SortFunc(all, func(a, b Period) int { return cmp.Compare(a.From, b.From) })
	for i, p := range all {
		if last := len(joined) - 1; last >= 0 && (p.From <= joined[last].Until || len(joined)+len(all)-i > maxLost) {
			joined[last].Until = max(joined[last].Until, p.Until)
		} else {
			joined = append(joined, p)
		}
	}
	return joined
}

// alsoIn returns what is still lost once one archive has taken in all of another.
func (l Lost) alsoIn(other Lost) (both Lost) {
	for _, p := range l {
		for _, q := range other {
			both = both.with(max(p.From, q.From), min(p.Until, q.Until))
		}
	}
	return both
}

// during returns the periods that touch another.
func (l Lost) during(from, until int64) Lost {
	return slices.DeleteFunc(slices.Clone(l), func(p Period) bool { return p.Until <= from || p.From >= until })
}

func (l Lost) unexplained() bool { return len(l) > 0 && l[0].From == unexplained }
