package audit

import (
	"iter"
	"sort"

	"wattlease/internal/verify/record"
)

// interval runs from its first instant up to, but not including, to.
type interval struct{ from, to int64 }

func (i interval) empty() bool { return i.to <= i.from }

func (i interval) holds(t int64) bool { return i.from <= t && t < i.to }

func (i interval) within(j interval) interval { return interval{max(i.from, j.from), min(i.to, j.to)} }

// judged is the time that the promises cover: all up to the end, that included.
func (a *auditor) judged() interval { return interval{longAgo, a.end + 1} }

// newestAt returns the index of the last row that was written by a time, or -1.
func newestAt(rows []record.Row, at int64) int {
	return sort.Search(len(rows), func(i int) bool { return rows[i].TimeUS > at }) - 1
}

// tenures yields each row of a node with the time for which it was the newest.
func (a *auditor) tenures(rows []record.Row) iter.Seq2[*record.Row, interval] {
	return func(yield func(*record.Row, interval) bool) {
		for i := range rows {
			during := interval{rows[i].TimeUS, never}
			if i+1 < len(rows) {
				during.to = rows[i+1].TimeUS
			}
			if during.from > a.end || !yield(&rows[i], during) {
				return
			}
		}
	}
}

// leased returns the part of a row's tenure that is above the floor.
func (a *auditor) leased(row *record.Row, tenure interval) interval {
	if row.Cap <= row.Floor {
		return interval{}
	}
	return interval{tenure.from, min(tenure.to, row.UntilUS, a.end+1)}
}

// stay is an unbroken time above the floor on one enclave's watts.
type stay struct {
	interval
	enclave uint32
}

func (a *auditor) stays(rows []record.Row) []stay {
	var all []stay
	for row, tenure := range a.tenures(rows) {
		during := a.leased(row, tenure)
		if during.empty() {
			continue
		}
		if last := len(all) - 1; last >= 0 && all[last].to == during.from && all[last].enclave == row.Enclave {
			all[last].to = during.to
		} else {
			all = append(all, stay{during, row.Enclave})
		}
	}
	return all
}
