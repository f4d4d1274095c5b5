package kube

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"strings"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"wattlease/internal/operator/scheduler"
)

// workloadOf returns the kind and the name of the job that a pod belongs to. A framework's label comes
// before the pod's owner, since a framework may spread one job over several Jobs or StatefulSets.
func workloadOf(p *corev1.Pod) (kind, name string) {
	const sets = "leaderworkerset.sigs.k8s.io/"
	group := p.Labels[sets+"group-key"]
	if set, index := p.Labels[sets+"name"], p.Labels[sets+"group-index"]; set != "" && index != "" {
		group = set + "-" + index
	}
	for _, named := range [][2]string{
		{"jobset", cmp.Or(p.Labels["jobset.sigs.k8s.io/jobset-name"], p.Labels["jobset.sigs.k8s.io/jobset-uid"])},
		{"lws", group},
		{"kubeflow", p.Labels["training.kubeflow.org/job-name"]},
		{"ray", p.Labels["ray.io/cluster"]},
		{"kueue", p.Labels["kueue.x-k8s.io/pod-group-name"]},
		{"volcano", p.Annotations["scheduling.k8s.io/group-name"]},
		{"job", p.Labels["batch.kubernetes.io/job-name"]},
	} {
		if named[1] != "" {
			return named[0], named[1]
		}
	}
	owner := metav1.GetControllerOfNoCopy(p)
	if owner == nil || owner.Kind == "Node" {
		return "pod", p.Name
	}
	if name, hashed := strings.CutSuffix(owner.Name, "-"+p.Labels["pod-template-hash"]); hashed && owner.Kind == "ReplicaSet" {
		return "deployment", name
	}
	return strings.ToLower(owner.Kind), owner.Name
}

// jobID returns an id such as team-a/job/train. The namespace comes first, so no tenant can name another's job.
func jobID(namespace, kind, name string) string {
	id := namespace + "/" + kind + "/" + name
	plain := strings.Map(func(r rune) rune {
		if r <= ' ' || r > '~' { // an annotation or an owner's name may be any text
			return '-'
		}
		return r
	}, id)
	if plain == id && len(id) <= scheduler.MaxID {
		return id
	}
	sum := sha256.Sum256([]byte(id))
	suffix := fmt.Sprintf("~%x", sum[:6])
	return scheduler.Shorten(plain, scheduler.MaxID-len(suffix)) + suffix
}

// isJobID reports whether an id can be from jobID.
func isJobID(id string) bool { return strings.Count(id, "/") >= 2 }

// servesNode reports whether a pod is one of those that every node has, such as its network plugin.
func servesNode(p *corev1.Pod) bool {
	owner := metav1.GetControllerOfNoCopy(p)
	_, static := p.Annotations[corev1.MirrorPodAnnotationKey]
	return owner != nil && (owner.Kind == "DaemonSet" || static)
}
