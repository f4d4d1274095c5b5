package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/root/joblog"
	"wattlease/internal/testutil/clustertest"
)

// Job a runs during the backup and ends before the loss, and job b runs in between.
func TestARestoreBillsNoJobAfterItsEndAndSaysWhatIsLost(t *testing.T) {
	for _, keptRecords := range []bool{false, true} {
		t.Run(fmt.Sprint("kept records ", keptRecords), func(t *testing.T) {
			t.Parallel()
			c, ctx, file := clustertest.Start(t), t.Context(), filepath.Join(t.TempDir(), "backup")
			c.StartNodes()
			wattlease := func(args ...string) *program { return start(t, append(args, "--cluster", c.Config.Dir)...) }
			wattlease("job", "start", "a", "n[001-016]", "--account", "alice").finish(0)
			wattlease("backup", file).finish(0)
			wattlease("job", "end", "a").finish(0)
			wattlease("job", "start", "b", "n[001-016]", "--account", "bob").finish(0)
			wattlease("job", "end", "b").finish(0)
			var before api.JobReport
			eventually(t, "the nodes have counted job a to its end", func() bool {
				before = must(c.Admin.Job(ctx, "a"))
				return before.GapS <= c.Stalled().Seconds()
			})

			for id := range c.Roots {
				c.StopRoot(id)
			}
			for id, root := range c.Roots {
				data := t.TempDir()
				if keptRecords && id == 2 {
					must(0, os.Rename(filepath.Join(root.DataDir, joblog.FileName), filepath.Join(data, joblog.FileName)))
				}
				wattlease("restore", file, "--id", fmt.Sprint(id), "--data", data)
			}
			c.Await("a leader", func(api.Status) bool { return true })
			must(c.Admin.Change(ctx, api.ReconcileJobs{Jobs: []api.JobNotice{}}))
			eventually(t, "job a has its true end", func() bool {
				after := must(c.Admin.Job(ctx, "a"))
				return after.Ended.Equal(before.Ended) && after.GapS <= c.Stalled().Seconds() && !after.EndGuessed
			})
			usage := wattlease("usage", "--since", "yesterday").finish(0)
			if strings.Contains(usage, "bob") != keptRecords || !strings.Contains(usage, "may have been lost") {
				t.Errorf("the usage is\n%s", usage)
			}
		})
	}
}
