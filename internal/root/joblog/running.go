package joblog

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"wattlease/internal/root/billing"
)

// The file also has a copy of what the running jobs have drawn. The log has that too, but a restore loses the
// log's end, and with it the jobs that started after the backup. A file that is put back then offers them to the leader.

// copyAge is how many milliseconds the copy of a running job may be behind when the job changes, or is listed.
// It is just under five checkpoints, or a millisecond would decide whether a copy waits for a sixth.
const copyAge = 9_900

// copyRest is how many milliseconds for each copy must pass before new runs have them all written again.
const copyRest = 5

// Over manyKept records from before a recovery may not all fit into the book. The newest then come first, since dates add no time before the newest of the rest.
const manyKept = 5000

var runningKey = []byte("running")

// runningCopies has the fullest copy of each run.
type runningCopies map[billing.Key]billing.Inheritance

// follow renews those of some runs' copies that have reached an age, or are outdated. A run has one from its start until its record is saved, since that may never happen.
func (copies runningCopies) follow(book *billing.Book, runs []*billing.Run, age int64) (added bool) {
	for _, r := range runs {
		switch old, found := copies[r.Key]; {
		case r.InDoubt(), r.Ended != 0 && found && old.Epoch != epochOf(book.LastRecord): // the copy from before the recovery is the witness
		case found && book.AwaitsCopy(r, &old):
		case r.Ended != 0 && r.Saved != nil:
			delete(copies, r.Key)
		case found && r.Outdates(&old):
			copies[r.Key], added = book.Bequest(r), true
		case book.Now-r.From-old.Lasted >= age, !found && r.Ended == 0:
			copies[r.Key], added = book.Bequest(r), added || !found
		}
	}
	return added
}

// prune drops the copies of runs that have ended unseen, and those of an earlier epoch once the book takes none.
func (copies runningCopies) prune(book *billing.Book) {
	maps.DeleteFunc(copies, func(key billing.Key, i billing.Inheritance) bool {
		r := book.Find(key)
		return (r == nil || r.Ended != 0) && (i.Epoch == epochOf(book.LastRecord) || !book.Inheriting())
	})
}

func (copies runningCopies) add(more ...billing.Inheritance) {
	for _, i := range more {
		if old, found := copies[i.Key]; !found || old.Measured < i.Measured {
			copies[i.Key] = i
		}
	}
}

// Inheritances returns what this root's file and the others' have of running jobs.
func (k *Keeper) Inheritances() (all []billing.Inheritance) {
	k.withFollower(func(f *follower) {
		all = slices.AppendSeq(slices.Collect(maps.Values(f.running)), maps.Values(f.heard))
	})
	return all
}

// FromEarlierEpochs returns the records, and the copies of running jobs, that were made before the last recovery and reach past a date.
func (k *Keeper) FromEarlierEpochs(since int64) (all []billing.Record, _ error) {
	var epoch uint64
	k.withFollower(func(f *follower) { epoch = epochOf(f.Last) })
	var copies []billing.Record
	for _, i := range k.Inheritances() {
		if i.Epoch != 0 && i.Epoch < epoch {
			copies = append(copies, i.Record)
		}
	}
	err := k.Search(func(extent Extent, sift Sift) (err error) {
		all = slices.Clone(copies)
		for _, day := range extent.Days {
			if err == nil && day >= DayOf(time.UnixMilli(since)) {
				var found []billing.Record
				err = sift(day, Sieve{}, func(r *billing.Record) {
					if epochOf(r.Number) < epoch && r.Ended > since {
						found = append(found, *r)
					}
				})
				slices.SortFunc(found, func(a, b billing.Record) int { return bytes.Compare(jobKey(a.Key), jobKey(b.Key)) })
				all = append(all, found...)
			}
		}
		return err
	})
	if records := all[min(len(copies), len(all)):]; len(records) > manyKept {
		slices.SortStableFunc(records, func(a, b billing.Record) int { return cmp.Compare(b.Ended, a.Ended) })
	}
	return all, err
}
