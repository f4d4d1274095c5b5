package joblog

import (
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// The nodes that have no job get a Record for each minute, so their energy is copied, summed and backed up as jobs' is.
// Its id is empty and its owner is idleName. No notice can give either, since a notice's names are valid UTF-8.
const (
	idleName   = "(idle)\xff"
	idleMillis = 60_000

	// A manager tells of its idle nodes every idleGap milliseconds. Each word covers the time since the one before, so a lost
	// one costs nothing, unless that is over idleSilence. Its nodes have then gone to another manager, or this root was away.
	idleGap, idleSilence = 1000, 5000
)

func (k Key) isIdle() bool { return k.ID == "" }

func (b *Book) hearIdle(now int64, manager uint32, d wire.JobDraw) {
	millis := now - b.idleHeard[manager]
	if millis < 0 || millis > idleSilence {
		millis = idleGap
	}
	b.idleHeard = withEntry(b.idleHeard, manager, now)
	if d.Nodes+d.Unread == 0 {
		return
	}
	if from := now - now%idleMillis; len(b.Idle) == 0 || b.Idle[len(b.Idle)-1].Started != from {
		owner := state.Owner{User: idleName, Account: idleName, Partition: idleName}
		b.Idle = append(b.Idle, Record{Key: Key{Started: from}, Ended: from + idleMillis - 1, Owner: owner})
	}
	r := &b.Idle[len(b.Idle)-1]
	r.Measured += int64(d.Nodes) * millis
	r.Sums.add(Sums{
		Joules: (int64(d.Draw)*millis + 500) / 1000,
		Had:    int64(d.Nodes+d.Unread) * millis, Gap: int64(d.Unread) * millis, Throttled: int64(d.Throttled) * millis,
	}, 1)
}

// takeIdle removes the minutes that are over, and returns them.
func (b *Book) takeIdle(now int64) (over []Record) {
	for len(b.Idle) > 0 && b.Idle[0].Started != now-now%idleMillis {
		over, b.Idle = append(over, b.Idle[0]), b.Idle[1:]
	}
	return over
}

// addIdle moves the idle nodes out of a usage's names, and adds the minute that is not over.
func (k *Keeper) addIdle(u *Usage, first, last Day) {
	u.Idle = u.Names[idleName]
	delete(u.Names, idleName)
	k.withBook(func(b *Book, _ int64) {
		for _, r := range b.Idle {
			if first <= r.day() && r.day() <= last {
				u.Idle.add(r.Sums, 1)
			}
		}
	})
	u.Idle.Jobs = 0 // an archive takes the first minute for a job
}
