package joblog

import (
	"testing"
	"time"

	"wattlease/internal/root/feedlog"
	"wattlease/internal/root/state"
)

func TestARestoreKeepsTheMetersReadingsIfOneRootKeptItsFile(t *testing.T) {
	withTrio(t, func(r *trio) {
		must(0, r.keepers[0].Load().AwaitWhole(r.t.Context()))
		backup, _, err := r.keepers[0].Load().Export(new(Cursor))
		snapshot := must(r.state.Snapshot(), err)
		for range 20 {
			time.Sleep(time.Minute)
			r.state.FeedLog.Add(feedlog.Reading{Ended: time.Now().UnixMilli(), Stands: feedlog.Minute, Misdated: 500, Watts: 5000})
			r.apply(state.Command{})
		}
		r.restore(snapshot)
		r.dirs[1], r.dirs[2] = r.t.TempDir(), r.t.TempDir()
		for i := range r.dirs {
			r.start(i, false, backup()...)
		}
		time.Sleep(10 * time.Second)
		for _, kept := range must(r.keepers[1].Load().Readings()) {
			r.apply(state.Command{LostReadings: new(r.state.FeedLog.Lacks(kept))})
		}
		if got := r.state.FeedLog.Sum(0, 1<<60)[0]; got.Millis != 20*feedlog.Minute || got.Mean() != 5000 {
			r.t.Errorf("the log has %+v", got)
		}
	})
}
