package seating

import (
	"slices"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/ranges"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/billing"
)

// Bills name a job's nodes by ranges of their numbers. One start can take a few nodes from each of
// thirty wide jobs, so a job keeps its ranges, and a change costs by the nodes that it takes.

// numbered is a job's nodes as ranges. It is worked out when first needed, so no snapshot has it.
type numbered struct {
	set  ranges.Set // nil until then
	lost []uint32   // those of set that the job no longer has
}

func (j *Job[N]) lose(seats []*Seat[N]) {
	if n := &j.numbered; n.set != nil {
		for _, seat := range seats {
			n.lost = append(n.lost, seat.Number)
		}
	}
}

// Placement describes a running job to the book, but for its stakes. It shares nothing that a later entry changes.
func (j *Job[N]) Placement() billing.Placement {
	p := billing.Placement{Label: j.Label(), Tag: wire.JobTag(j.Key())}
	switch n := &j.numbered; {
	case n.set == nil: // so its run may be new
		seats := j.seats()
		first := seats[0] // the lowest, since a replica that started from a snapshot has them in another order
		var numbers ranges.Builder
		for _, seat := range seats {
			if numbers.Add(seat.Number); seat.Number < first.Number {
				first = seat
			}
		}
		n.set, p.Order = numbers.Set(), max(slices.Index(first.Sharing(), j), 0)
	case len(n.lost) > 0:
		n.set, n.lost = n.set.Without(ranges.Of(n.lost...)), nil
	}
	p.Nodes, p.Hostlist = j.numbered.set, j.presentHostlist()
	j.written = ""
	return p
}

// presentHostlist is Hostlist for the nodes that the job has now. A replica that started from a snapshot does not know those that it has lost.
func (j *Job[N]) presentHostlist() func() string {
	written, named, has, numbers := j.written, j.named, j.has, j.numbered.set
	return func() string {
		if list, names := hostlist.Tidy(written); names == has {
			return list
		}
		lost := func(seat *Seat[N]) bool {
			return has < len(named) && !numbers.Meets(ranges.Set{seat.Number, seat.Number + 1})
		}
		return hostlistOf(slices.DeleteFunc(slices.Clone(named), lost))
	}
}
