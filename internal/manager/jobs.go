package manager

import (
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/policy/allocate"
)

// together is how long after one unannounced node another's draw may fall for the
// two to be taken as one job.
var together = datasheet.Ideal.Sample * 6 / 5

// jobs groups the nodes of all of a manager's enclaves by their jobs: as announced,
// or else as guessed from whose draw last fell together.
type jobs struct {
	byKey    map[uint64]*job
	swinging []*job // those with a sample since the last look that may begin a swing
	looked   clock.Time
	guess    *job // the newest
	guessed  clock.Time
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
	if js.byKey[n.Job] == nil {
		js.byKey[n.Job] = &job{}
	}
	js.byKey[n.Job].add(n)
}

func (j *job) add(n *member) {
	n.job, n.place = j, len(j.members)
	j.members, j.estimates = append(j.members, n), append(j.estimates, &n.estimate)
}

// regroup takes in that the draw of a node with no announced job has fallen.
func (js *jobs) regroup(now clock.Time, n *member, idle bool) {
	if js.leave(n); idle {
		return
	}
	if js.guess == nil || now.Sub(js.guessed) > together {
		js.guess, js.guessed = &job{}, now
	}
	js.guess.add(n)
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
func (js *jobs) follow(now clock.Time) clock.Time {
	if len(js.swinging) == 0 {
		return clock.Never
	}
	if next := js.looked.Add(coalesce); now < next {
		return next
	}
	for _, j := range js.swinging {
		if j.swinging = false; len(j.members) > 0 && allocate.FollowSwing(now, j.estimates, j.members[0].limits()) {
			for _, n := range j.members {
				n.enclave.dirty = true
			}
		}
	}
	js.swinging, js.looked = js.swinging[:0], now
	return clock.Never
}
