package billing

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"wattlease/internal/base/hostlist"
)

// This file keeps what searches need of a run: all the nodes that it has had, and a place in their order that no date moves.

// Listing is the place of a run in the order of searches.
type Listing struct {
	Started int64  `cbor:"1,keyasint"`
	Ended   int64  `cbor:"2,keyasint,omitempty"` // 0 while it has no record
	Number  uint64 `cbor:"3,keyasint,omitempty"` // likewise
}

// Listing returns the run's place. That is by its first record, or by that of the run whose start a date has moved to make this one.
func (r *Record) Listing() Listing {
	return Listing{Started: cmp.Or(r.Succeeds.Started, r.Started), Ended: r.FirstEnd(), Number: cmp.Or(r.Succeeds.Number, r.First())}
}

// passListings takes a job's runs in order. A run's start is its key, so a date that moves it leaves that run
// with no time, and adds another. The nearest that the same entry has added takes its place.
func (b *Book) passListings(runs []*Run) {
	for i, old := range runs {
		if old.Ended == 0 || old.Length() > 0 || old.Closed != b.Now {
			continue
		}
		for _, heir := range []*Run{runs[max(i-1, 0)], runs[min(i+1, len(runs)-1)]} {
			if b.firstAdded != 0 && old.Serial < b.firstAdded && heir.Serial >= b.firstAdded && heir.Length() > 0 && heir.Succeeds == (Listing{}) {
				heir.Succeeds = cmp.Or(old.Saved, &Record{Label: old.Label, Succeeds: old.Succeeds}).Listing()
				heir.visit(old.AllNodes())
				break
			}
		}
	}
}

// AllNodes returns a hostlist of every node that the run has had, shortened to maxMembers.
func (l *Label) AllNodes() string { return cmp.Or(l.Visited, l.Members) }

// visit adds a hostlist, and Members, to AllNodes.
func (l *Label) visit(list string) {
	if strings.HasSuffix(l.Members, Cut) { // a search lists such a run for any node
		l.Visited = ""
		return
	}
	if l.Visited == "" && (list == "" || list == l.Members) {
		return
	}
	var names []string
	cut := false
	for _, list := range []string{list, l.Members, l.Visited} {
		more, _ := hostlist.Expand(WholePart(list)) // an empty one names no node
		names, cut = append(names, more...), cut || strings.HasSuffix(list, Cut)
	}
	slices.Sort(names)
	names = slices.Compact(names)
	l.Visited = ""
	if members, _ := hostlist.Count(l.Members); cut || len(names) > members {
		l.Visited = Shorten(hostlist.Compress(names))
	}
	if cut && !strings.HasSuffix(l.Visited, Cut) {
		l.Visited += "," + Cut
	}
}

// nameNodes takes the hostlist of other nodes that a run has, and whether it has never had more.
func (b *Book) nameNodes(l *Label, list string, most bool) {
	if most {
		list, l.Members = l.Members, Shorten(list)
	}
	if b.Format7 {
		l.visit(list)
	}
}

// NodesIn returns AllNodes of a record in CBOR, or "" if it cannot find them quickly.
func NodesIn(record []byte) (members string) {
	const membersKey, oneByteNumber, visitedKey = 6, 24, 36
	if bytes.Contains(record, []byte{oneByteNumber, visitedKey}) {
		return ""
	}
	var skipped cbor.RawMessage
	for rest := record[min(len(record), 1):]; len(rest) > 0; rest, _ = cbor.UnmarshalFirst(rest[1:], &skipped) { // the map's head and each key take one byte
		if rest[0] == membersKey {
			_, _ = cbor.UnmarshalFirst(rest[1:], &members)
			break
		}
	}
	return members
}
