package main

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/node/hardware"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
	"wattlease/internal/testutil/clustertest"
)

// savedState is what a backup must bring back.
type savedState struct {
	cap      int64
	floors   []api.Floor
	enclaves map[string]string
	jobs     []string
	tokens   []api.Account
	history  []api.Entry
}

func readSaved(t *testing.T, c *client.Client) savedState {
	ctx := t.Context()
	s := savedState{must(c.Cap(ctx)).CapW, must(c.Floors(ctx)), map[string]string{}, nil, must(c.Tokens(ctx)), must(c.History(ctx, api.HistoryQuery{Limit: 100}))}
	s.history = slices.DeleteFunc(s.history, func(e api.Entry) bool { return e.Event })
	for _, e := range must(c.Enclaves(ctx)) {
		s.enclaves[e.Name] = e.Members
	}
	for _, j := range must(c.Jobs(ctx)).Jobs {
		s.jobs = append(s.jobs, j.ID+" "+j.Priority+" "+j.Members)
	}
	return s
}

// The old leases are with nodes that can no longer be told to give them up, and the
// backup favours others. A cluster that granted by it at once would break the cap.
func TestRestoreUnderOldLeases(t *testing.T) {
	t.Parallel()
	const limit = 440 * power.Kilowatt
	c, ctx := clustertest.Start(t), t.Context()
	c.StartNodes()
	wattlease := func(args ...string) *program { return start(t, append(args, "--cluster", c.Config.Dir)...) }
	viewer := c.Client(c.Token("ana", api.RoleViewer))
	wattlease("cap", "set", limit.String(), "--reason", "maintenance").finish(0)
	wattlease("cap", "set", "1kW").finish(1)
	wattlease("floor", "set", "n[250-256]", "1.3kW").finish(0)
	wattlease("enclave", "split", "e001", "half").finish(0)
	wattlease("job", "start", "first", "n[001-064]", "--priority", "high").finish(0)
	want, file := readSaved(t, c.Admin), filepath.Join(t.TempDir(), "backup")
	wattlease("backup", file).finish(0)

	wattlease("job", "end", "first").finish(0)
	wattlease("job", "start", "second", "n[065-128]", "--priority", "high").finish(0)
	fed := func(node string) bool { return must(hardware.Inspect(c.Devices, node)).Setting > 3000 }
	eventually(t, "the second job has the watts", func() bool { return fed("n128") && !fed("n001") })
	c.StopRack(2)
	for id := range c.Roots {
		c.StopRoot(id)
	}
	for id := range c.Roots {
		wattlease("restore", file, "--live", "--cap", limit.String(), "--id", fmt.Sprint(id), "--data", t.TempDir())
	}
	wattlease("token", "list", "--timeout", "1m").finish(0)
	if _, err := viewer.Status(ctx); err == nil || !strings.Contains(err.Error(), "wattlease confirm") {
		t.Errorf("before the tokens are confirmed, one of the backup's gets %v", err)
	}
	for _, noun := range []string{"token", "circuit", "limit"} {
		wattlease(noun, "confirm", "--timeout", "1m").finish(0)
	}
	underCapUntil := func(what string, done func() bool) {
		eventually(t, what, func() bool {
			if sum := sumOfSettings(c.Devices); sum > limit {
				t.Fatalf("the settings sum to %v under a cap of %v", sum, limit)
			}
			return done()
		})
	}
	underCapUntil("the old leases have run out", func() bool { return !fed("n128") })
	c.StartRack(2)
	underCapUntil("the first job has the watts", func() bool { return fed("n001") })
	c.Await("every floor to be confirmed", func(s api.Status) bool { return len(s.Pending) == 0 })
	got := readSaved(t, c.Admin)
	got.history = slices.DeleteFunc(got.history, func(e api.Entry) bool { return e.Action == "restore" || strings.HasPrefix(e.Action, "confirm_") })
	if !reflect.DeepEqual(got, want) {
		t.Errorf("restored\n%+v, want\n%+v", got, want)
	}
	must(viewer.Status(ctx))
	wattlease("cap", "set", "500kW").finish(1) // the cap that was named is the feed too
	wattlease("feed", "set", "500kW").finish(0)
	wattlease("cap", "set", "500kW").finish(0)

	if out := wattlease("restore", file, "--id", "1", "--cap", "400kW", "--dry-run").finish(0); !strings.Contains(out, "cap 440kW, 256 nodes, 3 enclaves") {
		t.Errorf("a dry run says %s", out)
	}
	for named, cause := range map[string]string{"1kW": "floors", "2MW": "feed"} {
		if out := wattlease("restore", file, "--cap", named, "--dry-run").finish(1); !strings.Contains(out, cause) {
			t.Errorf("a cap of %s gets %s", named, out)
		}
	}
	whole := must(os.ReadFile(file))
	if err := os.WriteFile(file, whole[:len(whole)-1], 0o600); err != nil {
		t.Fatal(err)
	}
	if out := wattlease("restore", file, "--id", "1", "--dry-run").finish(2); !strings.Contains(out, "cut off") {
		t.Errorf("a cut-off backup gets %s", out)
	}
}

// These are the steps in docs/reference/security.md.
func TestChangingEveryKey(t *testing.T) {
	t.Parallel()
	c, file, dir := clustertest.Start(t), filepath.Join(t.TempDir(), "backup"), t.TempDir()
	start(t, "cap", "set", "500kW", "--cluster", c.Config.Dir).finish(0)
	start(t, "backup", file, "--cluster", c.Config.Dir).finish(0)
	start(t, "init", dir, "--nodes", c.Config.Nodes, "--cap", "600kW", "--roots", strings.Join(c.Config.Roots, ",")).finish(0)
	for id := range c.Roots {
		c.StopRoot(id)
	}
	for id := range c.Roots {
		start(t, "restore", file, "--live", "--new-tokens", "--id", fmt.Sprint(id), "--data", t.TempDir(), "--cluster", dir)
	}
	history := start(t, "history", "--cluster", dir).finish(0)
	if !strings.Contains(history, "set the cap to 500kW") || !strings.Contains(history, "every earlier token was dropped") {
		t.Errorf("the history is\n%s", history)
	}
	start(t, "cap", "--cluster", dir, "--token-file", c.Config.AdminTokenFile()).finish(6)
}

func TestABackupHoldsTheRecordsOfJobs(t *testing.T) {
	t.Parallel()
	c, ctx, file := clustertest.Start(t), t.Context(), filepath.Join(t.TempDir(), "backup")
	c.StartNodes()
	wattlease := func(args ...string) *program { return start(t, append(args, "--cluster", c.Config.Dir)...) }
	wattlease("job", "start", "7", "n[001-064]", "--account", "climate").finish(0)
	eventually(t, "the job has been measured", func() bool { return must(c.Admin.Job(ctx, "7")).EnergyJ != nil })
	wattlease("job", "end", "7").finish(0)
	if out := wattlease("backup", file, "--no-records").finish(0); !strings.Contains(out, "0 job records") {
		t.Errorf("a backup with no records says %s", out)
	}
	if out := wattlease("backup", file).finish(0); !strings.Contains(out, "1 job record") {
		t.Errorf("a backup just after a job's end says %s", out)
	}
	for id := range c.Roots {
		c.StopRoot(id)
	}
	for id := range c.Roots {
		wattlease("restore", file, "--live", "--id", fmt.Sprint(id), "--data", t.TempDir())
	}
	c.Await("a leader", func(api.Status) bool { return true })
	job := must(c.Admin.Job(ctx, "7"))
	rows := must(c.Admin.Usage(ctx, api.UsageQuery{By: "account", Since: job.Ended})).Rows
	if job.EnergyJ == nil || len(rows) != 1 || rows[0].Name != "climate" || *rows[0].EnergyJ != *job.EnergyJ {
		t.Errorf("the restored cluster has %+v, and the usage %+v", job, rows)
	}
}
