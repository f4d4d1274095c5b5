package kube

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/scheduler"
)

// podFrom returns the running pod a/p on n1, with some more JSON.
func podFrom(t *testing.T, more string) *corev1.Pod {
	p := &corev1.Pod{}
	for _, text := range []string{`"metadata": {"namespace": "a", "name": "p"}, "spec": {"nodeName": "n1"}, "status": {"phase": "Running"}`, more} {
		if err := json.Unmarshal([]byte("{"+text+"}"), p); err != nil {
			t.Fatal(err)
		}
	}
	return p
}

func ownedBy(kind, name string) string {
	return fmt.Sprintf(`"ownerReferences": [{"kind": %q, "name": %q, "controller": true}]`, kind, name)
}

func TestPodsAreGroupedIntoJobs(t *testing.T) {
	for metadata, want := range map[string]string{
		``:                      "a/pod/p",
		ownedBy("Job", "train"): "a/job/train",
		`"labels": {"batch.kubernetes.io/job-name": "orphan"}`:                                                    "a/job/orphan",
		`"labels": {"jobset.sigs.k8s.io/jobset-name": "s", "batch.kubernetes.io/job-name": "s-w-0"}`:              "a/jobset/s",
		`"labels": {"leaderworkerset.sigs.k8s.io/name": "l", "leaderworkerset.sigs.k8s.io/group-index": "3"}`:     "a/lws/l-3",
		`"labels": {"leaderworkerset.sigs.k8s.io/group-key": "f00d"}`:                                             "a/lws/f00d",
		`"labels": {"kueue.x-k8s.io/pod-group-name": "g"}`:                                                        "a/kueue/g",
		`"labels": {"training.kubeflow.org/job-name": "t"}, "annotations": {"scheduling.k8s.io/group-name": "v"}`: "a/kubeflow/t",
		`"annotations": {"scheduling.k8s.io/group-name": "v"}`:                                                    "a/volcano/v",
		`"labels": {"ray.io/cluster": "r"}`:                                                                       "a/ray/r",
		`"labels": {"pod-template-hash": "5d8"}, ` + ownedBy("ReplicaSet", "web-5d8"):                             "a/deployment/web",
		ownedBy("ReplicaSet", "web-5d8"):                                                                          "a/replicaset/web-5d8",
		ownedBy("StatefulSet", "db"):                                                                              "a/statefulset/db",
		ownedBy("DaemonSet", "cni"):                                                                               "",
		`"annotations": {"kubernetes.io/config.mirror": "x"}, ` + ownedBy("Node", "n1"):                           "",
	} {
		if got := readPod(podFrom(t, `"metadata": {`+metadata+`}`)).job; got != want {
			t.Errorf("%s: got %q, want %q", metadata, got, want)
		}
	}
}

func TestAnyNameGivesAnIDOfItsOwnThatTheRootsTake(t *testing.T) {
	seen := map[string]bool{}
	for _, name := range []string{strings.Repeat("x", 253), strings.Repeat("x", 252), "a b", "a\nb", "a-b", "a\xffb"} {
		id := jobID(strings.Repeat("n", 63), "volcano", name)
		if seen[id] || len(id) > scheduler.MaxID || strings.ContainsAny(id, " \n\ufffd") || !isJobID(id) {
			t.Errorf("%q gives %q", name, id)
		}
		seen[id] = true
	}
}

func TestAShareIsWhatTheSchedulerSetsAside(t *testing.T) {
	asks := func(requests string) string { return `{"resources": {"requests": {` + requests + `}}}` }
	for spec, want := range map[string]share{
		`"containers": [{}]`: {0, 1},
		`"containers": [` + asks(`"cpu": "1500m", "nvidia.com/gpu": 2`) + `,` + asks(`"cpu": 1, "amd.com/gpu": 1`) + `]`: {3000, 2500},
		`"containers": [` + asks(`"cpu": 1`) + `], "initContainers": [` + asks(`"cpu": 4`) + `]`:                         {0, 4000},
		`"containers": [` + asks(`"nvidia.com/mig-3g.40gb": 2, "example.com/nic": 1`) + `]`:                              {857, 1},
		`"containers": [` + asks(`"cpu": "9e18"`) + `]`:                                                                  {0, largestShare},
	} {
		if got := shareOf(podFrom(t, `"spec": {`+spec+`}`)); got != want {
			t.Errorf("%s: got %v, want %v", spec, got, want)
		}
	}
}

func TestAPodRunsFromItsFirstContainersStartToItsLastOnesEnd(t *testing.T) {
	at := func(second int64) string { return `"` + time.Unix(second, 0).Format(time.RFC3339) + `"` }
	ran := func(from, until int64) string {
		return `{"terminated": {"startedAt": ` + at(from) + `, "finishedAt": ` + at(until) + `}}`
	}
	runs := `{"running": {"startedAt": ` + at(500) + `}}`
	for status, want := range map[string]string{
		`"phase": "Pending", "startTime": ` + at(150):                                                                  "false 0 0",
		`"phase": "Failed", "startTime": ` + at(150):                                                                   "false 0 0",
		`"phase": "Failed", "containerStatuses": [{"state": ` + ran(0, 300) + `}]`:                                     "false 0 300",
		`"phase": "Pending", "initContainerStatuses": [{"state": ` + runs + `}]`:                                       "true 500 0",
		`"containerStatuses": [{"state": ` + runs + `, "lastState": ` + ran(200, 300) + `}]`:                           "true 200 300",
		`"startTime": ` + at(150) + `, "containerStatuses": [{"restartCount": 2, "state": ` + runs + `}]`:              "true 150 0",
		`"startTime": ` + at(150) + `, "containerStatuses": [{"restartCount": 1, "lastState": ` + ran(200, 300) + `}]`: "true 150 300",
		`"startTime": ` + at(150) + `, "containerStatuses": [{"restartCount": 0, "lastState": ` + ran(200, 300) + `}]`: "true 200 300",
		`"phase": "Succeeded", "containerStatuses": [{"state": ` + ran(50, 400) + `}, {"state": ` + ran(9, 300) + `}]`: "true 100 400",
	} {
		p := readPod(podFrom(t, `"metadata": {"creationTimestamp": `+at(100)+`}, "status": {`+status+`}`))
		if got := fmt.Sprint(p.started, max(p.start.Unix(), 0), max(p.end.Unix(), 0)); got != want {
			t.Errorf("%s: got %s, want %s", status, got, want)
		}
	}
}

func TestAnEndWithNoDateIsWhenThePodWasLastKnownToRun(t *testing.T) {
	began := time.Now().Add(-time.Minute)
	at := func(second int) time.Time { return began.Add(time.Duration(second) * time.Second) }
	for name, c := range map[string]struct {
		end  func(*jobs, pod)
		want int
	}{
		"deleted under a watch": {func(js *jobs, p pod) { js.remove(p, at(20)) }, 20},
		"missing from a list":   {func(js *jobs, _ pod) { js.replace(nil, at(50)) }, 10},
		"deleted in a watch's backlog": {func(js *jobs, p pod) {
			js.setCurrent(at(50).Add(replayTime))
			js.put(pod{uid: "other"}, at(50))
			js.noteContact(at(51))
			js.remove(p, at(51))
		}, 10},
	} {
		js, p := newJobs(nil), readPod(podFrom(t, ""))
		js.replace([]pod{p}, began)
		js.setCurrent(began)
		js.noteContact(at(10))
		if c.end(js, p); !js.endOf(p.job).Equal(at(c.want)) {
			t.Errorf("%s, it ends after %v", name, js.endOf(p.job).Sub(began))
		}
	}
}

func TestAPodDoesNotEndAtItsLastCrash(t *testing.T) {
	began := time.Now().Add(-time.Minute).Truncate(time.Second)
	at := func(second int) time.Time { return began.Add(time.Duration(second) * time.Second) }
	stamp := func(second int) string { return `"` + at(second).Format(time.RFC3339) + `"` }
	crash := `{"terminated": {"exitCode": 1, "startedAt": ` + stamp(0) + `, "finishedAt": ` + stamp(5) + `}}`
	failed := func(policy, more string) string {
		return `"spec": {"restartPolicy": "` + policy + `"}, "status": {"phase": "Failed", "startTime": ` + stamp(0) + `, ` + more + `}`
	}
	crashed, unknown := `"containerStatuses": [{"state": `+crash+`}]`, `{"terminated": {"exitCode": 137}}`
	deleted := func(grace int) string {
		return fmt.Sprintf(`, "metadata": {"deletionTimestamp": %s, "deletionGracePeriodSeconds": %d}`, stamp(40+grace), grace)
	}
	evicted := `"reason": "Evicted", "conditions": [{"type": "DisruptionTarget", "status": "True", "lastTransitionTime": ` + stamp(30) + `}], `
	for name, c := range map[string]struct {
		last            string
		watched, listed int // its end if a watch has that at 50 s, and if the pod was last seen at 10 s
	}{
		"never restarted":     {failed("Never", crashed) + deleted(0), 5, 5},
		"deleted":             {failed("OnFailure", crashed) + deleted(30), 50, 40},
		"deleted and gone":    {failed("Always", crashed) + deleted(0), 50, 40},
		"stopped at no date":  {failed("Always", crashed), 50, 10},
		"evicted, then swept": {failed("Always", evicted+crashed) + deleted(0), 50, 30},
		"evicted and lost":    {failed("Never", evicted+`"containerStatuses": [{"restartCount": 1, "state": `+unknown+`, "lastState": `+unknown+`}]`), 50, 30},
		"awaiting its image":  {failed("Never", `"initContainerStatuses": [{"state": `+crash+`}], "containerStatuses": [{"state": {"waiting": {}}}]`) + deleted(30), 50, 40},
	} {
		last := readPod(podFrom(t, c.last))
		watched, listed := sighting{at(50), onTime, at(50)}.endOf(last), sighting{now: at(50), undatedEnd: at(10)}.endOf(last)
		if !last.started || watched.Unix() != at(c.watched).Unix() || listed.Unix() != at(c.listed).Unix() {
			t.Errorf("%s, it has started is %v, and it ends after %v or %v", name, last.started, watched.Sub(began), listed.Sub(began))
		}
	}
}

// The API server is down from 10 s until 50 s. The kubelet reports at 55 s.
func TestAStaleStatusAfterAnOutageIsNoSightingOfAnEvictedPod(t *testing.T) {
	began := time.Now().Add(-time.Minute).Truncate(time.Second)
	at := func(second int) time.Time { return began.Add(time.Duration(second) * time.Second) }
	for evicted, want := range map[int]int{13: 13, 52: 55} {
		js, p := newJobs(nil), readPod(podFrom(t, ""))
		js.replace([]pod{p}, at(9))
		js.setCurrent(at(9))
		js.noteContact(at(10))
		js.replace([]pod{p}, at(50))
		js.noteContact(at(54))
		js.put(readPod(podFrom(t, `"status": {"phase": "Failed", "containerStatuses": [{"state": {"terminated": {"exitCode": 137}}}], "conditions": [{"type": "DisruptionTarget", "status": "True", "lastTransitionTime": "`+at(evicted).Format(time.RFC3339)+`"}]}`)), at(55))
		if end := js.endOf(p.job); end.Unix() != at(want).Unix() {
			t.Errorf("it is evicted after %d s, and ends after %v", evicted, end.Sub(began))
		}
	}
}

func TestEachNamespaceHasAUserOfItsOwn(t *testing.T) {
	seen := map[string]bool{"": true}
	for length := 52; length <= 63; length++ {
		user := userOf(strings.Repeat("x", length))
		if seen[user] || len(user) > scheduler.MaxOwner {
			t.Errorf("%d characters give %q", length, user)
		}
		seen[user] = true
	}
}

func TestPodsThatRanBeforeAPeriodAreDatedFromItsStart(t *testing.T) {
	js, began := newJobs(nil), time.Now().Add(-time.Minute)
	for i, after := range []time.Duration{0, 10_700 * time.Millisecond, 10_800 * time.Millisecond} {
		js.open(readPod(runningPod("a", "x", fmt.Sprint("n", i), 1)), began.Add(after))
	}
	period := api.Period{From: began.Add(10 * time.Second), Until: time.Now()}
	if runs := js.runs("a/job/x", period, true); len(runs) != 2 || !runs[0].Started.Equal(period.From) || runs[0].Nodes != "n0" {
		t.Errorf("the runs are %+v", runs)
	}
}

func TestAPodsShareBeforeAnUnseenResizeIsUnsure(t *testing.T) {
	began := time.Now().Add(-time.Minute).Truncate(time.Second)
	stamp := func(after time.Duration) string { return `"` + began.Add(after).Format(time.RFC3339) + `"` }
	js, p := newJobs(nil), readPod(podFrom(t, `"status": {"startTime": `+stamp(0)+`}, "metadata": {"managedFields": [{"subresource": "resize", "fieldsV1": {"f:cpu": {}}, "time": `+stamp(40*time.Second)+`}]}`))
	js.replace([]pod{p}, time.Now())
	period := api.Period{From: began.Add(10 * time.Second), Until: time.Now()}
	if runs := js.runs(p.job, period, true); len(runs) != 1 || runs[0].Unsure != "" {
		t.Errorf("alone on its node, its runs are %+v", runs)
	}
	js.open(readPod(runningPod("b", "y", "n1", 0)), began)
	runs := js.runs(p.job, period, true)
	if len(runs) != 2 || runs[0].Unsure != "n1" || runs[1].Unsure != "" || runs[1].Started.Unix() != began.Unix()+40 {
		t.Errorf("the runs are %+v", runs)
	}
}
