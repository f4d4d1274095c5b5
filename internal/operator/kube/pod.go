package kube

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/component-helpers/resource"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/scheduler"
)

// The annotations that a pod may have.
const (
	maxAnnotation      = "wattlease/max"
	lockstepAnnotation = "wattlease/lockstep"
)

// The most that the roots take. They would refuse a whole list for one tenant's higher figure.
const (
	highestMax   = 1000 * power.Megawatt
	largestShare = 1_000_000_000

	mostShares = 1000 // of one job
)

// pod is the little that is kept of a pod. A whole one takes 10 to 50 kB.
type pod struct {
	uid types.UID
	use
	family string // only if it is ignored for serving its node; see familyOf

	started, ended bool
	start, end     time.Time // in whole seconds, by the kubelet's clock; zero if it gave none
	endIsExact     bool      // or the pod lasted until end at least
	stopped        time.Time // when its kubelet stopped it, as in an eviction
	resized        time.Time // last, by the API server's clock
	deletion       time.Time // when it was deleted with no time to stop
	terminating    bool      // it was deleted, and given time to stop
}

// use is what a pod holds, and for which job. It has no job if it is to be ignored.
type use struct {
	job, name, namespace string
	node                 string
	share
	class   string
	asked   power.JobRange // by its annotations
	mistake string         // in those
	owner   owner
}

// owner is the object on which a pod's user would look for Events.
type owner struct {
	apiVersion, kind, name string
	uid                    types.UID
}

// share is in thousandths.
type share struct{ gpus, cpus int64 }

func readPod(p *corev1.Pod) pod {
	read := pod{uid: p.UID, ended: p.Status.Phase == corev1.PodSucceeded || p.Status.Phase == corev1.PodFailed}
	has := shareOf(p)
	if servesNode(p) && has.gpus == 0 {
		read.family = familyOf(p.Namespace, p.Name)
	}
	if named, _ := hostlist.Count(p.Spec.NodeName); named != 1 || read.family != "" {
		return read
	}
	kind, name := workloadOf(p)
	read.use = use{
		job: jobID(p.Namespace, kind, name), name: scheduler.Shorten(name, scheduler.MaxName), namespace: p.Namespace,
		node: p.Spec.NodeName, share: has, class: p.Spec.PriorityClassName, owner: owner{"v1", "Pod", p.Name, p.UID},
	}
	if o := metav1.GetControllerOfNoCopy(p); o != nil && o.Kind != "Node" && o.Kind != "ReplicaSet" { // where nobody looks
		read.owner = owner{o.APIVersion, o.Kind, o.Name, o.UID}
	}
	read.asked, read.mistake = rangeOf(p.Annotations)
	read.start, read.resized = startOf(p), resizedAt(p)
	if read.end, read.endIsExact = endOf(p); p.DeletionTimestamp == nil {
		read.stopped = stoppedAt(p)
	}
	read.started = !read.start.IsZero() || p.Status.Phase == corev1.PodRunning
	if read.started && read.start.IsZero() && p.Status.StartTime != nil {
		read.start = p.Status.StartTime.Time
	}
	if bound := boundAt(p); !read.start.IsZero() && read.start.Before(bound) { // the kubelet's clock is behind
		read.start = bound
	}
	if grace := p.DeletionGracePeriodSeconds; grace != nil && p.DeletionTimestamp != nil {
		if read.terminating = *grace > 0; !read.terminating {
			read.deletion = p.DeletionTimestamp.Time
		}
	}
	return read
}

// shareOf counts what the scheduler has set aside for a pod. Each has a little CPU, or the roots would take it to have its whole node.
func shareOf(p *corev1.Pod) (s share) {
	requests := resource.PodRequests(p, resource.PodResourcesOptions{})
	for name, quantity := range requests {
		s.gpus += int64(min(gpusIn(string(name))*quantity.AsApproximateFloat64()*1000, largestShare) + 0.5)
	}
	s.cpus = max(int64(min(requests.Cpu().AsApproximateFloat64()*1000, largestShare)+0.5), 1)
	return s
}

// gpusIn returns how many GPUs one of a resource counts as.
func gpusIn(resource string) float64 {
	var slices int
	if _, err := fmt.Sscanf(resource, "nvidia.com/mig-%dg.", &slices); err == nil {
		return float64(max(slices, 0)) / 7
	}
	switch resource {
	case "nvidia.com/gpu.shared", "gpu.intel.com/i915", "gpu.intel.com/xe", "habana.ai/gaudi":
		return 1
	}
	if strings.HasSuffix(resource, "/gpu") {
		return 1
	}
	return 0
}

func rangeOf(annotations map[string]string) (asked power.JobRange, mistake string) {
	for key, value := range annotations {
		var err error
		switch {
		case key == maxAnnotation:
			asked.Max, err = power.Parse(scheduler.Shorten(value, scheduler.MaxOwner))
			asked.Max = min(asked.Max, highestMax)
		case key == lockstepAnnotation:
			if asked.Lockstep, err = strconv.ParseBool(value); err != nil {
				err = fmt.Errorf("%.40q is not true or false", value)
			}
		case strings.HasPrefix(key, "wattlease/"):
			err = fmt.Errorf("a pod may have only %s and %s", maxAnnotation, lockstepAnnotation)
		}
		if err != nil {
			mistake = max(mistake, fmt.Sprintf("The annotation %s is ignored: %.200s", key, err)) // the same one each time
		}
	}
	return asked, mistake
}

// boundAt returns when a pod was given its node, by the API server's clock.
func boundAt(p *corev1.Pod) time.Time {
	for _, c := range p.Status.Conditions {
		if c.Type == corev1.PodScheduled {
			return later(p.CreationTimestamp.Time, c.LastTransitionTime.Time)
		}
	}
	return p.CreationTimestamp.Time
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}
