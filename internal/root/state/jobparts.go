package state

import (
	"cmp"
	"iter"
	"slices"
	"strings"
)

// JobsCalled returns the job of that id, or else the parts of a heterogeneous one, which Slurm calls 50+0, 50+1 and so on,
// or the tasks of an array, which it calls 50_1, 50_2 and so on.
func JobsCalled(jobs iter.Seq[*Job], name string) (parts []*Job) {
	for j := range jobs {
		if j.Name == name {
			return []*Job{j}
		}
		if isPartOf(j, name) || isTaskOf(j, name) {
			parts = append(parts, j)
		}
	}
	slices.SortFunc(parts, func(a, b *Job) int { return cmp.Compare(a.Name, b.Name) })
	return parts
}

func isPartOf(j *Job, name string) bool {
	whole, _, _ := strings.Cut(j.Name, "+")
	return whole == name
}

func isTaskOf(j *Job, name string) bool {
	array, task, _ := strings.Cut(j.Name, "_")
	return array == name && strings.Trim(task, "0123456789") == ""
}

// wholesOf returns the other ids that a job is called by.
func wholesOf(j *Job) (ids []string) {
	if whole, _, found := strings.Cut(j.Name, "+"); found {
		ids = append(ids, whole)
	}
	if array, _, found := strings.Cut(j.Name, "_"); found && isTaskOf(j, array) {
		ids = append(ids, array)
	}
	return ids
}

func (s *State) joinWhole(j *Job) {
	for _, id := range wholesOf(j) {
		if s.wholes[id] == nil {
			s.wholes[id] = map[string]*Job{}
		}
		s.wholes[id][j.Name] = j
	}
}

func (s *State) leaveWhole(j *Job) {
	for _, id := range wholesOf(j) {
		if delete(s.wholes[id], j.Name); len(s.wholes[id]) == 0 {
			delete(s.wholes, id)
		}
	}
}

// eachJobCalled yields what JobsCalled returns, in no fixed order, and looks at no other job.
func (s *State) eachJobCalled(name string) iter.Seq[*Job] {
	return func(yield func(*Job) bool) {
		if j := s.jobs[name]; j != nil {
			yield(j)
			return
		}
		for _, j := range s.wholes[name] {
			if (s.Format() >= Format4 || isPartOf(j, name)) && !yield(j) {
				return
			}
		}
	}
}

func (s *State) jobsCalled(name string) []*Job { return JobsCalled(s.eachJobCalled(name), name) }
