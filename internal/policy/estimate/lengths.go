package estimate

import "time"

// lengths learns how long one kind of phase lasts.
type lengths struct {
	mean    time.Duration
	scatter time.Duration // the mean difference from it
	weight  float64       // the mean of those that the phases were given
	count   int
}

// learn takes in one phase. It counts the more, the greater its weight is beside the others'.
func (l *lengths) learn(length time.Duration, weight float64) {
	l.count++
	if l.count == 1 {
		l.mean, l.scatter, l.weight = length, length/averaged, weight
		return
	}
	share := weight / (weight + l.weight*float64(min(l.count, averaged)-1))
	miss := (length - l.mean).Abs()
	if l.count == 2 { // the first scatter was a guess
		l.scatter = miss
	}
	l.scatter += time.Duration(share * float64(miss-l.scatter))
	l.mean += time.Duration(share * float64(length-l.mean))
	l.weight += share * (weight - l.weight)
}

// overdue returns the age from which a phase is longer than those before it.
func (l *lengths) overdue() time.Duration { return l.mean + 2*l.scatter }
