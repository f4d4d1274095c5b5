package sim

import (
	"time"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/joblog"
	"wattlease/internal/root/state"
)

// books stands for a root's joblog.Keeper. Its book is never saved, so a restart has only the log to go by.
type books struct {
	archive []joblog.Record // every record that the root has made of an ended job
	// A root that starts from a snapshot cannot ask for the tallies of the jobs that had ended. This is the latest revision of one that it has led with.
	ledWithout uint64
}

// withBooks gives a root that is starting an empty book. Its wall clock is taken to have been put right by the majority's.
func (r *rootProcess) withBooks(config root.Config) root.Config {
	w, book, life := r.w, joblog.NewBook(), r.life
	now := func() int64 { return w.wallTime().UnixMilli() }
	var follower joblog.Follower
	var followed *state.State
	var skipped uint64
	config.Applied = func(s *state.State) {
		if s != followed {
			followed, skipped = s, s.Revision
		}
		if changes, changed := follower.Follow(s); changed {
			book.Apply(now(), changes)
		}
	}
	config.Tallied, config.Wall = func(m wire.Message) { book.Hear(now(), m) }, w.wallTime
	var tick func()
	tick = func() {
		if !r.up || r.life != life {
			return
		}
		w.after(joblog.StaysGap, tick)
		if !r.running() {
			return
		}
		if w.now.Sub(0)%time.Second < joblog.StaysGap {
			r.archive = append(r.archive, book.Ended(now())...)
		}
		if !r.root.Leading() {
			return
		}
		r.ledWithout = max(r.ledWithout, skipped)
		if stays := book.Stays(now()); len(stays) > 0 {
			r.post(func() { r.root.TellStays(stays) })
		}
	}
	w.after(joblog.StaysGap, tick)
	return config
}

// bestRecords returns what the roots come to agree on, by copying each other's archives.
func (w *world) bestRecords() map[joblog.Key]joblog.Record {
	best := map[joblog.Key]joblog.Record{}
	for _, r := range w.roots {
		for _, record := range r.archive {
			if old, found := best[record.Key]; found {
				record = joblog.Best(old, record)
			}
			best[record.Key] = record
		}
	}
	return best
}
