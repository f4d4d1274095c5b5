package cli

import (
	"strings"

	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
)

// noteUntested follows the word "enforced", and says for how many nodes no sensor vouches.
func noteUntested(u api.Untested) {
	if untested := describeUntested(u); untested != "" {
		notef("it is enforced on their devices' word for %s", untested)
	}
}

func describeUntested(u api.Untested) string {
	var kinds []string
	if u.Silent > 0 {
		kinds = append(kinds, text.Count(u.Silent, "node that does", "nodes that do")+" not answer")
	}
	if u.Unheard > 0 {
		kinds = append(kinds, text.Count(u.Unheard, "node", "nodes")+" of which the leader has no readings yet")
	}
	if u.NotHeldBack > 0 {
		kinds = append(kinds, text.Count(u.NotHeldBack, "node that is", "nodes that are")+" not held back now")
	}
	return strings.Join(kinds, ", and ")
}
