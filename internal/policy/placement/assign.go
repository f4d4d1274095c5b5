// Package placement decides which manager serves which enclave. It is policy alone: it returns assignments, which
// the leader commits under new fences. A wrong one costs time, and cannot break the cap.
//
// Start with Placer.Assign. It acts on what managers.go, knocks.go, health.go, strain.go, unserved.go, survey.go and rescue.go find.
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
	// surveysPerReview bounds the surveys of unserved nodes that one review begins. While a whole machine
	// starts, every enclave has such nodes, and the leader has no time to spare.
	surveysPerReview = 8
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

// Placer lasts for as long as its root leads.
type Placer struct {
	Out      wire.Outbox // for surveys
	Knock    Knock       // nil for none
	Enclaves []*Enclave  // all that there are, in the order in which they are reviewed
	Managers Managers

	reviewed        clock.Time
	surveysInReview int        // of unserved nodes, begun in that review
	surveyedLikeAll clock.Time // see commonGap
	relieved        clock.Time // when relief was last sought, on the managers' clock
	missing         bool       // some enclave missesManager
	alertUntil      clock.Time // on the managers' clock
	surveys         uint64     // counts them all
}

// Assignment gives an enclave to a manager.
type Assignment struct {
	Enclave string
	Manager wire.Session
}

// Assign decides who serves what. An enclave whose manager has fallen silent goes to the most
// promising of the others. Any other whose nodes are known moves only when a survey has shown a better manager.
func (p *Placer) Assign(now clock.Time) (assignments []Assignment) {
	if now.Sub(p.reviewed) < reviewGap {
		return nil
	}
	p.reviewed, p.surveysInReview = now, 0
	p.Managers.refresh(now, p.Enclaves)
	p.knock()
	p.missing = slices.ContainsFunc(p.Enclaves, p.Managers.missesManager)
	for _, e := range p.Enclaves {
		from := e.manager
		to := p.review(now, e, from)
		if to == nil || e.tenure.successor != nil {
			continue
		}
		if from != nil {
			from.carry(-e.weight())
		}
		to.carry(e.weight())
		p.Managers.beginTakeover(e, to)
		e.tenure.successor = to
		assignments = append(assignments, Assignment{Enclave: e.status.Name, Manager: to.Session})
	}
	if len(assignments) == 0 {
		p.surveyMissedNodes()
		p.surveyForRelief(now)
	}
	return assignments
}

// review takes an enclave's survey a step further, and returns the manager that it should go to now, or nil.
func (p *Placer) review(now clock.Time, e *Enclave, from *manager) *manager {
	ms, t := &p.Managers, &e.tenure
	if ms.lacksManager(e, from) {
		if others := ms.candidates(from); len(others) > 0 && (ms.cannotWait(from) || !p.hasHandsFull(others[0])) {
			p.alertUntil = ms.Time.Add(alertFor)
			return others[0]
		}
		return nil
	}
	if from == nil {
		return nil
	}
	if from.hello.Retires {
		if to := ms.heir(from); to != nil {
			return to
		}
	}
	if to := ms.idlerForUnheard(e, from); to != nil {
		return to
	}
	if t.survey == nil && t.successor == nil && p.surveysInReview < surveysPerReview && !ms.mayBeLate(e, from) {
		p.surveyUnserved(now, e, from)
	}
	if to := p.followSurvey(now, e, from); to != nil {
		return to
	}
	to := ms.rescuer(e, from)
	t.rescued = t.rescued || to != nil
	return to
}

// idlerForUnheard returns a manager that should have an enclave none of whose nodes has yet been heard, or nil. Such a move needs no survey and costs
// nothing. The first managers of a new cluster get all the enclaves, and could not keep up once the nodes came.
func (ms *Managers) idlerForUnheard(e *Enclave, from *manager) (idlest *manager) {
	if e.status.Answering > 0 {
		return nil
	}
	for _, m := range ms.list {
		if m.up && !m.unwell && !m.hello.Retires && e.evens(from, m) && (idlest == nil || byLoad(m, idlest) < 0) {
			idlest = m
		}
	}
	if idlest == nil || e.source.HasAddresses() || e.source.AwaitsNodes() {
		return nil
	}
	return idlest
}

// evens reports whether moving the enclave would even the load. The loads must differ by clearly more than the enclave, or it would soon be moved back.
func (e *Enclave) evens(from, to *manager) bool {
	fromLoad, toLoad := loads(from, to)
	return fromLoad-toLoad > e.weight()*5/4
}

// followSurvey returns the survey's winner once it is over, unless the enclave has moved meanwhile.
func (p *Placer) followSurvey(now clock.Time, e *Enclave, from *manager) *manager {
	s := e.tenure.survey
	if s == nil {
		return nil
	}
	if !s.over() {
		s.ask(now, p.Out)
		return nil
	}
	e.tenure.survey = nil
	s.discountLosses()
	s.noteUnreached(&p.Managers, e.status.Name)
	if s.entrants[0].manager != from {
		return nil
	}
	return p.winner(now, e, s)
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
	for _, m := range p.Managers.candidates(from.manager) {
		rival := s.entrant(m.Session)
		if rival == nil {
			continue
		}
		gain, loss := s.weigh(rival.proved&^from.reached), s.weigh(from.reached&^rival.reached)
		if p.Managers.mayBeLate(e, from.manager) {
			gain = 0
		}
		better := gain > 2*loss || loss == 0 && p.relieves(now, e, from.manager, m)
		if better && gain-loss > bestGain {
			best, bestGain = m, gain-loss
		}
	}
	return best
}

// relieves reports whether a move would take an enclave from a slow manager, or even the load.
func (p *Placer) relieves(now clock.Time, e *Enclave, from, to *manager) bool {
	fromLoad, toLoad := loads(from, to)
	idle := toLoad*2 <= fromLoad && p.Managers.Time >= to.process.busyUntil
	if !p.Managers.pastProbation(to) || p.Managers.allStrained && !idle { // no other can help then
		return false
	}
	return from.slow || e.evens(from, to) && e.Movable(now)
}

// surveyForRelief surveys one enclave that the idlest sound manager could relieve another of.
func (p *Placer) surveyForRelief(now clock.Time) {
	ms := &p.Managers
	if ms.Since(p.relieved) < reliefGap {
		return
	}
	p.relieved = ms.Time
	if ms.allStrained && slices.ContainsFunc(p.Enclaves, func(e *Enclave) bool { return e.tenure.survey != nil }) {
		return
	}
	sound := slices.DeleteFunc(ms.candidates(nil), func(m *manager) bool { return !ms.pastProbation(m) })
	if len(sound) == 0 {
		return
	}
	if e := p.toRelieve(now, sound[0], false); e != nil {
		others := slices.DeleteFunc(slices.Clone(sound), func(m *manager) bool { return m == e.manager })
		p.beginSurvey(e, e.manager, chooseRivals(others, 0))
	}
	for _, m := range sound { // a new loop gets its share from its siblings
		if m.hello.Loop == 0 && m.load == m.process.load {
			continue
		}
		if e := p.toRelieve(now, m, true); e != nil {
			p.beginSurvey(e, e.manager, []*manager{m})
		}
	}
}

// toRelieve returns an enclave of the busiest manager that this one could relieve, or nil. It looks either at that one's siblings, or at all the others.
func (p *Placer) toRelieve(now clock.Time, to *manager, ofSiblings bool) (chosen *Enclave) {
	for _, e := range p.Enclaves {
		m := e.manager
		if m == nil || e.tenure.survey != nil || (m.process == to.process && m != to) != ofSiblings {
			continue
		}
		if (chosen == nil || byLoad(m, chosen.manager) > 0) && p.relieves(now, e, m, to) {
			chosen = e
		}
	}
	return chosen
}

// surveyMissedNodes has each manager that missed some nodes try them again now and then.
func (p *Placer) surveyMissedNodes() {
	ms := &p.Managers
	for _, m := range ms.list {
		u := m.unreached
		if u == nil || ms.Since(u.checked) < recheckGap || ms.strainedLikeAll(m) {
			continue
		}
		i := slices.IndexFunc(p.Enclaves, func(e *Enclave) bool { return e.status.Name == u.enclave })
		if i < 0 {
			m.unreached = nil
			continue
		}
		e := p.Enclaves[i]
		from := e.manager
		if from == nil || !m.up || e.tenure.survey != nil {
			continue
		}
		rivals := []*manager{m}
		if from == m {
			rivals = chooseRivals(ms.candidates(m), 0)
		}
		u.checked = ms.Time
		p.beginSurvey(e, from, rivals)
	}
}
