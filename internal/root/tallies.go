package root

import (
	"net/netip"

	"wattlease/internal/protocol/wire"
)

// receiveCounts passes on a message for the records of jobs. The leader also lets those acknowledge closed tallies.
func (r *Root) receiveCounts(from netip.AddrPort, m wire.Message) {
	var acknowledge func([]wire.TallyName)
	if tallies, areTallies := m.(*wire.Tallies); areTallies && r.leader != nil {
		session := tallies.Session
		acknowledge = func(names []wire.TallyName) { r.out.Send(from, &wire.Tallied{Session: session, List: names}) }
	}
	if r.config.Tallied != nil {
		r.config.Tallied(m, acknowledge)
	}
}
