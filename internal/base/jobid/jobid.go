// Package jobid knows the ids of Slurm's jobs that have parts. An array's tasks are 11_1 and 11_2, and a heterogeneous
// job's components are 50+0 and 50+1. Each part is announced as a job of its own.
package jobid

import (
	"cmp"
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// whole matches a job's number, and the ranges of some of its tasks as squeue prints them: 11 or 11_[1-4,9%2].
var whole = regexp.MustCompile(`^([1-9]\d{0,17})(?:_\[([-\d,]+)(?:%\d+)?])?$`)

// Whole is a job's number, which stands for all its parts, or for some ranges of its tasks.
type Whole struct{ Number, Ranges string }

// Parse reports whether a name is that of a Whole.
func Parse(name string) (_ Whole, ok bool) {
	match := whole.FindStringSubmatch(name)
	if match == nil {
		return Whole{}, false
	}
	return Whole{match[1], match[2]}, true
}

// HasTask reports whether an id is that of one of the array's tasks in w.
func (w Whole) HasTask(id string) bool {
	array, task, _ := strings.Cut(id, "_")
	return array == w.Number && value(task) >= 0 && (w.Ranges == "" || within(value(task), w.Ranges))
}

// Parts returns the ids that a name stands for, in order. Slurm gives each part a number of its own too. A component's is a sum, so
// 51 stands for 50+1. A task's has no relation to its id, so it comes beside that, or is 0. The caller first looks for a job with that very name.
func Parts(name string, jobs iter.Seq2[string, uint32]) (parts []string) {
	w, ok := Parse(name)
	if !ok {
		return nil
	}
	number := value(w.Number)
	for id, own := range jobs {
		job, offset, found := strings.Cut(id, "+")
		isComponent := found && value(offset) >= 0 && (job == w.Number || value(job) > 0 && value(job)+value(offset) == number)
		if w.HasTask(id) || w.Ranges == "" && (isComponent || int64(own) == number) {
			parts = append(parts, id)
		}
	}
	slices.SortFunc(parts, func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) })
	return slices.Compact(parts)
}

// Numbers returns the number of each Whole that Parts may find a job under, so that a caller can index its jobs.
func Numbers(id string, own uint32) (numbers []string) {
	if array, _, found := strings.Cut(id, "_"); found {
		numbers = append(numbers, array)
	}
	if job, offset, found := strings.Cut(id, "+"); found {
		numbers = append(numbers, job, strconv.FormatInt(value(job)+value(offset), 10))
	}
	if own != 0 {
		numbers = append(numbers, strconv.FormatUint(uint64(own), 10))
	}
	return numbers
}

// value returns -1 for what is no number.
func value(digits string) int64 {
	n, err := strconv.ParseUint(digits, 10, 62)
	if err != nil {
		return -1
	}
	return int64(n)
}

func within(task int64, ranges string) bool {
	for span := range strings.SplitSeq(ranges, ",") {
		low, high, _ := strings.Cut(span, "-")
		if value(low) >= 0 && value(low) <= task && task <= value(cmp.Or(high, low)) {
			return true
		}
	}
	return false
}
