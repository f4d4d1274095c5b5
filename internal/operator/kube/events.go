package kube

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
)

const (
	// repeatAfter is when an Event is made again if it still holds. Kubernetes keeps one for an hour.
	repeatAfter = 30 * time.Minute

	// mostLooks bounds the jobs of one round, since a lower cap may throttle all at once. The rest come first in the next.
	mostLooks = 500

	// lookAgainAfter spares the roots, which would be asked about every throttled job in each round.
	lookAgainAfter = 5 * time.Minute
)

// throttles has the codes of api.Limit that are worth an Event. The roots' own texts are for operators, and may name other tenants' jobs.
var throttles = map[string]string{
	"cap":           "the machine's power cap",
	"limit":         "a limit on the machine's power",
	"site":          "the site's power limit",
	"circuit":       "the limit of a circuit that feeds its nodes",
	"ramp":          "a limit on how fast the machine's power may rise",
	"floors":        "the machine's power cap, which leaves nothing above the floors",
	"minimums":      "other jobs' guaranteed power",
	"under_minimum": "a limit that does not leave even the job's minimum",
	"hold_off":      "a recovery of wattlease",
	"probation":     "a quarantine of its power hardware",
}

// reporter makes the Events that tell a job's user why it is slow.
type reporter struct {
	*hall
	roots  Roots
	server Server
	log    *slog.Logger
	made   map[report]time.Time
	due    map[string]time.Time // when each job is to be looked at next
}

// report is what makes two Events the same.
type report struct {
	owner
	reason, cause string
}

func newReporter(h *hall, roots Roots, server Server, log *slog.Logger) *reporter {
	return &reporter{h, roots, server, log, map[report]time.Time{}, map[string]time.Time{}}
}

func (r *reporter) run(ctx context.Context, lists <-chan []api.Job) {
	for {
		select {
		case <-ctx.Done():
			return
		case known := <-lists:
			if err := r.round(ctx, known); err != nil && ctx.Err() == nil {
				r.log.Warn("an Event was not made", "cause", err)
			}
		}
	}
}

// round returns its first error. One namespace may refuse Events, as while it is being deleted, so it goes on with the rest.
func (r *reporter) round(ctx context.Context, known []api.Job) (first error) {
	began := time.Now()
	maps.DeleteFunc(r.made, func(_ report, at time.Time) bool { return time.Since(at) > repeatAfter })
	maps.DeleteFunc(r.due, func(_ string, at time.Time) bool { return time.Since(at) > repeatAfter })
	slices.SortStableFunc(known, func(a, b api.Job) int { return r.due[a.ID].Compare(r.due[b.ID]) })
	looked := 0
	for _, j := range known {
		if looked == mostLooks || r.due[j.ID].After(began) || time.Since(began) > listEvery || ctx.Err() != nil {
			break
		}
		lead, mistake := r.subjectOf(j.ID)
		if lead.job == "" || mistake == "" && j.Throttled == 0 {
			continue
		}
		looked, r.due[j.ID] = looked+1, began
		if mistake != "" {
			first = cmp.Or(first, r.make(ctx, lead, "PowerAnnotationIgnored", mistake, mistake))
		}
		if j.Throttled > 0 {
			first = cmp.Or(first, r.explain(ctx, lead, j))
		}
	}
	return first
}

func (r *reporter) explain(ctx context.Context, lead use, j api.Job) error {
	why, err := r.roots.WhyJob(ctx, j.ID)
	if err != nil || why.Ended != nil {
		return err
	}
	for _, limit := range why.Limits {
		cause := throttles[limit.Code]
		if cause == "" {
			continue
		}
		if names := strings.TrimSpace(limit.Circuits + " " + limit.Limit); names != "" {
			cause += fmt.Sprintf(" (%.200s)", names)
		}
		r.due[j.ID] = time.Now().Add(lookAgainAfter)
		return r.make(ctx, lead, "PowerThrottled", cause, fmt.Sprintf(
			"The job is held back by %s, on %d of its %d node(s). It may draw %v, and wants about %v. Its power priority is %s, and its id in wattlease is %s",
			cause, limit.Count, why.Nodes, power.Watts(why.SettingW), power.Watts(why.WantW), j.Priority, j.ID))
	}
	return nil
}

func (r *reporter) make(ctx context.Context, lead use, reason, cause, message string) error {
	key, now := report{lead.owner, reason, cause}, metav1.Now()
	if _, made := r.made[key]; made {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, dateEvery)
	defer cancel()
	err := r.server.CreateEvent(ctx, &corev1.Event{
		ObjectMeta:     metav1.ObjectMeta{GenerateName: "wattlease-"},
		InvolvedObject: corev1.ObjectReference{APIVersion: key.apiVersion, Kind: key.kind, Namespace: lead.namespace, Name: key.name, UID: key.uid},
		Type:           corev1.EventTypeWarning, Reason: reason, Message: message,
		Source: corev1.EventSource{Component: leaseName}, FirstTimestamp: now, LastTimestamp: now, Count: 1,
	})
	if err == nil {
		r.made[key] = now.Time
	}
	return err
}

// subjectOf returns the oldest pod of a running job, and any reason for which the job's annotations are ignored.
func (h *hall) subjectOf(id string) (lead use, mistake string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	j := h.byID[id]
	if j == nil || len(j.running) == 0 {
		return use{}, ""
	}
	asks := false
	for s := range j.running {
		asks, mistake = asks || s.asks(), max(mistake, s.mistake)
	}
	if _, shares := h.neighboursOf(j); asks && shares {
		mistake = "The job's wattlease annotations are ignored while it shares a node with another namespace, since they would slow that one's pods too"
	}
	return j.oldest().use, mistake
}
