package state

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"

	"wattlease/internal/base/power"
)

// A reader that serves the meters of thousands of circuits sends them as one load, which has a table and takes nothing off the
// cap. So one entry a second renews them all, and carries only the lines that have changed.

// CircuitLoad is one line of a table: what is taken off one circuit's limit.
type CircuitLoad struct {
	_       struct{} `cbor:",toarray"`
	Circuit string   // it need not exist

	Watts, Fallback power.Watts // as in a Load
	Other           power.Watts // Watts with no margin
	Doubted         bool        // its meter is not believed

	Alone power.Watts // what either of its two feeds can carry; 0 if it has no such limit
	Lost  bool        // one of them is lost, or cannot be read
}

// LineNote has what format 7 adds to a CircuitLoad, which is stored as an array.
type LineNote struct {
	Losses Losses `cbor:"1,keyasint,omitzero"`
	Dead   bool   `cbor:"2,keyasint,omitempty"` // a feed was read as dead, and has not been well for long enough. Other readers may have missed that
}

// Table is a request's change of a load's table.
type Table struct {
	Lines []CircuitLoad `cbor:",omitempty"`            // by name
	After uint64        `cbor:",omitempty"`            // the load's revision, if Lines are only those that have changed since; else 0
	Notes []LineNote    `cbor:",omitempty" format:"7"` // one for each line, or none
}

// Derating is what meters take off a circuit's limits.
type Derating struct {
	Load  power.Watts
	Alone power.Watts // 0 while it has both feeds
}

// Of returns what a limit leaves for the nodes. That is never 0, which stands for no limit.
func (d Derating) Of(limit power.Watts) power.Watts {
	return max(min(limit, cmp.Or(d.Alone, limit))-d.Load, 1)
}

// with adds a line. With a silent reader, each meter counts as doubted and each feed as lost.
func (d Derating) with(l *CircuitLoad, silent bool) Derating {
	if d.Load += l.Watts; silent {
		d.Load += max(l.Fallback-l.Watts, 0)
	}
	if l.Alone != 0 && (l.Lost || silent) {
		d.Alone = min(l.Alone, cmp.Or(d.Alone, l.Alone))
	}
	return d
}

// Derating returns what meters take off the circuit's limits now, and what they would if all were silent.
func (c *Circuit) Derating() (now, worst Derating) { return c.derating, c.worstDerating }

// Drawn returns what the other loads on the line's circuit draw, and whether that is read. If not, it is the most that they may.
func (l *CircuitLoad) Drawn(silent bool) (_ power.Watts, read bool) {
	if silent || l.Doubted {
		return max(l.Watts, l.Fallback), false
	}
	return min(l.Other, l.Watts), true
}

// LinesOn yields each table's line for a circuit, and whether its reader is silent.
func (sc *Schedule) LinesOn(circuit string) iter.Seq2[*CircuitLoad, bool] {
	return func(yield func(*CircuitLoad, bool) bool) {
		for i := range sc.Loads {
			l := &sc.Loads[i]
			if place, found := position(l.Table, circuit); found && !yield(&l.Table[place], l.Silent(sc.Window)) {
				return
			}
		}
	}
}

// besideLoad says in a refusal for a circuit's floors that its figure includes a meter's load.
func besideLoad(r *Refusal, load power.Watts) *Refusal {
	if r != nil && r.Code == UnderFloors && load != 0 {
		r.Message += fmt.Sprintf("; that includes %v for its other loads", load)
	}
	return r
}

// tableWalk goes through the loads' tables along with the circuits, since all are in the order of their names.
type tableWalk struct {
	rest   [][]CircuitLoad
	silent []bool
}

func (sc *Schedule) walkTables() (w tableWalk) {
	for i := range sc.Loads {
		if l := &sc.Loads[i]; len(l.Table) > 0 {
			w.rest, w.silent = append(w.rest, l.Table), append(w.silent, l.Silent(sc.Window))
		}
	}
	return w
}

// next takes each circuit's name in turn.
func (w tableWalk) next(circuit string) (now, worst Derating) {
	for i, lines := range w.rest {
		for len(lines) > 0 && lines[0].Circuit < circuit {
			lines = lines[1:]
		}
		if len(lines) > 0 && lines[0].Circuit == circuit {
			now, worst, lines = now.with(&lines[0], w.silent[i]), worst.with(&lines[0], true), lines[1:]
		}
		w.rest[i] = lines
	}
	return now, worst
}

// applyTo changes a load's table. It leaves the old one as it is, for those who read that.
func (t *Table) applyTo(l *Load) {
	switch {
	case t.After == 0:
		l.Table, l.Notes = t.Lines, t.Notes
		return
	case len(t.Lines) == 0:
		return
	}
	l.Table, l.Notes = slices.Clone(l.Table), slices.Clone(l.Notes)
	if len(l.Notes) == 0 && len(t.Notes) > 0 {
		l.Notes = make([]LineNote, len(l.Table))
	}
	for changed, line := range t.Lines {
		i, _ := position(l.Table, line.Circuit) // checkTable has found it
		if l.Table[i] = line; len(t.Notes) > 0 {
			l.Notes[i] = t.Notes[changed]
		} else if len(l.Notes) > 0 {
			l.Notes[i] = LineNote{}
		}
	}
}

func position(lines []CircuitLoad, circuit string) (int, bool) {
	return slices.BinarySearchFunc(lines, circuit, func(l CircuitLoad, name string) int { return strings.Compare(l.Circuit, name) })
}

// checkTable takes a request that sets a load, with the load as it is and the TTL that it would have.
func checkTable(r *Request, before *Load, ttl int64) *Refusal {
	t := r.Table
	switch {
	case before.Name != "" && (t != nil) != (len(before.Table) > 0):
		return refuse(Conflict, "load %s cannot be both the machine's and a table of circuits; use another name, or remove it first", before.Name)
	case t == nil:
		return nil
	case t.After != 0 && t.After != before.Revision:
		return refuse(Conflict, "load %.60s has changed since revision %d; send its whole table", r.Name, t.After)
	case ttl == 0 || r.Watts != 0 || r.Terms.Fallback != nil && *r.Terms.Fallback != 0:
		return refuse(Invalid, "a table of circuits needs a TTL, and takes nothing off the cap")
	case len(t.Lines) > MaxCircuits || len(t.Lines) == 0 && t.After == 0:
		return refuse(Invalid, "a table has from 1 to %d circuits", MaxCircuits)
	case len(t.Notes) != 0 && len(t.Notes) != len(t.Lines):
		return refuse(Invalid, "a table needs a note for each line, or for none")
	}
	for i, line := range t.Lines {
		_, known := position(before.Table, line.Circuit)
		switch {
		case i > 0 && line.Circuit <= t.Lines[i-1].Circuit:
			return refuse(Invalid, "circuit %.60q is in the table twice, or out of order", line.Circuit)
		case min(line.Watts, line.Fallback, line.Other, line.Alone) < 0 || max(line.Watts, line.Fallback, line.Alone) > power.Max:
			return refuse(Invalid, "the figures of circuit %.60q must be from 0 W to %v", line.Circuit, power.Max)
		case t.After != 0 && !known:
			return refuse(Conflict, "load %s has no circuit %.60q; send its whole table", before.Name, line.Circuit)
		}
	}
	return nil
}

// changesTerms reports whether a whole table has other circuits, fallbacks or limits than the old one. That is worth a line of the history.
func (t *Table) changesTerms(old []CircuitLoad) bool {
	sameTerms := func(a, b CircuitLoad) bool {
		return a.Circuit == b.Circuit && a.Fallback == b.Fallback && a.Alone == b.Alone
	}
	return t != nil && t.After == 0 && !slices.EqualFunc(t.Lines, old, sameTerms)
}
