package overview

import (
	"cmp"
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/warning"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

// surprises are the machines that are not as operators have said.
type surprises struct {
	strays     []state.Stray
	twins      []twin
	mismatches []mismatch
	breaches   []breach
	foundFloor []string // nodes whose devices still have a higher floor than they should
	unheard    []string // nodes that have not announced themselves since a recovery
}

// mismatch is a node whose agent reports other hardware than is registered.
type mismatch struct {
	node                 string
	registered, reported *datasheet.Sheet
}

// captureSurprises costs a step for each of them. The enclaves add theirs afterwards.
func captureSurprises(r *root.Root) surprises {
	s := r.State()
	found := surprises{strays: s.Strays()}
	found.twins = captureTwins(r, found.strays)
	for n := range s.Mismatched() {
		if n.FoundFloor != 0 {
			found.foundFloor = append(found.foundFloor, n.Name)
		}
		if n.Hardware.Range != n.Sheet.Range || n.Hardware.Timing != n.Sheet.Timing || n.Hardware.Mode != n.Sheet.Mode {
			found.mismatches = append(found.mismatches, mismatch{n.Name, n.Sheet, &n.Hardware.Sheet})
		}
	}
	return found
}

// addUnconfirmed looks for nodes that may have a higher floor than their manager knows of,
// and adds the difference to the totals. Outside a recovery, only a silent node stays
// like that for long.
func (s *Summary) addUnconfirmed(e *state.Enclave, totals *wire.Totals) {
	silent := len(e.Members) - int(totals.Answering)
	if silent <= 0 && !s.Recovering {
		return
	}
	for _, n := range e.Members {
		if n.Unheard() && n.Guessed {
			s.unheard = append(s.unheard, n.Name)
		}
		above := max(n.Reserved-n.Published, 0)
		totals.Setting += above
		if above > 0 && silent > 0 {
			silent--
			totals.Unmeasured += above
		}
	}
}

// strayAdvice has the warning for each kind of stray but twins. Each text takes their floors.
var strayAdvice = []struct {
	kind   *warning.Kind
	format string
}{
	{warning.NodeHeardOff, "said to be off, but an agent was heard, so %v is reserved. Say `wattlease node on`, or power down and say `wattlease node off` again"},
	{warning.NodeHeardRemoved, "removed, but an agent was heard, so %v stays reserved. Power down and say `wattlease node off`, or `wattlease node add` again"},
	{warning.NodeHeardUnknown, "not registered, but an agent with a valid key was heard, so %v is reserved. Say `wattlease node add`, or power down and say `wattlease node off`"},
	{warning.NodeRemovedNotOff, "removed, but %v stays reserved until you have powered down and said `wattlease node off`"},
	{warning.HardwareRefused, "an agent describes hardware that cannot be served, so it gets no lease and %v is reserved. Mend it, then say `wattlease node off --spare`"},
}

func strayWarning(stray state.Stray) *warning.Kind {
	switch {
	case stray.Assumed && !stray.Heard && !stray.Overheard:
		return warning.FloorsAssumed
	case stray.Cause == state.StrayTwin:
		return warning.NodeTwins
	case stray.Cause == state.StrayRefused:
		return warning.HardwareRefused
	case stray.Cause == state.StrayOff:
		return warning.NodeHeardOff
	case stray.Cause == state.StrayUnknown:
		return warning.NodeHeardUnknown
	case stray.Heard:
		return warning.NodeHeardRemoved
	}
	return warning.NodeRemovedNotOff
}

func (s *Summary) warnOfStrays(w *warning.List) {
	names, floors := map[*warning.Kind][]string{}, map[*warning.Kind]power.Watts{}
	for _, stray := range s.strays {
		kind := strayWarning(stray)
		names[kind] = append(names[kind], stray.Node)
		floors[kind] += stray.Floor
	}
	w.About(names[warning.NodeTwins], warning.NodeTwins, "%s", describeTwins(s.twins, floors[warning.NodeTwins]))
	for _, advice := range strayAdvice {
		w.About(names[advice.kind], advice.kind, advice.format, floors[advice.kind])
	}
	w.About(slices.Concat(s.unheard, names[warning.FloorsAssumed]), warning.FloorsAssumed,
		"not heard since the recovery, so each counts at the highest setting of any node. Start the agents, or say `wattlease node off` for any that are down, with --spare if another machine has the name")
}

func (s *Summary) warnOfHardware(w *warning.List) {
	w.About(s.foundFloor, warning.FloorFound, "the devices were found with higher floors than is registered. Those are reserved until the agents have lowered them")
	if len(s.mismatches) == 0 {
		return
	}
	names := make([]string, len(s.mismatches))
	for i, m := range s.mismatches {
		names[i] = m.node
	}
	first := slices.MinFunc(s.mismatches, func(a, b mismatch) int { return cmp.Compare(a.node, b.node) })
	w.About(names, warning.HardwareMismatch, "the hardware is not as registered: %s reports %v, and is registered as %v. The safer of each figure is used; "+
		"`wattlease node list` shows both, and `wattlease node set` corrects the record", first.node, describeSheet(*first.reported).Describe(), describeSheet(*first.registered).Describe())
}

func describeSheet(sheet datasheet.Sheet) api.Hardware {
	described := api.Hardware{MinW: int64(sheet.Min), MaxW: int64(sheet.Max), Device: datasheet.Spec(sheet.Device).String()}
	if sheet.Mode != datasheet.Simulate {
		described.Mode, sheet.Hold = sheet.Mode.String(), sheet.Mode.Hold(sheet.Hold)
	}
	if spec := sheet.Hold.Spec(); sheet.Hold != 0 {
		described.ReclaimAfter, described.WhenCutOff = spec.ReclaimAfter, spec.WhenCutOff
	}
	return described
}
