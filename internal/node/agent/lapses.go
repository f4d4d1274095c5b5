package agent

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

const (
	// Lapses are reported until the lease has been unbroken for lapseMemory. Leases need a leader, so by then one has had time to save them.
	lapseMemory = time.Minute
	// maxLapses bounds a report's length.
	maxLapses = 3
)

// lapses are the recent times at which the device's lease had run out. Only the agent sees
// every one: the manager and the roots may have been down, and a lapse may end between two reports.
type lapses struct {
	serial   uint64     // of the write in force, when the device was last read
	deadline clock.Time // of that write; 0 if the device has never had a lease
	ended    []lapse
}

type lapse struct{ from, until clock.Time }

// follow takes in the write that is in force, and its deadline. A lease that has run out cannot be extended, so only a new write ends a lapse.
func (l *lapses) follow(now clock.Time, serial uint64, deadline clock.Time) {
	ranOut := l.deadline != 0 && l.deadline < now
	if ranOut && serial != l.serial {
		l.ended = append(l.ended[max(len(l.ended)+1-maxLapses, 0):], lapse{l.deadline, now})
	}
	l.serial, l.deadline = serial, deadline
}

// report appends those that are still to be told of.
func (l *lapses) report(now clock.Time, list []wire.OwnLapse) []wire.OwnLapse {
	if len(l.ended) == 0 || min(now, l.deadline).Sub(l.ended[len(l.ended)-1].until) > lapseMemory {
		l.ended = nil
	}
	for _, ended := range l.ended {
		list = append(list, wire.NewOwnLapse(ended.until.Sub(ended.from), now.Sub(ended.until)))
	}
	return list
}
