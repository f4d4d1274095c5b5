package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
)

// effectsShown is how many jobs a preview lists, and how many circuits.
const effectsShown = 15

const displacesText = "jobs in other halls would lose power; this hall cannot tell which"

func printPreview(p printer, saved api.Saved) {
	preview := saved.Preview
	p.linef("would %s", preview.Summary)
	before, after := "NOW", "AFTER"
	if !preview.At.IsZero() {
		before, after = "WITHOUT", "WITH"
		p.linef("this looks ahead to %s, with that time's limits and the present jobs", calendar.Format(preview.At.Local()))
	}
	if preview.CeilingW != preview.CapW {
		p.linef("the machine would then be held under %s", exact(preview.CeilingW))
	}
	if about(preview.DrawAfterW) != about(preview.DrawBeforeW) {
		p.linef("the draw would go from about %s to %s", about(preview.DrawBeforeW), about(preview.DrawAfterW))
	}
	if preview.FollowMS > 0 {
		p.linef("on devices with no timer, such as BMCs, the draw would follow a lowering within %v, if they answer", time.Duration(preview.FollowMS)*time.Millisecond)
	}
	printCircuitEffects(p, preview.Circuits, before, after)
	switch {
	case len(preview.Halls) > 0 && (preview.DrawAfterW < preview.DrawBeforeW || preview.Displaces):
		p.linef("halls that may lose power: %s", strings.Join(preview.Halls, ", "))
	case len(preview.Halls) > 0:
		p.linef("halls that may gain power: %s", strings.Join(preview.Halls, ", "))
	case preview.OfSite: // which knows no jobs
	case preview.UpToSite:
		p.linef("the site would decide this cluster's share, so any job may lose power; only the hall's base is sure")
	case preview.Hidden:
		p.linef("this token may not see which jobs would lose or gain power")
	case preview.Displaces:
		p.linef(displacesText)
	case len(preview.Effects) == 0:
		p.linef("no job would lose or gain power, if their wants stay as they are")
	}
	printEffects(p, preview.Effects, before, after)
	if preview.Silent > 0 {
		p.linef("%s not answer; each is counted at its floor, or at what is held for it", text.Count(preview.Silent, "node does", "nodes do"))
	}
	p.linef("nothing was changed; to go ahead, replace --dry-run with --if-revision %d", saved.Revision)
}

func printEffects(p printer, effects []api.Effect, before, after string) {
	if len(effects) > 0 {
		p.row("JOB", "PRIORITY", "NODES", before, after, "CHANGE", "NAME")
	}
	for _, e := range effects[:min(effectsShown, len(effects))] {
		change := fmt.Sprintf("%s (%+.0f%%)", about(e.AfterW-e.BeforeW), 100*float64(e.AfterW-e.BeforeW)/float64(max(e.BeforeW, 1)))
		p.row(cmp.Or(e.Job, "(no job)"), e.Priority, e.Nodes, about(e.BeforeW), about(e.AfterW), change, orDash(e.Name))
	}
	if more := len(effects) - effectsShown; more > 0 {
		p.linef("and %d more; --json lists all", more)
	}
}

func printCircuitEffects(p printer, effects []api.CircuitEffect, before, after string) {
	if len(effects) == 0 {
		return
	}
	p.row("CIRCUIT", "LIMIT", "FLOORS", before, after, "WOULD BIND")
	for _, e := range effects[:min(effectsShown, len(effects))] {
		binds := "no"
		if e.Binds {
			binds = "yes"
		}
		p.row(e.Name, exact(e.LimitW), about(e.FloorsW), about(e.BeforeW), about(e.AfterW), binds)
	}
	if len(effects) > effectsShown {
		p.linef("and more; --json lists up to 100")
	}
	p.linef("")
}
