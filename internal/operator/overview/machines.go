package overview

import (
	"cmp"
	"fmt"
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/warning"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// surprises are the machines that are not as operators have said.
type surprises struct {
	strays     []state.Stray
	twins      []twin
	mismatches []mismatch
	foundFloor []string // nodes whose devices still have a higher floor than they should
	noBoot     []string // real nodes whose types do not say what they draw as they boot
	unguarded  []string // real nodes whose agents drive a simulated device
	unheard    []string // nodes that have not announced themselves since a recovery
}

// mismatch is a node whose agent reports other hardware than is registered.
type mismatch struct {
	node                 string
	registered, reported *datasheet.Sheet
}

// captureSurprises costs a step for each of them. The enclaves add theirs afterwards.
func captureSurprises(s *state.State) surprises {
	found := surprises{strays: s.Strays()}
	found.twins = captureTwins(s, found.strays)
	for n := range s.Mismatched() {
		if n.FoundFloor != 0 {
			found.foundFloor = append(found.foundFloor, n.Name)
		}
		if n.Unguarded() {
			found.unguarded = append(found.unguarded, n.Name)
		}
		if n.BootUnknown() {
			found.noBoot = append(found.noBoot, n.Name)
		}
		if n.Hardware.Range != n.Sheet.Range || n.Hardware.Timing != n.Sheet.Timing {
			found.mismatches = append(found.mismatches, mismatch{n.Name, n.Sheet, &n.Hardware.Sheet})
		}
	}
	return found
}

// addUnconfirmed looks for nodes that may have a higher floor than their manager knows of,
// and adds the difference to the totals. Outside a recovery, only a silent node stays
// like that for long.
//
// In a recovery, a manager hears a node some seconds before its agent announces itself to the roots.
// Totals do not say which nodes answer, so an enclave's are named only once all of them may be silent.
func (s *Summary) addUnconfirmed(e *state.Enclave, totals *wire.Totals) {
	silent := len(e.Members) - int(totals.Answering)
	if silent <= 0 && !s.Unconfirmed.Machines || !e.Sums().FloorsInDoubt {
		return
	}
	var unheard []string
	for _, n := range e.Members {
		if n.Unheard() {
			unheard = append(unheard, n.Name)
		}
		above := max(n.Reserved-n.Published, 0)
		totals.Setting += above
		if above > 0 && silent > 0 {
			silent--
			totals.Unmeasured += above
		}
	}
	if len(unheard)+int(totals.Answering) <= len(e.Members) || !s.Unconfirmed.Machines {
		s.unheard = append(s.unheard, unheard...)
	}
}

// warnOfStrays has a warning for each cause.
func (s *Summary) warnOfStrays(w *warnings) {
	const assumed, notOff state.StrayCause = "assumed", "not off" // two more that an operator needs told apart
	names, floors := map[state.StrayCause][]string{}, map[state.StrayCause]power.Watts{}
	for _, stray := range s.strays {
		cause := stray.Cause
		if stray.Assumed && !stray.Heard {
			cause = assumed
		} else if cause == state.StrayRemoved && !stray.Heard {
			cause = notOff
		}
		names[cause] = append(names[cause], stray.Node)
		floors[cause] += stray.Floor
	}
	warn := func(cause state.StrayCause, kind *warning.Kind, format string, args ...any) {
		w.about(names[cause], kind, format, append(args, floors[cause])...)
	}
	warn(state.StrayTwin, warning.NodeHeardUnknown, "two machines have one name: %s. Only one gets a lease, and %v is reserved for the others. "+
		"Power those down, then say `wattlease node off --spare`", describeTwins(s.twins))
	warn(state.StrayOff, warning.NodeHeardUnknown, "said to be off, but an agent was heard, so %v is reserved. Say `wattlease node on`, or power down and say `wattlease node off` again")
	warn(state.StrayRemoved, warning.NodeHeardUnknown, "removed, but an agent was heard, so %v stays reserved. Power down and say `wattlease node off`, or `wattlease node add` again")
	warn(state.StrayUnknown, warning.NodeHeardUnknown, "not registered, but an agent with a valid key was heard, so %v is reserved. Say `wattlease node add`, or power down and say `wattlease node off`")
	warn(notOff, warning.NodeRemovedNotOff, "removed, but %v stays reserved until you have powered down and said `wattlease node off`")
	warn(state.StrayRefused, warning.HardwareMismatch, "an agent describes hardware that cannot be served, so it gets no lease and %v is reserved. Mend it, then say `wattlease node off --spare`. "+
		"A real node is also refused until every root has been upgraded and heard")
	w.about(slices.Concat(s.unheard, names[assumed]), warning.FloorsAssumed,
		"not heard by the roots since the recovery, so each counts at its highest setting. "+
			"Check that the agents run and reach the roots, or say `wattlease node off` for any that are down")
}

func (s *Summary) warnOfHardware(w *warnings) {
	w.about(s.foundFloor, warning.HardwareMismatch, "the devices were found with higher floors than is registered. Those are reserved until the agents have lowered them")
	w.about(s.noBoot, warning.HardwareMismatch, "a real node reboots uncapped, so their floors are their highest settings. "+
		"Give the most that they draw until the guard has run, with `wattlease node set --boot`")
	w.about(s.unguarded, warning.HardwareMismatch, "registered with a boot, and so real, but their agents drive a simulated device, which caps nothing. "+
		"They count as in shadow until the agents are started with --guard")
	if len(s.mismatches) == 0 {
		return
	}
	names := make([]string, len(s.mismatches))
	for i, m := range s.mismatches {
		names[i] = m.node
	}
	first := slices.MinFunc(s.mismatches, func(a, b mismatch) int { return cmp.Compare(a.node, b.node) })
	w.about(names, warning.HardwareMismatch, "the hardware is not as registered: %s reports %v, and is registered as %v. The safer of each figure is used; "+
		"`wattlease node list` shows both, and `wattlease node set` corrects the record", first.node, describeSheet(*first.reported).Describe(), describeSheet(*first.registered).Describe())
}

func (s *Summary) warnOfDepartures(w *warnings, status api.Status) {
	if status.Departing == 0 {
		return
	}
	effect := "their agents' logs say why"
	if s.Excess > 0 {
		effect = fmt.Sprintf("they draw %v more than that; look for another program that sets their limits", s.Excess.Round())
	}
	if s.SetAside > 0 {
		effect += fmt.Sprintf(". %v is kept from the other nodes until their readings have obeyed for %v", s.SetAside, lease.Probation)
	}
	s.warnOfOverdraws(w)
	if len(s.departing) == 0 {
		w.add(warning.DevicesDeparting, "%s not follow what was granted, and %s", text.Count(status.Departing, "device does", "devices do"), effect)
	}
	w.about(s.departing, warning.DevicesDeparting, "the devices do not follow what was granted, and %s", effect)
}

func describeSheet(sheet datasheet.Sheet) api.Hardware {
	return api.Hardware{MinW: int64(sheet.Min), MaxW: int64(sheet.Max), BootW: int64(sheet.Boot), Device: datasheet.Spec(sheet.Device).String()}
}
