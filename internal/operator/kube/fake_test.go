package kube

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	coordinationv1 "k8s.io/api/coordination/v1"
	corev1 "k8s.io/api/core/v1"
	schedulingv1 "k8s.io/api/scheduling/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	utilruntime "k8s.io/apimachinery/pkg/util/runtime"
	"k8s.io/apimachinery/pkg/watch"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/clustertest"
	"wattlease/internal/testutil/poll"
)

// These tests run real roots and nodes on virtual time, beside a stand-in for Kubernetes. Those of cmd/wattlease-kube have the real one.

func TestMain(m *testing.M) {
	utilruntime.ErrorHandlers = nil //nolint:reassign // one of them sleeps by the last error's time, which may be from another test's clock
	m.Run()
}

// fakeServer keeps no history unless it is told to, so a watch that has missed anything must list again.
type fakeServer struct {
	mu      sync.Mutex
	down    bool
	version int
	pods    map[string]*corev1.Pod
	watches []*watch.RaceFreeFakeWatcher
	lease   *coordinationv1.Lease
	renewed int
	events  []*corev1.Event
	starts  []corev1.Event // the kubelets'

	remembers bool
	history   []watch.Event // one for each version
}

// link is one connector's way to the server.
type link struct {
	*fakeServer
	cut      atomic.Bool
	rootless atomic.Pointer[error] // what its changes get in place of reaching the roots
	opened   []*watch.RaceFreeFakeWatcher
	stopped  func()
}

func (l *link) call(do func() error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.down || l.cut.Load() {
		return errors.New("no answer")
	}
	return do()
}

func (l *link) ListPods(context.Context, metav1.ListOptions) (*corev1.PodList, error) {
	list := &corev1.PodList{}
	return list, l.call(func() error {
		list.ResourceVersion = strconv.Itoa(l.version)
		for _, p := range l.pods {
			list.Items = append(list.Items, *p)
		}
		return nil
	})
}

func (l *link) WatchPods(_ context.Context, options metav1.ListOptions) (watch.Interface, error) {
	w := watch.NewRaceFreeFake()
	return w, l.call(func() error {
		if options.SendInitialEvents != nil {
			return apierrors.NewBadRequest("no list comes as a stream")
		}
		seen, _ := strconv.Atoi(options.ResourceVersion)
		if seen != l.version && !l.remembers {
			return apierrors.NewResourceExpired("too old")
		}
		for _, missed := range l.history[seen:] {
			w.Action(missed.Type, missed.Object)
		}
		l.watches, l.opened = append(l.watches, w), append(l.opened, w)
		return nil
	})
}

func (l *link) ListClasses(context.Context) (*schedulingv1.PriorityClassList, error) {
	return &schedulingv1.PriorityClassList{Items: []schedulingv1.PriorityClass{{ObjectMeta: metav1.ObjectMeta{Name: "urgent"}}}}, nil
}

// ListEvents has one on each page.
func (l *link) ListEvents(_ context.Context, options metav1.ListOptions) (*corev1.EventList, error) {
	list := &corev1.EventList{}
	return list, l.call(func() error {
		if next, _ := strconv.Atoi(options.Continue); next < len(l.starts) {
			list.Items, list.Continue = l.starts[next:next+1], strconv.Itoa(next+1)
		}
		return nil
	})
}

func (l *link) CreateEvent(_ context.Context, e *corev1.Event) error {
	return l.call(func() error { l.events = append(l.events, e); return nil })
}

func (l *link) GetLease(context.Context, string, string) (lease *coordinationv1.Lease, err error) {
	err = l.call(func() error {
		if lease = l.lease.DeepCopy(); lease == nil {
			return apierrors.NewNotFound(coordinationv1.Resource("leases"), leaseName)
		}
		return nil
	})
	return lease, err
}

func (l *link) PutLease(_ context.Context, lease *coordinationv1.Lease) (*coordinationv1.Lease, error) {
	return lease, l.call(func() error {
		if l.lease != nil && l.lease.ResourceVersion != lease.ResourceVersion {
			return apierrors.NewConflict(coordinationv1.Resource("leases"), leaseName, nil)
		}
		l.renewed++
		lease.ResourceVersion = strconv.Itoa(l.renewed)
		l.lease = lease.DeepCopy()
		return nil
	})
}

// cutOff ends its watches too.
func (l *link) cutOff() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cut.Store(true)
	for _, w := range l.opened {
		w.Stop()
	}
}

// kill leaves the Lease to run out.
func (l *link) kill() {
	l.cutOff()
	l.stopped()
}

func (s *fakeServer) setDown(down bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.down = down
	for _, w := range s.watches {
		w.Stop()
	}
}

func (s *fakeServer) write(kind watch.EventType, p *corev1.Pod) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.version++
	p = p.DeepCopy()
	p.ResourceVersion = strconv.Itoa(s.version)
	if s.pods[p.Name] = p; kind == watch.Deleted {
		delete(s.pods, p.Name)
	}
	s.history = append(s.history, watch.Event{Type: kind, Object: p})
	for _, w := range s.watches {
		w.Action(kind, p)
	}
}

func thisSecond() metav1.Time { return metav1.NewTime(time.Now().Truncate(time.Second)) }

var podsMade atomic.Int64

// runningPod returns a pod of a Job that has just started.
func runningPod(namespace, job, node string, gpus int64) *corev1.Pod {
	name := fmt.Sprint(job, "-", podsMade.Add(1))
	return &corev1.Pod{
		ObjectMeta: metav1.ObjectMeta{
			Namespace: namespace, Name: name, UID: types.UID(name), CreationTimestamp: thisSecond(),
			OwnerReferences: []metav1.OwnerReference{{APIVersion: "batch/v1", Kind: "Job", Name: job, Controller: new(true)}},
		},
		Spec: corev1.PodSpec{NodeName: node, Containers: []corev1.Container{{Resources: corev1.ResourceRequirements{
			Requests: corev1.ResourceList{"nvidia.com/gpu": *resource.NewQuantity(gpus, resource.DecimalSI)},
		}}}},
		Status: corev1.PodStatus{Phase: corev1.PodRunning, ContainerStatuses: []corev1.ContainerStatus{{
			State: corev1.ContainerState{Running: &corev1.ContainerStateRunning{StartedAt: thisSecond()}},
		}}},
	}
}

// finished returns the pod as it is if it has just ended.
func finished(p *corev1.Pod) *corev1.Pod {
	p = p.DeepCopy()
	state := &p.Status.ContainerStatuses[0].State
	*state = corev1.ContainerState{Terminated: &corev1.ContainerStateTerminated{StartedAt: state.Running.StartedAt, FinishedAt: thisSecond()}}
	p.Status.Phase = corev1.PodSucceeded
	return p
}

var errNoRoot = errors.New("no root replied")

// flakyRoots loses changes while lost is set.
type flakyRoots struct {
	Roots
	lost  *atomic.Pointer[error]
	delay *atomic.Int64 // of start notices

	refusesLists *atomic.Bool
}

func unlessLost[R any](ctx context.Context, lost *atomic.Pointer[error], change func(context.Context, R) (api.Saved, error), request R) (api.Saved, error) {
	if err := lost.Load(); err != nil {
		return api.Saved{}, *err
	}
	return change(ctx, request)
}

func (f flakyRoots) Accounting(ctx context.Context) (api.Accounting, error) {
	if f.lost.Load() == &errNoRoot {
		return api.Accounting{}, errNoRoot
	}
	return f.Roots.Accounting(ctx)
}

func (f flakyRoots) StartJob(ctx context.Context, r api.StartJob) (api.Saved, error) {
	time.Sleep(time.Duration(f.delay.Load()))
	return unlessLost(ctx, f.lost, f.Roots.StartJob, r)
}

func (f flakyRoots) EndJob(ctx context.Context, r api.EndJob) (api.Saved, error) {
	return unlessLost(ctx, f.lost, f.Roots.EndJob, r)
}

func (f flakyRoots) ReconcileJobs(ctx context.Context, r api.ReconcileJobs) (api.Saved, error) {
	if f.refusesLists.Load() {
		return api.Saved{}, &api.Problem{Code: api.CodeInvalid}
	}
	return unlessLost(ctx, f.lost, f.Roots.ReconcileJobs, r)
}

func (f flakyRoots) DateRuns(ctx context.Context, r api.DateRuns) (api.Saved, error) {
	return unlessLost(ctx, f.lost, f.Roots.DateRuns, r)
}

type site struct {
	*testing.T
	*fakeServer
	cluster *clustertest.Cluster
	token   string

	noticeDelay  atomic.Int64
	refusesLists atomic.Bool
}

func newSite(t *testing.T) *site {
	s := &site{T: t, fakeServer: &fakeServer{pods: map[string]*corev1.Pod{}}, cluster: clustertest.Start(t)}
	s.token = s.cluster.Token("kube", api.RoleScheduler)
	return s
}

func (s *site) connect() *link {
	l := &link{fakeServer: s.fakeServer}
	roots := flakyRoots{s.cluster.Client(s.token), &l.rootless, &s.noticeDelay, &s.refusesLists}
	ctx, stop := context.WithCancel(s.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := Run(ctx, Config{Server: l, Halls: map[string]Roots{"": roots}, Dir: s.cluster.Config.Dir, Log: s.cluster.Log.Root(0)}); err != nil {
			s.Error(err)
		}
	})
	l.stopped = func() { stop(); running.Wait() }
	s.Cleanup(l.stopped)
	return l
}

func (s *site) start(p *corev1.Pod) *corev1.Pod {
	s.write(watch.Added, p)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.starts = append(s.starts, corev1.Event{
		ObjectMeta: metav1.ObjectMeta{Namespace: p.Namespace}, InvolvedObject: corev1.ObjectReference{Name: p.Name, UID: p.UID},
		Source: corev1.EventSource{Component: "kubelet", Host: p.Spec.NodeName}, FirstTimestamp: thisSecond(),
	})
	return p
}

// awaitJobs waits for the roots to have just these, each as its id, priority, nodes and maximum.
func (s *site) awaitJobs(want ...string) {
	s.Helper()
	got := map[string]bool{}
	wanted := map[string]bool{}
	for _, line := range want {
		wanted[line] = true
	}
	if !poll.Until(func() bool {
		clear(got)
		known, err := s.cluster.Admin.Jobs(s.Context())
		for _, j := range known.Jobs {
			got[fmt.Sprintf("%s %s %s %d", j.ID, j.Priority, j.Members, j.MaxW)] = true
		}
		return err == nil && fmt.Sprint(got) == fmt.Sprint(wanted)
	}) {
		s.Fatalf("the roots have %v, want %q", got, want)
	}
}

// startNodes leaves only the first rack running, which saves time.
func (s *site) startNodes() {
	s.cluster.StartNodes()
	for rack := 2; rack <= 4; rack++ {
		s.cluster.StopRack(rack)
	}
}
