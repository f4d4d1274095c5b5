// Package placement decides which manager serves which enclave. It is policy alone: it returns assignments, which
// the leader commits under new fences. A wrong one costs time, and cannot break the cap.
//
// Start with Placer.Assign. It acts on what managers.go, health.go, unserved.go and survey.go find.
package placement

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

const (
	// reviewGap spaces the looks at who serves what. Each visits every enclave, and a takeover waits for the next.
	reviewGap = 10 * time.Millisecond
	// reliefGap spaces the surveys that seek to relieve a slow or a busy manager. A shorter one would even
	// the load sooner, with more takeovers at once.
	reliefGap = 100 * time.Millisecond
	// recheckGap spaces a manager's tries of the nodes that it has missed. It gets no enclave until one succeeds.
	recheckGap = time.Second
	// maxRivals is how many managers one survey compares with an enclave's own. Each adds pings, and a chance to find a better one.
	maxRivals = 3
	// afterStuck is how long an enclave with silent nodes stays with its manager once its stuck watts are
	// free. That is ample for handing them on.
	afterStuck = time.Second
)

// Placer lasts for as long as its root leads. Its zero value has heard no manager.
type Placer struct {
	// Enclaves are all that there are, in the order in which they are reviewed.
	Enclaves []*Enclave

	managers
	reviewed clock.Time
	paced    clock.Time // when the next survey of unserved nodes may begin
	waste    waste
	relieved clock.Time // when relief was last sought, on the managers' clock
	surveys  uint64     // counts them all
}

// Assign decides who serves what. An enclave whose manager has fallen silent goes to the most
// promising of the others. Any other enclave moves only when a survey has shown a better manager.
// It calls assign with each move, and sends the surveys through out.
func (p *Placer) Assign(now clock.Time, out wire.Outbox, assign func(enclave string, to wire.Session)) {
	if now.Sub(p.reviewed) < reviewGap {
		return
	}
	p.waste.fade(now.Sub(p.reviewed))
	p.reviewed = now
	p.refresh(now, p.Enclaves)
	p.surveyUnserved(now)
	moved := false
	for _, e := range p.Enclaves {
		if e.tenure.successor != nil {
			continue
		}
		from := p.find(e.status.Manager)
		to := p.review(now, e, from, out)
		if to == nil {
			continue
		}
		if from != nil {
			from.load -= e.weight()
		}
		to.load += e.weight()
		e.tenure.successor, moved = to, true
		assign(e.status.Name, to.Session)
	}
	if !moved {
		p.surveyMissedNodes()
		p.surveyForRelief(now)
	}
}

// review takes an enclave's survey a step further, and returns the manager that it should go to now, or nil.
func (p *Placer) review(now clock.Time, e *Enclave, from *manager, out wire.Outbox) *manager {
	t := &e.tenure
	if p.lacksManager(e, from) {
		for _, other := range p.candidates(from) {
			if other.mayServe(e) {
				return other
			}
		}
		return nil
	}
	if from == nil {
		return nil
	}
	s := t.survey
	if s == nil {
		return nil
	}
	if !s.over() {
		s.ask(now, out)
		return nil
	}
	t.survey = nil
	s.noteUnreached(e.status.Name)
	winner := p.winner(now, e, s)
	if winner == nil {
		p.waste += waste(s.pings)
	}
	return winner
}

// chooseRivals returns the most promising candidate, and the next few others in turn. So later
// rounds of surveys for the same unserved nodes try the less promising too.
func chooseRivals(candidates []*manager, round int) []*manager {
	if len(candidates) <= maxRivals {
		return candidates
	}
	rivals, others := []*manager{candidates[0]}, candidates[1:]
	for i := range maxRivals - 1 {
		rivals = append(rivals, others[(round*(maxRivals-1)+i)%len(others)])
	}
	return rivals
}

// winner is the rule for moving an enclave from a manager that is up. It goes to one that reaches
// clearly more of its nodes, or else to one that reaches as many and is quicker or idler.
//
// So nodes that no manager reaches move nothing. Each move would reserve their watts anew.
func (p *Placer) winner(now clock.Time, e *Enclave, s *survey) (best *manager) {
	from, bestGain := s.entrants[0], -1
	for _, m := range p.candidates(from.manager) {
		rival := s.entrant(m.Session)
		if rival == nil || !m.mayServe(e) {
			continue
		}
		gain, loss := s.weigh(rival.proved&^from.reached), s.weigh(from.reached&^rival.reached)
		better := gain > 2*loss || loss == 0 && p.relieves(now, e, from.manager, m)
		if better && gain-loss > bestGain {
			best, bestGain = m, gain-loss
		}
	}
	return best
}

// relieves reports whether a move would take an enclave from a slow manager, or even the load. The loads
// must differ by clearly more than the enclave, or it would soon be moved back.
func (p *Placer) relieves(now clock.Time, e *Enclave, from, to *manager) bool {
	if !p.pastProbation(to) || p.full(to) {
		return false
	}
	uneven := from.load-to.load > e.weight()*5/4
	return from.slow || uneven && e.movable(now)
}

// surveyForRelief surveys one enclave that the idlest sound manager could relieve another of.
func (p *Placer) surveyForRelief(now clock.Time) {
	if p.Since(p.relieved) < max(reliefGap, p.waste.pace()) {
		return
	}
	p.relieved = p.Now()
	sound := slices.DeleteFunc(p.candidates(nil), func(m *manager) bool { return !p.pastProbation(m) })
	if len(sound) == 0 {
		return
	}
	var chosen *Enclave
	var busiest *manager
	for _, e := range p.Enclaves {
		m := p.find(e.status.Manager)
		if m == nil || e.tenure.survey != nil {
			continue
		}
		if (busiest == nil || m.load > busiest.load) && p.relieves(now, e, m, sound[0]) {
			chosen, busiest = e, m
		}
	}
	if chosen != nil {
		others := slices.DeleteFunc(sound, func(m *manager) bool { return m == busiest })
		p.beginSurvey(chosen, busiest, chooseRivals(others, 0))
	}
}

// surveyMissedNodes has each manager that missed some nodes try them again now and then.
func (p *Placer) surveyMissedNodes() {
	gap := max(recheckGap, time.Duration(len(p.list))*p.waste.pace())
	for _, m := range p.list {
		u := m.unreached
		if u == nil || p.Since(u.checked) < gap {
			continue
		}
		i := slices.IndexFunc(p.Enclaves, func(e *Enclave) bool { return e.status.Name == u.enclave })
		if i < 0 {
			m.unreached = nil
			continue
		}
		e := p.Enclaves[i]
		from := p.find(e.status.Manager)
		if from == nil || !m.up || e.tenure.survey != nil {
			continue
		}
		rivals := []*manager{m}
		if from == m {
			rivals = chooseRivals(p.candidates(m), 0)
		}
		u.checked = p.Now()
		p.beginSurvey(e, from, rivals)
	}
}
