package manager

import (
	"iter"
	"slices"
	"time"

	"wattlease/internal/base/cache"
	"wattlease/internal/base/clock"
	"wattlease/internal/base/ranges"
	"wattlease/internal/protocol/wire"
)

const (
	// stragglerWait is for how long a question waits for the rest of its nodes, once one has answered. The leader then asks for those again.
	stragglerWait = 1200 * time.Millisecond

	// questionLife is for how long a question is kept after the leader last asked it.
	questionLife = 10 * time.Second

	// questionsPerNode bounds those that wait for one node. It may have a job on each of 512 cores. The leader repeats any others.
	questionsPerNode = 1024

	// maxPartHolds is how many circuits one answer names.
	maxPartHolds = 8
)

// questions are those that the leader has lately asked about an enclave's nodes. A manager
// only adds up what agents say, so its successor can be asked the same and gives the same answers.
type questions struct {
	list  []*question // the oldest first
	owed  []*question // those of them that await an answer
	byKey map[questionKey]*question
	swept clock.Time // when those that are no longer asked were last forgotten

	byNumber map[uint32]*member // nil after a change of the members
}

type questionKey struct {
	run   uint64
	span  wire.Span
	first uint32 // node
}

type question struct {
	wire.Question
	began, asked clock.Time // when it first came, and last

	answer   wire.Answer // so far, but for its nodes
	answered []uint32
	heard    clock.Time // when the first node answered
	closed   bool       // it takes no more tallies
	owed     bool       // the leader has asked since the answer was last sent
}

func keyOf(q *wire.Question) questionKey { return questionKey{q.Run, q.Span, q.Nodes[0]} }

func (m *Manager) receiveQuestions(now clock.Time, msg *wire.Questions) {
	i := slices.IndexFunc(m.enclaves, func(e *enclave) bool { return e.tenure.Enclave == msg.Enclave })
	if i < 0 || msg.Session != m.config.Session {
		return
	}
	for _, asked := range msg.List {
		if wire.IsAskable(asked.Nodes) {
			m.enclaves[i].ask(now, asked)
		}
	}
}

func (e *enclave) ask(now clock.Time, asked wire.Question) {
	q := e.questions.find(now, asked)
	if !q.owed {
		e.questions.owed = append(e.questions.owed, q)
	}
	q.asked, q.owed = now, true
	if len(q.answered) > 0 {
		return
	}
	for n := range e.membersAmong(asked.Nodes) { // each time, since some may have joined
		t := &n.tallies
		t.questions = slices.DeleteFunc(t.questions, (*question).isClosed)
		if len(t.questions) < questionsPerNode && !slices.Contains(t.questions, q) {
			t.questions = cache.Append(t.questionsRoom[:], t.questions, q)
		}
	}
	if now.Sub(q.began) >= stragglerWait {
		e.answerForSilent(now, q)
	}
}

// find returns the question that has been asked before, or else a new one.
func (all *questions) find(now clock.Time, asked wire.Question) *question {
	key := keyOf(&asked)
	if q := all.byKey[key]; q != nil && slices.Equal(q.Nodes, asked.Nodes) {
		return q
	} else if q != nil {
		q.closed, q.owed = true, false
	}
	if all.byKey == nil {
		all.byKey = map[questionKey]*question{}
	}
	q := &question{Question: asked, began: now, answer: wire.Answer{Run: asked.Run, Tally: wire.Tally{Span: asked.Span}}}
	all.list, all.byKey[key] = append(all.list, q), q
	return q
}

func (q *question) isClosed() bool { return q.closed }

func (e *enclave) membersAmong(numbers ranges.Set) iter.Seq[*member] {
	all := &e.questions
	if all.byNumber == nil {
		all.byNumber = make(map[uint32]*member, len(e.members))
		for _, n := range e.members {
			all.byNumber[n.Number] = n
		}
	}
	return func(yield func(*member) bool) {
		for number := range numbers.All {
			if n := all.byNumber[number]; n != nil && !yield(n) {
				return
			}
		}
	}
}

func (q *question) hear(now clock.Time, n *member, tally *wire.Tally) {
	if q.closed {
		return
	}
	if len(q.answered) == 0 {
		q.heard = now
	}
	q.answered = append(q.answered, n.Number)
	q.answer.Join(tally)
	n.tallies.atMaximum.addTo(&q.answer, tally.Millis)
	held, part := tally.Throttled[wire.ByCircuit], n.tallies.binder
	if held == 0 || part == wire.Whole {
		return
	}
	if i := slices.IndexFunc(q.answer.Parts, func(h wire.PartHold) bool { return h.Part == part }); i >= 0 {
		q.answer.Parts[i].Millis += held
	} else if len(q.answer.Parts) < maxPartHolds {
		q.answer.Parts = append(q.answer.Parts, wire.PartHold{Part: part, Millis: held})
	}
}

// answerForSilent answers from the last counters of nodes that have fallen silent, since they may never return. Such an answer
// ends where those counters do, so it is for the nodes whose counters end together. The leader then asks about the rest.
func (e *enclave) answerForSilent(now clock.Time, q *question) {
	for n := range e.membersAmong(q.Nodes) {
		agents := n.tallies.agents
		if len(agents) == 0 || n.heardLately(now) {
			continue
		}
		counts, from, until := agents[len(agents)-1].within(q.Span)
		if from != q.From || until == from || len(q.answered) > 0 && until != q.answer.Until {
			continue
		}
		q.answer.Until = until
		q.hear(now, n, &wire.Tally{Counts: counts})
	}
	q.closed = len(q.answered) > 0
}

// forgetOld drops the questions that are no longer asked.
func (all *questions) forgetOld(now clock.Time) {
	if now.Sub(all.swept) < questionLife/10 {
		return
	}
	all.swept = now
	all.list = slices.DeleteFunc(all.list, func(q *question) bool {
		if now.Sub(q.asked) < questionLife {
			return false
		}
		if q.closed, q.owed = true, false; all.byKey[keyOf(&q.Question)] == q {
			delete(all.byKey, keyOf(&q.Question))
		}
		return true
	})
}

// answerQuestions sends the answers that are ready.
func (e *enclave) answerQuestions(now clock.Time) {
	all, m := &e.questions, e.manager
	var answers []wire.Answer
	all.forgetOld(now)
	all.owed = slices.DeleteFunc(all.owed, func(q *question) bool {
		ready := len(q.answered) > 0 && (q.closed || len(q.answered) == q.Nodes.Size() || now.Sub(q.heard) >= stragglerWait)
		if q.owed && ready {
			q.closed, q.owed, q.answer.Nodes = true, false, ranges.Of(q.answered...)
			answers = append(answers, q.answer)
		}
		return !q.owed
	})
	if len(answers) == 0 {
		return
	}
	for _, page := range wire.Pages(answers) {
		m.out.Send(m.root, &wire.Answers{Session: m.config.Session, Enclave: e.tenure.Enclave, List: page})
	}
}
