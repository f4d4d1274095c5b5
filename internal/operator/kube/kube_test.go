package kube

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/watch"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/clustertest"
	"wattlease/internal/testutil/poll"
)

func (s *site) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) writeClasses(text string) {
	s.check(os.WriteFile(filepath.Join(s.cluster.Config.Dir, classesFile), []byte(text), 0o600))
}

func (s *site) awaitEvent(namespace, part string) {
	s.Helper()
	if !poll.Until(func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return slices.ContainsFunc(s.events, func(e *corev1.Event) bool {
			return e.InvolvedObject.Namespace == namespace && strings.Contains(e.Message, part)
		})
	}) {
		s.Fatalf("%s has no Event with %q: %v", namespace, part, s.events)
	}
}

func inClass(class string, p *corev1.Pod) *corev1.Pod {
	p.Spec.PriorityClassName = class
	return p
}

func annotated(key, value string, p *corev1.Pod) *corev1.Pod {
	p.Annotations = map[string]string{key: value}
	return p
}

func TestNoPodGainsPriorityByItsLabelsOrAnnotations(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		s := newSite(t)
		s.writeClasses("urgent: {priority: high, max: 3kW}\n")
		s.connect()
		s.start(inClass("urgent", annotated(maxAnnotation, "9GW", runningPod("a", "x", "n001", 1))))
		s.start(annotated("wattlease/priority", "high", runningPod("b", "x", "n002", 1)))
		s.awaitJobs("a/job/x high n001 3000", "b/job/x normal n002 0")
		s.awaitEvent("b", "wattlease/priority is ignored")
		joined := s.start(runningPod("a", "x", "n003", 1))
		s.awaitJobs("a/job/x normal n[001,003] 3000", "b/job/x normal n002 0")
		s.write(watch.Deleted, joined)
		s.awaitJobs("a/job/x high n001 3000", "b/job/x normal n002 0")
	})
}

func TestAMaximumSlowsNoOtherTenant(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		s := newSite(t)
		s.connect()
		s.start(annotated(maxAnnotation, "2kW", runningPod("a", "x", "n001", 1)))
		s.awaitJobs("a/job/x normal n001 2000")
		guest := s.start(annotated(maxAnnotation, "1.3kW", runningPod("guest", "x", "n001", 0)))
		s.awaitJobs("a/job/x normal n001 0", "guest/job/x normal n001 0")
		neighbour := s.start(runningPod("b", "x", "n001", 1))
		s.write(watch.Modified, finished(guest))
		s.awaitJobs("a/job/x normal n001 0", "b/job/x normal n001 0")
		s.awaitEvent("a", "shares a node")
		s.write(watch.Modified, finished(neighbour))
		s.awaitJobs("a/job/x normal n001 2000")
	})
}

func TestAMaximumFromAPodElsewhereYieldsAtOnce(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		s := newSite(t)
		s.connect()
		s.start(annotated(maxAnnotation, "2kW", runningPod("a", "x", "n002", 0)))
		s.start(runningPod("a", "x", "n001", 1))
		s.awaitJobs("a/job/x normal n[001-002] 2000")
		time.Sleep(time.Second)
		s.start(runningPod("b", "x", "n001", 1))
		time.Sleep(time.Second) // and no list
		known, err := s.cluster.Admin.Jobs(t.Context())
		if len(known.Jobs) != 2 || slices.ContainsFunc(known.Jobs, func(j api.Job) bool { return j.MaxW != 0 }) {
			t.Errorf("the jobs are %+v, %v", known.Jobs, err)
		}
	})
}

func TestAMaximumDoesNotYieldOnANodeThatIsNotRegistered(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		s := newSite(t)
		s.start(annotated(maxAnnotation, "2kW", runningPod("a", "x", "n001", 1)))
		s.start(runningPod("a", "x", "general", 0))
		s.start(runningPod("kube-system", "dns", "general", 0))
		s.connect()
		s.awaitJobs("a/job/x normal n001 2000")
	})
}

func TestTheFileOfClassesIsFollowedUnlessItHasAMistake(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		s := newSite(t)
		s.connect()
		s.start(inClass("urgent", runningPod("a", "x", "n001", 1)))
		s.awaitJobs("a/job/x normal n001 0")
		s.writeClasses("urgent: high\n")
		s.awaitJobs("a/job/x high n001 0")
		s.writeClasses("urgent: highest\n")
		time.Sleep(2 * listEvery)
		s.awaitJobs("a/job/x high n001 0")
		if err := Run(t.Context(), Config{Dir: s.cluster.Config.Dir}); err == nil || !strings.Contains(err.Error(), "highest") {
			t.Errorf("a start gives %v", err)
		}
	})
}

func TestPodsOnOtherNodesKeepNoEndedJobAlive(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		s := newSite(t)
		first := s.connect()
		s.start(runningPod("a", "x", "master", 0))
		leaves, vanishes := s.start(runningPod("a", "x", "n001", 1)), s.start(runningPod("b", "x", "n002", 1))
		s.awaitJobs("a/job/x normal n001 0", "b/job/x normal n002 0")
		s.write(watch.Deleted, leaves)
		s.awaitJobs("b/job/x normal n002 0")
		first.kill()
		s.write(watch.Deleted, vanishes)
		s.connect()
		s.awaitJobs()
	})
}

func TestALeaderWhoseTermIsOverChangesNothing(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		s := newSite(t)
		config := Config{Server: &link{fakeServer: s.fakeServer}, Log: s.cluster.Log.Root(0)}
		paused, next := newCandidate(config, func(time.Time) {}), newCandidate(config, func(time.Time) {})
		paused.campaign(t.Context(), true)
		next.campaign(t.Context(), true)
		paused.answered.Store(new(time.Now()))
		start := api.StartJob{JobNotice: api.JobNotice{ID: "a/job/x", Nodes: "n001"}}
		if _, err := (fencedRoots{s.cluster.Admin, paused}).StartJob(t.Context(), start); err == nil || paused.leads() {
			t.Error("two lead")
		}
		s.awaitJobs()
		next.resign(t.Context())
		if s.check(paused.try(t.Context())); !paused.leads() {
			t.Error("a Lease that was given up is not free")
		}
	})
}

// billedSeconds returns how many node-seconds of a busy node the runs of a job have paid for.
func (s *site) billedSeconds(id string) (seconds float64) {
	report, err := s.cluster.Admin.Job(s.Context(), id)
	s.check(err)
	for _, run := range append(report.Earlier, report.JobRun) {
		if run.EnergyJ != nil {
			seconds += float64(*run.EnergyJ) / clustertest.Max
		}
	}
	return seconds
}

func TestAPodThatIsDeletedUnseenPaysOnlyWhileItWasKnownToRun(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		s := newSite(t)
		s.startNodes()
		first := s.connect()
		time.Sleep(time.Second)
		stays, early := s.start(runningPod("a", "shrinks", "n001", 1)), s.start(runningPod("a", "ends", "n005", 1))
		s.write(watch.Modified, finished(early))
		gone := []*corev1.Pod{s.start(runningPod("a", "shrinks", "n002", 1)), s.start(runningPod("a", "moves", "n003", 1)), s.start(runningPod("a", "ends", "n005", 1))}
		time.Sleep(40 * time.Second)
		first.kill()
		for _, p := range gone {
			s.write(watch.Deleted, p)
		}
		time.Sleep(30 * time.Second)
		moved := s.start(runningPod("a", "moves", "n004", 1))
		s.connect()
		time.Sleep(30 * time.Second)
		s.write(watch.Deleted, stays)
		s.write(watch.Deleted, moved)
		time.Sleep(2 * dateEvery)
		for id, truth := range map[string][2]float64{"shrinks": {140, dateEvery.Seconds()}, "moves": {70, dateEvery.Seconds()}, "ends": {40, listEvery.Seconds()}} {
			if got := s.billedSeconds("a/job/" + id); got > truth[0]+1 || got < truth[0]-truth[1]-1 {
				t.Errorf("%s pays for %.1f node-seconds, and ran for %.0f", id, got, truth[0])
			}
		}
	})
}

func TestAClassesMaximumSlowsNoOtherTenantBeyondItsOwn(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		s := newSite(t)
		s.writeClasses("spare: {max: 1.5kW}\nusual: {max: 2.5kW}\n")
		s.connect()
		s.start(inClass("spare", runningPod("a", "x", "n001", 0)))
		s.awaitJobs("a/job/x normal n001 1500")
		s.start(inClass("usual", runningPod("b", "x", "n001", 1)))
		s.awaitJobs("a/job/x normal n001 2500", "b/job/x normal n001 2500")
		s.start(runningPod("c", "x", "n001", 1))
		time.Sleep(time.Second) // and no list
		known, err := s.cluster.Admin.Jobs(t.Context())
		if len(known.Jobs) != 3 || slices.ContainsFunc(known.Jobs, func(j api.Job) bool { return j.MaxW != 0 || j.User != j.Account+"@kubernetes" }) {
			t.Errorf("the jobs are %+v, %v", known.Jobs, err)
		}
	})
}

func TestTimeInWhichNoticesAreRefusedIsBilledAfterwards(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		s := newSite(t)
		s.startNodes()
		p := s.start(runningPod("a", "x", "n001", 1))
		leader := s.connect()
		leader.rootless.Store(new(error(&api.Problem{Code: api.CodeRefused})))
		time.Sleep(20 * time.Second)
		leader.rootless.Store(nil)
		time.Sleep(20 * time.Second)
		s.write(watch.Deleted, p)
		time.Sleep(dateEvery)
		if got := s.billedSeconds("a/job/x"); got < 39 || got > 41 {
			t.Errorf("it pays for %.1f s of 40", got)
		}
	})
}

func TestALeaderThatReachesNoRootGivesWay(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		s := newSite(t)
		s.connect().rootless.Store(&errNoRoot)
		time.Sleep(time.Second)
		s.connect()
		s.start(runningPod("a", "x", "n001", 1))
		s.awaitJobs("a/job/x normal n001 0")
	})
}

func TestAJobThatIsEndedByHandPaysForAllItsTime(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		s := newSite(t)
		s.startNodes()
		s.connect()
		p := s.start(runningPod("a", "x", "n001", 1))
		time.Sleep(10 * time.Second)
		_, err := s.cluster.Admin.EndJob(t.Context(), api.EndJob{ID: "a/job/x"})
		s.check(err)
		time.Sleep(listEvery)
		s.write(watch.Deleted, p)
		time.Sleep(dateEvery)
		if got := s.billedSeconds("a/job/x"); got < 39 || got > 41 {
			t.Errorf("it pays for %.1f s of 40", got)
		}
	})
}

func TestAQuietWatchShowsThatPodsStillRun(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		s := newSite(t)
		s.startNodes()
		p := s.start(runningPod("a", "x", "n001", 1))
		s.connect()
		time.Sleep(20 * time.Second)
		s.setDown(true)
		s.write(watch.Deleted, p)
		time.Sleep(10 * time.Second)
		s.setDown(false)
		time.Sleep(3 * dateEvery)
		if got := s.billedSeconds("a/job/x"); got < 18 || got > 20.5 {
			t.Errorf("it pays for %.1f s of 20", got)
		}
	})
}
