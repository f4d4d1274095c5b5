package manager

import (
	"cmp"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/estimate"
	"wattlease/internal/protocol/wire"
)

// job is the nodes of one job in an enclave, or all those with none.
type job struct {
	estimate.Job
	members []*member
}

// outlook is what a manager knows of one node's want.
type outlook struct {
	job        *job
	sensed     bool        // its last report had a reading
	asks       power.Watts // as in that report
	jobStarted clock.Time
	jobChanged bool // since the last forecast
	estimate   estimate.Node
}

// groupByJob keeps what is known of the jobs that still have members.
func (e *enclave) groupByJob() {
	known := e.jobs
	e.jobs = map[uint64]*job{}
	for _, n := range e.members {
		first := e.jobs[n.Job] == nil
		if first {
			e.jobs[n.Job] = cmp.Or(known[n.Job], new(job))
			e.jobs[n.Job].members = e.jobs[n.Job].members[:0]
		}
		n.job = e.jobs[n.Job]
		n.job.members = append(n.job.members, n)
		n.job.Join(&n.estimate, first, &e.learned)
	}
	for _, n := range e.members {
		if n.jobChanged {
			n.estimate.SetJob(n.jobStarted, n.Job != 0)
			n.jobChanged = false
		}
	}
}

// observe reports whether a report may change what the node wants.
func (n *member) observe(now clock.Time, r *wire.Report) bool {
	old := n.want()
	n.sensed, n.asks = r.Sensed != wire.Sensed{}, r.Want
	return n.sensed && n.estimate.Hear(now, r, n.Range, n.Timing) || n.want() != old
}

// forecast renews the wants of the nodes that have news or are about to turn, and then those of the jobs that they stir.
func (e *enclave) forecast(now clock.Time) {
	for _, n := range e.awake {
		if n.sensed && n.estimate.Due <= now {
			e.manager.estimator.Update(now, n.Node, &n.estimate)
		}
	}
	for _, n := range e.awake {
		if !n.estimate.Stirs(now) {
			continue
		}
		for _, peer := range n.job.members {
			if peer.sensed {
				e.manager.estimator.Update(now, peer.Node, &peer.estimate)
				peer.list()
			}
		}
	}
}

func (n *member) want() power.Watts {
	if n.sensed {
		return n.estimate.Want
	}
	return n.asks
}
