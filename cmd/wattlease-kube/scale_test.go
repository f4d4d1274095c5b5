package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"wattlease/internal/base/hostlist"
)

var (
	largestJob = flag.Int("largest-job", 2048, "the most pods that a job of BenchmarkScale has")
	perSecond  = flag.Int("starts", 50, "how many of its pods start, and end, in a second")
)

// benchPod is about 6 kB, as a training job's pods are.
type benchPod struct {
	namespace, job, name, node string
	started                    time.Time
}

func (s *site) add(p *benchPod) error {
	return s.try(http.MethodPost, "/api/v1/namespaces/"+p.namespace+"/pods", fmt.Sprintf(`{"metadata": {"name": %q, "labels": {"batch.kubernetes.io/job-name": %q}},
		"spec": {"nodeName": %q, "containers": [{"name": "main", "image": "none", "env": [%s{"name": "LAST"}], "resources": {"limits": {"cpu": 8, "nvidia.com/gpu": 2}}}]}}`,
		p.name, p.job, p.node, strings.Repeat(`{"name": "SETTING", "value": "`+strings.Repeat("x", 80)+`"},`, 50)), nil)
}

func (s *site) forAll(count int, do func(i int) error) {
	var all errgroup.Group
	all.SetLimit(32)
	for i := range count {
		all.Go(func() error { return do(i) })
	}
	s.check(all.Wait())
}

// awaitSaved returns once the roots show that a pod's job has its node.
func (s *site) awaitSaved(p *benchPod) error {
	node, err := hostlist.NewMatcher(p.node)
	for began := time.Now(); err == nil; time.Sleep(5 * time.Millisecond) {
		if report, _ := s.admin.Job(s.Context(), p.namespace+"/job/"+p.job); report.Running && node.Meets(report.Members) { // there is none until its start
			return nil
		}
		if time.Since(began) > time.Minute {
			err = fmt.Errorf("%+v was never saved", *p)
		}
	}
	return err
}

// BenchmarkScale has 20,000 pods on 5,000 nodes. For 70 s, pods then end and others start, and each start is
// timed from the kubelet's report being accepted until a read of the roots shows it. Run it with -benchtime 1x.
func BenchmarkScale(b *testing.B) {
	const nodes, count, namespaces, length = 5000, 20_000, 50, 70 * time.Second
	s, random := newSite(b, nodes), rand.New(rand.NewPCG(rand.Uint64(), 0))
	s.forAll(nodes, func(i int) error { return s.addNode(fmt.Sprintf("n%04d", i+1), "all") })
	s.forAll(namespaces, func(i int) error {
		return s.try(http.MethodPost, "/api/v1/namespaces", fmt.Sprintf(`{"metadata": {"name": "team-%d"}}`, i), nil)
	})
	var pods []*benchPod
	jobs := 0
	for ; len(pods) < count; jobs++ { // most jobs have one pod, and a few have hundreds
		for range min(int(1/(random.Float64()+1e-9)), *largestJob, count-len(pods)) {
			pods = append(pods, &benchPod{fmt.Sprint("team-", jobs%namespaces), fmt.Sprint("j", jobs), fmt.Sprint("p", len(pods)), fmt.Sprintf("n%04d", len(pods)%nodes+1), time.Now()})
		}
	}
	coming := make([]*benchPod, *perSecond*int(length.Seconds()))
	for i := range coming { // in fours, of which the first starts a job and the rest add nodes to it
		coming[i] = &benchPod{namespace: fmt.Sprint("team-", i/4%namespaces), job: fmt.Sprint("new", i/4), name: fmt.Sprint("q", i), node: fmt.Sprintf("n%04d", i*7%nodes+1)}
	}
	s.forAll(len(coming), func(i int) error { return s.add(coming[i]) })
	s.forAll(count, func(i int) error {
		if err := s.add(pods[i]); err != nil {
			return err
		}
		return s.report(pods[i].namespace, pods[i].name, pods[i].started, time.Time{})
	})

	began := time.Now()
	leader := s.connect()
	s.check(s.awaitSaved(pods[len(pods)-1]))
	b.ReportMetric(time.Since(began).Seconds(), "s/first-list")
	next := s.connect()
	waits := make([]time.Duration, len(coming))
	var churn errgroup.Group
	ticks := time.Tick(time.Second / time.Duration(*perSecond))
	for i, ending := range random.Perm(count)[:len(coming)] { // so large jobs change most often
		<-ticks
		churn.Go(func() error {
			return s.report(pods[ending].namespace, pods[ending].name, pods[ending].started, time.Now())
		})
		churn.Go(func() error {
			if err := s.report(coming[i].namespace, coming[i].name, time.Now(), time.Time{}); err != nil {
				return err
			}
			reported := time.Now()
			defer func() { waits[i] = time.Since(reported) }()
			return s.awaitSaved(coming[i])
		})
	}
	s.check(churn.Wait())
	slices.Sort(waits)
	for name, at := range map[string]int{"p50": len(waits) / 2, "p99": len(waits) * 99 / 100, "max": len(waits) - 1} {
		b.ReportMetric(waits[at].Seconds()*1000, "ms/"+name)
	}
	s.reportUse(b, leader, "leader")

	late := &benchPod{namespace: "team-0", job: "late", name: "late", node: "n0001"}
	s.check(s.add(late))
	leader.kill()
	began = time.Now()
	s.check(s.report(late.namespace, late.name, began, time.Time{}))
	s.check(s.awaitSaved(late))
	b.ReportMetric(time.Since(began).Seconds(), "s/takeover")
	time.Sleep(10 * time.Second) // in which it dates every job
	s.reportUse(b, next, "successor")
	b.ReportMetric(float64(jobs), "jobs")
	if said := leader.said() + next.said(); strings.Count(said, "level=WARN") != strings.Count(said, "name=misspelt") {
		b.Log("the connectors have warned:\n", said)
	}
}

func (s *site) reportUse(b *testing.B, r process, name string) {
	running, err := procfs.NewProc(r.pid)
	s.check(err)
	status, err := running.NewStatus()
	s.check(err)
	stat, err := running.Stat()
	s.check(err)
	b.ReportMetric(float64(status.VmHWM)/1e6, "MB/"+name)
	b.ReportMetric(stat.CPUTime(), "cpu-s/"+name)
}
