package audit

import (
	"cmp"
	"fmt"
	"slices"

	"wattlease/internal/base/text"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// Unexpected is a request that did not end as its event's `expect` says.
type Unexpected struct {
	Request  int              `json:"request"` // its place in the record's requests, from 0
	Expected scenario.Outcome `json:"expected"`
	What     string           `json:"what"`
}

// unexpected compares the requests with their events. A record does not say which request is
// whose, so each event takes the one nearest in time that asks for the same.
func (a *auditor) unexpected() (all []Unexpected) {
	asking := map[string][]int{} // the requests that no event has taken yet
	for i := range a.Requests {
		key := a.asksFor(a.Requests[i])
		asking[key] = append(asking[key], i)
	}
	for _, e := range a.Scenario.Events {
		if !e.Do.IsRequest() {
			continue
		}
		key := a.asksFor(record.NewRequest(a.machine, &e, 0))
		if len(asking[key]) == 0 {
			continue // incomplete reports that
		}
		apart := func(i int) int64 {
			return max(a.Requests[i].SentUS-a.instant(e.At), a.instant(e.At)-a.Requests[i].SentUS)
		}
		nearest := slices.MinFunc(asking[key], func(i, j int) int { return cmp.Compare(apart(i), apart(j)) })
		asking[key] = slices.DeleteFunc(asking[key], func(i int) bool { return i == nearest })
		if q := &a.Requests[nearest]; e.Expect != "" && e.Expect != q.Outcome {
			what := q.Describe(func(name string) string { return text.Printable(fmt.Sprintf("%.60s", name)) })
			all = append(all, Unexpected{nearest, e.Expect, fmt.Sprintf("%s at %v: expected %s, got %s", what, e.At, e.Expect, q.Outcome)})
		}
	}
	return all
}

// asksFor is equal for two requests that ask for the same, however their hostlists are written.
func (a *auditor) asksFor(q record.Request) string {
	if q.Nodes != nil {
		nodes, _ := a.machine.ParseNodes(*q.Nodes) // newChange has refused any that matters and is wrong
		q.Nodes = new(fmt.Sprint(nodes))
	}
	return q.Describe(func(name string) string { return name })
}
