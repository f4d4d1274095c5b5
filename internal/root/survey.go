package root

import (
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

const (
	// sampleSize is how many suspect nodes a survey pings, and how many others.
	sampleSize = 6
	// A survey ends when the enclave's manager has had lastTries, beyond its lag, since the last new
	// answer. A node that is back from a cut from everybody may answer a rival first.
	lastTries = 4 * resend
)

// survey has an enclave's manager and a few rivals ping the same nodes, until each has
// answered or the answers stop. Its times are the managers' time.
type survey struct {
	number   uint64
	sample   []sampled  // at most 64
	entrants []*entrant // the enclave's own manager first
	asked    clock.Time
	answered clock.Time // when the last new answer came
}

type sampled struct {
	wire.Target
	weight int // how many nodes it stands for
}

type entrant struct {
	*manager
	reached uint64 // a bit for each node of the sample
}

// unreached are some nodes that one manager missed and another reached.
type unreached struct {
	enclave string
	nodes   []sampled
	checked clock.Time
}

func (u *unreached) names() (names []string) {
	if u == nil {
		return nil
	}
	for _, n := range u.nodes {
		names = append(names, n.Node)
	}
	return names
}

func (e *enclave) beginSurvey(from *manager, rivals []*manager) {
	if len(rivals) == 0 {
		return
	}
	l := e.leader
	l.surveys++
	s := &survey{number: l.surveys, answered: l.managers.time}
	suspects, missing := e.suspects(), e.missing()
	s.draw(suspects, missing)
	for _, m := range slices.Insert(slices.Clone(rivals), 0, from) {
		s.entrants = append(s.entrants, &entrant{manager: m})
		if m.unreached == nil || m.unreached.enclave != e.Name {
			continue
		}
		for _, missed := range m.unreached.nodes {
			s.add(l.state.Node(missed.Node), missed.weight)
		}
	}
	s.draw(e.Members, len(e.Members)-missing)
	e.tenure.survey = s
	e.ask()
}

// draw adds some of the nodes, evenly spaced and not the same each time, to stand for that many.
func (s *survey) draw(nodes []*state.Node, standFor int) {
	count := min(len(nodes), sampleSize)
	for i := range count {
		s.add(nodes[(i*len(nodes)/count+int(s.number))%len(nodes)], max(standFor/count, 1))
	}
}

func (s *survey) add(n *state.Node, weight int) {
	if n != nil && n.Addr.IsValid() && s.bit(n.Name) == 0 {
		s.sample = append(s.sample, sampled{wire.Target{Node: n.Name, Addr: n.Addr}, weight})
	}
}

// bit returns a node's bit, or 0 if it is not in the sample.
func (s *survey) bit(node string) uint64 {
	if i := slices.IndexFunc(s.sample, func(n sampled) bool { return n.Node == node }); i >= 0 {
		return 1 << i
	}
	return 0
}

func (s *survey) nodes(bits uint64) (nodes []sampled) {
	for i, n := range s.sample {
		if bits&(1<<i) != 0 {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (s *survey) weigh(bits uint64) (total int) {
	for _, n := range s.nodes(bits) {
		total += n.weight
	}
	return total
}

func (s *survey) entrant(session wire.Session) *entrant {
	if i := slices.IndexFunc(s.entrants, func(m *entrant) bool { return m.Session == session }); i >= 0 {
		return s.entrants[i]
	}
	return nil
}

// ask has each entrant ping the nodes that have not answered it.
func (e *enclave) ask() {
	s := e.tenure.survey
	s.asked = e.leader.managers.time
	for _, m := range s.entrants {
		var targets []wire.Target
		for _, n := range s.nodes(^m.reached) {
			targets = append(targets, n.Target)
		}
		for _, page := range wire.Pages(targets) {
			if len(page) > 0 {
				e.leader.root.out.Send(m.addr, &wire.Survey{Session: m.Session, Number: s.number, Targets: page})
			}
		}
	}
}

func (l *leader) receiveReached(r *wire.Reached) {
	i := slices.IndexFunc(l.enclaves, func(e *enclave) bool { return e.tenure.survey != nil && e.tenure.survey.number == r.Survey })
	if i < 0 {
		return
	}
	s := l.enclaves[i].tenure.survey
	if m := s.entrant(r.Session); m != nil && s.bit(r.Node)&^m.reached != 0 {
		m.reached |= s.bit(r.Node)
		s.answered = l.managers.time
	}
}

// pursueSurvey asks again if that is due, and reports whether the survey is over.
func (e *enclave) pursueSurvey() (over bool) {
	s, ms := e.tenure.survey, &e.leader.managers
	own := s.entrants[0]
	complete := !slices.ContainsFunc(s.entrants, func(m *entrant) bool { return m.reached != 1<<len(s.sample)-1 })
	// The way through a node is twice as long as the way to the manager.
	if complete || own.heard.Sub(s.answered) > lastTries+2*own.lag {
		return true
	}
	if ms.time.Sub(s.asked) >= resend {
		e.ask()
	}
	return false
}

// noteUnreached records, for each entrant, the nodes that only others reached.
func (s *survey) noteUnreached(enclave string) {
	var reachable uint64
	for _, m := range s.entrants {
		reachable |= m.reached
	}
	for _, m := range s.entrants {
		missed := s.nodes(reachable &^ m.reached)
		switch {
		case len(missed) > 0 && !m.slow: // a slow manager may only have been late
			m.unreached = &unreached{enclave, missed[:min(len(missed), sampleSize)], s.asked}
		case m.unreached != nil && m.unreached.enclave == enclave:
			m.unreached = nil
		}
	}
}
