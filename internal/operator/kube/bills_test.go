package kube

import (
	"cmp"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/watch"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/clustertest"
)

var seeds = flag.Uint64("seeds", 1, "how many days each kind of fault gets")

// day starts and ends the pods of a few jobs at random, on nodes that always draw their most, and works out the true bills.
type day struct {
	*site
	random  *rand.Rand
	running []*corev1.Pod
	waiting []func()           // what the kubelets have to tell the API server once it is back
	joules  map[string]float64 // by account
	deletes bool               // whether a pod that ends is also deleted
}

func gpusOf(p *corev1.Pod) float64 { return float64(shareOf(p).gpus) }

func (d *day) pass(length time.Duration) {
	for end := time.Now().Add(length); time.Now().Before(end); {
		step := time.Duration(d.random.Int64N(int64(4 * time.Second)))
		time.Sleep(step)
		onNode := map[string]float64{}
		for _, p := range d.running {
			onNode[p.Spec.NodeName] += gpusOf(p)
		}
		for _, p := range d.running {
			d.joules[p.Namespace] += step.Seconds() * clustertest.Max * gpusOf(p) / onNode[p.Spec.NodeName]
		}
		if d.random.IntN(20) < len(d.running) {
			d.end(d.random.IntN(len(d.running)))
			continue
		}
		p := runningPod(fmt.Sprint("team-", d.random.IntN(3)), fmt.Sprint("j", d.random.IntN(2)), fmt.Sprintf("n%03d", 1+d.random.IntN(12)), 1+d.random.Int64N(4))
		d.running = append(d.running, p)
		d.report(watch.Added, p)
	}
}

func (d *day) end(i int) {
	p := finished(d.running[i])
	d.running = slices.Delete(d.running, i, i+1)
	if d.report(watch.Modified, p); d.deletes {
		d.report(watch.Deleted, p)
	}
}

func (d *day) report(kind watch.EventType, p *corev1.Pod) {
	if d.waiting = append(d.waiting, func() { d.write(kind, p) }); !d.down {
		for _, write := range d.waiting {
			write()
		}
		d.waiting = nil
	}
}

func TestBillsAreRightWhilePodsComeAndGo(t *testing.T) {
	const outage = 40 * time.Second
	for name, fault := range map[string]func(*day, *link) *link{
		"with no fault": func(d *day, leader *link) *link {
			d.deletes = true
			d.pass(outage)
			return leader
		},
		"when the only connector is killed": func(d *day, leader *link) *link {
			leader.kill()
			d.pass(outage)
			return d.connect()
		},
		"when the only connector is killed and pods are deleted": func(d *day, leader *link) *link {
			d.deletes, d.remembers = true, true
			leader.kill()
			d.pass(outage)
			return d.connect()
		},
		"when the leader of two is killed": func(d *day, leader *link) *link {
			next := d.connect()
			d.deletes = true
			d.pass(outage)
			leader.kill()
			return next
		},
		"when the API server is down": func(d *day, leader *link) *link {
			d.setDown(true)
			d.pass(outage)
			d.setDown(false)
			return leader
		},
		"when the only connector is cut off and pods are deleted": func(d *day, leader *link) *link {
			d.deletes, d.remembers = true, true
			leader.cutOff()
			d.pass(outage)
			leader.cut.Store(false)
			return leader
		},
		"when the roots are out of reach": func(d *day, leader *link) *link {
			d.deletes = true
			leader.rootless.Store(&errNoRoot)
			d.pass(outage)
			leader.rootless.Store(nil)
			return leader
		},
	} {
		for seed := range *seeds {
			clustertest.VirtualSubtest(t, fmt.Sprint(name, "/", seed), func(t *testing.T) {
				d := &day{site: newSite(t), random: rand.New(rand.NewPCG(seed, 1)), joules: map[string]float64{}}
				d.startNodes()
				leader := d.connect()
				time.Sleep(time.Second)
				for range 2 {
					d.pass(outage)
					leader = fault(d, leader)
				}
				d.pass(outage)
				for len(d.running) > 0 {
					d.end(0)
				}
				time.Sleep(4 * dateEvery)
				d.awaitJobs()
				d.checkBills()
			})
		}
	}
}

func (d *day) checkBills() {
	usage, err := d.cluster.Admin.Usage(d.Context(), api.UsageQuery{By: "account"})
	if err != nil || len(usage.Rows) != len(d.joules) {
		d.Fatalf("the bills are %+v, %v", usage, err)
	}
	for _, row := range usage.Rows {
		off := 100 * (float64(*row.EnergyJ)/d.joules[row.Name] - 1)
		if d.Logf("%s is billed %+.2f%% off, with a gap of %.1f node-seconds", row.Name, off, row.GapNodeS); math.Abs(off) > 1 {
			d.Fail()
		}
	}
}

// A service's run may last for months, and have far more changes than the roots keep exactly.
func TestABusyServiceIsBilledRightThroughAnOutage(t *testing.T) {
	for name, c := range map[string]struct{ step, outage time.Duration }{
		"ten changes a second": {100 * time.Millisecond, 0},
		"two outages":          {time.Second, 100 * time.Second},
		"two long outages":     {time.Second, 400 * time.Second},
	} {
		clustertest.VirtualSubtest(t, name, func(t *testing.T) {
			s := newSite(t)
			s.startNodes()
			leader := s.connect()
			time.Sleep(time.Second)
			var running []*corev1.Pod
			nodeSeconds, made := 0.0, 0
			roll := func(length time.Duration, size int) {
				for range length / c.step {
					running, made = append(running, s.start(runningPod("a", "web", fmt.Sprintf("n%03d", made%60+1), 1))), made+1
					for ; len(running) > size; running = running[1:] {
						s.write(watch.Deleted, finished(running[0]))
					}
					time.Sleep(c.step)
					nodeSeconds += float64(len(running)) * c.step.Seconds()
				}
			}
			roll(100*c.step, 4)
			for range 2 {
				leader.rootless.Store(&errNoRoot)
				roll(c.outage, 12)
				leader.rootless.Store(nil)
				roll(20*time.Second, 4)
			}
			roll(c.step, 0)
			time.Sleep(2 * dateEvery)
			got := s.billedSeconds("a/job/web")
			if t.Logf("it pays for %.1f node-seconds of %.1f", got, nodeSeconds); math.Abs(got/nodeSeconds-1) > 0.01 {
				t.Fail()
			}
		})
	}
}

func TestAJobThatWentOnElsewhereUnseenIsBilledThere(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		s := newSite(t)
		s.startNodes()
		first := s.connect()
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(5500 * time.Millisecond))) // a kubelet's date stands for the middle of a second
		stays, moves := s.start(runningPod("a", "stays", "n001", 1)), s.start(runningPod("b", "moves", "n001", 1))
		time.Sleep(20 * time.Second)
		first.kill()
		s.write(watch.Modified, finished(moves))
		time.Sleep(10 * time.Second)
		moves = s.start(runningPod("b", "moves", "n002", 1))
		s.noticeDelay.Store(int64(100 * time.Millisecond)) // so that the dates come first
		s.connect()
		time.Sleep(20 * time.Second)
		s.noticeDelay.Store(0)
		s.write(watch.Modified, finished(stays))
		s.write(watch.Modified, finished(moves))
		time.Sleep(2 * dateEvery)
		d := day{site: s, joules: map[string]float64{"a": (20/2 + 30) * clustertest.Max, "b": (20/2 + 20) * clustertest.Max}}
		d.checkBills()
	})
}

func TestNobodyPaysForTheTimeInWhichAPodMayHaveGone(t *testing.T) {
	for name, c := range map[string]struct {
		restarts bool
		staysOn  string             // the node of the job's other pod
		owed     map[string]float64 // node-seconds
	}{
		"a restart":           {true, "n001", map[string]float64{"a": 90 + 50*0.75, "b": 50*0.25 + 40}},
		"a cut":               {false, "n001", map[string]float64{"a": 90 + 50*0.75, "b": 50*0.25 + 40}},
		"its job stays there": {true, "n002", map[string]float64{"a": 50*0.8 + 40*0.5, "b": 50*0.2 + 40*0.5}},
	} {
		clustertest.VirtualSubtest(t, name, func(t *testing.T) {
			s, restarts, owed := newSite(t), c.restarts, c.owed
			s.startNodes()
			first := s.connect()
			time.Sleep(time.Second)
			goes, rest := s.start(runningPod("a", "x", "n002", 3)), []*corev1.Pod{s.start(runningPod("a", "x", c.staysOn, 1)), s.start(runningPod("b", "y", "n002", 1))}
			time.Sleep(20 * time.Second)
			if first.cutOff(); restarts {
				first.kill()
			}
			time.Sleep(30 * time.Second)
			s.write(watch.Deleted, goes) // the server cannot replay it
			time.Sleep(10 * time.Second)
			if first.cut.Store(restarts); restarts {
				s.connect()
			}
			time.Sleep(30 * time.Second)
			for _, p := range rest {
				s.write(watch.Modified, finished(p))
			}
			time.Sleep(4 * dateEvery)
			usage, _ := s.cluster.Admin.Usage(s.Context(), api.UsageQuery{By: "account"})
			for _, row := range usage.Rows {
				if paid := float64(*row.EnergyJ) / clustertest.Max; paid > owed[row.Name]+1 || paid+row.GapNodeS < owed[row.Name]-1 || row.GapNodeS > 55 {
					t.Errorf("%s owes %v node-seconds, and pays %.1f with a gap of %.1f", row.Name, owed[row.Name], paid, row.GapNodeS)
				}
				delete(owed, row.Name)
			}
			if len(owed) > 0 {
				t.Errorf("%v have no bills", owed)
			}
		})
	}
}

// The connector cannot tell whether the first pod went before the second came, or just before its own start.
func TestTheNeighbourOfAJobThatVanishedWholePaysItsShareAndHasAGap(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		s := newSite(t)
		s.startNodes()
		first := s.connect()
		time.Sleep(time.Second)
		gone := s.start(runningPod("a", "x", "n001", 1))
		time.Sleep(10 * time.Second)
		first.kill()
		time.Sleep(5 * time.Second)
		next := s.start(runningPod("b", "y", "n001", 1))
		time.Sleep(20 * time.Second)
		s.write(watch.Deleted, gone)
		s.connect()
		time.Sleep(20 * time.Second)
		s.write(watch.Modified, finished(next))
		time.Sleep(2 * dateEvery)
		report, _ := s.cluster.Admin.Job(s.Context(), "b/job/y")
		if got := s.billedSeconds("b/job/y"); got > 30+1 || got < 30-leaseTerm.Seconds()/2-1 || math.Abs(got+report.GapS-40) > 1 {
			t.Errorf("it owes 30 to 40 node-seconds, and pays for %.1f with a gap of %.1f", got, report.GapS)
		}
	})
}

func TestAPodThatCameAndWentInALongOutageIsAGapForItsNeighbourAlone(t *testing.T) {
	for name, restarts := range map[string]bool{"a new connector": true, "one that was cut off": false} {
		t.Run(name, func(t *testing.T) { clustertest.Virtual(t, func(t *testing.T) { comeAndGoUnseen(t, restarts) }) })
	}
}

func comeAndGoUnseen(t *testing.T, restarts bool) {
	s := newSite(t)
	s.startNodes()
	first := s.connect()
	time.Sleep(time.Second)
	pods := []*corev1.Pod{s.start(runningPod("b", "y", "n001", 1)), s.start(runningPod("c", "z", "n002", 1))}
	time.Sleep(10 * time.Second)
	if first.cutOff(); restarts {
		first.kill()
	}
	time.Sleep(10 * time.Second)
	unseen, daemons := s.start(runningPod("a", "x", "n001", 7)), []*corev1.Pod{runningPod("system", "logs", "n002", 0), runningPod("system", "logs", "n002", 0)}
	for _, p := range daemons {
		p.OwnerReferences[0].Kind = "DaemonSet"
		s.start(p)
	}
	time.Sleep(20 * time.Second)
	s.write(watch.Deleted, unseen)
	s.write(watch.Deleted, daemons[0])
	if time.Sleep(10 * time.Second); restarts {
		s.connect()
	}
	first.cut.Store(restarts)
	time.Sleep(30 * time.Second)
	for _, p := range pods {
		s.write(watch.Modified, finished(p))
	}
	time.Sleep(2 * dateEvery)
	for id, owed := range map[string]float64{"a/pod/" + unseen.Name: 17.5, "b/job/y": 62.5, "c/job/z": 80} {
		report, _ := s.cluster.Admin.Job(s.Context(), id)
		if got := s.billedSeconds(id); got > owed+1 || got+report.GapS < owed-leaseTerm.Seconds() || id == "c/job/z" && report.GapS > 0 {
			t.Errorf("%s owes %v node-seconds, and pays for %.1f with a gap of %.1f", id, owed, got, report.GapS)
		}
	}
}

func TestEventsAreNotReadForTimeThatARestoreHasLost(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		s := newSite(t)
		told := time.Now()
		time.Sleep(5 * time.Second)
		seen := s.start(runningPod("a", "x", "n001", 1))
		time.Sleep(10 * time.Second)
		s.write(watch.Deleted, seen)
		for began, added := range map[time.Time]bool{told.Add(-time.Hour): true, time.Now(): false, {}: false} {
			js := newJobs(nil)
			js.replace(nil, time.Now())
			teller := newTeller(&hall{jobs: js}, &link{fakeServer: s.fakeServer}, s.cluster.Admin, slog.New(slog.DiscardHandler))
			s.check(teller.catchUp(s.Context(), api.Accounting{Bookmark: fmt.Sprintf(bookmarkFormat, told.UnixMilli(), ""), Began: began}, 0))
			if got := js.activeSince(told); len(got) > 0 != added {
				t.Errorf("for roots that began at %v, the jobs are %v", began, got)
			}
		}
	})
}

// The bookmark goes back, as in a restore, to a time that the second connector never saw. A notice reaches the roots before it knows.
func TestAJobIsNotDatedBackIntoTimeThatOnlyTheRootsKnow(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		s := newSite(t)
		s.startNodes()
		first := s.connect()
		time.Sleep(time.Second)
		gone := s.start(runningPod("a", "x", "n001", 1))
		time.Sleep(10 * time.Second)
		old, err := s.cluster.Admin.Accounting(s.Context())
		s.check(err)
		time.Sleep(30 * time.Second)
		s.write(watch.Deleted, gone)
		time.Sleep(5 * time.Second)
		pods := []*corev1.Pod{s.start(runningPod("a", "x", "n002", 1))}
		time.Sleep(15 * time.Second)
		first.kill()
		s.connect()
		time.Sleep(20 * time.Second)
		_, err = s.cluster.Admin.DateRuns(s.Context(), api.DateRuns{Period: api.Period{From: time.Now().Add(-time.Second), Until: time.Now()}, Runs: []api.DatedRun{}, Bookmark: old.Bookmark})
		s.check(err)
		pods = append(pods, s.start(runningPod("a", "x", "n003", 1)))
		time.Sleep(20 * time.Second)
		for _, p := range pods {
			s.write(watch.Modified, finished(p))
		}
		time.Sleep(2 * dateEvery)
		if got := s.billedSeconds("a/job/x"); math.Abs(got-(40+55+20)) > 2 {
			t.Errorf("it pays for %.1f node-seconds of 115", got)
		}
	})
}

func TestAJobThatAlsoWentOnInAnotherHallIsBilledWhereItRan(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		s := newSite(t)
		s.startNodes()
		first := s.connect()
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(5500 * time.Millisecond)))
		stays, moves := s.start(runningPod("a", "stays", "n001", 1)), s.start(runningPod("b", "moves", "n001", 1))
		time.Sleep(20 * time.Second)
		first.kill()
		pods := []*corev1.Pod{stays, s.start(runningPod("b", "moves", "n002", 1))}
		time.Sleep(4 * time.Second)
		s.write(watch.Modified, finished(moves))
		time.Sleep(4 * time.Second)
		for i := range 300 {
			pods = append(pods, s.start(runningPod("b", "moves", fmt.Sprint("other", i), 1)))
		}
		time.Sleep(22 * time.Second)
		s.connect()
		time.Sleep(20 * time.Second)
		for _, p := range pods {
			s.write(watch.Modified, finished(p))
			time.Sleep(time.Microsecond) // the stand-in's watch holds only 100 events
		}
		time.Sleep(2 * dateEvery)
		d := day{site: s, joules: map[string]float64{"a": (24/2 + 46) * clustertest.Max, "b": (24/2 + 50) * clustertest.Max}}
		d.checkBills()
	})
}

func TestAJobThatShrankUnseenGetsANoticeIfItsListIsRefused(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		s := newSite(t)
		first := s.connect()
		s.start(runningPod("a", "x", "n001", 1))
		leaves := s.start(runningPod("a", "x", "n002", 1))
		s.awaitJobs("a/job/x normal n[001-002] 0")
		first.kill()
		s.write(watch.Modified, finished(leaves))
		s.refusesLists.Store(true)
		s.connect()
		s.awaitJobs("a/job/x normal n001 0")
	})
}

func TestManyChangesAreDatedInFewSteps(t *testing.T) {
	js, began := newJobs(nil), time.Now().Add(-1001*time.Second)
	for i := range 1000 {
		p := readPod(runningPod("a", "x", fmt.Sprint("n", i), 1))
		js.put(p, began.Add(time.Duration(i)*time.Second))
	}
	runs, nodeSeconds := js.runs("a/job/x", api.Period{From: began, Until: time.Now()}, true), 0.0
	runs[len(runs)-1].Ended = began.Add(1000 * time.Second)
	for _, run := range runs {
		nodes, _ := hostlist.Count(run.Nodes)
		nodeSeconds += float64(nodes) * run.Ended.Sub(run.Started).Seconds()
	}
	if len(runs) > mostSteps || math.Abs(nodeSeconds/500_500-1) > 0.002 {
		t.Errorf("%d runs have %.0f node-seconds", len(runs), nodeSeconds)
	}
}

func TestAJobWithMoreKindsOfShareThanTheRootsTakeKeepsEachNearly(t *testing.T) {
	ofNode := map[string]share{}
	for n := range int64(9600) {
		ofNode[fmt.Sprint("n", n)] = share{gpus: n % 4 / 3 * (1 + n/4%8) * 1000, cpus: 1 + 25*n}
	}
	grouped := groupShares(ofNode)
	told := sharesByNode(grouped)
	for node, want := range ofNode {
		got := cmp.Or(told[node], told[""])
		if ratio := float64(cmp.Or(got.gpus, got.cpus)) / float64(cmp.Or(want.gpus, want.cpus)); math.Abs(ratio-1) > 0.005 || len(grouped) > mostShares {
			t.Fatalf("among %d kinds, %s has %+v for %+v", len(grouped), node, got, want)
		}
	}
}
