package sim

import (
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
	"wattlease/internal/verify/player"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// clientPoll is how often a client looks whether what it waits for has happened.
const clientPoll = time.Millisecond

// once calls f as soon as ready says so.
func (p *playback) once(ready func() bool, f func()) {
	if ready() {
		f()
	} else {
		p.after(clientPoll, func() { p.once(ready, f) })
	}
}

func (p *playedCluster) scheduleNotices() {
	listed, sent := p.log.state.Revision, map[*player.Notice]*request{}
	isOver := func(n *player.Notice) bool {
		if n == nil || p.now >= p.zero.Add(n.Until) {
			return true
		}
		return sent[n] != nil && sent[n].answered
	}
	send := func(n *player.Notice) {
		if isOver(n) {
			return
		}
		q := p.ask(p.notice(n, listed))
		sent[n] = q
		p.once(func() bool { return isOver(n) }, func() {
			q.dropped = true
			if q.result.Refusal != nil {
				p.fail("expect", "a job notice of %v was refused: %s", n.Due, q.result.Refusal.Message)
			}
		})
	}
	for _, n := range player.Notices(p.own, false) {
		p.after(n.Due, func() { p.once(func() bool { return isOver(n.After) }, func() { send(n) }) })
	}
}

// notice returns a notice's request. The list of time zero was made at revision listed.
func (p *playedCluster) notice(n *player.Notice, listed uint64) state.Request {
	m, job := &p.own.Machine, n.Jobs[0]
	switch n.Kind {
	case player.Started:
		return state.Request{Kind: state.StartJob, Name: job.ID, Nodes: m.Hostlist(job.Nodes), Priority: job.Priority, Ranges: rangesOf(job)}
	case player.Ended:
		return state.Request{Kind: state.EndJob, Name: job.ID}
	}
	list := state.Request{Kind: state.ReconcileJobs, AsOf: listed, Ranges: rangesOf(n.Jobs...)}
	for _, job := range n.Jobs {
		list.Jobs = append(list.Jobs, state.ListedJob{Name: job.ID, Nodes: m.Hostlist(job.Nodes), Priority: job.Priority})
	}
	return list
}

func rangesOf(jobs ...*scenario.Job) map[string]power.JobRange {
	var r state.Request
	for _, job := range jobs {
		r.AddRange(job.ID, job.Range)
	}
	return r.Ranges
}

// request plays one operator: it sends a change, and follows it until it is done.
func (p *playback) request(e *scenario.Event) {
	m, line := &p.scenario.Machine, len(p.record.Requests)
	cluster, kind := p.clusters[m.ClusterFor(e.Do, e.Nodes, e.Circuit)], state.Kind(e.Do)
	if m.IsHall(e.Circuit) {
		kind = state.SetCap
	}
	q := cluster.ask(state.Request{Kind: kind, Name: e.Circuit, Watts: e.Cap + e.Floor + e.Limit, Nodes: m.Hostlist(e.Nodes), To: e.To})
	p.record.Requests = append(p.record.Requests, record.NewRequest(m, e, p.now.Microseconds()))
	givenUp := p.now.Add(min(player.Patience, p.scenario.Duration-e.At))
	p.once(func() bool { return q.answered || p.now >= givenUp }, func() {
		q.dropped = true
		answer := answerTo(q)
		answer.Record(&p.record.Requests[line])
		if answer.Outcome == scenario.OK {
			done := func() bool { return cluster.isDone(e.Do, answer.Revision) }
			p.once(done, func() { p.record.Requests[line].DoneUS = new(p.now.Microseconds()) })
		}
	})
}

// isDone reports whether a change is enforced or, for a cap or a limit, the one that replaced it.
func (p *playedCluster) isDone(do scenario.Action, revision uint64) bool {
	outcome := p.log.state.Outcome(revision)
	for player.Replaceable(do) && outcome.ReplacedBy != 0 && !outcome.Lost {
		outcome = p.log.state.Outcome(outcome.ReplacedBy)
	}
	return outcome.Enforced
}

func answerTo(q *request) player.Answer {
	switch at := q.answeredAt.Microseconds(); {
	case !q.answered:
		return player.Answer{Outcome: scenario.Unknown}
	case q.result.Refusal != nil:
		return player.Answer{Outcome: scenario.Refused, AtUS: at, Error: q.result.Refusal.Message}
	default:
		return player.Answer{Outcome: scenario.OK, AtUS: at, Revision: q.result.Revision}
	}
}
