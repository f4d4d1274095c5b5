package root

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/root/state"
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

// assigner paces the decisions of who serves what.
type assigner struct {
	reviewed clock.Time
	surveys  int        // of unserved nodes, begun in that review
	relieved clock.Time // when relief was last sought, on the managers' clock
}

// assign decides who serves what. An enclave whose manager has fallen silent goes to the most
// promising of the others. Any other enclave moves only when a survey has shown a better manager.
func (l *leader) assign(now clock.Time) (assignments []state.Assignment) {
	if now.Sub(l.assigner.reviewed) < reviewGap {
		return nil
	}
	l.assigner.reviewed, l.assigner.surveys = now, 0
	l.managers.refresh(now, l.enclaves)
	for _, e := range l.enclaves {
		if e.tenure.successor != nil {
			continue
		}
		from := l.managers.find(e.Manager)
		to := l.review(now, e, from)
		if to == nil {
			continue
		}
		if from != nil {
			from.load -= e.weight()
		}
		to.load += e.weight()
		e.tenure.successor = to
		assignments = append(assignments, state.Assignment{Enclave: e.Name, Manager: to.Session})
	}
	if len(assignments) == 0 {
		l.surveyMissedNodes()
		l.surveyForRelief(now)
	}
	return assignments
}

// review takes an enclave's survey a step further, and returns the manager that it should go to now, or nil.
func (l *leader) review(now clock.Time, e *enclave, from *manager) *manager {
	ms, t := &l.managers, &e.tenure
	if ms.lacksManager(e, from) {
		if others := ms.candidates(from); len(others) > 0 {
			return others[0]
		}
		return nil
	}
	if from == nil {
		return nil
	}
	if t.survey == nil && l.assigner.surveys < surveysPerReview {
		l.surveyUnserved(now, e, from)
	}
	s := t.survey
	if s == nil {
		return nil
	}
	if !s.over() {
		s.ask(now, l.root.out)
		return nil
	}
	t.survey = nil
	s.discountLosses()
	s.noteUnreached(e.Name)
	return l.winner(now, e, s)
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
func (l *leader) winner(now clock.Time, e *enclave, s *survey) (best *manager) {
	from, bestGain := s.entrants[0], -1
	for _, m := range l.managers.candidates(from.manager) {
		rival := s.entrant(m.Session)
		if rival == nil {
			continue
		}
		gain, loss := s.weigh(rival.proved&^from.reached), s.weigh(from.reached&^rival.reached)
		better := gain > 2*loss || loss == 0 && l.relieves(now, e, from.manager, m)
		if better && gain-loss > bestGain {
			best, bestGain = m, gain-loss
		}
	}
	return best
}

// relieves reports whether a move would take an enclave from a slow manager, or even the load. The loads
// must differ by clearly more than the enclave, or it would soon be moved back.
func (l *leader) relieves(now clock.Time, e *enclave, from, to *manager) bool {
	if !l.managers.pastProbation(to) {
		return false
	}
	uneven := from.load-to.load > e.weight()*5/4
	return from.slow || uneven && e.movable(now)
}

// surveyForRelief surveys one enclave that the idlest sound manager could relieve another of.
func (l *leader) surveyForRelief(now clock.Time) {
	ms := &l.managers
	if ms.since(l.assigner.relieved) < reliefGap {
		return
	}
	l.assigner.relieved = ms.time
	sound := slices.DeleteFunc(ms.candidates(nil), func(m *manager) bool { return !ms.pastProbation(m) })
	if len(sound) == 0 {
		return
	}
	var chosen *enclave
	var busiest *manager
	for _, e := range l.enclaves {
		m := ms.find(e.Manager)
		if m == nil || e.tenure.survey != nil {
			continue
		}
		if (busiest == nil || m.load > busiest.load) && l.relieves(now, e, m, sound[0]) {
			chosen, busiest = e, m
		}
	}
	if chosen != nil {
		others := slices.DeleteFunc(sound, func(m *manager) bool { return m == busiest })
		chosen.beginSurvey(busiest, chooseRivals(others, 0))
	}
}

// surveyMissedNodes has each manager that missed some nodes try them again now and then.
func (l *leader) surveyMissedNodes() {
	ms := &l.managers
	for _, m := range ms.list {
		u := m.unreached
		if u == nil || ms.since(u.checked) < recheckGap {
			continue
		}
		e := l.byName[u.enclave]
		if e == nil {
			m.unreached = nil
			continue
		}
		from := ms.find(e.Manager)
		if from == nil || !m.up || e.tenure.survey != nil {
			continue
		}
		rivals := []*manager{m}
		if from == m {
			rivals = chooseRivals(ms.candidates(m), 0)
		}
		u.checked = ms.time
		e.beginSurvey(from, rivals)
	}
}

// weight returns what the enclave adds to its manager's load.
func (e *enclave) weight() int { return max(e.Size, 1) }

// movable reports whether an enclave may be moved just to even the load. If a node does not
// answer, a successor keeps every unclaimed watt reserved. So such an enclave is left alone
// until its stuck watts have been freed and handed on.
func (e *enclave) movable(now clock.Time) bool {
	if e.hasLeavers() || e.leader.probes.concern(e.Name) { // a successor would begin the wait for a silent one anew
		return false
	}
	return e.runsSmoothly(now) && (e.answering() == len(e.Members) || now.Sub(e.tenure.stuck) > afterStuck)
}

// answering returns how many of the enclave's nodes its manager last said that it hears.
func (e *enclave) answering() int { return int(e.tenure.summary.Totals.Answering) }

func (e *enclave) hasLeavers() bool {
	return slices.ContainsFunc(e.Members, func(n *state.Node) bool { return n.Leaving != 0 })
}

// runsSmoothly reports whether the enclave's manager is heard, has a roster, and has no watts stuck.
func (e *enclave) runsSmoothly(now clock.Time) bool {
	return e.heardLately(now) && e.stuck() == 0 && e.tenure.summary.Roster != 0
}
