package seating

import (
	"fmt"
	"hash/crc32"
	"iter"
)

// Table has the running jobs.
type Table[N any] struct {
	ByName map[string]*Job[N] // only an Editor changes it

	wholes  map[string]map[string]*Job[N] // the parts and tasks among them, by the id of the whole
	sizes   int                           // their sum
	running [3]int                        // the jobs, by priority
	served  Served
	spare   []Seat[N]
}

// Served counts the nodes that count for a job, by its priority.
type Served [3]int

// NewTable returns an empty one.
func NewTable[N any]() *Table[N] {
	return &Table[N]{ByName: map[string]*Job[N]{}, wholes: map[string]map[string]*Job[N]{}}
}

// Sizes returns the sum of all jobs' sizes.
func (t *Table[N]) Sizes() int { return t.sizes }

// Running counts the jobs by priority.
func (t *Table[N]) Running() [3]int { return t.running }

// Served returns the present counts.
func (t *Table[N]) Served() Served { return t.served }

// AnyShared reports whether some seat has several jobs.
func (t *Table[N]) AnyShared() bool { return t.sizes > t.served[0]+t.served[1]+t.served[2] }

// Put lists a job that has no seat yet, in place of any of its name.
func (t *Table[N]) Put(j *Job[N]) {
	if old := t.ByName[j.Name]; old != nil {
		t.running[old.Priority]--
	}
	t.running[j.Priority]++
	j.nameSum, t.ByName[j.Name] = crc32.ChecksumIEEE([]byte(j.Name)), j
	t.joinWhole(j)
}

func (t *Table[N]) remove(j *Job[N]) {
	delete(t.ByName, j.Name)
	t.running[j.Priority]--
	t.leaveWhole(j)
}

// Check takes all seats, and returns an error if a plain recount of them differs from what the table and its jobs hold.
func (t *Table[N]) Check(seats iter.Seq[*Seat[N]]) error {
	var recount Table[N]
	has, counted := map[*Job[N]]int{}, map[*Job[N]]int{}
	for seat := range seats {
		if seat.job != Foremost(seat.Jobs()) {
			return fmt.Errorf("%s does not count for its foremost job", seat.Name)
		}
		for _, j := range seat.Jobs() {
			has[j]++
			recount.sizes++
		}
		if seat.job != nil {
			counted[seat.job]++
			recount.served[seat.job.Priority]++
		}
	}
	for j, size := range has {
		if recount.running[j.Priority]++; t.ByName[j.Name] != j || j.has != size || j.counted != counted[j] {
			return fmt.Errorf("job %s is taken to have %d nodes with %d counted, and has %d with %d", j.Name, j.has, j.counted, size, counted[j])
		}
	}
	if len(has) != len(t.ByName) || recount.sizes != t.sizes || recount.served != t.served || recount.running != t.running {
		return fmt.Errorf("the table has %v jobs on %v nodes, and the seats have %v on %v", t.running, t.served, recount.running, recount.served)
	}
	for id, parts := range t.wholes {
		for _, j := range parts {
			if t.ByName[j.Name] != j {
				return fmt.Errorf("job %s has ended, and is still a part of %s", j.Name, id)
			}
		}
		if len(parts) == 0 {
			return fmt.Errorf("%s is kept with no part", id)
		}
	}
	return nil
}
