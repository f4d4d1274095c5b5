package root

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/root/state"
)

const (
	// review spaces the checks of who serves what.
	review = 10 * time.Millisecond
	// respreadGap spaces the surveys that seek to relieve a slow or a busy manager.
	respreadGap = 100 * time.Millisecond
	// complaintsPerReview bounds the surveys that one review begins. While a whole machine starts,
	// every enclave has unserved nodes, and the leader has no time to spare.
	complaintsPerReview = 8
	// maxRivals is how many managers one survey compares with an enclave's own.
	maxRivals = 3
)

// assign decides who serves what. An enclave whose manager has fallen silent goes to the most
// promising of the others. Any other enclave moves only when a survey has shown a better manager.
func (l *leader) assign(now clock.Time) (assignments []state.Assignment) {
	ms := &l.managers
	if now.Sub(ms.reviewed) < review {
		return nil
	}
	ms.reviewed, ms.complaints = now, 0
	ms.refresh(now, l.enclaves)
	for _, e := range l.enclaves {
		if e.tenure.successor != nil {
			continue
		}
		from := ms.find(e.Manager)
		to := l.successor(now, e, from)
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
		l.recheck()
		l.respread(now)
	}
	return assignments
}

// successor returns the manager that an enclave should go to now, or nil.
func (l *leader) successor(now clock.Time, e *enclave, from *manager) *manager {
	ms, t := &l.managers, &e.tenure
	if ms.failed(e, from) {
		if others := ms.candidates(from); len(others) > 0 {
			return others[0]
		}
		return nil
	}
	if from == nil {
		return nil
	}
	if t.survey == nil && ms.complaints < complaintsPerReview && e.surveyDue(now) {
		ms.complaints++
		e.beginSurvey(from, inTurn(ms.candidates(from), e.complaint.surveys-1))
	}
	if t.survey == nil || !e.pursueSurvey(now) {
		return nil
	}
	s := t.survey
	t.survey = nil
	s.noteUnreached(e.Name)
	return l.winner(now, e, s)
}

// inTurn returns a survey's rivals. Later surveys of one complaint try the less promising too.
func inTurn(candidates []*manager, round int) []*manager {
	if len(candidates) <= maxRivals {
		return candidates
	}
	first := round * (maxRivals - 1) % (len(candidates) - 1)
	return append(candidates[:1:1], slices.Concat(candidates[1:], candidates[1:])[first:first+maxRivals-1]...)
}

// winner is the rule for moving an enclave from a manager that is up. It goes to one that reaches
// clearly more of its nodes, or else to one that reaches as many and is quicker or idler.
//
// So nodes that no manager reaches move nothing. Each move would reserve their watts anew.
func (l *leader) winner(now clock.Time, e *enclave, s *survey) (best *manager) {
	from, most := s.entrants[0], -1
	for _, m := range l.managers.candidates(from.manager) {
		rival := s.entrant(m.Session)
		if rival == nil {
			continue
		}
		gain, loss := s.weigh(rival.proved&^from.reached), s.weigh(from.reached&^rival.reached)
		better := gain > 2*loss || loss == 0 && l.relieves(now, e, from.manager, m)
		if better && gain-loss > most {
			best, most = m, gain-loss
		}
	}
	return best
}

// relieves reports whether a move would take an enclave from a slow manager, or even the load.
func (l *leader) relieves(now clock.Time, e *enclave, from, to *manager) bool {
	if !l.managers.trusted(to) {
		return false
	}
	return from.slow || from.load-to.load > e.weight()*5/4 && e.movable(now)
}

// respread surveys one enclave that the idlest sound manager could relieve another of.
func (l *leader) respread(now clock.Time) {
	ms := &l.managers
	if ms.time.Sub(ms.respread) < respreadGap {
		return
	}
	ms.respread = ms.time
	idle := slices.DeleteFunc(ms.candidates(nil), func(m *manager) bool { return !ms.trusted(m) })
	if len(idle) == 0 {
		return
	}
	var best *enclave
	var busiest *manager
	for _, e := range l.enclaves {
		m := ms.find(e.Manager)
		if m == nil || e.tenure.survey != nil {
			continue
		}
		if (busiest == nil || m.load > busiest.load) && l.relieves(now, e, m, idle[0]) {
			best, busiest = e, m
		}
	}
	if best != nil {
		best.beginSurvey(busiest, inTurn(slices.DeleteFunc(idle, func(m *manager) bool { return m == busiest }), 0))
	}
}

// recheck has each manager that missed some nodes try them again now and then.
func (l *leader) recheck() {
	ms := &l.managers
	for _, m := range ms.list {
		u := m.unreached
		if u == nil || ms.time.Sub(u.checked) < steady {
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
			rivals = inTurn(ms.candidates(m), 0)
		}
		u.checked = ms.time
		e.beginSurvey(from, rivals)
	}
}

// failed reports whether an enclave lacks a working manager. A new leader gives
// the managers time to find it, and a new cluster gives them time to start.
func (ms *managers) failed(e *enclave, m *manager) bool {
	if m == nil {
		return ms.silent(0) || e.Fence == 0 && ms.time > clock.Time(2*maxLeap)
	}
	return ms.silent(m.heard)
}

func (e *enclave) weight() int { return max(e.Size, 1) }

// movable reports whether an enclave may be moved just to even the load. If a node does not
// answer, a successor keeps every unclaimed watt reserved. So such an enclave is left alone
// until its stuck watts have been freed and handed on.
func (e *enclave) movable(now clock.Time) bool {
	if e.hasLeavers() || e.leader.probes.concern(e.Name) { // a successor would begin the wait for a silent one anew
		return false
	}
	t := &e.tenure
	return e.settled(now) && (int(t.summary.Totals.Answering) == len(e.Members) || now.Sub(t.stuck) > steady)
}

func (e *enclave) hasLeavers() bool {
	return slices.ContainsFunc(e.Members, func(n *state.Node) bool { return n.Leaving != 0 })
}

// settled reports whether the enclave's manager is in touch with it and has no watts stuck.
func (e *enclave) settled(now clock.Time) bool {
	return e.heardLately(now) && e.stuck() == 0 && e.tenure.summary.Roster != 0
}
