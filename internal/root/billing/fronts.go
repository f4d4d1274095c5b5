package billing

import (
	"slices"

	"wattlease/internal/protocol/wire"
)

// A node's grants name one job, its front: the newest of the highest priority. So they vouch for no other that shared the node in the
// time that a recovery lost. Once a scheduler has dated such a job, it pays wherever the grants named the front that the book has.
// Any other name shows a job that the book may lack, whose share nobody else must pay for.

// attestShare notes that a scheduler has accounted for a period, and has the lost part of that counted again where it was mostly a gap.
func (b *Book) attestShare(r *Run, p Period) {
	v := r.Revival
	if p = p.common(v.Lost); p.From <= v.Attested.Until && v.Attested.From <= p.Until {
		p = p.covering(v.Attested)
	}
	if len(r.Stakings) == 0 || p.Length() <= v.Attested.Length() {
		return
	}
	v.Attested = p
	for _, s := range slices.Clone(r.Slices) {
		if s.Overlaps(p) && 2*s.Millis < r.nodeMillis(s.Period) {
			r.recount(s.Period)
		}
	}
	r.Edits++
	b.note(r)
}

// attestUnended is for a run that is said to have gone on, and that the roots' files have with no end. They would have that of a run before a requeue.
func (b *Book) attestUnended(r *Run) {
	if b.Format7 && !b.AwaitsFiles && r.Ended == 0 && r.Revival != nil && r.Revival.Confirmed && r.CopiedAt == 0 && r.Filed.Until == Forever {
		b.attestShare(r, r.Revival.Lost)
	}
}

func (r *Run) attested() Period {
	if r.Revival == nil {
		return Period{}
	}
	return r.Revival.Attested
}

// fronts returns the revived runs that outrank one with a share in a region, the highest first. A wrong order only leaves a gap.
func (c *Collector) fronts(r *Run, region Region) []*Run {
	if !r.attested().Overlaps(region.Period) {
		return nil
	}
	neighbours, _ := c.neighbours(r, region) // if they are not known, the run is not charged
	neighbours = slices.DeleteFunc(neighbours, func(other *Run) bool { return other.Revival == nil || !other.everOutranks(r) })
	slices.SortFunc(neighbours, func(a, b *Run) int {
		if a.outranks(a.Priority, b, b.Priority) {
			return -1
		}
		return 1
	})
	return neighbours
}

// cutAtFronts leaves each region with one front.
func (c *Collector) cutAtFronts(r *Run, list regions) (cut regions) {
	for _, region := range list.cutAt(r.attested().From).cutAt(r.attested().Until) {
		rest := regions{region}
		for _, front := range c.fronts(r, region) {
			for _, s := range front.Stays {
				for _, part := range rest {
					if part = part.common(s.Region); !part.empty() {
						cut = append(cut, part)
					}
				}
				rest = rest.without(s.Region)
			}
		}
		cut = append(cut, rest...)
	}
	return cut
}

// vouch has a question about a part of a revived run's lost time count only what the grants vouch for.
func (c *Collector) vouch(r *Run, part Region, span *wire.Span) {
	if fronts := c.fronts(r, part); len(fronts) > 0 {
		r = fronts[0]
	}
	span.Job, span.Epoch = r.Tag, uint32(r.Revival.Epoch)
}
