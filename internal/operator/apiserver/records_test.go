package apiserver_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/root/backup"
	"wattlease/internal/root/joblog"
)

const endedJobs = 40

// withEndedJobs starts a cluster in which every root has written some jobs.
func withEndedJobs(t *testing.T) rig {
	r := start(t)
	var jobs []api.JobNotice
	for i := range endedJobs {
		jobs = append(jobs, api.JobNotice{ID: fmt.Sprint(i), Nodes: fmt.Sprintf("n%03d", i+1), JobOwner: api.JobOwner{Account: "physics"}})
	}
	must(r.Admin.Change(t.Context(), api.ReconcileJobs{Jobs: jobs}))
	must(r.Admin.Change(t.Context(), api.ReconcileJobs{Jobs: []api.JobNotice{}}))
	r.wantAllJobs()
	for id := range r.Roots {
		r.Server(id).Jobs().Flush(t.Context())
	}
	return r
}

func (r rig) recordsFile(root int) string {
	return filepath.Join(r.Roots[root].DataDir, joblog.FileName)
}

func (r rig) usage() (api.UsageReport, error) {
	return r.Admin.Usage(r.t.Context(), api.UsageQuery{By: "account", Since: r.Server(1).Now().AddDate(0, 0, -1)})
}

func (r rig) wantAllJobs() {
	r.t.Helper()
	if got := must(backup.Unpack(must(r.Admin.Backup(r.t.Context(), true)))).Jobs; got.Runs != endedJobs || len(got.Lost) > 0 {
		r.t.Errorf("the backup has %+v", got)
	}
	if got := must(r.usage()); len(got.Rows) != 1 || got.Rows[0].Name != "physics" || got.Rows[0].Jobs != endedJobs || len(got.Lost) > 0 {
		r.t.Errorf("the usage is %+v", got)
	}
}

func (r rig) awaitRecordsLost(says string, raised bool) {
	r.t.Helper()
	r.Await("records_lost", func(s api.Status) bool {
		return slices.ContainsFunc(s.Warnings, func(w api.Warning) bool { return w.Code == "records_lost" && strings.Contains(w.Text, says) }) == raised
	})
}

// overwrite changes a file in place, as a failing disk does.
func overwrite(path string, edit func([]byte) []byte) error {
	file := must(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	_, err := file.Write(edit(must(os.ReadFile(path))))
	return err
}

func TestALeaderWithDamagedRecordsAnswersFromTheOthers(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"cut short": func(path string) error { return os.Truncate(path, 9000) },
		"emptied":   func(path string) error { return os.Truncate(path, 0) },
		"zeroed":    func(path string) error { return overwrite(path, func(b []byte) []byte { return make([]byte, len(b)) }) },
		"one byte of each name": func(path string) error {
			return overwrite(path, func(b []byte) []byte { return bytes.ReplaceAll(b, []byte("physics"), []byte("phisics")) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := withEndedJobs(t)
			must(0, damage(r.recordsFile(r.leader())))
			r.wantAllJobs()
		})
	}
}

func TestRecordsThatEveryRootHasLostGiveNoAnswerUntilThatIsAccepted(t *testing.T) {
	r := withEndedJobs(t)
	ctx := t.Context()
	for id := range r.Roots {
		must(0, os.Truncate(r.recordsFile(id), 9000))
	}
	_, backupErr := r.Admin.Backup(ctx, true)
	_, usageErr := r.usage()
	_, jobErr := r.Admin.Job(ctx, "7")
	for _, err := range []error{backupErr, usageErr, jobErr} {
		if err == nil || !strings.Contains(err.Error(), "damaged or missing on every root") {
			t.Fatalf("a read got the error %v", err)
		}
	}
	r.awaitRecordsLost("no answer can be given", true)
	must(r.Admin.Backup(ctx, false))

	for id := range r.Roots {
		must(0, os.Remove(r.recordsFile(id)+".damaged"))
	}
	r.awaitRecordsLost("", false)
	if lost := must(r.usage()).Lost; len(lost) != 1 || !lost[0].From.IsZero() {
		t.Errorf("the usage says that it lacks %+v", lost)
	}
}

func TestStatusNamesAFollowerThatCannotWriteItsRecords(t *testing.T) {
	r := withEndedJobs(t)
	follower := 1 + r.leader()%3
	r.StopRoot(follower)
	must(0, os.Remove(r.recordsFile(follower)))
	must(0, os.Mkdir(r.recordsFile(follower), 0o700))
	r.StartRoot(follower) // the log brings it the jobs again
	r.awaitRecordsLost(fmt.Sprintf("root %d at %s cannot write", follower, r.Config.Roots[follower-1]), true)
	r.wantAllJobs()
	must(0, os.Remove(r.recordsFile(follower)))
	r.awaitRecordsLost("", false)
}

func TestAnAcceptedLossNamesThePeriodThatTheSurvivorMissed(t *testing.T) {
	r := withEndedJobs(t)
	r.StopRoot(3)
	must(r.Admin.Change(t.Context(), api.ReconcileJobs{Jobs: []api.JobNotice{{ID: "lost", Nodes: "n001"}}}))
	before := r.Server(1).Now()
	must(r.Admin.Change(t.Context(), api.ReconcileJobs{Jobs: []api.JobNotice{}}))
	after := r.Server(1).Now()
	r.StopRoot(1)
	r.StopRoot(2)
	r.StartRoot(3)
	for _, id := range []int{2, 1} {
		r.Roots[id].DataDir, r.Roots[id].Create, r.Roots[id].AcceptLoss = t.TempDir(), false, id == 1
		r.StartRoot(id)
	}
	r.Await("the recovery", func(s api.Status) bool {
		return slices.ContainsFunc(s.Warnings, func(w api.Warning) bool { return w.Code == "hold_off" })
	})
	if lost := must(r.usage()).Lost; !slices.ContainsFunc(lost, func(p api.LostPeriod) bool { return !p.From.After(before) && !p.Until.Before(after) }) {
		t.Errorf("a job ended at %v, and the usage says that it lacks %+v", after, lost)
	}
}
