package consensus

import "slices"

// noteFounder takes a peer's latest report.
func (r *Replica) noteFounder(p *peer) {
	if r.lineage == 0 && r.config.Create != 0 && p.report.Create == r.config.Create {
		r.creators |= setOf([]int{p.id})
	}
}

// Founded reports whether this run has found every other replica empty, and ready to create the same
// cluster. No cluster is created before that holds for all of them. So if it does not hold, any cluster
// that this run has joined is an earlier one.
func (r *Replica) Founded() bool { return r.founders&^r.creators == 1<<r.config.ID }

// Preceded reports whether another replica holds a cluster that this run has had no part in creating.
func (r *Replica) Preceded() bool {
	return !r.Founded() && slices.ContainsFunc(r.everyone, func(p *peer) bool { return p.lineage != 0 })
}
