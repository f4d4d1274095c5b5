package overview

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/warning"
	"wattlease/internal/root/state"
)

// breach is a limit that devices which ignore their grants can pass, although all other nodes are at their floors.
type breach struct {
	circuit     string // empty for the ceiling
	limit, most power.Watts
}

// captureBreaches costs a step for each circuit. The limit that is passed by the largest share comes first.
func (s *Summary) captureBreaches(saved *state.State) (found []breach) {
	check := func(circuit string, limit, floors power.Watts, overdraws state.Overdraws, mended int) {
		if most := floors + overdraws.SetAside; floors <= limit && most > limit && (mended < overdraws.Machines || len(s.unlimited.names) > 0) {
			found = append(found, breach{circuit, limit, most})
		}
	}
	check("", saved.Ceiling(), saved.Floors(), saved.Overdraws(), len(s.mended))
	for _, c := range saved.Circuits {
		check(c.Name, c.Ceiling(), c.Floors(), c.Overdraws(), s.sightings[c].Mended)
	}
	slices.SortStableFunc(found, func(a, b breach) int { return cmp.Compare(b.percent(), a.percent()) })
	return found
}

func (b breach) percent() float64 { return 100 * float64(b.most) / float64(b.limit) }

// explainBreaches names the machines that pass their grants, by cause. A site knows only their halls.
func (s *Summary) explainBreaches() string {
	disobeying, uncapped, nothingCaps := s.departing, s.unguarded.names, "nothing caps "
	if s.IsSite {
		disobeying, uncapped = s.overdrawnHalls()
		nothingCaps += "some machines in "
	}
	var causes, remedies []string
	if unheard := s.unlimited.names; len(unheard) > 0 {
		causes, remedies = append(causes, "no agent caps "+briefList(unheard)), append(remedies, startAgents)
	}
	if len(disobeying) > 0 || len(uncapped)+len(causes) == 0 {
		causes, remedies = append(causes, "the devices of "+briefList(disobeying)+" ignore their grants"), append(remedies, "mend them")
	}
	if len(uncapped) > 0 {
		causes, remedies = append(causes, nothingCaps+briefList(uncapped)), append(remedies, "run their agents with `wattlease-guard enforce`, or name them under `enforce` in the file of BMCs")
	}
	return fmt.Sprintf(", since %s and the other nodes can be cut no further: %s, or power them down", strings.Join(causes, ", "), strings.Join(remedies, ", "))
}

func (s *Summary) warnOfBreaches(w *warning.List) {
	if len(s.breaches) == 0 {
		return
	}
	worst := s.breaches[0]
	said := fmt.Sprintf("circuit %s may draw %v, which is %.0f%% of its limit", worst.circuit, worst.most, worst.percent())
	if worst.circuit == "" {
		said = fmt.Sprintf("the machine may draw %v, which is %.0f%% of %s", worst.most, worst.percent(), s.describeCeiling())
	}
	said += s.explainBreaches()
	var others []string
	for _, b := range s.breaches[1:] {
		if b.circuit == "" {
			said += ". The whole machine may pass " + s.describeCeiling()
		} else {
			others = append(others, b.circuit)
		}
	}
	if len(others) > 0 {
		said += ". The same goes for " + briefList(others)
	}
	w.Add(warning.OverdrawsOverLimit, "%s", said)
}
