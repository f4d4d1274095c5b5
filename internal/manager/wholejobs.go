package manager

import (
	"iter"

	"wattlease/internal/base/clock"
	"wattlease/internal/policy/estimate"
	"wattlease/internal/protocol/wire"
)

// The estimator sees only the enclave's part of a job. This file sends those parts to the root, which answers with the whole jobs.

// jobParts is an enclave's part in that.
type jobParts struct {
	spanning map[uint32]uint64 // the keys of the jobs that have nodes elsewhere too, by their tags
	sent     clock.Time
}

// findSpanningJobs must follow each change of the roster.
func (e *enclave) findSpanningJobs() {
	e.jobParts.spanning = map[uint32]uint64{}
	for i, n := range e.members {
		if n.Job != 0 && !n.JobIsLocal && (i == 0 || n.Job != e.members[i-1].Job) {
			e.jobParts.spanning[n.jobTag()] = n.Job
		}
	}
}

// reportJobParts is called with each full summary, so that the two share a datagram. An overloaded manager reports less often.
func (e *enclave) reportJobParts(now clock.Time) {
	p := &e.jobParts
	if len(p.spanning) == 0 || now.Sub(p.sent) < wire.JobPartGap+e.pace() {
		return
	}
	var parts wire.JobPartList
	for key, part := range e.parts(now) {
		if tag := wire.JobTag(key); p.spanning[tag] == key {
			parts = append(parts, wire.JobPart{
				Job: tag, Nodes: uint32(part.Nodes),
				Want: wire.FractionOf(part.Want), Top: wire.FractionOf(part.Top), Draw: wire.FractionOf(part.Draw), Pinned: wire.FractionOf(part.Pinned),
				Slack: wire.FractionOf(part.Slack), Unseen: wire.FractionOf(part.Unseen), Lag: wire.FractionOf(part.Lag),
			})
		}
	}
	if p.sent = now; len(parts) > 0 {
		e.manager.out.Send(e.manager.root, &wire.JobParts{Tenure: e.tenure, Parts: parts.Largest()})
	}
}

func (e *enclave) receiveWholeJobs(now clock.Time, wholes wire.JobPartList) {
	for _, w := range wholes {
		if key, spans := e.jobParts.spanning[w.Job]; spans {
			whole := estimate.Part{
				Nodes: int(w.Nodes), Want: w.Want.Float(), Top: w.Top.Float(), Draw: w.Draw.Float(), Pinned: w.Pinned.Float(),
				Slack: w.Slack.Float(), Unseen: w.Unseen.Float(), Lag: w.Lag.Float(),
			}
			e.wants.Hear(now, key, whole)
			e.thrift.Hear(now, key, whole)
			e.dirty = true
		}
	}
}

// parts gives one part for each job. Where some of its nodes have budgets of writes, those speak for it.
func (e *enclave) parts(now clock.Time) iter.Seq2[uint64, estimate.Part] {
	return func(yield func(uint64, estimate.Part) bool) {
		for key, part := range e.wants.Parts() {
			if budgeted := e.thrift.Part(now, key); budgeted.Nodes > 0 {
				part = budgeted
			}
			if !yield(key, part) {
				return
			}
		}
	}
}
