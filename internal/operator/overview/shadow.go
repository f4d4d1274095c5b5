package overview

import (
	"fmt"
	"strings"

	"wattlease/internal/base/power"
	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/warning"
	"wattlease/internal/root/state"
)

// describeAdvisory returns nil for a limit that is not advisory.
func describeAdvisory(st state.Standing, c state.Census) *api.Advisory {
	if !st.Advisory() {
		return nil
	}
	a := &api.Advisory{Shadow: int(c.Shadow), Unheard: int(c.Unheard), OverS: st.Over.Seconds(), MostOverW: int64(st.MostOver)}
	var causes []string
	if a.Shadow > 0 || a.Unheard == 0 {
		causes = append(causes, text.Count(a.Shadow, "node is", "nodes are")+" in shadow")
	}
	if a.Unheard > 0 {
		causes = append(causes, text.Count(a.Unheard, "node has", "nodes have")+" never been heard")
	}
	over := "the draw has not been over it"
	if st.Over > 0 {
		over = fmt.Sprintf("the draw was over it for %s, by up to %v", api.Seconds(a.OverS), st.MostOver.Round())
	}
	a.Text = fmt.Sprintf("advisory: %s; %s", strings.Join(causes, " and "), over)
	return a
}

// mostAboveFloors returns what the nodes under a limit may draw, of which the ledger counts some. Under an advisory one, it leaves out what is uncapped.
func mostAboveFloors(st state.Standing, c state.Census, counted, uncapped power.Watts) power.Watts {
	switch {
	case !st.Advisory():
		return counted
	case c.Enforcing == 0:
		return uncapped
	}
	return counted + uncapped
}

func (m *member) inShadow() bool { return m.reported != nil && m.reported.Shadow }

// unadvised returns the nodes that are in shadow under a limit which is not advisory. It walks all nodes only if there is one.
func unadvised(s *state.State) (names []string) {
	counted := !s.Standing.Advisory() && s.Census().Shadow > 0
	binding := map[*state.Circuit]bool{}
	for _, c := range s.Circuits {
		if !c.Standing.Advisory() && c.Census().Shadow > 0 {
			binding[c] = true
		}
	}
	if !counted && len(binding) == 0 {
		return nil
	}
	for _, e := range s.Enclaves {
		for _, n := range e.Members {
			if n.InShadow() && (counted || liesIn(n, binding)) {
				names = append(names, n.Name)
			}
		}
	}
	return names
}

func (s *Summary) warnOfShadow(w *warnings) {
	w.about(s.unadvised, warning.ShadowUnderEnforced, "in shadow under a limit that is enforced, so each counts at its highest setting and other nodes are cut for it: "+
		"start its guard to enforce, or say `wattlease node shadow`, which makes the cap and its circuits advisory")
}
