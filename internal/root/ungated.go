package root

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// noteBoots takes the enclave's new readings. An ungated node that has been silent for a whole lease may be booting.
// A shorter silence is that of a takeover or of an agent's restart, for which nobody should be cut.
func (e *enclave) noteBoots() {
	readings, u := &e.tenure.readings.whole, &e.leader.next.update
	var silent map[*state.Node]clock.Time
	for i, n := range e.Members {
		if !n.IsUngated() || n.Unlimited != 0 || readings.Nodes[i].Heard() {
			continue
		}
		since, known := e.silentUngated[n]
		if !known || readings.At.Sub(e.bootsNoted) > lease.NodeTerm { // it may have answered in between
			since = readings.At
		}
		if silent == nil {
			silent = map[*state.Node]clock.Time{}
		}
		if silent[n] = since; readings.At.Sub(since) >= lease.NodeTerm && len(u.Booting) < maxOverdraws {
			u.Booting, e.leader.news = append(u.Booting, n.Name), true
		}
	}
	e.silentUngated, e.bootsNoted = silent, readings.At
}

// recallGuards is called once a second. After the switch to format 7 it has the real nodes announce themselves again,
// some at a time, since a guard's word that it is ungated was dropped until then.
func (l *leader) recallGuards() {
	asked := 0
	for _, e := range l.enclaves {
		if l.state.Format() < state.Format7 {
			e.owesRecall = true
			continue
		}
		if !e.owesRecall || asked >= membersPerTurn {
			continue
		}
		e.owesRecall, asked = false, asked+len(e.Members)
		for _, n := range e.Members {
			if n.Hardware != nil && n.Hardware.Mode != datasheet.Simulate && n.Addr.IsValid() {
				l.root.out.Send(n.Addr, &wire.Probe{Node: n.Name, Serial: l.state.KeySerial(n.Name), TellRoots: true})
			}
		}
	}
}
