package root

import (
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/root/presence"
	"wattlease/internal/root/state"
)

// maxOffChecks bounds the requests that wait, and so the work of each step.
const maxOffChecks = 16

// offCheck is a `node off` whose client waits while package presence looks for its machines.
type offCheck struct {
	presence.OffCheck
	done func(state.Result, error)
}

func (ls *leadership) submitOff(request state.Request, done func(state.Result, error)) {
	if len(ls.offChecks) >= maxOffChecks {
		done(state.Result{}, ErrBusy)
		return
	}
	ls.offChecks = append(ls.offChecks, &offCheck{presence.OffCheck{Request: request}, done})
}

// checkOff proposes each request, with the nodes that are heard, as soon as that is known.
func (l *leader) checkOff(now clock.Time) {
	ls := l.root.leadership
	ls.offChecks = slices.DeleteFunc(ls.offChecks, func(c *offCheck) bool {
		over, known := l.presence.CheckOff(now, &c.OffCheck)
		if known {
			ls.propose(state.Command{Request: &c.Request}, c.done)
		} else if over {
			c.done(state.Result{}, ErrListening)
		}
		return over
	})
	l.presence.DropUnwantedProbes()
}

// Contact makes an enclave a presence.Enclave.
func (e *enclave) Contact(now clock.Time) presence.Contact {
	r := &e.tenure.readings.whole
	return presence.Contact{InTouch: e.heardLately(now), Since: e.tenure.inTouch, Renewed: e.lease.Renewed(), Names: r.Names, Nodes: r.Nodes, Read: r.At}
}
