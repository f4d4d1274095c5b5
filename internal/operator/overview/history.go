package overview

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

func position(changes []*state.Change, revision uint64) (int, bool) {
	return slices.BinarySearchFunc(changes, revision, func(c *state.Change, revision uint64) int {
		return cmp.Compare(c.Result.Revision, revision)
	})
}

// Entry returns the operator's request at a revision.
func (s Stamp) Entry(revision uint64) (api.Entry, bool) {
	for _, changes := range [][]*state.Change{s.history, s.denials} {
		if i, found := position(changes, revision); found {
			return entry(changes[i]), true
		}
	}
	return api.Entry{}, false
}

// LastChange returns the newest change between two revisions that a request with if_revision is refused for. A before of 0 is no bound.
func (s Stamp) LastChange(after, before uint64) (api.Entry, bool) {
	end, _ := position(s.history, cmp.Or(before, s.Revision+1))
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
		end, _ := position(changes, cmp.Or(q.Before, s.Revision+1))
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
	return !fromMillis(r.At).Before(q.Since) && (q.Who == "" || q.Who == actor(r))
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
	e.Was, e.ReplacedBy, e.Event = c.Was, c.ReplacedBy, r.Kind.IsEvent()
	if c.Result.Refusal != nil {
		e.Refusal = c.Result.Refusal.Message
	}
	return e
}

// DescribeAccount leaves out the hash.
func DescribeAccount(a state.Account) api.Account {
	return api.Account{Name: a.Name, Role: a.Role, Created: fromMillis(a.At), Expires: fromMillis(a.Expires)}
}

func describeExpiry(a *state.Account) string {
	if a.Expires == 0 {
		return ""
	}
	return ", until " + fromMillis(a.Expires).Format(time.RFC3339)
}

func fromMillis(ms int64) time.Time {
	if ms == 0 {
		return time.Time{}
	}
	return time.UnixMilli(ms).UTC()
}

// Describe puts a request into words.
func Describe(r *state.Request) string {
	nodes := shorten(r.Nodes)
	switch r.Kind {
	case state.Elected, state.TookOver, state.Fell, state.Returned:
		return r.Title
	case state.SetCap:
		return fmt.Sprintf("set the cap to %v%s", r.Watts, describeRamp(r.Ramp))
	case state.SetFeed:
		return fmt.Sprintf("set the feed to %v", r.Watts)
	case state.Restored:
		if r.Watts == 0 {
			return "recover from lost data, with no cap named"
		}
		return fmt.Sprintf("recover from lost data, with a cap and a feed of %v", r.Watts)
	case state.SetHardware:
		return "register " + nodes + describeHardware(r)
	case state.NodesOff:
		if r.Spare {
			return "switch off the spare machines named " + nodes
		}
		return "switch off " + nodes
	case state.NodesOn:
		return "switch on " + nodes
	case state.SetFloor:
		return fmt.Sprintf("set the floor of %s to %v", nodes, r.Watts)
	case state.MoveNodes:
		return fmt.Sprintf("move %s to %s", nodes, r.To)
	case state.AddNodes:
		return fmt.Sprintf("add %s to %s%s", nodes, cmp.Or(r.To, "the cluster"), describeHardware(r))
	case state.RemoveNodes:
		return "remove " + nodes
	case state.RevokeKeys:
		return "revoke the key of " + nodes
	case state.RotateKey:
		return "replace the key of " + nodes
	case state.CreateEnclave:
		return fmt.Sprintf("create enclave %s from %s", r.To, nodes)
	case state.SplitEnclave:
		return fmt.Sprintf("move half of %s to %s", r.Name, r.To)
	case state.MergeEnclaves:
		return fmt.Sprintf("merge %s into %s", shorten(strings.Join(r.Names, ", ")), r.To)
	case state.EndEnclave:
		return "end enclave " + r.Name
	case state.StartJob:
		return fmt.Sprintf("start job %s on %s at %v priority", r.Name, nodes, r.Priority)
	case state.EndJob:
		return "end job " + r.Name
	case state.SetJobPriority:
		return fmt.Sprintf("give job %s %v priority", r.Name, r.Priority)
	case state.ReconcileJobs:
		return "replace the list of jobs"
	case state.AddToken:
		return fmt.Sprintf("create the %s token %s%s", r.Account.Role, r.Account.Name, describeExpiry(r.Account))
	case state.RevokeToken:
		return "revoke the token " + r.Name
	}
	return cmp.Or(describeWiring(r), describeScheduling(r), string(r.Kind))
}

// describeWiring returns "" for a request that is not about circuits.
func describeWiring(r *state.Request) string {
	switch r.Kind {
	case state.AddCircuit:
		return fmt.Sprintf("add circuit %s of %s with a limit of %v", r.Name, shorten(r.Nodes), r.Watts)
	case state.SetLimit:
		return fmt.Sprintf("set the limit of %s to %v", r.Name, r.Watts)
	case state.RemoveCircuit:
		return "remove circuit " + r.Name
	case state.ImportCircuits:
		return describeImport(r)
	case state.ConfirmCircuits:
		return "confirm the circuits after a recovery"
	}
	return ""
}

func describeImport(r *state.Request) string {
	var limits []string
	for _, c := range r.Circuits[:min(len(r.Circuits), state.RecordedCircuits)] {
		limits = append(limits, fmt.Sprintf("%s at %v", c.Name, c.Limit))
	}
	summary := "import circuits " + strings.Join(limits, ", ")
	if more := len(r.Circuits) + r.Omitted - len(limits); more > 0 {
		summary += fmt.Sprintf(" and %d more", more)
	}
	if r.Prune {
		summary += ", and remove all others"
	}
	return summary
}

// describeHardware begins with a space, unless the request says nothing of hardware.
func describeHardware(r *state.Request) string {
	var parts []string
	if r.Min != 0 {
		parts = append(parts, "min "+r.Min.String())
	}
	if r.Max != 0 {
		parts = append(parts, "max "+r.Max.String())
	}
	if r.Device != nil {
		parts = append(parts, "device "+datasheet.Spec(*r.Device).String())
	}
	if len(parts) == 0 {
		return ""
	}
	return " with " + strings.Join(parts, ", ")
}

func shorten(list string) string { return api.Shorten(list, 200) }

// briefList writes names as a hostlist that fits a sentence.
func briefList(names []string) string { return shorten(hostlist.Compress(names)) }
