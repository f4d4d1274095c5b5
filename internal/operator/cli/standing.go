package cli

import (
	"fmt"
	"time"

	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
)

// whyUnenforced puts a limit's standing into words, or returns "" if it is enforced.
// A leader of the last release gives only the figures, so those are looked at too.
func whyUnenforced(standing api.Standing, limitW, enforcedW int64, overdrawn int) string {
	const unknown = "not yet known to be in force: "
	switch {
	case standing == api.Watched:
		return "only watched"
	case standing == api.Unconfirmed:
		return unknown + "the sensors have yet to show the cuts"
	case standing == api.Probation:
		return unknown + text.Count(overdrawn, "device that ignored its grants is", "devices that ignored their grants are") + " within them again, and on probation"
	case enforcedW > limitW:
		return fmt.Sprintf("NOT in force: the nodes may take %s, which is %s over", about(enforcedW), about(enforcedW-limitW))
	case overdrawn > 0:
		return "NOT in force: " + text.Count(overdrawn, "device is not held to its grants", "devices are not held to their grants") + ", and the others are cut to make room"
	case standing == api.Disobeyed:
		return "NOT in force: some devices are not held to their grants"
	case standing == api.Over:
		return unknown + "the managers have yet to give up their watts"
	case standing == api.Recovering:
		return unknown + "the roots are listening for machines that they may have lost"
	}
	return ""
}

// describeWatching says what a limit has shown while some of its nodes were only watched.
func describeWatching(w api.Watching) string {
	said := text.Count(w.Nodes, "node is", "nodes are") + " not capped"
	if w.EnergyJ == 0 {
		return said
	}
	length := func(seconds float64) time.Duration { return time.Duration(seconds+0.5) * time.Second }
	return fmt.Sprintf("%s; over the limit for %s of %s, peak %s; %s (%.1f%%) would have been withheld",
		said, length(w.OverS), length(w.Seconds), about(w.PeakW), energy(&w.WithheldJ), 100*float64(w.WithheldJ)/float64(w.EnergyJ))
}
