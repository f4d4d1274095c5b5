package sim

import (
	"time"

	"wattlease/internal/protocol/wire"
)

// costs are what a process's core spends on each message in or out, and on each datagram besides.
type costs struct{ message, datagramIn, datagramOut time.Duration }

// These were measured on loopback. A manager's messages carry the cost of its passes too.
var (
	rootCosts    = costs{message: 1500 * time.Nanosecond, datagramOut: 12 * time.Microsecond}
	managerCosts = costs{message: 3 * time.Microsecond, datagramIn: 2 * time.Microsecond, datagramOut: 9 * time.Microsecond}
)

// payForReading returns how many messages of its inbox the process reads in this turn.
func (p *process) payForReading() (messages int) {
	for _, k := range p.inbox {
		if p.role == wire.RoleManager && p.spent > p.readFor {
			break
		}
		if p.spent += p.costs.message; k.leads {
			p.spent += p.costs.datagramIn
		}
		messages++
	}
	return messages
}

// isBehind reports whether a manager's turn has had no time for some messages.
func (p *process) isBehind() bool {
	return p.role == wire.RoleManager && p.costs != costs{} && len(p.inbox) > 0
}
