package kube

import (
	"slices"
	"strings"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// Kubernetes dates containers, and not pods. This file reads what those dates show of a pod.

// startOf returns when a pod's first container started.
func startOf(p *corev1.Pod) (start time.Time) {
	began := func(at metav1.Time) {
		if isDated(at) && (start.IsZero() || at.Time.Before(start)) {
			start = at.Time
		}
	}
	for _, c := range slices.Concat(p.Status.InitContainerStatuses, p.Status.ContainerStatuses) {
		if c.State.Running != nil {
			began(c.State.Running.StartedAt)
		}
		for _, over := range endsOf(c) {
			began(over.StartedAt)
		}
		last := c.LastTerminationState.Terminated
		vanished := last != nil && !isDated(last.FinishedAt) // the kubelet has lost a container that ran, as after an eviction
		if (hasForgottenARun(c) || vanished) && p.Status.StartTime != nil {
			began(*p.Status.StartTime)
		}
	}
	return start
}

// hasForgottenARun reports whether a container has run more often than its status shows. One that waits for a restart shows only its last run.
func hasForgottenARun(c corev1.ContainerStatus) bool {
	shown := len(endsOf(c))
	if c.State.Running != nil {
		shown++
	}
	return c.RestartCount > 0 && int(c.RestartCount) >= shown
}

// endOf returns the latest time at which a pod that has ended is known to have had its node. If that is not exact, the pod may have kept the node for
// much longer: a container that has crashed waits for minutes to be restarted, and one that has vanished has no dates.
func endOf(p *corev1.Pod) (end time.Time, exact bool) {
	finished, mayRestart := true, false
	for _, c := range slices.Concat(p.Status.InitContainerStatuses, p.Status.ContainerStatuses) {
		for _, over := range endsOf(c) {
			end = later(end, over.FinishedAt.Time)
		}
		over := c.State.Terminated
		finished = finished && over != nil && isDated(over.FinishedAt)
		mayRestart = mayRestart || p.Spec.RestartPolicy == corev1.RestartPolicyAlways ||
			p.Spec.RestartPolicy == corev1.RestartPolicyOnFailure && over != nil && over.ExitCode != 0
	}
	if finished && !mayRestart {
		return end, !end.IsZero()
	}
	stopped := stoppedAt(p)
	return later(end, stopped), finished && !stopped.IsZero() && !end.Before(stopped)
}

// stoppedAt returns when a pod was evicted or deleted, or else when its sandbox went. It is zero if nothing says.
func stoppedAt(p *corev1.Pod) (stopped time.Time) {
	if grace := p.DeletionGracePeriodSeconds; grace != nil && p.DeletionTimestamp != nil && *grace > 0 { // a pod that has ended gets no grace
		return p.DeletionTimestamp.Add(-time.Duration(*grace) * time.Second)
	}
	for _, c := range p.Status.Conditions {
		if c.Type == corev1.DisruptionTarget && c.Status == corev1.ConditionTrue {
			return c.LastTransitionTime.Time
		}
		if c.Type == corev1.PodReadyToStartContainers && c.Status == corev1.ConditionFalse {
			stopped = c.LastTransitionTime.Time
		}
	}
	if p.DeletionTimestamp != nil && p.Status.Reason == "" && (stopped.IsZero() || p.DeletionTimestamp.Time.Before(stopped)) { // nothing else has ended it
		return p.DeletionTimestamp.Time
	}
	return stopped
}

// resizedAt returns when a pod's CPUs were last changed in place, or zero.
func resizedAt(p *corev1.Pod) (at time.Time) {
	for _, change := range p.ManagedFields {
		if change.Subresource == "resize" && change.Time != nil && strings.Contains(change.FieldsV1.GetRawString(), `"f:cpu"`) {
			at = later(at, change.Time.Time)
		}
	}
	return at
}

// endsOf returns a container's present and last runs, if they are over.
func endsOf(c corev1.ContainerStatus) []*corev1.ContainerStateTerminated {
	both := []*corev1.ContainerStateTerminated{c.State.Terminated, c.LastTerminationState.Terminated}
	return slices.DeleteFunc(both, func(over *corev1.ContainerStateTerminated) bool { return over == nil })
}

// isDated is false for 1970, which is the date of a container that could not start.
func isDated(at metav1.Time) bool { return at.Unix() > 0 }
