package root

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

const (
	// sampleSize is how many suspect nodes a survey pings, and how many others.
	sampleSize = 6
	// A manager misses a node only if another has had proof answers from it meanwhile. With fewer,
	// a node that loses most of its datagrams, or is back from a cut, would often move its enclave.
	proof = 10
	// A survey ends when the enclave's manager has had lastTries, beyond its lag, since the last answer that counted.
	lastTries = 100 * time.Millisecond
)

// survey has an enclave's manager and a few rivals ping the same nodes, until all reach
// them, a difference is proved, or the answers stop.
type survey struct {
	number   uint64
	sample   []sampled  // at most 64
	entrants []*entrant // the enclave's own manager first
	asked    clock.Time
	answered clock.Time // when the last answer that counted came, on the managers' time
}

type sampled struct {
	wire.Target
	weight int // how many nodes it stands for
}

type entrant struct {
	*manager
	answers         [64]uint8 // from each node of the sample, up to proof
	reached, proved uint64    // a bit for each that has answered once, and proof times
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
}

// draw adds some of the nodes, evenly spaced and not the same each time, to stand for that many.
func (s *survey) draw(nodes []*state.Node, standFor int) {
	count := min(len(nodes), sampleSize)
	for i := range count {
		s.add(nodes[(i*len(nodes)/count+int(s.number))%len(nodes)], max(standFor/count, 1))
	}
}

func (s *survey) add(n *state.Node, weight int) {
	if n != nil && n.Addr.IsValid() && s.place(n.Name) < 0 {
		s.sample = append(s.sample, sampled{wire.Target{Node: n.Name, Addr: n.Addr}, weight})
	}
}

// place returns a node's place in the sample, or -1.
func (s *survey) place(node string) int {
	return slices.IndexFunc(s.sample, func(n sampled) bool { return n.Node == node })
}

// open returns the nodes that some entrant has yet to reach.
func (s *survey) open() (bits uint64) {
	for _, m := range s.entrants {
		bits |= ^m.reached
	}
	return bits & (1<<len(s.sample) - 1)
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

// ask has each entrant ping the open nodes, unless it has proved that it reaches them.
func (e *enclave) ask(now clock.Time) {
	s := e.tenure.survey
	s.asked = now
	for _, m := range s.entrants {
		var targets []wire.Target
		for _, n := range s.nodes(s.open() &^ m.proved) {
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
	m, place := s.entrant(r.Session), s.place(r.Node)
	if m == nil || place < 0 || m.answers[place] == proof {
		return
	}
	m.answers[place]++
	m.reached |= 1 << place
	if m.answers[place] == proof {
		m.proved |= 1 << place
	}
	s.answered = l.managers.time
}

// pursueSurvey asks again if that is due, and reports whether the survey is over.
func (e *enclave) pursueSurvey(now clock.Time) (over bool) {
	s := e.tenure.survey
	own := s.entrants[0]
	// The way through a node is twice as long as the way to the manager.
	if s.open() == 0 || own.heard.Sub(s.answered) > lastTries+2*own.lag {
		return true
	}
	if now.Sub(s.asked) >= own.lag/proof {
		e.ask(now)
	}
	return false
}

// noteUnreached records, for each entrant, the nodes that only others reached.
func (s *survey) noteUnreached(enclave string) {
	var reached, proved uint64
	for _, m := range s.entrants {
		reached, proved = reached|m.reached, proved|m.proved
	}
	for _, m := range s.entrants {
		missed := s.nodes(proved &^ m.reached)
		retried := m.unreached != nil && m.unreached.enclave == enclave
		switch {
		case len(missed) > 0 && !m.slow: // a slow manager may only have been late
			m.unreached = &unreached{enclave, missed[:min(len(missed), sampleSize)], s.answered}
		case retried && m.reached == reached:
			m.unreached = nil
		}
	}
}
