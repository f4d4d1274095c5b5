package overview

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

// outsider is a name that is in no enclave: a node that is off, or a machine whose floor
// is reserved though it is not registered.
type outsider struct {
	state string // api.NodeOff, api.NodeRemoved or api.NodeUnknown
	home  string // the enclave that a node which is off returns to
}

// captureOff costs a step for each node that is off.
func captureOff(s *state.State) []member {
	off := make([]member, 0, s.OffCount())
	for n := range s.OffNodes() {
		off = append(off, member{name: n.Name, floor: n.Floor, limits: n.Sheet.Range, registered: n.Sheet, circuit: n.Circuit, outsider: &outsider{api.NodeOff, n.Home}})
	}
	return off
}

// placeStrays gives the floor of each machine that has no lease to the entry of its name.
func (d *Detail) placeStrays() {
	d.outside = make(map[string]*member, len(d.off)+len(d.strays))
	for i := range d.off {
		d.outside[d.off[i].name] = &d.off[i]
	}
	for _, stray := range d.strays {
		m := d.entryOf(stray.Node)
		if m == nil {
			m = &member{name: stray.Node, floor: stray.Floor, outsider: &outsider{state: api.NodeUnknown}}
			d.outside[stray.Node] = m
		}
		if stray.Cause == state.StrayRemoved {
			m.outsider.state = api.NodeRemoved
		}
		if m.outsider != nil {
			m.Setting += stray.Floor
		}
		m.strays = append(m.strays, stray)
	}
}

// entryOf returns the node or the outsider with that name, or nil.
func (d *Detail) entryOf(name string) *member { return cmp.Or(d.node(name), d.outside[name]) }

func floorsOf(strays []state.Stray) (sum power.Watts) {
	for _, stray := range strays {
		sum += stray.Floor
	}
	return sum
}

func addressOf(addr netip.AddrPort) string {
	if !addr.IsValid() {
		return ""
	}
	return addr.String()
}

// twin is a second machine under a node's name.
type twin struct {
	node          string
	served, other netip.AddrPort
	runs          bool // otherwise it may be the served machine itself, before a reboot
	waits         bool // for the hold of the served machine, which is silent
}

func captureTwins(r *root.Root, strays []state.Stray) (twins []twin) {
	for _, stray := range strays {
		if stray.Cause == state.StrayTwin && (stray.Heard || !stray.Assumed) {
			n := r.State().Node(stray.Node)
			twins = append(twins, twin{stray.Node, n.Addr, stray.Addr, r.HearsStray(stray), r.State().HoldsUpSuccessor(n)})
		}
	}
	return twins
}

// describeTwins gives the addresses of the first pair of which both run, or else of the first pair.
func describeTwins(twins []twin, reserved power.Watts) string {
	if len(twins) == 0 {
		return ""
	}
	more := ""
	if len(twins) > 1 {
		more = ", and `wattlease node list` has the other addresses"
	}
	if running := slices.DeleteFunc(slices.Clone(twins), func(t twin) bool { return !t.runs }); len(running) > 0 {
		twins = running
	}
	first := slices.MinFunc(twins, func(a, b twin) int { return cmp.Or(cmp.Compare(a.node, b.node), a.other.Compare(b.other)) })
	served, other := cmp.Or(addressOf(first.served), "no address yet"), cmp.Or(addressOf(first.other), "an unknown address")
	if first.runs && first.waits {
		return fmt.Sprintf("%s runs at %s, and stays at its floor because its earlier machine at %s is silent and may only hang, and there is no room yet for both%s. "+
			"If the earlier ones have rebooted at new addresses or are down, say `wattlease node off --spare`", first.node, other, served, more)
	}
	if first.runs {
		return fmt.Sprintf("two machines have one name: %s is served at %s and also runs at %s%s. Only one gets a lease, and %v is reserved for the others. "+
			"Power those down, then say `wattlease node off --spare`", first.node, served, other, more, reserved)
	}
	return fmt.Sprintf("%s is served at %s, and an earlier machine of that name at %s is no longer heard%s. %v stays reserved: "+
		"if the earlier ones have rebooted at new addresses or are down, say `wattlease node off --spare`", first.node, served, other, more, reserved)
}
