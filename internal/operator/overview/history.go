package overview

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

// Entry returns the operator's request at a revision.
func (s Stamp) Entry(revision uint64) (api.Entry, bool) {
	for _, changes := range [][]*state.Change{s.history, s.denials} {
		if i, found := state.FindChange(changes, revision); found {
			return entry(changes[i]), true
		}
	}
	return api.Entry{}, false
}

// LastChange returns the newest change between two revisions that a request with if_revision is refused for. A before of 0 is no bound.
func (s Stamp) LastChange(after, before uint64) (api.Entry, bool) {
	end, _ := state.FindChange(s.history, cmp.Or(before, s.Revision+1))
	for _, c := range slices.Backward(s.history[:end]) {
		if c.Result.Revision <= after {
			break
		}
		if c.Result.Refusal == nil && c.Request.Kind.Conflicts() {
			return entry(c), true
		}
	}
	return api.Entry{}, false
}

// History returns the newest requests and events that a query asks for.
func (s Stamp) History(q api.HistoryQuery) []api.Entry {
	entries := []api.Entry{}
	for _, changes := range [][]*state.Change{s.history, s.denials, s.events} {
		end, _ := state.FindChange(changes, cmp.Or(q.Before, s.Revision+1))
		full := len(entries) + q.Limit
		for i := end - 1; i >= 0 && len(entries) < full; i-- {
			if matches(q, &changes[i].Request) {
				entries = append(entries, entry(changes[i]))
			}
		}
	}
	slices.SortFunc(entries, func(a, b api.Entry) int { return cmp.Compare(b.Revision, a.Revision) })
	return entries[:min(q.Limit, len(entries))]
}

func matches(q api.HistoryQuery, r *state.Request) bool {
	return !fromMillis(r.At).Before(q.Since) && (q.Who == "" || q.Who == actor(r) || state.PersonPrefix+q.Who == r.Actor)
}

func actor(r *state.Request) string {
	if r.Kind == state.Restored || r.Kind.IsEvent() {
		return api.TheCluster
	}
	return r.Actor
}

func entry(c *state.Change) api.Entry {
	r := &c.Request
	e := api.Entry{Revision: c.Result.Revision, Time: fromMillis(r.At), Actor: actor(r), Action: string(r.Kind), Summary: Describe(r), Reason: r.Reason}
	e.Was, e.Missed, e.Event = c.Was, c.Missed, r.Kind.IsEvent()
	if !c.Missed {
		e.ReplacedBy = c.ReplacedBy
	}
	if c.Result.Refusal != nil {
		e.Refusal = c.Result.Refusal.Message
	}
	return e
}

// DescribeAccount leaves out the hash.
func DescribeAccount(a state.Account) api.Account {
	return api.Account{Name: a.Name, Role: a.Role, Created: fromMillis(a.At), Expires: fromMillis(a.Expires), InDoubt: a.InDoubt}
}

func fromMillis(ms int64) time.Time {
	if ms == 0 {
		return time.Time{}
	}
	return time.UnixMilli(min(ms, api.LastTime.UnixMilli())).UTC() // earlier versions saved later expiries
}

func shorten(list string) string { return api.Shorten(list, 200) }

// briefList writes names as a hostlist that fits a sentence.
func briefList(names []string) string { return shorten(hostlist.Compress(names)) }

// Requests returns the operators' requests that the history has, the oldest first. They must not be changed.
func (s Stamp) Requests() []*state.Change { return s.history }
