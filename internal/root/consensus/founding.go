package consensus

import "slices"

// noteFounder takes a peer's latest report.
func (r *Replica) noteFounder(p *peer) {
	if r.lineage == 0 && r.config.Create != 0 && p.report.Create == r.config.Create {
		r.founders |= setOf([]int{p.id})
	}
}

// Founded reports whether this run has found every other replica empty, and ready to create the same
// cluster. No cluster is created before that holds for all of them. So if it does not hold, any cluster
// that this run has joined is an earlier one.
func (r *Replica) Founded() bool { return r.founders.size() == len(r.peers) }

// Preceded reports whether another replica holds a cluster that this run has had no part in creating.
func (r *Replica) Preceded() bool {
	return !r.Founded() && slices.ContainsFunc(r.peers, func(p *peer) bool { return p.lineage != 0 })
}
