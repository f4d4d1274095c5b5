package manager

import (
	"cmp"
	"net/netip"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// desk plays the root and one node, n1, to a manager.
type desk struct {
	*Manager
	now    clock.Time
	tenure wire.Tenure
	offer  wire.Offer // the last one made

	// What the manager has sent: all its grants and seconds, and the last of each other kind.
	grants   []wire.Grant
	drawn    []wire.Drawn
	summary  wire.Summary
	call     wire.Call
	progress wire.Step
	steps    int // in all
	reading  wire.Reading
	probes   map[netip.AddrPort]wire.Probe // the last to each address, unless it is nil
	relayed  wire.RelayedAnnounce
}

var somewhere = netip.MustParseAddrPort("127.0.0.1:1")

const tick = 5 * time.Millisecond

// newInheritingDesk has the manager take up an enclave that holds that much, under an offer of 5 kW.
func newInheritingDesk(held power.Watts, parts ...wire.PartOffer) *desk {
	return newDeskUnder(5000, held, parts...)
}

func newDeskUnder(offer, held power.Watts, parts ...wire.PartOffer) *desk {
	session := wire.Session{Manager: 1, Run: 1}
	d := &desk{now: 1e9, tenure: wire.Tenure{Session: session, Enclave: "e", Fence: lease.Fence{Revision: 2}}}
	d.Manager, d.offer = New(Config{Session: session}, d), wire.Offer{Tenure: d.tenure, Headroom: offer, Held: held, Level: 4}
	d.offer.Parts, d.offer.Total = parts, uint32(len(parts))
	d.step()
	d.hear(&wire.Welcome{Session: session})
	d.confirm()
	return d
}

// newDesk leaves the node heard, but not yet confirmed by the root.
func newDesk() *desk {
	d := newInheritingDesk(0)
	d.list(2, wire.Member{Floor: 1200})
	d.report()
	d.step()
	return d
}

// newServingDesk leaves the node with a grant of 1.9 kW.
func newServingDesk(settle time.Duration) *desk {
	d := newInheritingDesk(0)
	d.list(2, wire.Member{Floor: 1200, Timing: datasheet.Timing{Settle: settle}})
	d.report()
	d.wait(2 * tick)
	return d
}

func (d *desk) Send(to netip.AddrPort, m wire.Message) {
	switch m := m.(type) {
	case *wire.Grant:
		d.grants = append(d.grants, *m)
	case *wire.Drawn:
		d.drawn = append(d.drawn, *m)
	case *wire.Summary:
		d.summary = *m
	case *wire.RelayedAnnounce:
		d.relayed = *m
	case *wire.Probe:
		if d.probes != nil {
			d.probes[to] = *m
		}
	case *wire.Call:
		d.call = *m
	case *wire.Readings:
		d.reading = m.Nodes[0]
	case *wire.Progress:
		d.progress, d.steps = m.Steps[0], d.steps+len(m.Steps)
	}
}

func (d *desk) granted() wire.Grant { return d.grants[len(d.grants)-1] }

func (d *desk) hear(m wire.Message) { d.Receive(d.now, somewhere, m) }

func (d *desk) step() {
	d.now = d.now.Add(tick)
	d.Step(d.now)
}

// wait lets time pass with a root that confirms each renewal at once.
func (d *desk) wait(length time.Duration) {
	for range length / tick {
		d.step()
		d.confirm()
	}
}

func (d *desk) confirm() {
	d.offer.Seq, d.offer.Confirmed = d.offer.Seq+1, d.summary.Renewal
	d.hear(&d.offer)
}

func (d *desk) lower(headroom power.Watts) {
	d.offer.Headroom = headroom
	d.confirm()
	d.wait(sweep + tick)
}

func (d *desk) list(version uint64, m wire.Member) {
	m.Node, m.Addr, m.Joined = "n1", somewhere, cmp.Or(m.Joined, 1)
	m.Range.Min, m.Range.Max = 1200, 3100
	d.hear(&wire.Roster{Tenure: d.tenure, Page: wire.Page{Version: version, Total: 1}, Members: []wire.Member{m}})
}

func (d *desk) report() { d.reportThat(wire.Report{}) }

// reportThat has the node ask for all that it can have, by default in run 1 and under the tenure's fence.
func (d *desk) reportThat(r wire.Report) {
	r.Node, r.Run, r.Fence = "n1", cmp.Or(r.Run, 1), cmp.Or(r.Fence, d.tenure.Fence)
	r.Clock, r.Draw, r.Want, r.Renew = d.now, 1200, 3100, true
	d.hear(&r)
}
