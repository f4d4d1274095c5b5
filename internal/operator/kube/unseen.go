package kube

import (
	"context"
	"log/slog"
	"strings"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/scheduler"
)

// A pod that both starts and is deleted in an outage is in no list, and a long outage cannot be replayed. But its kubelet's Events outlast it by an hour.
// They name its namespace, its node and its start, and neither its share nor its end. So the rest of the outage is a gap for that pod and for its neighbours.

// startedPods selects the Events that a kubelet makes for each container.
const startedPods = "reason=Started,involvedObject.kind=Pod"

const notSought = "the Events of an outage cannot be read, so a pod that both began and ended in it is not billed, and its neighbours pay for it"

// unseenPod is what Events show of a pod.
type unseenPod struct {
	use
	started time.Time
	family  string
}

// doubtUnseen adds the pods that started in an outage, and of which nothing else is known.
func (js *jobs) doubtUnseen(ctx context.Context, server Server, outage api.Period, log *slog.Logger) {
	pods, err := startedBefore(ctx, server, outage.Until)
	if err != nil {
		log.Warn(notSought, "cause", err)
	}
	js.mu.Lock()
	defer js.mu.Unlock()
	for _, s := range js.past {
		delete(pods, s.pod)
	}
	for uid, p := range pods {
		if !js.lastListed[uid] && !js.servers[p.family] && !js.recalled[uid] && p.started.After(outage.From) {
			js.recalled[uid] = true
			js.addUnsure(p.use, p.started, outage.Until, mayBeGone)
		}
	}
}

// familyOf returns what the pods of one DaemonSet have in common, as do a static pod and its mirror.
func familyOf(namespace, pod string) string {
	return namespace + "/" + pod[:max(strings.LastIndex(pod, "-"), 0)]
}

// startedBefore returns the pods whose first container started before some time, as far as it could read them.
func startedBefore(ctx context.Context, server Server, until time.Time) (map[types.UID]unseenPod, error) {
	ctx, cancel := context.WithTimeout(ctx, recallTime)
	defer cancel()
	pods := map[types.UID]unseenPod{}
	for options := (metav1.ListOptions{FieldSelector: startedPods, Limit: pageSize}); ; {
		page, err := server.ListEvents(ctx, options)
		if err != nil {
			return pods, err
		}
		for i := range page.Items {
			e := &page.Items[i]
			p, isKubelets := readStart(e)
			if old, found := pods[e.InvolvedObject.UID]; isKubelets && p.started.Before(until) && (!found || p.started.Before(old.started)) {
				pods[e.InvolvedObject.UID] = p
			}
		}
		if options.Continue = page.Continue; page.Continue == "" {
			return pods, nil
		}
	}
}

// readStart takes the pod to have had any share of its node. Its job is named after the pod, since an Event has no owner.
func readStart(e *corev1.Event) (p unseenPod, isKubelets bool) {
	o := e.InvolvedObject
	p.started, p.family = scheduler.MiddleOf(e.FirstTimestamp.Time), familyOf(e.Namespace, o.Name)
	p.use = use{
		job: jobID(e.Namespace, "pod", o.Name), name: scheduler.Shorten(o.Name, scheduler.MaxName), namespace: e.Namespace,
		node: e.Source.Host, share: share{largestShare, largestShare},
	}
	named, _ := hostlist.Count(e.Source.Host)
	return p, e.Source.Component == "kubelet" && named == 1 && isDated(e.FirstTimestamp)
}
