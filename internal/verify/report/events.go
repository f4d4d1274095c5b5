package report

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// event is a row of the list of events, and a mark on the plots.
type event struct {
	From    float64 `json:"from"` // seconds from time zero
	To      float64 `json:"to"`
	Label   string  `json:"label"`
	What    string  `json:"-"`
	Outcome string  `json:"-"`
	// Expected is the outcome that the scenario expects, if the request had another.
	Expected scenario.Outcome `json:"-"`
}

// events lists the faults, the requests and the large jobs' starts and ends, numbered in order of time.
func events(r *record.Record, unexpected []audit.Unexpected) []event {
	list := []event{}
	seconds := func(us int64) float64 { return float64(us-r.Run.ZeroUS) / 1e6 }
	for _, f := range r.Faults {
		from, to := seconds(f.FromUS), seconds(f.ToUS)
		list = append(list, event{From: from, To: to, What: describeFault(f), Outcome: fmt.Sprintf("lasted %.2f s", to-from)})
	}
	missed := map[int]scenario.Outcome{}
	for _, u := range unexpected {
		missed[u.Request] = u.Expected
	}
	for i, q := range r.Requests {
		list = append(list, event{From: seconds(q.SentUS), To: seconds(q.SentUS), What: q.Describe(shorten), Outcome: describeOutcome(q, r.Requests), Expected: missed[i]})
	}
	for _, j := range r.Scenario.Jobs {
		add := func(at time.Duration, verb string) {
			if audit.IsBigJob(&j, &r.Scenario.Machine) && at > 0 && at < r.Scenario.Duration {
				list = append(list, event{From: at.Seconds(), To: at.Seconds(), What: fmt.Sprintf("job %s %s on %d nodes", j.ID, verb, len(j.Nodes))})
			}
		}
		add(j.Start, "starts")
		add(j.End, "ends")
	}
	slices.SortStableFunc(list, func(a, b event) int { return cmp.Compare(a.From, b.From) })
	for i := range list {
		list[i].Label = strconv.Itoa(i + 1)
	}
	return list
}

func describeFault(f record.Fault) string {
	what := fmt.Sprintf("%s %s", f.Do, shorten(strings.Join(f.Target, ", ")))
	what += string(f.Meter)
	if len(f.From) > 0 {
		what += " from " + shorten(strings.Join(f.From, ", "))
	}
	if f.OneWay {
		what += ", one way"
	}
	if f.Rate != nil {
		what += fmt.Sprintf(" by %+.3g%%", 100**f.Rate)
	}
	return what
}

func shorten(name string) string { return fmt.Sprintf("%.200s", name) }

// wasReplaced reports whether a higher cap or limit was saved after a request, and before it was called done.
func wasReplaced(q record.Request, all []record.Request) bool {
	watts := cmp.Or(q.Cap, q.Limit)
	if watts == nil || q.Revision == nil || q.DoneUS == nil {
		return false
	}
	return slices.ContainsFunc(all, func(other record.Request) bool {
		otherWatts := cmp.Or(other.Cap, other.Limit)
		same := other.Do == q.Do && (q.Circuit == nil || other.Circuit != nil && *other.Circuit == *q.Circuit)
		later := other.Revision != nil && *other.Revision > *q.Revision
		return same && later && otherWatts != nil && *otherWatts > *watts && other.SavedUS != nil && *other.SavedUS <= *q.DoneUS
	})
}

func describeOutcome(q record.Request, all []record.Request) string {
	after := func(us *int64) float64 { return float64(*us-q.SentUS) / 1e3 }
	switch {
	case q.SavedUS == nil:
		return strings.TrimSuffix(fmt.Sprintf("%s: %s", q.Outcome, q.Error), ": ")
	case q.DoneUS == nil && *q.SavedUS == q.SentUS: // a visitor's, of which only the roots' time is known
		return "saved by hand; when it was done is not recorded"
	case wasReplaced(q, all):
		return fmt.Sprintf("saved after %.0f ms, replaced before it was done", after(q.SavedUS))
	case q.DoneUS == nil:
		return fmt.Sprintf("saved after %.0f ms, not done by the end", after(q.SavedUS))
	}
	return fmt.Sprintf("saved after %.0f ms, done after %.0f ms", after(q.SavedUS), after(q.DoneUS))
}
