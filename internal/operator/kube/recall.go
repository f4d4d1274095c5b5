package kube

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"strconv"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"

	"wattlease/internal/operator/api"
)

// A pod that is deleted while no connector runs is in no later list. But the API server keeps its latest changes, those of
// 75 s at least, and replays them for a watch from an earlier version. So each bookmark has a version from which to ask.

// recallTime bounds a replay, for which the first list of jobs waits.
const recallTime = 20 * time.Second

// versionAt says that the changes of pods up to a resource version had been seen by some time.
type versionAt struct {
	version string
	at      time.Time
}

const notRecalled = "pods that were deleted unseen cannot be dated, so their jobs and their neighbours have gaps"

// recall adds the pods that were deleted after a version, and before a list with another.
func (js *jobs) recall(ctx context.Context, server Server, from versionAt, listed string) error {
	if from.version == "" {
		return errors.New("the bookmark has no version")
	}
	ctx, cancel := context.WithTimeout(ctx, recallTime)
	defer cancel()
	replay, err := server.WatchPods(ctx, metav1.ListOptions{FieldSelector: boundPods, ResourceVersion: from.version})
	if err != nil {
		return err
	}
	defer replay.Stop()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(replayTime): // nothing marks the end of a replay
			return nil
		case event, open := <-replay.ResultChan():
			if !open {
				return io.ErrUnexpectedEOF
			}
			p, isPod := event.Object.(*corev1.Pod)
			if !isPod {
				return apierrors.FromObject(event.Object)
			}
			if !precedes(p.ResourceVersion, listed) {
				return nil
			}
			if event.Type == watch.Deleted {
				js.addDeleted(readPod(p), from.at)
			}
			if p.ResourceVersion == listed {
				return nil
			}
		}
	}
}

// takeList takes all pods at a version. A watch that has been down may have missed deletions too.
func (js *jobs) takeList(ctx context.Context, server Server, pods []pod, version string, log *slog.Logger) {
	last, now := versionAt{js.lastVersion().version, js.lastHeard()}, time.Now()
	var err error
	if last.version != "" && last.version != version && now.Sub(last.at) > 2*replayTime {
		err = js.recall(ctx, server, last, version)
	}
	if js.replace(pods, now); err == nil || ctx.Err() != nil {
		return
	}
	log.Warn(notRecalled, "from", last.at, "until", now, "cause", err)
	js.doubtUnseen(ctx, server, api.Period{From: last.at, Until: now}, log)
}

func (js *jobs) firstListed() (version string) {
	js.mu.Lock()
	defer js.mu.Unlock()
	return js.firstVersion
}

func precedes(version, list string) bool {
	changed, _ := strconv.ParseUint(version, 10, 64) // versions that are no numbers precede nothing
	listed, _ := strconv.ParseUint(list, 10, 64)
	return changed != 0 && changed <= listed
}

// addDeleted takes the last state of a pod that no list has. If that has no end, the pod ends when it was last known to run.
func (js *jobs) addDeleted(p pod, known time.Time) {
	js.mu.Lock()
	defer js.mu.Unlock()
	if !js.recalled[p.uid] { // each hall has a replay of its own
		js.recalled[p.uid] = true
		js.drop(p, sighting{now: time.Now(), undatedEnd: known})
	}
}

// setVersion follows each list, and each change that a watch has delivered.
func (js *jobs) setVersion(version string) {
	js.mu.Lock()
	defer js.mu.Unlock()
	js.version, js.firstVersion = version, cmp.Or(js.firstVersion, version)
}

func (js *jobs) lastVersion() versionAt {
	js.mu.Lock()
	defer js.mu.Unlock()
	return versionAt{js.version, time.Now()}
}
