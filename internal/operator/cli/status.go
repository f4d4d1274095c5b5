package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/text"
	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

// statusTimeout is the default for --timeout. It outlasts an election. After it, which
// roots are missing is more use to an operator than further retries.
const statusTimeout = 3 * time.Second

type statusCmd struct{ common }

// outage is what can be said without a leader.
type outage struct {
	*exitError
	Roots []api.Root `json:"roots"`
}

func (cmd *statusCmd) Run(ctx context.Context) error {
	given := cmd.Timeout
	cmd.Timeout = cmp.Or(given, statusTimeout)
	var down *exitError // kept from cmd.run, which would print it as a second line of JSON
	err := cmd.run(func(c *client.Client) error {
		status, err := c.Status(ctx)
		switch client.OutcomeOf(err) {
		case client.OK:
			return show(&cmd.common, status, printStatus)
		case client.Refused:
			return err
		}
		roots := c.Roots(ctx, given)
		down = &exitError{exitNoAnswer, "no root leads, so no change can be saved, and nodes fall to their floors unless they keep their settings"}
		if i := slices.IndexFunc(roots, func(r api.Root) bool { return r.State == api.RootLeader }); i >= 0 {
			down.Message = fmt.Sprintf("root %d leads, but gave no status in time; try again, or give a longer --timeout", roots[i].ID)
		} else if !slices.ContainsFunc(roots, func(r api.Root) bool { return r.State != api.RootMissing }) {
			down.Message = "no root can be reached from this machine; if none runs, nodes are at their floors unless they keep their settings"
		}
		if file, err := cluster.Load(cmd.Cluster); err == nil && file.IsSite {
			down.Message = "the site does not answer; without a leader no change can be saved, and each hall goes on under its base"
		}
		return show(&cmd.common, outage{down, roots}, func(p printer, o outage) { printRoots(p, o.Roots) })
	})
	if down != nil {
		return down
	}
	return err
}

func printStatus(p printer, s api.Status) {
	printCap(p, s.Cap)
	printSchedule(p, s.Schedule)
	p.row("feed", exact(s.FeedW))
	p.row("draw", describeDraw(s))
	if s.Simulated.Nodes > 0 {
		p.row("devices", describeSimulated(s.Simulated))
	}
	if s.Watching.Nodes > 0 {
		p.row("watching", describeWatching(s.Watching))
	}
	if s.IsSite {
		p.row("bases", fmt.Sprintf("%s reserved; %s lent above them", about(s.FloorsW), about(s.HeldW)))
	} else {
		printMachine(p, s)
	}
	roots := make([]string, len(s.Roots))
	for i, root := range s.Roots {
		roots[i] = fmt.Sprintf("%d %s", root.ID, root.State)
		if root.DiskStalled {
			roots[i] += " (disk stalled)"
		}
	}
	p.row("roots", strings.Join(roots, ", "))
	printVersions(p, s)
	p.row("revision", s.Revision)
	for _, change := range s.Pending {
		line := fmt.Sprintf("revision %d by %s: %s", change.Revision, change.Actor, change.Summary)
		if change.WaitingFor != "" {
			line += "; waits for " + brief(change.WaitingFor)
		}
		p.row("pending", line)
	}
	printWarnings(p, s.Warnings)
	if s.IsSite {
		p.linef("")
		printHalls(p, s.Halls)
	}
}

func printMachine(p printer, s api.Status) {
	if s.Site != nil {
		p.row("site", describeSite(s.Site))
	}
	p.row("floors", fmt.Sprintf("%s reserved; %s held above them", about(s.FloorsW), about(s.HeldW)))
	p.row("nodes", describeNodes(s))
	if s.Circuits > 0 {
		p.row("circuits", fmt.Sprintf("%d, of which %d hold nodes back", s.Circuits, s.Binding))
	}
	p.row("jobs", s.Jobs)
	p.row("managers", describeManagers(s.Managers))
}

// printWarnings has one row called "warning" for each trouble, with all of its codes. The warnings that are part of it come beneath.
func printWarnings(p printer, warnings []api.Warning) {
	parts := map[string][]api.Warning{}
	for _, w := range warnings {
		parts[w.PartOf] = append(parts[w.PartOf], w)
	}
	for _, head := range parts[""] {
		codes := []string{head.Code}
		for _, part := range parts[head.Code] {
			codes = append(codes, part.Code)
		}
		p.row("warning", fmt.Sprintf("%s [%s]", head.Text, strings.Join(slices.Compact(codes), "] [")))
		for _, part := range parts[head.Code] {
			p.row("  and", part.Text)
		}
		delete(parts, head.Code)
	}
}

func describeManagers(managers []api.Manager) string {
	const shown = 5
	var parts []string
	for _, m := range managers[:min(shown, len(managers))] {
		parts = append(parts, fmt.Sprintf("%d at %s with %s", m.ID, m.Address, text.Count(m.Enclaves, "enclave", "enclaves")))
	}
	if len(managers) > shown {
		parts = append(parts, "--json lists the rest")
	}
	if len(parts) == 0 {
		return "0"
	}
	return fmt.Sprintf("%d: %s", len(managers), strings.Join(parts, "; "))
}

// printVersions has a row for each version that a root, a manager or an agent runs.
func printVersions(p printer, s api.Status) {
	running := map[string][]string{}
	for _, root := range s.Roots {
		if root.State != api.RootMissing {
			running[root.Version] = append(running[root.Version], fmt.Sprint("root", root.ID))
		}
	}
	for _, m := range s.Managers {
		running[m.Version] = append(running[m.Version], fmt.Sprint("manager", m.ID))
	}
	where := map[string][]string{}
	for version, names := range running {
		where[version] = []string{hostlist.Compress(names)}
	}
	for _, agents := range s.Agents {
		where[agents.Version] = append(where[agents.Version], text.Count(agents.Nodes, "node", "nodes"))
	}
	for _, version := range slices.Sorted(maps.Keys(where)) {
		p.row("version", fmt.Sprintf("%s on %s", cmp.Or(version, "unknown"), strings.Join(where[version], " and ")))
	}
}

func describeDraw(s api.Status) string {
	if s.UnmeasuredW == s.DrawW {
		return fmt.Sprintf("unknown, since no node answers; at most %s", about(s.DrawW))
	}
	draw := drawOf(s.Usage)
	whole, wholeW := "the cap", s.CeilingW
	switch {
	case s.Site != nil && s.Site.Binds:
		whole, wholeW = "what the site allows", s.Site.BaseW+s.Site.LoanW
	case s.CeilingW < s.CapW:
		whole = "the ceiling"
	}
	if wholeW > 0 {
		draw += fmt.Sprintf(" (%.1f%% of %s)", 100*float64(s.DrawW)/float64(wholeW), whole)
	}
	return fmt.Sprintf("%s; settings %s; wanted %s", draw, about(s.SettingW), about(s.WantW))
}

func describeSimulated(s api.Simulated) string {
	where := text.Count(s.Nodes, "node", "nodes")
	if s.Names != "" {
		where += " (" + brief(s.Names) + ")"
	}
	return "simulated on " + where + ", whose watts are not real"
}

func describeNodes(s api.Status) string {
	nodes := fmt.Sprintf("%d in %s; %d answering, %d throttled", s.Nodes, text.Count(s.Enclaves, "enclave", "enclaves"), s.Answering, s.Throttled)
	if s.Off > 0 {
		nodes += fmt.Sprintf("; another %d off", s.Off)
	}
	return nodes
}
