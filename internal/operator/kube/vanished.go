package kube

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
)

// A pod that has vanished unseen, and that the API server cannot replay, went between its last sighting and the list that lacks it.
// That time becomes an unsure stint. The roots then charge neither its job nor the others on its node. So does the time before a resize that nobody saw.

// doubt says what is not known of a stint.
type doubt uint8

const (
	mayBeGone  doubt = iota + 1 // its pod went at some time in it
	mayBeOther                  // its pod had other requests, and was resized at its end
)

// addUnsure reports whether the time is long enough for any bill to show. Otherwise it adds nothing.
func (js *jobs) addUnsure(held use, from, until time.Time, why doubt) (added bool) {
	if until.Sub(from) <= replayTime {
		return false
	}
	s := &stint{use: held, from: from, until: until, doubt: why}
	j := js.jobOf(s.job)
	j.past, js.past = append(j.past, s), append(js.past, s)
	js.changed(s, s.from)
	return true
}

// matters reports whether what is not known of a stint could change a bill. A pod's requests do so only beside another job's pod.
func (js *jobs) matters(s *stint) bool {
	shares := func(other *stint) bool {
		return other.node == s.node && other.job != s.job && other.from.Before(s.until) && (other.until.IsZero() || other.until.After(s.from))
	}
	return s.doubt == mayBeGone || s.doubt == mayBeOther && (slices.ContainsFunc(js.byNode[s.node], shares) || slices.ContainsFunc(js.past, shares))
}

func (js *jobs) unsureNodes(having map[*stint]bool) string {
	var nodes []string
	for s := range having {
		if js.matters(s) {
			nodes = append(nodes, s.node)
		}
	}
	slices.Sort(nodes)
	return hostlist.Compress(slices.Compact(nodes))
}

// doubtVanished is for an outage before this process began. The roots' jobs then show, by their shares, on which nodes pods have vanished.
// A job that has vanished whole is left to the list, which ends it with no date. After a restore, the roots may have its true end.
func (t *teller) doubtVanished(ctx context.Context, outage api.Period, offset time.Duration) error {
	known, err := t.roots.Jobs(ctx)
	if err != nil {
		return err
	}
	t.spareNoticed(outage.Until)
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, theirs := range known.Jobs {
		if t.byID[theirs.ID] == nil || !t.floors[theirs.ID].IsZero() || theirs.Started.Add(-offset).After(outage.Until) {
			continue
		}
		namespace, _, _ := strings.Cut(theirs.ID, "/")
		held := use{job: theirs.ID, name: theirs.Name, namespace: namespace, class: theirs.QOS}
		nodes, _ := hostlist.Expand(theirs.Members) // the roots have written it
		had, told := t.byID[theirs.ID].sharesAt(outage.From), sharesByNode(theirs.Shares)
		for _, held.node = range nodes {
			all, left := cmp.Or(told[held.node], told[""], share{cpus: 1}), had[held.node]
			if held.share = (share{max(all.gpus-left.gpus, 0), max(all.cpus-left.cpus, 0)}); held.share != (share{}) {
				t.addUnsure(held, outage.From, outage.Until, mayBeGone)
			}
		}
	}
	return nil
}

// spareNoticed follows a restore. A notice may have replaced the job that the backup had, and then nothing shows which of its pods
// this process never saw. So such a job is not dated before the first list, and keeps what the roots' files have of that time.
func (t *teller) spareNoticed(since time.Time) {
	t.marks.Lock()
	defer t.marks.Unlock()
	for id := range t.noticed {
		if t.bookmark != "" {
			t.floors[id] = since
		}
	}
}

// forgetNoticed follows a round of dates that the roots have saved.
func (t *teller) forgetNoticed() {
	t.marks.Lock()
	defer t.marks.Unlock()
	maps.DeleteFunc(t.noticed, func(id string, _ bool) bool { return t.telling[id].IsZero() })
}

// sharesByNode has the share of all other nodes under "".
func sharesByNode(shares []api.Share) map[string]share {
	byNode := map[string]share{}
	for _, s := range shares {
		nodes, _ := hostlist.Expand(s.Nodes) // the roots have checked it
		if s.Nodes == "" {
			nodes = []string{""}
		}
		for _, node := range nodes {
			byNode[node] = share{int64(math.Round(s.GPUs * 1000)), int64(math.Round(s.CPUs * 1000))}
		}
	}
	return byNode
}

// sharesAt sums, by node, the pods that a job had at a bookmark, or that its last notices may have told of.
func (j *job) sharesAt(told time.Time) map[string]share {
	sums := map[string]share{}
	for _, e := range j.edgesWithin(api.Period{From: told, Until: told.Add(2 * dateEvery)}) {
		if sum := sums[e.node]; e.starts {
			sums[e.node] = share{sum.gpus + e.gpus, sum.cpus + e.cpus}
		}
	}
	return sums
}
