package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

const (
	// sampleSize is how many unserved nodes a survey pings, and how many others. More would
	// weigh the managers more exactly, and send more just when the cluster is in trouble.
	sampleSize = 6
	// A manager misses a node only if another has had proofAnswers from it meanwhile. With fewer,
	// a node that loses most of its datagrams, or is back from a cut, would often move its enclave.
	proofAnswers = 10
	// A survey ends when the enclave's manager has had lastTries, beyond its lag, since the last answer
	// that counted. A longer wait is fairer to a lossy link, and delays every move.
	lastTries = 100 * time.Millisecond
	// A survey that measures loss pings each node lossRounds times. It takes a manager for lossy if that gets at most lossyAnswers
	// from a node that gives another at least soundAnswers. A node's own bad link seldom makes such a difference.
	lossRounds, soundAnswers, lossyAnswers = 30, 28, 20
)

// survey has an enclave's manager and a few rivals ping the same nodes, until all reach
// them, a difference is proved, or the answers stop.
type survey struct {
	number   uint64
	sample   []sampled  // at most 64, so that a set of them is one uint64
	entrants []*entrant // the enclave's own manager first
	asked    clock.Time
	answered clock.Time // when the last answer that counted came, on the managers' clock

	// measuresLoss has it go on for lossRounds, even once all have reached the whole sample. So many pings are not padded.
	measuresLoss bool
	rounds       int // of pings so far
}

type sampled struct {
	wire.Target
	weight int // how many nodes it stands for
}

// entrant is a manager that takes part in a survey.
type entrant struct {
	*manager
	answers         [64]uint8 // from each node of the sample, up to enough
	reached, proved uint64    // a bit for each that has answered once, and proofAnswers times
}

// unreached are some nodes that one manager missed and another reached.
type unreached struct {
	enclave string
	nodes   []sampled
	checked clock.Time
	lossy   bool // it may have reached them now and then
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

func (p *Placer) beginSurvey(e *Enclave, from *manager, rivals []*manager) {
	if len(rivals) == 0 {
		return
	}
	p.surveys++
	s := &survey{number: p.surveys, answered: p.Managers.Time}
	s.measuresLoss = e.status.Lossy && e.surveyBackoff.rounds%2 == 0 // the other rounds look for long datagrams being lost
	unserved := e.unserved()
	names := e.unservedNodes()
	s.addSample(e, len(names), func(i int) string { return names[i] }, unserved)
	for _, m := range slices.Insert(slices.Clone(rivals), 0, from) {
		s.entrants = append(s.entrants, &entrant{manager: m})
		if m.unreached == nil || m.unreached.enclave != e.status.Name {
			continue
		}
		s.measuresLoss = s.measuresLoss || m.unreached.lossy
		for _, missed := range m.unreached.nodes {
			s.add(e, missed.Node, missed.weight)
		}
	}
	s.addSample(e, e.status.Members, e.source.MemberName, e.status.Members-unserved)
	e.tenure.survey = s
}

// addSample adds some of a list of nodes, evenly spaced and not the same each time, to stand for that many.
func (s *survey) addSample(e *Enclave, length int, name func(i int) string, standFor int) {
	count := min(length, sampleSize)
	for i := range count {
		s.add(e, name((i*length/count+int(s.number))%length), max(standFor/count, 1))
	}
}

func (s *survey) add(e *Enclave, node string, weight int) {
	if target, _ := e.source.Target(node); target.Addr.IsValid() && s.place(node) < 0 {
		s.sample = append(s.sample, sampled{target, weight})
	}
}

// place returns a node's place in the sample, or -1.
func (s *survey) place(node string) int {
	return slices.IndexFunc(s.sample, func(n sampled) bool { return n.Node == node })
}

// undecided returns the nodes that some entrant has yet to reach.
func (s *survey) undecided() (bits uint64) {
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

// weigh returns how many of the enclave's nodes some of the sample stand for.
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

// ask has each entrant ping the undecided nodes, unless it has proved that it reaches them.
// It spreads the pings that a proof needs over the manager's own lag, and any further ones over a whole round trip.
func (s *survey) ask(now clock.Time, out wire.Outbox) {
	spread := s.entrants[0].lag
	if s.rounds < proofAnswers {
		spread = s.ownLag()
	}
	for _, m := range s.entrants { // one that is short of CPU would find all rounds waiting, and spend its next turn on them
		spread = max(spread, m.hello.Pace)
	}
	if now.Sub(s.asked) < spread/proofAnswers {
		return
	}
	s.asked, s.rounds = now, s.rounds+1
	for _, m := range s.entrants {
		var targets []wire.Target
		for _, n := range s.nodes(s.toPing(m)) {
			targets = append(targets, n.Target)
		}
		for _, page := range wire.Pages(targets) {
			if len(page) > 0 {
				out.Send(m.addr, &wire.Survey{Session: m.Session, Number: s.number, Targets: page, Padded: !s.measuresLoss})
			}
		}
	}
}

// toPing returns the nodes that an entrant pings in this round.
func (s *survey) toPing(m *entrant) uint64 {
	switch {
	case !s.measuresLoss:
		return s.undecided() &^ m.proved
	case s.rounds <= lossRounds:
		return math.MaxUint64
	}
	return 0
}

// enough returns how many of a node's answers to one entrant count.
func (s *survey) enough() uint8 {
	if s.measuresLoss {
		return lossRounds
	}
	return proofAnswers
}

// HearReached takes in a node's answer to a survey, which the caller has found to be under its valid key.
func (p *Placer) HearReached(r *wire.Reached) {
	i := slices.IndexFunc(p.Enclaves, func(e *Enclave) bool { return e.tenure.survey != nil && e.tenure.survey.number == r.Survey })
	if i < 0 {
		return
	}
	s := p.Enclaves[i].tenure.survey
	m, place := s.entrant(r.Session), s.place(r.Node)
	if m == nil || place < 0 || m.answers[place] == s.enough() {
		return
	}
	m.answers[place]++
	m.reached |= 1 << place
	if m.answers[place] == proofAnswers {
		m.proved |= 1 << place
	}
	s.answered = p.Managers.Time
}

// ownLag returns by how much the enclave's manager lags behind the quickest entrant. The
// rest of its lag, such as the distance of the roots, delays all entrants' answers alike.
func (s *survey) ownLag() time.Duration {
	quickest := slices.MinFunc(s.entrants, func(a, b *entrant) int { return cmp.Compare(a.lag, b.lag) })
	return s.entrants[0].lag - quickest.lag
}

// over reports whether all reach the whole sample, or the answers have stopped.
func (s *survey) over() bool {
	own := s.entrants[0]
	// The way through a node is twice as long as the way to the manager.
	wait := lastTries + 2*own.lag
	if slices.ContainsFunc(s.entrants, func(m *entrant) bool { return m.reached != 0 }) {
		wait = lastTries + 2*s.ownLag() // an answer has already come the rest of the way
	}
	stopped := own.heard.Sub(s.answered) > wait+own.hello.Pace
	return stopped || s.undecided() == 0 && !s.measuresLoss
}

// discountLosses has a node count as missed by a manager that lost much of what a rival did not.
func (s *survey) discountLosses() {
	for place := range s.sample {
		soundFor := func(m *entrant) bool { return m.answers[place] >= soundAnswers }
		if !slices.ContainsFunc(s.entrants, soundFor) {
			continue
		}
		for _, m := range s.entrants {
			if m.answers[place] <= lossyAnswers {
				m.reached, m.proved = m.reached&^(1<<place), m.proved&^(1<<place)
			}
		}
	}
}

// noteUnreached records, for each entrant, the nodes that only others reached.
func (s *survey) noteUnreached(ms *Managers, enclave string) {
	var reached, proved uint64
	for _, m := range s.entrants {
		reached, proved = reached|m.reached, proved|m.proved
	}
	for _, m := range s.entrants {
		missed := s.nodes(proved &^ m.reached)
		retried := m.unreached != nil && m.unreached.enclave == enclave
		switch {
		case len(missed) > 0 && !m.slow && !ms.strainedLikeAll(m.manager): // such a manager may only have been late
			m.unreached = &unreached{enclave, missed[:min(len(missed), sampleSize)], s.answered, s.measuresLoss}
		case retried && m.reached == reached:
			m.unreached = nil
		}
	}
}
