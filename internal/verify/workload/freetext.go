package workload

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"wattlease/internal/base/table"
)

// freeText names the columns in which sacct prints users' text as it is, separators included.
var freeText = strings.Fields(`jobname job_name name constraints features licenses comment admincomment systemcomment
	extra submitline workdir stdin stdout stderr wckey container`)

// blameLineBreak adds the likelier cause to the error for a short row: sacct prints line breaks in users' text as they are.
func (r *jobReader) blameLineBreak(err error) error {
	var columns []int
	for column, key := range r.Keys {
		if slices.Contains(freeText, key) {
			columns = append(columns, column)
		}
	}
	if !errors.Is(err, table.ErrShortRow) || len(columns) == 0 {
		return err
	}
	return fmt.Errorf("%w. A line break in a job's text also splits its row; if so, export without %s", err, columnNames(r.Header, columns...))
}

// mend gives a row's surplus cells to its columns of free text. Between two of those, the other
// columns have all moved by one distance, which is the one at which their cells make sense.
// It returns the row as it is if there is no such distance.
func (r *jobReader) mend(cells []string) []string {
	width := len(r.Keys)
	mended, shift := make([]string, width), 0
	for from := 0; from < width; {
		to := from
		for to < width && !slices.Contains(freeText, r.Keys[to]) {
			to++
		}
		least, most := shift, len(cells)-width
		if to == width { // the last columns have moved by the whole surplus
			least = most
		}
		if from == 0 { // and the first not at all
			most = 0
		}
		shift = r.findShift(cells, from, to, least, most)
		if shift < 0 {
			return cells
		}
		copy(mended[from:to], cells[from+shift:])
		from = to + 1
	}
	return mended
}

// findShift returns how far the columns from one up to another have moved, or -1 if that cannot be told.
func (r *jobReader) findShift(cells []string, from, to, least, most int) int {
	var fitting []int
	for shift := least; shift <= most; shift++ {
		if r.fits(cells[shift:], from, to) {
			fitting = append(fitting, shift)
		}
	}
	among := func(column int) bool { return from <= column && column < to }
	ambiguous := len(fitting) > 1 && slices.ContainsFunc([]int{r.start, r.end, r.nodes}, among)
	if len(fitting) == 0 || ambiguous {
		return -1
	}
	// Of several that differ in nothing vital, take one that gives a partition seen before.
	known := slices.IndexFunc(fitting, func(shift int) bool { return among(r.partition) && r.partitions[cells[r.partition+shift]] })
	return fitting[max(known, 0)]
}

func (r *jobReader) fits(cells []string, from, to int) bool {
	for column := from; column < to; column++ {
		ok := true
		switch column {
		case r.start, r.end:
			_, err := r.time(cells[column])
			ok = err == nil && cells[column] != ""
		case r.nodes:
			_, err := parseCount(cells[column])
			ok = err == nil
		case r.elapsed:
			_, ok = r.elapsedOf(cells)
			ok = ok || table.IsAbsent(cells[column])
		}
		if !ok {
			return false
		}
	}
	return true
}
