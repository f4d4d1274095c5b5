package seating

import (
	"cmp"
	"iter"
	"slices"
	"strings"
)

// Called returns the job of that id, or else the parts of a heterogeneous one, which Slurm calls 50+0, 50+1 and so on,
// or the tasks of an array, which it calls 50_1, 50_2 and so on.
func Called[N any](jobs iter.Seq[*Job[N]], name string) (parts []*Job[N]) {
	for j := range jobs {
		if j.Name == name {
			return []*Job[N]{j}
		}
		if isPartOf(j, name) || isTaskOf(j, name) {
			parts = append(parts, j)
		}
	}
	slices.SortFunc(parts, func(a, b *Job[N]) int { return cmp.Compare(a.Name, b.Name) })
	return parts
}

func isPartOf[N any](j *Job[N], name string) bool {
	whole, _, _ := strings.Cut(j.Name, "+")
	return whole == name
}

func isTaskOf[N any](j *Job[N], name string) bool {
	array, task, _ := strings.Cut(j.Name, "_")
	return array == name && strings.Trim(task, "0123456789") == ""
}

// wholesOf returns the other ids that a job is called by.
func wholesOf[N any](j *Job[N]) (ids []string) {
	if whole, _, found := strings.Cut(j.Name, "+"); found {
		ids = append(ids, whole)
	}
	if array, _, found := strings.Cut(j.Name, "_"); found && isTaskOf(j, array) {
		ids = append(ids, array)
	}
	return ids
}

func (t *Table[N]) joinWhole(j *Job[N]) {
	for _, id := range wholesOf(j) {
		if t.wholes[id] == nil {
			t.wholes[id] = map[string]*Job[N]{}
		}
		t.wholes[id][j.Name] = j
	}
}

func (t *Table[N]) leaveWhole(j *Job[N]) {
	for _, id := range wholesOf(j) {
		if delete(t.wholes[id], j.Name); len(t.wholes[id]) == 0 {
			delete(t.wholes, id)
		}
	}
}

// EachCalled yields what Called returns, in no fixed order, and looks at no other job. Before format 4 an array had no tasks.
func (t *Table[N]) EachCalled(name string, tasks bool) iter.Seq[*Job[N]] {
	return func(yield func(*Job[N]) bool) {
		if j := t.ByName[name]; j != nil {
			yield(j)
			return
		}
		for _, j := range t.wholes[name] {
			if (tasks || isPartOf(j, name)) && !yield(j) {
				return
			}
		}
	}
}
