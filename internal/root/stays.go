package root

import (
	"wattlease/internal/protocol/wire"
)

// TellStays passes each stay to its node's manager, if this root leads. The records of jobs repeat those that get no answer.
func (r *Root) TellStays(stays []wire.NodeStay) {
	if r.leader == nil {
		return
	}
	byEnclave := map[string][]wire.NodeStay{}
	for _, s := range stays {
		if n := r.state.Node(s.Node); n != nil {
			byEnclave[n.Enclave] = append(byEnclave[n.Enclave], s)
		}
	}
	for _, e := range r.leader.enclaves {
		if t := &e.tenure; t.addr.IsValid() && byEnclave[e.Name] != nil {
			for _, page := range wire.Pages(byEnclave[e.Name]) {
				r.out.Send(t.addr, &wire.Stays{Session: t.Session, List: page})
			}
		}
	}
}

// wall returns the time for a wire.Welcome.
func (r *Root) wall() int64 {
	if r.config.Wall == nil {
		return 0
	}
	return r.config.Wall().UnixMilli()
}
