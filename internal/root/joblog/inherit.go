package joblog

import (
	"fmt"
	"maps"
	"math"
)

// Agents repeat only a running job's open tallies. All else that the job has drawn is in the roots' books alone, and would be
// gone once each root had had a new disk. So a root that has started, or has missed entries, asks the others for the past of its running jobs.

// maxInherited bounds the tallies in one answer, to about 10 MB.
const maxInherited = 50_000

// runningFeed is the cursor that asks a root for its running jobs, in place of its archive.
var runningFeed = Cursor{Archive: math.MaxUint64}

// running encodes the running jobs. If their tallies are too many, those that agents still send are left out first.
func (b *Book) running(now int64) []byte {
	var runs []run
	tallies := 0
	for _, r := range b.Runs {
		if r.Ended == 0 {
			runs, tallies = append(runs, *r), tallies+len(r.Tallies)
		}
	}
	for i, room := 0, maxInherited; i < len(runs) && tallies > maxInherited; i++ {
		kept := map[uint64]heardTally{}
		for slot, h := range runs[i].Tallies {
			if room > 0 && !h.live(now) {
				kept[slot], room = h, room-1
			}
		}
		runs[i].Tallies = kept
	}
	return encode(runs)
}

// inheritFrom asks one root for its running jobs, unless that has been done since the book last missed something.
func (k *Keeper) inheritFrom(id int, fetch Fetch, o *other) error {
	var lapses uint64
	k.withBook(func(b *Book, _ int64) { lapses = b.lapses })
	if o.inherited.Load() == lapses {
		return nil
	}
	data, err := fetch(runningFeed)
	if err != nil {
		return err
	}
	var runs []run
	if err := decoder.Unmarshal(data, &runs); err != nil {
		return fmt.Errorf("root %d's running jobs: %w", id, err)
	}
	k.withBook(func(b *Book, now int64) { b.inherit(now, runs) })
	_ = k.Save(true) // it logs its errors, and the next one tries again
	o.inherited.Store(lapses)
	return nil
}

// awaitsInheritance reports whether no other root has been asked since the book last missed something.
func (k *Keeper) awaitsInheritance() (awaits bool) {
	var lapses uint64
	k.withBook(func(b *Book, _ int64) { lapses = b.lapses })
	k.others.with(func(all map[int]*other) {
		awaits = len(all) > 0
		for _, o := range all {
			awaits = awaits && o.inherited.Load() != lapses
		}
	})
	return awaits
}

// inherit takes another root's running jobs. It may be called for any number of roots, and counts nothing twice.
func (b *Book) inherit(now int64, theirs []run) {
	for i := range theirs {
		other := &theirs[i]
		if r := b.byKey[other.key()]; r != nil && r.Ended == 0 {
			other.shift(r.Started - other.Started)
			r.inheritTallies(now, other)
			r.inheritHistory(now, other)
		}
	}
}

// shift moves the times that are inherited onto another book's clock, which has not seen the same steps.
func (r *run) shift(by int64) {
	r.Started, r.Opened, r.Resized = r.Started+by, r.Opened+by, r.Resized+by
	for slot, h := range r.Tallies {
		h.At, h.Opening.At, h.Closing.At = h.At+by, h.Opening.At+by, h.Closing.At+by
		if h.Free != never {
			h.Free += by
		}
		r.Tallies[slot] = h
	}
	for _, times := range []map[uint64]int64{r.Left, r.Taken} {
		for slot := range times {
			times[slot] += by
		}
	}
	for i := range r.Loans.Changes {
		r.Loans.Changes[i].At += by
	}
}

// live reports whether the tally's agent is still sending it.
func (h *heardTally) live(now int64) bool { return !h.Tally.Closed() && now-h.At <= tallyAge }

// old reports whether some root may have the tally only as a part of its Settled. An open one may have closed unheard.
func (h *heardTally) old(now int64) bool { return now-h.At > longLinger }

// oldMillis returns the time that the run's settled and old tallies cover.
func (r *run) oldMillis(now int64) int64 {
	millis := r.Settled.Millis
	for slot, h := range r.Tallies {
		if h.old(now) {
			millis += r.fit(slot).Millis
		}
	}
	return millis
}

// inheritTallies adds the tallies that this run lacks. Settled ones cannot be told apart, so all that are old come from one root, which has the most.
func (r *run) inheritTallies(now int64, other *run) {
	take := func(old bool) {
		for slot, h := range other.Tallies {
			if h.old(now) == old {
				r.inheritTally(now, other, slot)
			}
		}
	}
	take(false)
	if other.oldMillis(now) > r.oldMillis(now) {
		r.Settled = other.Settled
		maps.DeleteFunc(r.Tallies, func(_ uint64, h heardTally) bool { return h.old(now) })
		take(true)
	}
}

func (r *run) inheritTally(now int64, other *run, theirSlot uint64) {
	h := other.Tallies[theirSlot]
	slot, agent := r.slotOf(&h.Tally), agentSlot(h.Tally.Run, h.Tally.ID)
	if own, known := r.Tallies[slot]; known && (own.Tally.Closed() || own.span() > h.span() || own.live(now) && !h.Tally.Closed()) {
		return
	}
	r.Tallies = put(r.Tallies, slot, h)
	if left, found := other.Left[theirSlot]; found {
		r.Left = put(r.Left, slot, left)
	}
	if taken, found := other.Taken[agent]; found {
		r.Taken = put(r.Taken, agent, taken)
	}
}

// inheritHistory takes the changes of size, the guests and the causes of throttling, where the other root has seen more of them.
func (r *run) inheritHistory(now int64, other *run) {
	if other.Size == r.Size && other.Resized > r.Resized {
		r.Sums.Had, r.Resized = other.Sums.Had, other.Resized
	}
	if other.Nodes > r.Nodes {
		r.Nodes, r.Members = other.Nodes, other.Members
	}
	if other.Loans.until(now) > r.Loans.until(now) && other.Loans.present() == r.Loans.present() {
		r.Loans = other.Loans
	}
	r.Peak = max(r.Peak, other.Peak)
	for name, millis := range other.Limits {
		r.Limits = put(r.Limits, name, max(r.Limits[name], millis))
	}
	for name, nodes := range other.Circuits {
		r.Circuits = put(r.Circuits, name, max(r.Circuits[name], nodes))
	}
}

// put makes the map if it is nil, as append does a slice.
func put[K comparable, V any](m map[K]V, key K, value V) map[K]V {
	if m == nil {
		m = map[K]V{}
	}
	m[key] = value
	return m
}
