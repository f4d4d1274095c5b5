package manager

import (
	"cmp"
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/policy/estimate"
	"wattlease/internal/protocol/wire"
)

// unannouncedPeers stands for the size of a job that the manager has not been told of.
const unannouncedPeers = 16

// habits is what a manager has learned of an enclave's jobs.
type habits struct {
	jobs            map[uint64]*job
	swinging        []*job // those that have had a dip
	gaps, firstDips estimate.Patience
}

// job is one job's nodes in an enclave.
type job struct {
	estimate.Job
	members []*member
}

// outlook is what a manager knows of one node's want.
type outlook struct {
	belief        wire.Belief // as its agent last reported
	job           *job        // nil if it has none
	place         estimate.Place
	jobStarted    clock.Time
	gap, firstDip estimate.Fall
}

// groupByJob keeps what is known of the jobs that still have members.
func (e *enclave) groupByJob() {
	known := e.jobs
	for _, j := range known {
		j.members = j.members[:0]
	}
	e.jobs = map[uint64]*job{}
	for _, n := range e.members {
		if n.Job != 0 && e.jobs[n.Job] == nil {
			e.jobs[n.Job] = cmp.Or(known[n.Job], new(job))
		}
		n.job = e.jobs[n.Job]
		if n.job != nil {
			n.place.Rank = len(n.job.members)
			n.job.members = append(n.job.members, n)
			n.job.Nodes = len(n.job.members)
		}
	}
	e.swinging = slices.DeleteFunc(e.swinging, func(j *job) bool { return len(j.members) == 0 })
}

// followJobs has this pass look at all the nodes of the jobs that have turned, or are about to.
func (e *enclave) followJobs(now clock.Time) {
	for _, j := range e.swinging {
		changed, next := j.Advance(now)
		e.due = min(e.due, next)
		if changed {
			for _, n := range j.members {
				n.list()
			}
		}
	}
}

// leaveJob must be called before the node's job changes.
func (n *member) leaveJob(now clock.Time) {
	// Between jobs that are shorter than the wait, the watts would sit idle most of the time.
	if n.Job != 0 && now.Sub(n.jobStarted) > estimate.Wait(n.Timing) {
		n.gap = n.fallFrom(now, n.want())
	}
	n.trough.beginJob(now)
	n.jobStarted, n.place, n.firstDip = now, estimate.Place{}, estimate.Fall{}
}

// observe reports whether a report changed what the node wants.
func (n *member) observe(now clock.Time, r *wire.Report) bool {
	old := n.believed()
	n.belief = r.Belief
	belief := n.believed()
	if belief == old {
		return false
	}
	if belief.FirstDip && !old.Dip {
		n.firstDip = n.fallFrom(now, old.Want)
	}
	if n.job != nil {
		n.job.Hear(now, &n.place, old, belief, n.Timing)
		if belief.Dip && !slices.Contains(n.enclave.swinging, n.job) {
			n.enclave.swinging = append(n.enclave.swinging, n.job)
		}
	}
	n.wake()
	return true
}

func (n *member) fallFrom(now clock.Time, want power.Watts) estimate.Fall {
	peers := unannouncedPeers
	if n.job != nil {
		peers = n.job.Nodes
	}
	return estimate.NewFall(now, min(want, n.Floor+n.lease.Offer()), peers, n.Range, n.Timing)
}

// believed returns the agent's belief, or what it will be once it has heard of the node's job.
func (n *member) believed() wire.Belief {
	if n.belief.Job != n.jobTag() {
		return estimate.Assume(n.belief, n.jobTag(), n.Range)
	}
	return n.belief
}

func (n *member) want() power.Watts { return n.believed().Want }

// jobTag returns the short form of the job's key that grants carry.
func (n *member) jobTag() uint32 { return wire.JobTag(n.Job) }

// need returns the node's part in the sharing: its agent's belief, corrected by what its
// neighbours have shown.
func (n *member) need(now clock.Time, most power.Watts) allocate.Need {
	belief := n.believed()
	want := belief.Want
	if n.job != nil {
		want = n.job.Want(now, n.place, belief)
	}
	want = n.enclave.gaps.Want(now, &n.gap, want, n.Job != 0)
	want = n.enclave.firstDips.Want(now, &n.firstDip, want, !belief.Dip)
	return allocate.Need{
		Priority: n.Priority, Span: max(n.Range.Span(), 1), Want: want - n.Floor, Peak: belief.Peak - n.Floor, Most: most,
	}
}
