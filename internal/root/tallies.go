package root

import (
	"net/netip"

	"wattlease/internal/protocol/wire"
)

// receiveCounts passes on a message for the records of jobs. The leader acknowledges the closed tallies
// among them, which their agents repeat until then. Older agents and managers, which send no Run, expect nothing.
func (r *Root) receiveCounts(from netip.AddrPort, m wire.Message) {
	taken := r.config.Tallied == nil || r.config.Tallied(m)
	tallies, areTallies := m.(*wire.Tallies)
	if !taken || !areTallies || r.leader == nil {
		return
	}
	var names []wire.TallyName
	for i := range tallies.List {
		if t := &tallies.List[i]; t.Closed() && t.Run != 0 {
			names = append(names, t.Name())
		}
	}
	if len(names) > 0 {
		r.out.Send(from, &wire.Tallied{Session: tallies.Session, List: names})
	}
}
