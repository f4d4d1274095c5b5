package state

import (
	"cmp"
	"hash/fnv"
	"slices"
)

// Ending 19,600 jobs in one entry takes a quarter of a second, and a lowering would wait for that. So from format 6 on, a list
// that ends many jobs first ends them in parts. Each does for its jobs what the list would have done.

// JobWork returns about how much work ending all jobs would be, in nodes.
func (s *State) JobWork() int { return s.seating.Sizes() + lineNodes*len(s.jobs) }

// findOver returns the sorted ids of the jobs that parts may end, if they are many. Anything out of the ordinary stays for the list itself.
func (a *Abridger) findOver(s *State) (over []string) {
	if s.Format() < Format6 || s.Answered(a.list.ID) || s.head.inDoubt {
		return nil
	}
	notes, work := &a.list.Notes, 0
	special := s.deferredNames()
	for _, id := range notes.EndedHeld {
		special[id] = true
	}
	for id, j := range s.jobs {
		if _, listed := a.lastLine[id]; !listed && j.Started <= a.list.AsOf && !special[id] && !a.requeued[id] && notes.Ran[id] == 0 && notes.Began[id] == 0 {
			over, work = append(over, id), work+j.Size()+lineNodes
		}
	}
	if work <= a.step || !a.isOwn(s) {
		return nil
	}
	slices.Sort(over)
	return over
}

// isOwn reports whether the list is surely not refused as another cluster's.
func (a *Abridger) isOwn(s *State) bool {
	const tries = 20
	find := finder{state: s}
	return len(a.list.Jobs) == 0 || a.list.Notes.Elsewhere || slices.ContainsFunc(a.list.Jobs[:min(len(a.list.Jobs), tries)], func(line ListedJob) bool {
		places, _ := find.places(line.Nodes) // NewAbridger has read it
		return len(places)+find.off > 0
	})
}

// endingPart takes the next of the jobs that are over.
func (a *Abridger) endingPart(s *State) *Request {
	part := a.newPart()
	part.Notes.Ended = map[string]int64{}
	for work := 0; len(a.over) > 0 && work < a.step; a.over = a.over[1:] {
		if j := s.jobs[a.over[0]]; j != nil && j.Started <= part.AsOf {
			part.Notes.Abridged.Over, work = append(part.Notes.Abridged.Over, j.Name), work+j.Size()+lineNodes
			if ended, dated := a.list.Notes.Ended[j.Name]; dated {
				part.Notes.Ended[j.Name] = ended
				delete(a.list.Notes.Ended, j.Name)
			}
		}
	}
	return part
}

// endInPart ends the jobs of such a part, unless a notice has started them since.
func (s *State) endInPart(r *Request) {
	var ended []*Job
	for _, id := range r.Notes.Abridged.Over {
		if j := s.jobs[id]; j != nil && j.Started <= r.AsOf {
			ended = append(ended, j)
			s.endJob(id)
		}
	}
	if len(ended) == 0 {
		return
	}
	if s.isOvertaken(r, r.AsOf) {
		s.Runs.RelistedBy = 0
	} else {
		s.Runs.RelistedBy = s.markOf(r)
	}
	s.Runs.Relisted, s.jobChanges.Unlisted, s.jobChanges.Ends = s.Revision, true, r.Notes.Ended
	s.dateList(s.listOf(r, ended))
}

// isOvertaken reports whether another list has ended jobs since this one was made. This one might start them again.
func (s *State) isOvertaken(list *Request, asOf uint64) bool {
	return s.Runs.Relisted > asOf && s.Runs.RelistedBy != s.markOf(list) && s.Runs.RelistedBy != max(list.At, 1)
}

// markOf tells a list and its parts from others. A repeat has another date, so from format 7 on it goes by the list's ID if there is one.
func (s *State) markOf(list *Request) int64 {
	id := cmp.Or(list.Notes.Abridged.Of, list.ID)
	if id == "" || s.Format() < Format7 {
		return max(list.At, 1)
	}
	sum := fnv.New64a()
	_, _ = sum.Write([]byte(id)) // a hash takes any bytes
	return int64(sum.Sum64() | 1)
}
