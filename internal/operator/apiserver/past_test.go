package apiserver_test

import (
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/root/backup"
	"wattlease/internal/root/joblog"
	"wattlease/internal/testutil/clustertest"
	"wattlease/internal/testutil/poll"
)

func (r rig) awaitJob(id, what string, wanted func(api.JobReport) bool) (job api.JobReport) {
	r.t.Helper()
	var err error
	if !poll.Until(func() bool {
		job, err = r.Admin.Job(r.t.Context(), id)
		return err == nil && wanted(job)
	}) {
		r.t.Fatalf("gave up waiting for %s: %+v, %v", what, job, err)
	}
	return job
}

// stored waits until a root's own archive has a job's record.
func (r rig) stored(root int, id string) {
	r.t.Helper()
	if !poll.Until(func() bool {
		runs, _ := r.Server(root).Jobs().Runs(id)
		return len(runs) == 1 && runs[0].Ended != 0 && runs[0].Measured > 0
	}) {
		r.t.Fatalf("root %d has no record of job %s", root, id)
	}
}

func TestAJobsRecordOutlastsElectionsAndEveryDiskInTurn(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		ctx := t.Context()
		r.StartNodes()
		must(r.Admin.StartJob(ctx, api.StartJob{JobNotice: api.JobNotice{ID: "7", Nodes: "n[001-064]", JobOwner: api.JobOwner{Account: "climate"}}}))
		r.awaitJob("7", "a peak", func(j api.JobReport) bool { return j.MeasuredS > 1 })
		leader := r.leader()
		r.StopRoot(leader)
		r.StartRoot(leader)
		must(r.Admin.EndJob(ctx, api.EndJob{ID: "7"}))
		job := r.awaitJob("7", "the last tallies", func(j api.JobReport) bool { return j.GapS == 0 && !j.Running })
		checkEnergy := func() {
			want := 64 * clustertest.Max * (job.Ended.Sub(job.Started).Seconds() - job.GapS)
			if got := float64(*job.EnergyJ); math.Abs(got/want-1) > 0.02 || *job.PeakDrawW > 64*clustertest.Max*101/100 {
				t.Errorf("%v J, want %v; a peak of %d W", got, want, *job.PeakDrawW)
			}
		}
		checkEnergy()

		for id := 1; id <= 3; id++ {
			must(r.Admin.Usage(ctx, api.UsageQuery{By: "account"})) // which has the leader write what it has
			r.stored(1+id%3, "7")
			r.StopRoot(id)
			file := filepath.Join(r.Roots[id].DataDir, joblog.FileName)
			if id == 1 {
				r.Roots[id].DataDir = t.TempDir()
			} else if err := os.WriteFile(file, []byte(strings.Repeat("damage", 10_000)), 0o600); err != nil {
				t.Fatal(err)
			}
			r.StartRoot(id)
			r.Await("every root", func(s api.Status) bool { return len(s.Warnings) == 0 })
			r.stored(id, "7")
		}
		var usage api.UsageReport
		if !poll.Until(func() bool {
			job = must(r.Admin.Job(ctx, "7")) // each root made a record, and the best replaces the others
			usage = must(r.Admin.Usage(ctx, api.UsageQuery{By: "account", Since: job.Ended}))
			return len(usage.Rows) == 1 && usage.Rows[0].Jobs == 1 && *usage.Rows[0].EnergyJ == *job.EnergyJ
		}) {
			t.Errorf("the usage is %+v, and the job had %d J", usage, *job.EnergyJ)
		}
		checkEnergy()
	})
}

func TestAgentsThatStopLeaveAGap(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		r.StartNodes()
		must(r.Admin.StartJob(t.Context(), api.StartJob{JobNotice: api.JobNotice{ID: "7", Nodes: "n[001-128]"}}))
		r.awaitJob("7", "tallies", func(j api.JobReport) bool { return j.MeasuredS > 1 })
		r.StopRack(1)
		r.awaitJob("7", "a gap", func(j api.JobReport) bool { return j.GapS > 1 })
		must(r.Admin.EndJob(t.Context(), api.EndJob{ID: "7"}))
		job := must(r.Admin.Job(t.Context(), "7"))
		lasted := job.Ended.Sub(job.Started).Seconds()
		if job.GapS < 2 || math.Abs(job.GapS+job.MeasuredS-lasted) > 0.01 || *job.MeanDrawW < 128*clustertest.Max*95/100 {
			t.Errorf("%+v, with a mean of %d W", job, *job.MeanDrawW)
		}
	})
}

func TestANoticeIsDatedFromItsFirstTry(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+r.Config.Roots[0]+"/v1/jobs/start", strings.NewReader(`{"id":"7","nodes":"n001"}`)))
		request.Header = http.Header{"Authorization": {"Bearer " + r.AdminToken}, api.HeaderWaited: {"999999999"}}
		sent := time.Now()
		response, err := r.http.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		started := must(r.Admin.Job(t.Context(), "7")).Started.Add(api.MaxWaited * time.Millisecond)
		if started.Before(sent.Truncate(time.Millisecond)) || started.After(time.Now()) {
			t.Errorf("sent at %v, and dated 30 s before %v", sent, started)
		}
	})
}

func TestThePlotSurvivesAChangeOfLeader(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		leader := r.leader()
		var before []api.Sample
		poll.Until(func() bool {
			before = parse[[]api.Sample](r.want(leader, r.AdminToken, "/v1/series", "", http.StatusOK, ""))
			return len(before) > 8
		})
		r.StopRoot(leader)
		r.want(r.leader(), r.AdminToken, "/v1/series", "", http.StatusOK, fmt.Sprint(before[0].UnixMS))
	})
}

func TestOnlyRootsCopyFromRoots(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		for _, path := range []string{"/roots/records", "/roots/samples"} {
			r.want(1, "", path, "", http.StatusForbidden, "only roots")
			r.want(1, r.AdminToken, path, "", http.StatusForbidden, "only roots")
		}
	})
}

func TestARootGivesItsRecordsOnlyToItsOwnCluster(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		server := r.Server(r.leader())
		own := server.Replicas()
		for lineage, want := range map[uint64]int{own.Lineage: http.StatusOK, own.Lineage + 2: http.StatusConflict, 0: http.StatusServiceUnavailable} {
			request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+r.Config.Roots[own.ID-1]+"/roots/records", nil))
			request.Header = http.Header{"Wattlease-Root-Key": {server.PeerKey()}, "Wattlease-Lineage": {fmt.Sprint(lineage)}}
			response, err := r.http.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			if response.Body.Close(); response.StatusCode != want {
				t.Errorf("lineage %d got %s from %d", lineage, response.Status, own.Lineage)
			}
		}
	})
}

func TestABackupIsDatedByTheRootsAgreedTime(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		for id := range r.Roots {
			r.StopRoot(id)
		}
		for id, config := range r.Roots {
			config.ClockError = 24 * time.Hour
			r.StartRoot(id)
		}
		var file string
		poll.Until(func() bool {
			var status int
			status, file = r.call(1, r.AdminToken, "/v1/backup?records=false", "")
			return status == http.StatusOK
		})
		if taken := must(backup.Unpack([]byte(file))).Taken; time.Until(taken) < 23*time.Hour {
			t.Errorf("it was taken at %v", taken)
		}
	})
}

func TestMetricsCountEnergyByEnclaveAndPriority(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		r.StartNodes()
		must(r.Admin.StartJob(t.Context(), api.StartJob{JobNotice: api.JobNotice{ID: "7", Nodes: "n[001-010]", Priority: "high"}}))
		for _, line := range []string{
			`priority_draw_watts\{priority="high"\} 3\d{4}`, `priority_energy_joules_total\{priority="high"\} [1-9].*`, `priority_nodes\{priority="low"\} 0`,
			`enclave_draw_watts\{enclave="e002"\} 153600`, `enclave_energy_joules_total\{enclave="e001"\} [1-9].*`, `energy_joules_total [1-9].*`,
		} {
			r.awaitMetric(line)
		}
	})
}

func (r rig) awaitMetric(line string) {
	r.t.Helper()
	if !poll.Until(func() bool {
		_, metrics := r.call(r.leader(), r.AdminToken, "/metrics", "")
		return regexp.MustCompile("\nwattlease_" + line + "\n").MatchString(metrics)
	}) {
		r.t.Errorf("no metric matches %s", line)
	}
}

func TestAJobsRecordAndTheMetricsNameItsCircuit(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := wired(t)
		ctx := t.Context()
		must(r.Admin.SetLimit(ctx, api.SetLimit{Name: "rack2", LimitW: 100_000}))
		isRack := func(h api.Hold) bool { return h.Code == "circuit" && h.Circuit == "rack2" }
		r.awaitJob("7", "a hold by its circuit", func(j api.JobReport) bool { return slices.ContainsFunc(j.ThrottledBy, isRack) })
		must(r.Admin.EndJob(ctx, api.EndJob{ID: "7"}))
		r.want(1, r.AdminToken, "/v1/why?subject=7", "", http.StatusOK, `"circuits":"rack2"`)
		r.awaitMetric(`circuit_energy_joules_total\{circuit="rack2"\} [1-9].*`)
	})
}

func TestAJobsRecordNamesTheRamp(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		r.StartNodes()
		must(r.Admin.StartJob(t.Context(), api.StartJob{JobNotice: api.JobNotice{ID: "7", Nodes: "n[001-064]"}}))
		must(r.Admin.SetRamp(t.Context(), api.SetRamp{RampWPerMin: 60}))
		was := must(r.Admin.Status(t.Context())).CapW
		for _, watts := range []int64{must(r.Admin.Status(t.Context())).FloorsW + 10_000, was} {
			must(r.Admin.SetCap(t.Context(), api.SetCap{CapW: watts}))
			r.Await("the cap", func(s api.Status) bool { return s.SettingW <= watts })
		}
		isRamp := func(h api.Hold) bool { return h.Code == "ramp" }
		r.awaitJob("7", "a hold by the ramp", func(j api.JobReport) bool { return slices.ContainsFunc(j.ThrottledBy, isRamp) })
	})
}

func TestALeadersWrongClockChangesNoJobsRecord(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		ctx := t.Context()
		r.StartNodes()
		r.Roots[1].ClockError = time.Hour
		for first := true; first || r.leader() != 1; first = false {
			restarted := r.leader()
			if first {
				restarted = 1
			}
			r.StopRoot(restarted)
			r.StartRoot(restarted)
			r.Await("every root", func(s api.Status) bool { return len(s.Warnings) == 0 })
		}
		must(r.Admin.StartJob(ctx, api.StartJob{JobNotice: api.JobNotice{ID: "7", Nodes: "n[001-064]"}}))
		r.awaitJob("7", "tallies and no gap", func(j api.JobReport) bool { return j.MeasuredS > 1 && j.GapS == 0 })
		r.StopRoot(1)
		must(r.Admin.EndJob(ctx, api.EndJob{ID: "7"}))
		job := r.awaitJob("7", "its energy", func(j api.JobReport) bool { return j.MeasuredS > 1 && j.GapS == 0 && !j.Running })
		if job.Started.After(time.Now()) {
			t.Errorf("it is dated %v", job.Started)
		}
	})
}
