package manager

import (
	"cmp"
	"net/netip"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// A machine and a whole copy of it have one ID. If the roots cannot reach the one, they take the other for the
// node at a new address, and reserve one floor for the two. Only the manager may then hear both.
//
// So when reports come from another address than the roster's, it pings that address, then the roster's, and then the
// first again. If one process answers the first and the last ping, and another the one in between, both ran at once.
// Neither a restart, nor a late datagram, nor one agent on two networks can look like that.

const (
	// Checks that find no copy back off from the first gap to the second, as a machine may be on two networks for good.
	minCopyGap, maxCopyGap = 500 * time.Millisecond, 16 * time.Second
	// copyMemory is how long a finding counts. It outlasts the gap between two reports, and is short
	// enough that the second machine is served soon after the listed one has stopped.
	copyMemory = 2 * time.Second
)

// copyCheck compares the agent at one address with the one at the roster's.
type copyCheck struct {
	addr, listed netip.AddrPort
	floor        power.Watts // of the machine at addr

	began     clock.Time // the latest check
	gap       time.Duration
	question  uint64         // the number of the ping that waits for its answer
	answers   []wire.Process // to the pings of the latest check
	copyUntil clock.Time     // until then, addr is known to be a second machine
}

// checkForCopy takes in a report, and begins a check if one is due.
func (n *member) checkForCopy(now clock.Time, from netip.AddrPort, r *wire.Report) {
	if from == n.listed || !n.listed.IsValid() {
		return
	}
	if c := n.copies; c == nil || c.addr != from || c.listed != n.listed {
		n.copies = &copyCheck{addr: from, listed: n.listed}
	}
	c := n.copies
	c.floor = cmp.Or(r.Floor, n.Floor)
	if now.Sub(c.began) >= c.gap {
		c.began, c.gap, c.answers = now, min(max(2*c.gap, minCopyGap), maxCopyGap), nil
		n.askWhoAnswers(from)
	}
}

func (n *member) askWhoAnswers(at netip.AddrPort) {
	m := n.enclave.manager
	m.questions++
	n.copies.question = m.questions
	m.out.Send(at, &wire.Ping{Node: n.Node, Serial: n.Serial, Survey: wire.CopyCheck, Beat: m.questions})
}

// continueCopyCheck takes in the answer to one of a check's pings.
func (n *member) continueCopyCheck(now clock.Time, p *wire.Pong) {
	c, e := n.copies, n.enclave
	if c == nil || c.question == 0 || p.Beat != c.question || c.listed != n.listed {
		return
	}
	c.question, c.answers = 0, append(c.answers, p.Process)
	switch same := p.Process == c.answers[0]; {
	case len(c.answers) == 1:
		n.askWhoAnswers(c.listed)
	case len(c.answers) == 2 && !same:
		n.askWhoAnswers(c.addr)
	case len(c.answers) == 3 && same:
		c.copyUntil, c.gap = now.Add(copyMemory), minCopyGap
		e.manager.out.Send(e.manager.root, &wire.Copied{
			Tenure: e.tenure, Node: n.Node, Serial: n.Serial, Hardware: n.Hardware, Listed: c.listed, Addr: c.addr, Floor: c.floor,
		})
	}
}

// isSecondMachine reports whether an address is known to be that of a machine beside the listed one. Such a
// machine gets no lease: a successor would call only the listed one, and give away the watts that it holds.
func (n *member) isSecondMachine(now clock.Time, from netip.AddrPort) bool {
	c := n.copies
	return c != nil && c.addr == from && c.listed == n.listed && now < c.copyUntil
}

// awaitsOtherLease reports whether a new run at a new address must wait until the last one's lease has run out. An agent
// that has restarted finds that lease in its device. One that does not may be on another machine, and both would hold the same watts.
func (n *member) awaitsOtherLease(from netip.AddrPort, r *wire.Report) bool {
	another := n.run != 0 && r.Run != n.run && from != n.heardFrom
	return another && r.Until <= r.Clock && n.account.Sent() > 0
}
