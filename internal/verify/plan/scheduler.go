package plan

import (
	"cmp"
	"slices"
	"sort"
)

// backfillDepth is how many waiting jobs are tried behind the first. Slurm bounds that too, and without
// a bound a queue that keeps growing would make a replay's time grow with its square.
const backfillDepth = 100

// scheduler starts jobs in the order in which the log did, which keeps the site's own policy. A job may pass
// those before it if that should not delay the first of them, which is known as EASY backfilling.
type scheduler struct {
	free    int       // nodes
	waiting []request // by rank
	running []*job    // by when they are due
}

// request is a job that waits.
type request struct {
	rank, nodes int32 // rank is its place in the log
	length      float64
}

// insertBy keeps a list in the order of a key.
func insertBy[T any, K cmp.Ordered](list []T, item T, key func(T) K) []T {
	return slices.Insert(list, sort.Search(len(list), func(i int) bool { return key(list[i]) > key(item) }), item)
}

func (s *scheduler) enqueue(w request) {
	s.waiting = insertBy(s.waiting, w, func(w request) int32 { return w.rank })
}

func (s *scheduler) release(j *job) {
	i := slices.Index(s.running, j)
	s.running, s.free = slices.Delete(s.running, i, i+1), s.free+j.nodes
}

// schedule calls start for each job that may start now.
func (s *scheduler) schedule(now float64, start func(request) *job) {
	take := func(i int) {
		j := start(s.waiting[i])
		copy(s.waiting[1:], s.waiting[:i]) // moves the few before it, and not the many behind
		s.waiting, s.free, s.running = s.waiting[1:], s.free-j.nodes, insertBy(s.running, j, func(j *job) float64 { return j.due })
	}
	for len(s.waiting) > 0 && int(s.waiting[0].nodes) <= s.free {
		take(0)
	}
	if len(s.waiting) < 2 || s.free == 0 {
		return
	}
	reserved, spare := s.reserveFor(s.waiting[0])
	for i := 1; i < min(len(s.waiting), 1+backfillDepth); i++ {
		nodes, endsInTime := int(s.waiting[i].nodes), now+s.waiting[i].length <= reserved
		if nodes > s.free || nodes > spare && !endsInTime {
			continue
		}
		if !endsInTime {
			spare -= nodes
		}
		take(i)
		i--
	}
}

// reserveFor returns when enough nodes are due to be free for a job, and how many more than it needs.
func (s *scheduler) reserveFor(w request) (at float64, spare int) {
	spare = s.free - int(w.nodes)
	for i := 0; spare < 0; i++ {
		at, spare = s.running[i].due, spare+s.running[i].nodes
	}
	return at, spare
}
