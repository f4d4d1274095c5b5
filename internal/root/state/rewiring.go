package state

import (
	"cmp"
	"slices"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/ledger"
)

// A list of circuits is taken in three steps, so that only the second visits names on the roots' loop, and each once:
//
//  1. cells.go sorts its names into cells, by the lines that they lie in.
//  2. nesting.go splits the cells into regions, by the circuits that they lie in now, and checks that all will nest.
//  3. This file removes and adds circuits and their parts.

// rewiring is a planned change of which circuits there are. A circuit's nodes are fixed, so
// one that is listed with other nodes than it has is removed and added.
type rewiring struct {
	listed         []*Circuit     // for each line of the list, the state's circuit or a new one
	limits         []AwaitedLimit // and its limit
	added, removed map[*Circuit]bool
	regions        []*region
	parents        map[*Circuit]*Circuit
}

// partShare is some members of an enclave, and the sum of their ranges.
type partShare struct {
	enclave *Enclave
	nodes   int
	span    power.Watts
}

func (s *State) planCircuits(r *Request) (func(), *Refusal) {
	w, refusal := s.planRewiring(r, s.checkLimit)
	return func() {
		s.rewire(w)
		s.setLimits(r.Kind, w.limits)
		for _, c := range w.listed {
			s.finishRevocation(c)
		}
	}, refusal
}

func (s *State) planRewiring(r *Request, checkLimit func(*Circuit, power.Watts) *Refusal) (*rewiring, *Refusal) {
	if r.Kind == AddCircuit && s.Circuit(r.Name) != nil {
		return nil, refuse(Conflict, "circuit %s exists; `wattlease circuit set` changes its limit, and `wattlease circuit import` its nodes", r.Name)
	}
	divided := *r
	if divided.Cells == nil {
		if refusal := divided.Divide(); refusal != nil {
			return nil, refusal
		}
	}
	lines := r.circuitLines()
	w := s.draft(lines, divided.Cells, r.Prune)
	if refusal := cmp.Or(s.checkRewiring(w), s.checkLimitsStay(w), s.checkMetersStay(w)); refusal != nil {
		return nil, refusal
	}
	w.limits = make([]AwaitedLimit, len(lines))
	for i, line := range lines {
		// A limit that stays as it is passes even if floors were found above it since.
		stays := !w.added[w.listed[i]] && w.listed[i].Limit == line.Limit
		if refusal := checkLimit(w.listed[i], line.Limit); refusal != nil && !stays {
			return nil, refusal
		}
		w.limits[i] = AwaitedLimit{Circuit: line.Name, Limit: line.Limit}
	}
	return w, nil
}

func (s *State) rewire(w *rewiring) {
	s.removeCircuits(w.removed)
	s.addCircuits(w)
	s.limitCircuits()
	s.offerShares(w)
}

func (s *State) planRemoveCircuit(name string) (func(), *Refusal) {
	c := s.Circuit(name)
	if c == nil {
		return nil, noSuchCircuit(name)
	}
	w := &rewiring{removed: map[*Circuit]bool{c: true}}
	return func() { s.removeCircuits(w.removed) }, s.checkLimitsStay(w)
}

// draft works out which circuits a list adds and removes. With prune, it removes all that are not listed.
func (s *State) draft(lines []ListedCircuit, cells []Cell, prune bool) *rewiring {
	w := &rewiring{added: map[*Circuit]bool{}, removed: map[*Circuit]bool{}, regions: s.regions(cells), parents: map[*Circuit]*Circuit{}}
	sizes := make([]int, len(lines))
	kept := make([]int, len(lines)) // names that are in the circuit of that name already
	for _, r := range w.regions {
		for _, i := range r.lines {
			sizes[i] += r.size()
			if r.before.within(lines[i].Name) {
				kept[i] += r.size()
			}
		}
	}
	if prune {
		for _, c := range s.Circuits {
			w.removed[c] = true
		}
	}
	for i, line := range lines {
		w.list(line, sizes[i], s.Circuit(line.Name), kept[i])
	}
	for _, r := range w.regions {
		w.wire(r)
	}
	return w
}

// list keeps the old circuit of a line's name if that has exactly its nodes, and otherwise replaces it.
func (w *rewiring) list(line ListedCircuit, size int, old *Circuit, kept int) {
	if old != nil && kept == size && old.Size == size {
		w.listed = append(w.listed, old)
		delete(w.removed, old)
		return
	}
	if old != nil {
		w.removed[old] = true
	}
	c := &Circuit{ListedCircuit: line, Size: size}
	w.listed, w.added[c] = append(w.listed, c), true
}

// wire finds the circuits that a region will lie in, and counts its floors in the new ones.
func (w *rewiring) wire(r *region) {
	for c := range r.before.Outward() {
		if !w.removed[c] {
			r.after = append(r.after, c)
		}
	}
	for _, i := range r.lines {
		if c := w.listed[i]; w.added[c] {
			c.floors.add(r.floors)
			r.after = append(r.after, c)
		}
	}
	slices.SortFunc(r.after, outerFirst)
}

func (s *State) checkRewiring(w *rewiring) *Refusal {
	if count := len(s.Circuits) + len(w.added) - len(w.removed); count > MaxCircuits {
		return tooManyCircuits(count)
	}
	text := 0
	for _, c := range s.Circuits {
		text += len(c.Nodes)
	}
	for c := range w.removed {
		text -= len(c.Nodes)
	}
	for c := range w.added {
		text += len(c.Nodes)
	}
	if text > maxCircuitText {
		return refuse(Invalid, "the circuits' hostlists would take more than %d MB; write them with ranges, such as n[0001-0064]", maxCircuitText>>20)
	}
	for _, r := range w.regions {
		if r.before == nil && len(s.vacant) > MaxNodes {
			return refuse(Conflict, "the circuits have %d names of removed nodes; import them without those first", len(s.vacant))
		}
		// A mistyped name would leave its node outside the circuit, and nobody would notice.
		unknown := slices.DeleteFunc(slices.Clone(r.vacant), s.HasFloor)
		if r.before == nil && len(unknown) > 0 {
			return refuse(NotFound, "circuit %s names nodes that are not registered: %s; check their spelling, or add them first with `wattlease node add`",
				r.after[len(r.after)-1].Name, hostlist.Brief(unknown))
		}
	}
	return w.nest()
}

func (s *State) removeCircuits(removed map[*Circuit]bool) {
	if len(removed) == 0 {
		return
	}
	s.replaceLimits(func(l AwaitedLimit) bool { return removed[s.Circuit(l.Circuit)] })
	var last, around *Circuit // neighbours mostly have the same
	surviving := func(c *Circuit) *Circuit {
		if c != last {
			last, around = c, c
			for removed[around] {
				around = around.Parent
			}
		}
		return around
	}
	enclaves := map[*Enclave]bool{}
	for c := range removed {
		for _, p := range c.Parts {
			enclaves[p.Enclave] = true
		}
	}
	for e := range enclaves {
		e.Roster, e.Parts = s.Revision, slices.DeleteFunc(e.Parts, func(p *Part) bool { return removed[p.Circuit] })
		for _, n := range e.Members {
			n.Circuit = surviving(n.Circuit)
		}
	}
	for _, n := range s.off {
		n.Circuit = surviving(n.Circuit)
	}
	for name, c := range s.vacant {
		s.vacant[name] = surviving(c)
		if s.vacant[name] == nil {
			delete(s.vacant, name)
		}
	}
	s.Wiring, s.Circuits = s.Revision, slices.DeleteFunc(s.Circuits, func(c *Circuit) bool { return removed[c] })
	for _, c := range s.Circuits {
		c.Parent = surviving(c.Parent)
	}
	s.listCircuitNodes()
}

// addCircuits puts the new circuits in their places. They have no parts yet.
func (s *State) addCircuits(w *rewiring) {
	for _, c := range w.listed {
		if w.added[c] {
			s.Circuits = append(s.Circuits, c)
		}
	}
	slices.SortFunc(s.Circuits, byName)
	s.listCircuitNodes()
	for c, parent := range w.parents {
		c.Parent = parent
	}
	for _, r := range w.regions {
		innermost := r.after[len(r.after)-1]
		for _, n := range r.nodes {
			n.Circuit = innermost
		}
		for _, name := range r.vacant {
			s.vacant[name] = innermost
		}
	}
}

// countMembers makes the parts of the new circuits, and returns the sum of each one's ranges.
func (w *rewiring) countMembers() map[*Part]power.Watts {
	spans := map[*Part]power.Watts{}
	for _, r := range w.regions {
		for _, c := range r.after {
			if !w.added[c] {
				continue
			}
			for _, m := range r.members {
				p := m.enclave.needPart(c)
				p.Nodes, spans[p] = p.Nodes+m.nodes, spans[p]+m.span
			}
		}
	}
	return spans
}

// offerShares divides each new circuit's headroom by its parts' ranges. Nobody knows yet where in
// an enclave its watts are, so a part holds all of them until the manager has said otherwise.
// Counted at its offer, a rack that has 50 kW too much would be called enforced at once.
func (s *State) offerShares(w *rewiring) {
	spans := w.countMembers()
	for c := range w.added {
		var total power.Watts
		for _, p := range c.Parts {
			total += spans[p]
		}
		for _, p := range c.Parts {
			e, offer := p.Enclave, ledger.Scale(spans[p], s.CircuitHeadroom(c), max(total, 1))
			p.set(offer, max(offer, e.Held))
			e.Wired, e.Roster = s.Revision, s.Revision
		}
	}
}
