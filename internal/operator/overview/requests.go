package overview

import (
	"cmp"
	"fmt"
	"os"
	"strings"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// phrases has each kind of request in words. A word after a $ stands for what partOf returns for it.
var phrases = map[state.Kind]string{
	state.SetCap:   "set the cap to $watts$ramp",
	state.SetFeed:  "set the feed to $watts",
	state.Restored: "recover from lost data, with a cap and a feed of $watts",

	state.StartJob:       "start job $name on $nodes at $priority priority",
	state.EndJob:         "end job $name",
	state.SetJobPriority: "give job $name $priority priority",
	state.ReconcileJobs:  "replace the list of jobs",

	state.AddToken:    "create the $account",
	state.RevokeToken: "revoke the token $name",

	state.AddNodes:    "add $nodes to $to$hardware",
	state.SetHardware: "register $nodes$hardware",
	state.NodesOff:    "switch off $nodes",
	state.NodesOn:     "switch on $nodes",
	state.SetFloor:    "set the floor of $nodes to $watts",
	state.MoveNodes:   "move $nodes to $to",
	state.RemoveNodes: "remove $nodes",
	state.RevokeKeys:  "revoke the key of $nodes",
	state.RotateKey:   "replace the key of $nodes",
	state.ShadowNodes: "make the limits over $nodes advisory",

	state.CreateEnclave: "create enclave $to from $nodes",
	state.SplitEnclave:  "move half of $name to $to",
	state.MergeEnclaves: "merge $names into $to",
	state.EndEnclave:    "end enclave $name",

	state.AddCircuit:      "add circuit $name of $nodes with a limit of $watts",
	state.SetLimit:        "set the limit of $name to $watts",
	state.RemoveCircuit:   "remove circuit $name",
	state.ConfirmCircuits: "confirm the circuits after a recovery",

	state.AddLimit:      "add limit $name of $watts$times$ramp",
	state.RemoveLimit:   "remove limit $name",
	state.ConfirmLimits: "confirm the limits and loads after a recovery",
	state.SetLoad:       "set load $name to $watts$terms",
	state.RemoveLoad:    "remove load $name",
	state.SetRamp:       "let the sum of the settings rise by at most $rate",
}

// Describe puts a request into words.
func Describe(r *state.Request) string {
	switch {
	case r.Kind.IsEvent():
		return r.Title
	case r.Kind == state.ImportCircuits:
		return describeImport(r)
	case r.Kind == state.Restored && r.Watts == 0:
		return "recover from lost data, with no cap named"
	case r.Kind == state.NodesOff && r.Spare:
		return "switch off the spare machines named " + shorten(r.Nodes)
	case r.Kind == state.SetRamp && r.Ramp == 0:
		return "turn the ramp off"
	}
	return os.Expand(cmp.Or(phrases[r.Kind], string(r.Kind)), func(part string) string { return partOf(r, part) })
}

func partOf(r *state.Request, part string) string {
	switch part {
	case "account":
		return fmt.Sprintf("%s token %s%s", r.Account.Role, r.Account.Name, describeExpiry(r.Account))
	case "hardware":
		return describeHardware(r)
	case "times":
		return describeTimes(r)
	case "terms":
		return strings.TrimSuffix(describeTerms(r.Terms)+", "+r.Title, ", ")
	case "names":
		return shorten(strings.Join(r.Names, ", "))
	case "nodes":
		return shorten(r.Nodes)
	case "to":
		return cmp.Or(r.To, "the cluster")
	case "watts":
		return r.Watts.String()
	case "priority":
		return r.Priority.String()
	case "rate":
		return r.Ramp.String()
	case "ramp":
		return describeRamp(r.Ramp)
	}
	return r.Name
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
	if r.Boot != 0 {
		parts = append(parts, "boot "+r.Boot.String())
	}
	if r.Device != nil {
		parts = append(parts, "device "+datasheet.Spec(*r.Device).String())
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
	return ", until " + calendar.Format(fromMillis(a.Expires))
}

func describeRamp(rate power.Rate) string {
	if rate == 0 {
		return ""
	}
	return fmt.Sprintf(", with a ramp of %v", rate)
}

// describeTimes begins with a space, unless it is empty. A request has no time of its own until the leader has taken it.
func describeTimes(r *state.Request) (described string) {
	l := r.NewLimit()
	if l.From != 0 {
		described = " " + describePeriod(calendar.Period{From: l.From, Until: l.Until}, l.Zone)
	}
	if l.Daily != nil {
		described = fmt.Sprintf(" daily %v %s%s", l.Daily, l.Zone, described)
	}
	return described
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
