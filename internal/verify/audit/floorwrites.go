package audit

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/verify/record"
)

const (
	// A node is due watts while its ideal is more than one in duePart of its range above its floor.
	duePart = 10
	// The ideal is looked at every duePeriod.
	duePeriod = 100 * time.Millisecond
)

// floorWrite is a write that took a node from a live lease to its floor.
type floorWrite struct {
	// Its node must be due watts for all this time, which is a second and its delays before the write, and its delays after.
	from, to int64
	node     int // from 0
}

// countFloorWrites counts the floors that were written to nodes which were due watts. That leaves out the ends of jobs,
// nodes that the cap has no watts for, and those whose watts set out just in time for others' rising demand.
func (w *sampler) countFloorWrites() (count int) {
	writes, r := w.floorWrites(), w.replay()
	lastNotDue := slices.Repeat([]int64{w.zero}, len(r.nodes))
	for at := w.zero; len(writes) > 0; at += duePeriod.Microseconds() {
		r.advance(at)
		for i := range r.nodes {
			if n := &r.nodes[i]; n.Ideal <= float64(n.Floor+n.Span/duePart) {
				lastNotDue[i] = at
			}
		}
		for ; len(writes) > 0 && writes[0].to <= at; writes = writes[1:] {
			if lastNotDue[writes[0].node] < writes[0].from {
				count++
			}
		}
	}
	return count
}

// floorWrites returns those of the run in order of time, but for the ones that begin a move.
func (a *auditor) floorWrites() (writes []floorWrite) {
	for node, rows := range a.Settings.Rows {
		delays := a.sheets[node].Delays().Microseconds()
		for i := 1; i < len(rows); i++ {
			row, before := &rows[i], &rows[i-1]
			fromLiveLease := before.Cap > before.Floor && row.TimeUS < before.UntilUS
			if row.Cap <= row.Floor && fromLiveLease && (interval{a.zero, a.end}).holds(row.TimeUS) && !beginsMove(rows[i:]) {
				writes = append(writes, floorWrite{row.TimeUS - second - delays, row.TimeUS + delays, node})
			}
		}
	}
	slices.SortFunc(writes, func(x, y floorWrite) int { return cmp.Compare(x.to, y.to) })
	return writes
}

// beginsMove reports whether a node stays at its floor from the first of these rows until it is in another enclave.
func beginsMove(rows []record.Row) bool {
	next := slices.IndexFunc(rows, func(row record.Row) bool { return row.Cap > row.Floor || row.Enclave != rows[0].Enclave })
	return next >= 0 && rows[next].Enclave != rows[0].Enclave
}
