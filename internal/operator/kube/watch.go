package kube

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/go-logr/logr"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/apis/meta/internalversion"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/tools/cache"
	"k8s.io/klog/v2"
)

const (
	// pageSize bounds how many whole pods are in memory at once.
	pageSize = 500

	// boundPods selects those that have a node. A queue may hold far more pods than run.
	boundPods = "spec.nodeName!="
)

// slimPod stands for a pod inside client-go, which holds a whole list before it passes that on.
type slimPod struct {
	metav1.PartialObjectMetadata
	pod pod
}

func slim(p *corev1.Pod) *slimPod {
	s := &slimPod{pod: readPod(p)}
	s.Namespace, s.Name, s.ResourceVersion = p.Namespace, p.Name, p.ResourceVersion
	return s
}

// watchPods keeps js up to date until ctx ends. It calls listed once js has all that had happened before this call.
func watchPods(ctx context.Context, server Server, js *jobs, log *slog.Logger, listed func()) {
	ctx = klog.NewContext(ctx, logr.FromSlogHandler(quietAfter{log.Handler(), ctx.Err}))
	source := &cache.ListWatch{
		ListWithContextFunc: func(ctx context.Context, options metav1.ListOptions) (runtime.Object, error) {
			// With a version, the answer could be older than that of another connector, and would not come in pages.
			page, err := server.ListPods(ctx, metav1.ListOptions{FieldSelector: boundPods, Limit: pageSize, Continue: options.Continue})
			if err != nil {
				return nil, err
			}
			list := &internalversion.List{ListMeta: page.ListMeta}
			for i := range page.Items {
				list.Items = append(list.Items, slim(&page.Items[i]))
			}
			return list, nil
		},
		WatchFuncWithContext: func(ctx context.Context, options metav1.ListOptions) (watch.Interface, error) {
			js.setCurrent(time.Time{})
			options.FieldSelector = boundPods
			opened, err := server.WatchPods(ctx, options)
			if err != nil {
				return nil, err
			}
			if options.SendInitialEvents == nil { // or Replace says when
				js.setCurrent(time.Now().Add(replayTime))
			}
			return noticeEnd(opened, func() { js.setCurrent(time.Time{}) }), nil
		},
	}
	// By default it would wait up to a minute after an outage, in which new jobs would have no priority.
	backoff := &wait.Backoff{Duration: 250 * time.Millisecond, Factor: 2, Jitter: 1, Steps: 10, Cap: 2 * time.Second}
	store := podStore{js, sync.OnceFunc(listed), func(pods []pod, version string) { js.takeList(ctx, server, pods, version, log) }}
	cache.NewReflectorWithOptions(source, &corev1.Pod{}, store, cache.ReflectorOptions{Name: "pods", Backoff: backoff}).RunWithContext(ctx)
}

// noticeEnd passes a watch on. It calls ended as soon as that fails or closes, as the receiver may first wait for seconds.
func noticeEnd(from watch.Interface, ended func()) watch.Interface {
	events := make(chan watch.Event)
	to := watch.NewProxyWatcher(events)
	go func() {
		defer close(events)
		defer from.Stop()
		for {
			select {
			case <-to.StopChan():
				return
			case event, open := <-from.ResultChan():
				if (!open || event.Type == watch.Error) && !to.Stopping() {
					ended()
				}
				if !open {
					return
				}
				select {
				case <-to.StopChan():
					return
				case events <- event:
				}
			}
		}
	}()
	return to
}

// quietAfter drops what is logged once a watch has been stopped, which client-go reports as an error.
type quietAfter struct {
	slog.Handler
	stopped func() error
}

func (q quietAfter) Handle(ctx context.Context, line slog.Record) error {
	if running := q.stopped() == nil; running {
		return q.Handler.Handle(ctx, line)
	}
	return nil
}

func (q quietAfter) WithAttrs(attrs []slog.Attr) slog.Handler {
	return quietAfter{q.Handler.WithAttrs(attrs), q.stopped}
}

// podStore passes what a reflector sees on to jobs.
type podStore struct {
	*jobs
	listed func()
	take   func(pods []pod, version string)
}

func podOf(object any) pod {
	if whole, ok := object.(*corev1.Pod); ok {
		return readPod(whole)
	}
	return object.(*slimPod).pod
}

func (s podStore) Add(object any) error { return s.Update(object) }

func (s podStore) Update(object any) error {
	s.put(podOf(object), time.Now())
	return nil
}

func (s podStore) Delete(object any) error {
	s.remove(podOf(object), time.Now())
	return nil
}

func (s podStore) Replace(objects []any, version string) error {
	pods := make([]pod, len(objects))
	for i, object := range objects {
		pods[i] = podOf(object)
	}
	s.take(pods, version)
	s.setVersion(version)
	s.setCurrent(time.Now())
	s.listed()
	return nil
}

func (s podStore) UpdateResourceVersion(version string) { s.setVersion(version) }

func (podStore) Resync() error { return nil }

// Transformer is for a list that comes as a stream.
func (podStore) Transformer() cache.TransformFunc {
	return func(object any) (any, error) {
		if whole, ok := object.(*corev1.Pod); ok {
			return slim(whole), nil
		}
		return object, nil
	}
}
