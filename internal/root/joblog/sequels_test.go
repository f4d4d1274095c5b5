package joblog

import (
	"testing"

	"pgregory.net/rapid"
)

func TestAJobCountsOnceInWhateverOrderItsRunsCome(t *testing.T) {
	var runs []Record
	for i, user := range []string{"kim", "kim", "kim", "bob", "bob"} {
		r := ended("61", Day(1+i/2), user, 1)
		r.Started = int64(i)
		runs = append(runs, r)
	}
	improved := runs[1]
	improved.Measured, improved.Sums.Joules = 2, 2
	runs = append(runs, improved, ended("6", 1, "kim", 1), ended("62", 1, "kim", 1))
	rapid.Check(t, func(r *rapid.T) {
		k, a := newKeeper(t)
		defer k.Close()
		for left := rapid.Permutation(runs).Draw(r, "order"); len(left) > 0; {
			together := rapid.IntRange(1, len(left)).Draw(r, "together")
			must(a.save(left[:together], nil))
			left = left[together:]
		}
		got := must(k.Usage(ByUser, 1, 3)).Names
		if got["kim"] != (Sums{Jobs: 3, Joules: 6}) || got["bob"] != (Sums{Jobs: 1, Joules: 2}) {
			r.Fatalf("%+v", got)
		}
	})
}
