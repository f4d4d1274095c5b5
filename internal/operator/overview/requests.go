package overview

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

// Describe puts a request into words.
func Describe(r *state.Request) string {
	switch r.Kind {
	case state.Elected, state.TookOver, state.Fell, state.Returned, state.Contact:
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
	case state.StartJob:
		return fmt.Sprintf("start job %s on %s at %v priority%s", r.Name, shorten(r.Nodes), r.Priority, describeRange(r.Ranges[r.Name]))
	case state.SetJobRange:
		return fmt.Sprintf("give job %s %s", r.Name, describeNewRange(r.NewRange))
	case state.ClearJob:
		return "clear job " + r.Name
	case state.EndJob:
		return "end job " + r.Name
	case state.SetJobPriority:
		return fmt.Sprintf("give job %s %v priority", r.Name, r.Priority)
	case state.ReconcileJobs:
		return "replace the list of jobs"
	case state.DateRuns:
		return "date the runs of jobs"
	case state.AddToken:
		return fmt.Sprintf("create the %s token %s%s", r.Account.Role, r.Account.Name, describeExpiry(r.Account))
	case state.AddRoot:
		return strings.TrimSpace("add root "+r.Name) + " at " + r.To // one that was refused has no number
	case state.RemoveRoot:
		return "remove root " + r.Name
	case state.ConfirmTokens:
		if r.Nodes != "" {
			return "confirm the tokens and keys after a recovery, with " + shorten(r.Nodes) + " gone"
		}
		return "confirm the tokens and keys after a recovery"
	case state.SignOut:
		return "sign out"
	case state.RevokeToken:
		if state.IsPerson(r.Name) {
			return "end the sessions of " + r.Name
		}
		return "revoke the token " + r.Name
	}
	return cmp.Or(describeNodesRequest(r), describeWiring(r), describeScheduling(r), describeHallRequest(r), string(r.Kind))
}

// describeNodesRequest returns "" for a request that is not about nodes or enclaves.
func describeNodesRequest(r *state.Request) string {
	nodes := shorten(r.Nodes)
	switch r.Kind {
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
	case state.TestDevices:
		return "test the devices of " + nodes
	case state.ClearDevices:
		return "clear the devices of " + nodes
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
	}
	return ""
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
	if r.Mode != "" {
		parts = append(parts, "mode "+r.Mode)
	}
	if r.Hold.ReclaimAfter != "" {
		parts = append(parts, "reclaim_after "+r.Hold.ReclaimAfter)
	}
	if r.Hold.WhenCutOff != "" {
		parts = append(parts, "when_cut_off "+r.Hold.WhenCutOff)
	}
	if len(parts) == 0 {
		return ""
	}
	return " with " + strings.Join(parts, ", ")
}

func describeExpiry(a *state.Account) string {
	if a.Expires == 0 {
		return ""
	}
	return ", until " + fromMillis(a.Expires).Format(time.RFC3339)
}

func describeRamp(rate power.Rate) string {
	if rate == 0 {
		return ""
	}
	return fmt.Sprintf(", with a ramp of %v", rate)
}

// describeScheduling returns "" for a request that is not about limits, loads or the ramp.
func describeScheduling(r *state.Request) string {
	switch r.Kind {
	case state.AddLimit:
		return fmt.Sprintf("add limit %s of %s%s%s", r.Name, api.DescribeLimit(int64(r.Watts), r.Share, r.Circuit), describeTimes(r), describeRamp(r.Ramp))
	case state.ChangeLimit:
		return fmt.Sprintf("change limit %s: %s", r.Name, describeNewTerms(r))
	case state.RemoveLimit:
		return "remove limit " + r.Name
	case state.ConfirmLimits:
		return "confirm the limits and loads after a recovery"
	case state.SetLoad:
		if r.Table != nil && r.Table.After != 0 {
			return fmt.Sprintf("renew load %s on its circuits%s", r.Name, describeTerms(r.Terms))
		}
		if r.Table != nil {
			return fmt.Sprintf("set load %s on %d circuits%s", r.Name, r.Omitted+len(r.Table.Lines), describeTerms(r.Terms))
		}
		return fmt.Sprintf("set load %s to %v%s", r.Name, r.Watts, describeTerms(r.Terms))
	case state.RemoveLoad:
		return "remove load " + r.Name
	case state.SetRamp:
		if r.Ramp == 0 {
			return "turn the ramp off"
		}
		return fmt.Sprintf("let the draw rise by at most %s", r.Ramp.Beyond(r.Band))
	}
	return ""
}

// describeTimes begins with a space, unless it is empty. A request has no time of its own until the leader has taken it.
func describeTimes(r *state.Request) (described string) {
	l := r.NewLimit()
	if l.From != 0 {
		described = " " + describePeriod(calendar.Period{From: l.From, Until: l.Until}, l.Zone)
	}
	if l.Daily != nil {
		described = " " + describeHours(&l.Times) + described
	}
	return described
}

// describeNewTerms lists what a request changes of a limit.
func describeNewTerms(r *state.Request) string {
	t := cmp.Or(r.Times, &state.Times{})
	var terms []string
	for _, term := range []struct {
		given bool
		words string
	}{
		{r.Watts != 0, api.DescribeLimit(int64(r.Watts), r.Share, "")},
		{t.From != 0, "from " + calendar.Format(inZone(t.From, t.Zone))},
		{t.Until != 0 && t.Until != calendar.Forever, "until " + calendar.Format(inZone(t.Until, t.Zone))},
		{t.Until == calendar.Forever, "with no end"},
		{t.For != 0, fmt.Sprintf("for %v in all", time.Duration(t.For)*time.Second)},
		{t.Daily != nil, strings.Replace(describeHours(t), "daily", "in the hours", 1)}, // its days stay as they were
		{r.Ramp != 0, fmt.Sprintf("with a ramp of %v", r.Ramp)},
	} {
		if term.given {
			terms = append(terms, term.words)
		}
	}
	return cmp.Or(strings.Join(terms, ", "), "in the zone "+t.Zone)
}

func describeTerms(t state.LoadTerms) (described string) {
	if t.TTL != nil {
		described = fmt.Sprintf(", with a ttl of %d s", *t.TTL)
	}
	if t.Fallback != nil {
		described += fmt.Sprintf(", falling back to %v", *t.Fallback)
	}
	return described
}
