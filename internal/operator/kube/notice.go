package kube

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/scheduler"
	"wattlease/internal/protocol/water"
)

func (s *stint) asks() bool { return s.asked != power.JobRange{} }

// neighboursOf reports whether slowing a job would slow another tenant's pods, and returns the highest maximum of their classes, or 0 if any has none.
func (h *hall) neighboursOf(j *job) (most power.Watts, found bool) {
	for s := range j.running {
		beside := h.byNode[s.node]
		if len(beside) == 1 || h.lacks(s.node) { // these roots cannot slow it
			continue
		}
		for _, other := range beside {
			theirs := h.classes[other.class].Max
			switch {
			case other.namespace == s.namespace:
			case theirs == 0:
				return 0, true
			default:
				most, found = max(most, theirs), true
			}
		}
	}
	return most, found
}

// yieldsTo reports whether s's job may have to give up its maximum or its lockstep for another stint on its node.
func (js *jobs) yieldsTo(s, other *stint) bool {
	own, theirs := js.byID[s.job].wished, js.classes[other.class]
	return other.namespace != s.namespace && (own.Lockstep || lowerMax(own.Max, theirs.Max) != theirs.Max)
}

// notice describes a job as it is now, and reports whether it runs.
func (h *hall) notice(id string) (api.JobNotice, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	j := h.byID[id]
	if j == nil || len(j.running) == 0 {
		return api.JobNotice{}, false
	}
	notice, asked := h.describe(j.running)
	given := notice.Range()
	given.Max, given.Lockstep = lowerMax(given.Max, asked.Max), given.Lockstep || asked.Lockstep
	j.wished = given
	if given.Max != 0 || given.Lockstep { // both hold back whole nodes, and a tenant chooses its class as freely as its annotations
		if theirs, shares := h.neighboursOf(j); shares {
			if given.Lockstep = false; lowerMax(given.Max, theirs) == given.Max {
				given.Max = theirs
			}
		}
	}
	given.Min = min(given.Min, cmp.Or(given.Max, given.Min))
	notice.JobRange = api.RangeOf(given)
	return notice, true
}

// describe returns the notice of a job with these stints, and what their annotations ask for.
// Any pod can join a job by a label, so a job has the least that any of its pods' classes gives.
func (js *jobs) describe(stints map[*stint]bool) (_ api.JobNotice, asked power.JobRange) {
	var lowest *stint
	var given power.JobRange
	shares := map[string]share{}
	for s := range stints {
		class := js.classes[s.class]
		if lowest == nil {
			lowest, given = s, class.JobRange
		}
		if cmp.Or(cmp.Compare(water.TierOf(class.Priority), water.TierOf(js.classes[lowest.class].Priority)), strings.Compare(s.class, lowest.class)) > 0 {
			lowest = s
		}
		given = power.JobRange{Min: min(given.Min, class.Min), Max: lowerMax(given.Max, class.Max), Lockstep: given.Lockstep || class.Lockstep}
		asked = power.JobRange{Max: lowerMax(asked.Max, s.asked.Max), Lockstep: asked.Lockstep || s.asked.Lockstep}
		shares[s.node] = share{min(shares[s.node].gpus+s.gpus, largestShare), min(shares[s.node].cpus+s.cpus, largestShare)}
	}
	return api.JobNotice{
		ID: lowest.job, Name: lowest.name, Nodes: hostlist.Compress(slices.Sorted(maps.Keys(shares))), Shares: groupShares(shares),
		Priority: js.classes[lowest.class].Priority.String(), JobRange: api.RangeOf(given),
		JobOwner: api.JobOwner{User: userOf(lowest.namespace), Account: lowest.namespace, QOS: scheduler.Shorten(lowest.class, scheduler.MaxOwner)},
	}, asked
}

// userOf returns the name of the researcher's token that sees a namespace's jobs. A pod does not say who made it.
func userOf(namespace string) string {
	const suffix = "@kubernetes"
	if len(namespace+suffix) <= scheduler.MaxOwner {
		return namespace + suffix
	}
	sum := sha256.Sum256([]byte(namespace))
	return fmt.Sprintf("%s.%x%s", namespace[:35], sum[:8], suffix) // no namespace has a dot, and a token may have this name
}

// lowerMax takes 0 for no maximum.
func lowerMax(a, b power.Watts) power.Watts { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// groupShares names the nodes of each share but the most common, which stands for the rest.
func groupShares(ofNode map[string]share) []api.Share {
	nodes := nodesBy(ofNode, func(s share) share { return s })
	for step := finestStep; len(nodes) > mostShares; step *= 1.25 {
		nodes = nodesBy(ofNode, func(s share) share { return s.rounded(step) })
	}
	order := slices.SortedFunc(maps.Keys(nodes), func(a, b share) int {
		return cmp.Or(len(nodes[b])-len(nodes[a]), cmp.Compare(a.gpus, b.gpus), cmp.Compare(a.cpus, b.cpus))
	})
	grouped := make([]api.Share, len(order))
	for i := range grouped {
		grouped[i] = api.Share{GPUs: float64(order[i].gpus) / 1000, CPUs: float64(order[i].cpus) / 1000}
		if i > 0 {
			grouped[i].Nodes = hostlist.Compress(slices.Sorted(slices.Values(nodes[order[i]])))
		}
	}
	return grouped
}

func nodesBy(ofNode map[string]share, key func(share) share) map[share][]string {
	nodes := map[share][]string{}
	for node, s := range ofNode {
		nodes[key(s)] = append(nodes[key(s)], node)
	}
	return nodes
}

// finestStep is the least fraction by which shares differ, if a job has more kinds than the roots take.
const finestStep = 0.001

// rounded returns the nearest of shares that lie a fraction apart. Beside GPUs, CPUs count for nothing in a bill.
func (s share) rounded(step float64) share {
	round := func(n int64) int64 {
		return int64(math.Round(math.Exp(math.Round(math.Log(float64(n))/step) * step))) // 0 stays 0
	}
	if s.gpus > 0 {
		return share{gpus: round(s.gpus)}
	}
	return share{cpus: round(s.cpus)}
}

// running returns the ids of the jobs that run, the oldest first.
func (js *jobs) running() []string {
	js.mu.Lock()
	started := make(map[string]time.Time, len(js.byID))
	for id, j := range js.byID {
		if first := j.oldest(); first != nil {
			started[id] = first.from
		}
	}
	js.mu.Unlock()
	return slices.SortedFunc(maps.Keys(started), func(a, b string) int { return cmp.Or(started[a].Compare(started[b]), strings.Compare(a, b)) })
}

// oldest returns the first of the stints that last, or nil.
func (j *job) oldest() (first *stint) {
	for s := range j.running {
		if first == nil || s.from.Before(first.from) {
			first = s
		}
	}
	return first
}
