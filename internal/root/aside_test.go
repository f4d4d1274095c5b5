package root

import (
	"net/netip"
	"sync"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/state"
)

// heldHelper takes all work, and does none until it is told to.
type heldHelper struct{ held []func() }

func (*heldHelper) Takes(time.Duration) bool { return true }
func (h *heldHelper) Run(work, done func())  { h.held = append(h.held, work, done) }

// holdWork leaves the root's long work undone until the function returned is called.
func (d *desk) holdWork() (release func()) {
	h := new(heldHelper)
	d.config.Helper = h
	return func() {
		d.config.Helper = nil
		for _, f := range h.held {
			f()
		}
		d.step()
	}
}

// renews reports whether the leader confirms a new renewal.
func (d *desk) renews() bool {
	number := uint64(d.now)
	d.summarize(wire.Summary{Renewal: wire.Renewal{Number: number}, Uses: stuck(2000)})
	for range 15 {
		d.step()
		d.Confirmed(d.barrier)
	}
	return d.offer.Confirmed.Number == number
}

var longEntry = state.Request{Kind: state.SetFloor, Nodes: "n1", Watts: 1300}

func TestLeasesAreRenewedWhileAnEntryIsAppliedAndReadsWait(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.renews()
	d.commit()
	release, looks := d.holdWork(), 0
	look := func() {
		if looks++; d.state.Node("n1").TargetFloor() != longEntry.Watts {
			t.Error("the state lacks a saved entry")
		}
	}
	d.Read(func(error) { look() })
	d.save(longEntry)
	d.step()
	d.Do(look)
	if !d.renews() || d.offer.Headroom != 2000 || looks != 0 {
		t.Errorf("offered %+v, after %d looks", d.offer, looks)
	}
	if release(); looks != 2 {
		t.Errorf("%d looks", looks)
	}
}

// Another root may have applied the lowering, and its 5 s count from then.
func TestNoLeaseIsRenewedWhileALoweringWaitsBehindAnEntry(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.renews()
	d.commit()
	release := d.holdWork()
	d.Submit(longEntry, func(state.Result, error) {})
	d.setHeadroom(500)
	if d.step(); d.renews() {
		t.Errorf("offered %+v", d.offer)
	}
	if release(); !d.renews() || d.offer.Headroom > 500 {
		t.Errorf("afterwards, offered %+v", d.offer)
	}
}

func TestNoLeaseIsRenewedIntoALimitThatComesDuringAnEntry(t *testing.T) {
	const began = 1_800_000_000
	d := newDesk(datasheet.Ideal)
	d.config.Time = func() (consensus.Time, bool) {
		now := time.Unix(began, int64(d.now))
		return consensus.Time{Earliest: now, Latest: now}, true
	}
	d.save(state.Request{Kind: state.AddLimit, Name: "dip", Watts: 3000, Times: &state.Times{From: began + 12, Until: began + 99}})
	d.renews()
	d.commit()
	d.holdWork()
	d.save(longEntry)
	if d.step(); len(d.state.Schedule.Limits) != 1 || !d.renews() {
		t.Fatalf("long before the limit, offered %+v", d.offer)
	}
	for d.renews() {
		if time.Duration(d.now) > 8*time.Second {
			t.Fatal("a lease outlasts the start of the limit")
		}
	}
}

// busyHelper does its work on another goroutine, as the daemon's does.
type busyHelper struct{ finished chan func() }

func (busyHelper) Takes(cost time.Duration) bool { return cost > time.Millisecond }
func (h busyHelper) Run(work, done func())       { go func() { work(); h.finished <- done }() }

// The race detector fails this if the renewer, or a snapshot that is being encoded, shares memory with the state.
func TestNothingReadsTheStateWhileManyNodesLeaveIt(t *testing.T) {
	const nodes = 8192
	d := newDeskFor(state.Genesis{Limits: state.Limits{Min: 1200, Max: 3100, MinEnclave: 1, MaxEnclave: nodes, EnclaveSize: nodes}, Cap: nodes * 2000, Nodes: "n[1-8192]"})
	d.renews()
	d.leadership.propose(state.Command{Request: &state.Request{Kind: state.NodesOff, Nodes: "n[2-8000]"}}, nil)
	d.commit()
	d.renews()
	d.commit()
	var encoding sync.WaitGroup
	defer encoding.Wait()
	encode := d.Snapshot()
	encoding.Go(func() { encode() })

	var leaving state.Update
	for _, n := range d.state.Enclaves[0].Members[1:8000] {
		leaving.Progress = append(leaving.Progress, state.Progress{Fence: d.state.Enclaves[0].Fence, Step: wire.Step{Node: n.Name, Released: n.Leaving}})
	}
	d.save(longEntry) // so the enclave's holds have yet to be looked up
	helper := busyHelper{make(chan func(), 1)}
	d.config.Helper = helper
	d.leadership.propose(state.Command{Update: &leaving}, nil)
	d.commit()
	if d.step(); !d.aside.lent || !d.renews() {
		t.Errorf("lent: %v, and offered %+v", d.aside.lent, d.offer)
	}
	if (<-helper.finished)(); len(d.state.Enclaves[0].Members) != nodes-7999 {
		t.Errorf("%d members are left", len(d.state.Enclaves[0].Members))
	}
}

func TestAMessageThatComesDuringAnEntryIsHeardAfterIt(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	release := d.holdWork()
	d.save(longEntry)
	d.step()
	d.summarize(wire.Summary{Renewal: wire.Renewal{Number: 1}, Roster: 1, Uses: stuck(700)})
	release()
	if e := d.leader.enclaves[0]; e.stuck() != 700 || e.tenure.summary.Roster != 1 {
		t.Errorf("%v are stuck, by %+v", e.stuck(), e.tenure.summary)
	}
}

func TestARootIsSwampedOnlyUntilItHasTakenUpTheAnnouncementsThatCameDuringAnEntry(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	release, answered := d.holdWork(), false
	d.save(longEntry)
	d.step()
	for waiting := 0; !d.Swamped(); waiting++ {
		if waiting == postponedPerStep {
			t.Fatal("more announcements are let in than a step takes up")
		}
		d.Receive(d.now, netip.MustParseAddrPort("127.0.0.1:1"), &wire.Announce{Node: "n1"})
	}
	d.Do(func() { answered = true })
	if release(); !answered || d.Swamped() {
		t.Errorf("after a step, the call is answered: %t; the root is swamped: %t", answered, d.Swamped())
	}
}

func TestNoLeaseIsRenewedWhileAFoundMachineWaitsBehindAnEntry(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.renews()
	d.commit()
	d.holdWork()
	d.leadership.propose(state.Command{Update: &state.Update{Overheard: []string{"unknown"}}}, nil)
	d.commit()
	if d.step(); d.renews() {
		t.Error("watts were renewed that the machine's floor may need")
	}
}
