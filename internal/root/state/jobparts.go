package state

import (
	"cmp"
	"iter"
	"slices"
	"strings"
)

// JobsCalled returns the job of that id, or else the parts of a heterogeneous one, which Slurm calls 50+0, 50+1 and so on.
func JobsCalled(jobs iter.Seq[*Job], name string) (parts []*Job) {
	for j := range jobs {
		if j.Name == name {
			return []*Job{j}
		}
		if whole, _, _ := strings.Cut(j.Name, "+"); whole == name {
			parts = append(parts, j)
		}
	}
	slices.SortFunc(parts, func(a, b *Job) int { return cmp.Compare(a.Name, b.Name) })
	return parts
}
