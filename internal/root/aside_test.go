package root

import (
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
