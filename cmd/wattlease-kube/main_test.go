package main

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"

	"wattlease/internal/operator/api"
)

const floorW, mostW = 1200, 3100 // as `wattlease init` has them

// submit makes a Job in a namespace of its own, and returns its pods once the scheduler has given them nodes of a pool.
func (s *site) submit(namespace, class, pool string, count, gpus int) (names []string) {
	s.create("/api/v1/namespaces", `{"metadata": {"name": %q}}`, namespace)
	s.create("/apis/batch/v1/namespaces/"+namespace+"/jobs", `{"metadata": {"name": "train"}, "spec": {"parallelism": %d, "completions": %[1]d, "template": {"spec": {
		"restartPolicy": "Never", "priorityClassName": %q, "nodeSelector": {"pool": %q},
		"containers": [{"name": "main", "image": "none", "resources": {"limits": {"nvidia.com/gpu": %d}}}]}}}}`, count, class, pool, gpus)
	var pods corev1.PodList
	s.await("the pods of "+namespace, func() bool {
		s.check(s.try(http.MethodGet, "/api/v1/namespaces/"+namespace+"/pods?fieldSelector=spec.nodeName!=", "", &pods))
		return len(pods.Items) == count
	})
	for _, p := range pods.Items {
		names = append(names, p.Name)
	}
	return names
}

func (s *site) addNode(name, pool string) error {
	return s.try(http.MethodPost, "/api/v1/nodes",
		fmt.Sprintf(`{"metadata": {"name": %q, "labels": {"pool": %q}}, "status": {"capacity": {"cpu": "64", "pods": "110", "nvidia.com/gpu": "8"}}}`, name, pool), nil)
}

// awaitJobs waits until the roots' jobs, by account, are as wanted.
func (s *site) awaitJobs(what string, wanted func(map[string]api.Job) bool) {
	s.Helper()
	s.await(what, func() bool {
		known, err := s.admin.Jobs(s.Context())
		jobs := map[string]api.Job{}
		for _, j := range known.Jobs {
			jobs[j.Account] = j
		}
		return err == nil && wanted(jobs)
	})
}

// nextSecond waits for the middle of one, which is what a kubelet's date is taken to mean.
func nextSecond() time.Time {
	at := time.Now().Truncate(time.Second).Add(1500 * time.Millisecond)
	time.Sleep(time.Until(at))
	return at
}

func TestJobsGetTheirWattsAndBillsThroughKills(t *testing.T) {
	s := newSite(t, 5)
	s.startControllers()
	s.checkCommands()
	s.wattlease("manager", "--id=1", "--listen=127.0.0.1:0")
	s.wattlease("node", "--name=n[0001-0004]", "--listen=127.0.0.1:0", "--devices=devices")
	s.wattlease("node", "--name=n0005", "--listen=127.0.0.1:0", "--devices=devices", "--demand=1.2kW")
	// The first nodes want all that they can get. n0005 always draws its floor, so its true energy is known whatever happens to leases.
	for name, pool := range map[string]string{"n0001": "busy", "n0002": "busy", "n0003": "busy", "n0004": "busy", "n0005": "shared"} {
		s.check(s.addNode(name, pool))
	}
	first := s.connect()
	gpus := map[string]int{"half": 4, "more": 3, "least": 1}
	pods := map[string][]string{"urgent": s.submit("urgent", "urgent", "busy", 2, 8), "usual": s.submit("usual", "", "busy", 2, 8)}
	for tenant, count := range gpus {
		pods[tenant] = s.submit(tenant, "", "shared", 1, count)
	}
	report := func(tenant string, started, ended time.Time) {
		for _, name := range pods[tenant] {
			s.check(s.report(tenant, name, started, ended))
		}
	}
	s.await("the first list", func() bool {
		saved, err := s.admin.Accounting(t.Context())
		return err == nil && saved.Bookmark != ""
	})
	report("urgent", time.Now(), time.Time{})
	report("usual", time.Now(), time.Time{})
	_, err := s.admin.SetCap(t.Context(), api.SetCap{CapW: 5*floorW + 2*(mostW-floorW) + 600})
	s.check(err)
	s.awaitJobs("the urgent job to get its watts", func(jobs map[string]api.Job) bool {
		urgent, usual := jobs["urgent"], jobs["usual"]
		return len(jobs) == 2 && urgent.ID == "urgent/job/train" && urgent.DrawW > 2*mostW*99/100 && usual.Throttled == 2 && usual.SettingW < 2*2200
	})

	first.kill()
	started := nextSecond()
	for tenant := range gpus {
		report(tenant, started, time.Time{})
	}
	pair := []process{s.connect(), s.connect()}
	s.awaitJobs("the jobs that started while no connector ran", func(jobs map[string]api.Job) bool { return len(jobs) == 5 })
	s.await("an Event on the throttled Job", func() bool {
		return strings.Contains(s.kubectl("get", "events", "-n", "usual", "--field-selector=involvedObject.kind=Job,reason=PowerThrottled"), "the machine's power cap")
	})

	s.killServer()
	early := nextSecond()
	time.Sleep(2 * time.Second)
	late := nextSecond()
	s.startServer()
	time.Sleep(time.Until(late.Add(2 * time.Second))) // or the roots would take the notice's time for the more exact
	report("half", started, early)
	report("more", started, late)
	report("least", started, late)
	s.awaitJobs("the ends that the API server has missed", func(jobs map[string]api.Job) bool { return len(jobs) == 2 })

	together, after := early.Sub(started).Seconds()*floorW, late.Sub(early).Seconds()*floorW
	want := map[string]float64{"half": together / 2, "more": together*3/8 + after*3/4, "least": together/8 + after/4}
	// An agent that a busy machine stalls leaves its sensor unread, and the bill must then show that time as a gap.
	const mostGap = 2
	watts := map[string]float64{"half": floorW / 2, "more": floorW * 3 / 4, "least": floorW / 4} // at the most
	got, gaps := map[string]float64{}, map[string]float64{}
	defer func() { t.Logf("the bills are %v J with gaps of %v s, and should be %v J", got, gaps, want) }()
	s.await("right bills", func() bool {
		usage, _ := s.admin.Usage(t.Context(), api.UsageQuery{By: "account", Since: started.AddDate(0, 0, -1)}) // an error leaves it empty
		right := 0
		for _, row := range usage.Rows {
			if row.EnergyJ == nil {
				continue
			}
			name := row.Name
			got[name], gaps[name] = float64(*row.EnergyJ), row.GapNodeS
			if got[name] <= 1.01*want[name] && got[name]+min(gaps[name], mostGap)*watts[name] >= 0.99*want[name] {
				right++
			}
		}
		return right == len(want)
	})
	if !slices.ContainsFunc(pair, func(r process) bool { return strings.Contains(r.said(), "name=misspelt") }) {
		t.Error("no connector warns of the misspelt class")
	}
}

func TestAPodThatComesAndGoesWhileNoConnectorRunsIsBilled(t *testing.T) {
	s := newSite(t, 1)
	s.startControllers()
	s.check(s.addNode("n0001", "shared"))
	first := s.connect()
	pod := s.submit("brief", "", "shared", 1, 1)[0]
	s.await("a bookmark with a version", func() bool {
		saved, err := s.admin.Accounting(t.Context())
		return err == nil && len(strings.Fields(saved.Bookmark)) == 3
	})
	first.kill()
	started := nextSecond()
	s.check(s.report("brief", pod, started, time.Time{}))
	time.Sleep(2 * time.Second)
	ended := nextSecond()
	s.check(s.report("brief", pod, started, ended))
	s.kubectl("delete", "pod", pod, "-n", "brief") // it returns once the pod is gone
	s.connect()
	var job api.JobReport
	s.await("the job's record", func() bool {
		job, _ = s.admin.Job(t.Context(), "brief/job/train") // an error leaves it empty
		return !job.Ended.IsZero()
	})
	if job.Ended.Sub(job.Started) != ended.Sub(started) || job.Account != "brief" {
		t.Errorf("the pod ran from %v to %v, and the record is %+v", started, ended, job)
	}
}
