package manager

import (
	"slices"

	"wattlease/internal/allocate"
	"wattlease/internal/clock"
)

// jobs groups the nodes of all of a manager's enclaves by their announced jobs.
type jobs struct {
	byKey    map[uint64]*job
	swinging []*job // those with a sample since the last look that may begin a swing
	looked   clock.Time
}

type job struct {
	members   []*member
	estimates []*allocate.Estimate // theirs
	swinging  bool
}

func (js *jobs) join(n *member) {
	if n.Job == 0 {
		return
	}
	if n.job = js.byKey[n.Job]; n.job == nil {
		n.job = &job{}
		js.byKey[n.Job] = n.job
	}
	n.place = len(n.job.members)
	n.job.members, n.job.estimates = append(n.job.members, n), append(n.job.estimates, &n.estimate)
}

func (js *jobs) leave(n *member) {
	j := n.job
	if j == nil {
		return
	}
	last := len(j.members) - 1
	j.members[last].place = n.place
	j.members[n.place], j.estimates[n.place] = j.members[last], j.estimates[last]
	j.members, j.estimates, n.job = slices.Delete(j.members, last, last+1), slices.Delete(j.estimates, last, last+1), nil
	if last == 0 {
		delete(js.byKey, n.Job)
	}
}

func (js *jobs) suspect(j *job) {
	if j != nil && !j.swinging {
		j.swinging, js.swinging = true, append(js.swinging, j)
	}
}

// follow revises the wants of the jobs that swing, and returns when to call it again.
func (js *jobs) follow(now clock.Time, r allocate.Range) clock.Time {
	if len(js.swinging) == 0 {
		return clock.Never
	}
	if next := js.looked.Add(coalesce); now < next {
		return next
	}
	for _, j := range js.swinging {
		if j.swinging = false; allocate.FollowSwing(now, j.estimates, r) {
			for _, n := range j.members {
				n.enclave.dirty = true
			}
		}
	}
	js.swinging, js.looked = js.swinging[:0], now
	return clock.Never
}
