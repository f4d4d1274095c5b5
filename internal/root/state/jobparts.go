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
