package state

import "slices"

// A job that has shrunk out of a hall runs on elsewhere, so its total still grows. This file tells such jobs, which get none of that time here.

// departedJobs returns the sorted ids of the jobs that have run here, and whose lines in a list name no registered node.
// One that has ended has no line. It stays among them while lists have the total of that same run.
func (s *State) departedJobs(list *Request) (ids []string) {
	if s.Format() < Format5 {
		return nil
	}
	find := finder{state: s}
	for _, line := range list.Jobs {
		if s.jobs[line.Name] != nil || s.Bills.CountRuns(line.Name) == 0 {
			continue
		}
		places, _ := find.places(line.Nodes) // it was read before
		if len(places)+find.off == 0 {
			ids = append(ids, line.Name)
		}
	}
	for _, id := range s.Runs.LastList.Departed {
		if s.jobs[id] == nil && list.Notes.Ran[id] != 0 && list.Notes.Began[id] <= s.Runs.LastList.At {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// hasDeparted reports whether a job has gone on elsewhere, and its runs here were over before this list.
func (d *listDater) hasDeparted(id string) bool {
	_, found := slices.BinarySearch(d.departed, id)
	return found && d.ended[id] == nil
}
