package root

import (
	"cmp"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/offers"
	"wattlease/internal/root/state"
)

// circuit is the division's view of one of the books' limits.
type circuit struct {
	*offers.Limit
	model allocate.Limit
	lines []*line
}

// layOut gives the division the books' enclaves, circuits and lines.
func (l *leader) layOut() {
	s, d := &l.sharing, &l.sharing.division
	s.layout, s.enclaves, s.circuits = l.books.Layout(), slices.Clone(l.enclaves), nil
	circuits := map[*offers.Limit]*circuit{}
	for _, kept := range l.books.Circuits() {
		c := &circuit{Limit: kept, model: allocate.Limit{Headroom: l.room(kept), Apart: kept.Advice().Apart, Level: kept.Level(), Outer: &d.Cap}}
		circuits[kept], s.circuits = c, append(s.circuits, c)
	}
	d.Cap.Lines, d.Cap.Shared, d.Circuits = d.Cap.Lines[:0], true, d.Circuits[:0]
	for _, e := range l.enclaves {
		e.whole.limit, d.Cap.Lines = &d.Cap, append(d.Cap.Lines, &e.whole.model)
		for _, n := range e.layOutParts() {
			c := circuits[n.Limit()]
			n.limit, c.lines, c.model.Lines = &c.model, append(c.lines, n), append(c.model.Lines, &n.model)
		}
	}
	slices.SortStableFunc(s.circuits, func(a, b *circuit) int { return b.Circuit().Depth() - a.Circuit().Depth() })
	for place, c := range s.circuits {
		if outer := l.books.Circuit(c.Circuit().Parent); outer != nil {
			c.model.Outer = &circuits[outer].model
		}
		c.model.Place, c.model.Shared, d.Circuits = place, c.competedFor(), append(d.Circuits, &c.model)
		c.SetShared(c.model.Shared)
	}
}

// competedFor reports whether the circuit needs dividing. It does not if it lies within one enclave, or if it cannot bind.
// Each of its parts then has a constant offer, which its manager splits with no word from the root.
func (c *circuit) competedFor() bool {
	var most power.Watts
	for _, n := range c.lines {
		most += n.most
	}
	return len(c.lines) > 1 && most > c.model.Headroom
}

// layOutParts nests the enclave's lines and notes their nodes' ranges. It returns those of its parts.
func (e *enclave) layOutParts() (parts []*line) {
	e.whole.model.Inner = nil
	byPart := map[uint32]*line{wire.Whole: e.whole}
	for _, kept := range e.lease.Lines()[1:] {
		n := e.line(kept)
		n.model.Inner = nil
		byPart[kept.Part()], parts = n, append(parts, n)
	}
	if e.lines = byPart; len(parts) == 0 {
		return nil
	}
	under := make(map[*state.Circuit]*line, len(parts))
	for _, n := range parts {
		c := n.Limit().Circuit()
		under[c], n.most = n, e.Sums().MostIn[c]
	}
	for _, n := range parts {
		outer := cmp.Or(under[n.Limit().Circuit().Parent], e.whole)
		outer.model.Inner = append(outer.model.Inner, &n.model)
	}
	return parts
}
