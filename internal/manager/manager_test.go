package manager

import (
	"net/netip"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// desk plays the root and one node, n1, to a manager.
type desk struct {
	*Manager
	now     clock.Time
	tenure  wire.Tenure
	offers  uint64
	renewal wire.Renewal
	grants  []wire.Grant
}

var somewhere = netip.MustParseAddrPort("127.0.0.1:1")

func (d *desk) Send(_ netip.AddrPort, m wire.Message) {
	switch m := m.(type) {
	case *wire.Grant:
		d.grants = append(d.grants, *m)
	case *wire.Summary:
		d.renewal = m.Renewal
	}
}

func (d *desk) hear(m wire.Message) { d.Receive(d.now, somewhere, m) }

func (d *desk) step() {
	d.now = d.now.Add(5 * time.Millisecond)
	d.Step(d.now)
}

func (d *desk) confirm() {
	d.offers++
	d.hear(&wire.Offer{Tenure: d.tenure, Seq: d.offers, Headroom: 5000, Level: 4, Confirmed: d.renewal})
}

func (d *desk) list(version uint64, m wire.Member) {
	m.Node, m.Addr, m.Joined = "n1", somewhere, 1
	m.Range.Min, m.Range.Max = 1200, 3100
	d.hear(&wire.Roster{Tenure: d.tenure, Page: wire.Page{Version: version, Total: 1}, Members: []wire.Member{m}})
}

func (d *desk) report() {
	d.hear(&wire.Report{Node: "n1", Run: 1, Fence: d.tenure.Fence, Clock: d.now, Draw: 1200, Belief: wire.Belief{Want: 3100}, Renew: true})
}

// newDesk leaves the node heard, but not yet confirmed by the root.
func newDesk() *desk {
	session := wire.Session{Manager: 1, Run: 1}
	d := &desk{now: 1e9, tenure: wire.Tenure{Session: session, Enclave: "e", Fence: lease.Fence{Revision: 2}}}
	d.Manager = New(Config{Session: session}, d)
	d.step()
	d.hear(&wire.Welcome{Session: session})
	d.confirm()
	d.list(2, wire.Member{Floor: 1200})
	d.report()
	d.step()
	return d
}

func TestNoGrantBeforeTheRootHasConfirmedTheRun(t *testing.T) {
	d := newDesk()
	if len(d.grants) != 0 {
		t.Fatalf("granted %+v", d.grants)
	}
	d.confirm()
	if d.step(); len(d.grants) != 1 || d.grants[0].Headroom != 1900 {
		t.Fatalf("granted %+v", d.grants)
	}
}

func TestAJobsEndLeavesItsNodesWhatIdleNodesDraw(t *testing.T) {
	d := newDesk()
	d.hear(&wire.Report{Node: "n1", Run: 1, Fence: d.tenure.Fence, Clock: d.now, Belief: wire.Belief{Job: 3, Want: 3000, Idle: 1400}})
	d.list(3, wire.Member{Floor: 1200, Job: 3})
	d.list(4, wire.Member{Floor: 1200})
	if want := d.members["n1"].want(); want != 1400 {
		t.Fatalf("want %d W after the job", want)
	}
}

func TestAReportWithNoRunIsIgnored(t *testing.T) {
	d := newDesk()
	for range 2 { // it would make each later report a claim
		d.hear(&wire.Report{Node: "n1", Fence: d.tenure.Fence, Clock: d.now, Holding: 1000})
	}
	if held := d.Stats().Held; held != 1900 || d.enclaves[0].takeover.unclaimed != 0 {
		t.Fatalf("held %d, %d unclaimed", held, d.enclaves[0].takeover.unclaimed)
	}
}

func TestARenewalBetweenPassesKeepsUnderTheHighestSetting(t *testing.T) {
	d := newDesk()
	d.confirm()
	d.step()
	d.list(3, wire.Member{Floor: 1600, FloorVersion: 3})
	d.report()
	if g := d.grants[len(d.grants)-1]; g.Floor != 1600 || g.Headroom != 1500 {
		t.Fatalf("granted %d W above %d W", g.Headroom, g.Floor)
	}
}
