package root

import (
	"net/netip"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/state"
)

// desk plays the log and a manager to a leader. The cluster has one enclave of two nodes,
// whose floors take 2.4 kW and which holds all the 2 kW above them.
type desk struct {
	*Root
	now      clock.Time
	index    uint64
	proposed [][]byte
	barrier  uint64
	reminded consensus.Commit
	copies   []netip.AddrPort              // that were told to take another ID
	probed   []string                      // the node of each probe
	probe    wire.Probe                    // the last one sent
	probes   map[netip.AddrPort]wire.Probe // the last one to each address, unless it is nil
	offerTo  netip.AddrPort                // where the last offer went
	offer    wire.Offer                    // the last one sent

	elsewhere [consensus.MaxReplicas]consensus.Caches
}

func (d *desk) Propose(data []byte) { d.proposed = append(d.proposed, data) }
func (d *desk) Barrier(id uint64)   { d.barrier = id }

func (d *desk) Stand(consensus.Standing)                                 {}
func (d *desk) CommonFormat() uint8                                      { return uint8(state.Newest) }
func (d *desk) CachesElsewhere() [consensus.MaxReplicas]consensus.Caches { return d.elsewhere }
func (d *desk) NewcomerElsewhere() bool                                  { return false }

func (d *desk) Committed() consensus.Commit { return consensus.Commit{} }
func (d *desk) Remind(c consensus.Commit)   { d.reminded = c }

func (d *desk) Send(to netip.AddrPort, m wire.Message) {
	if offer, ok := m.(*wire.Offer); ok {
		d.offer, d.offerTo = *offer, to
	}
	if probe, ok := m.(*wire.Probe); ok {
		d.probed, d.probe = append(d.probed, probe.Node), *probe
		if d.probes != nil {
			d.probes[to] = *probe
		}
		if probe.Copy {
			d.copies = append(d.copies, to)
		}
	}
}

func newDesk(device datasheet.Device) *desk {
	return newDeskFor(state.Genesis{Limits: state.Limits{Min: 1200, Max: 3100, MinEnclave: 1}, Cap: 4400, Nodes: "n[1-2]", Device: device})
}

func newDeskFor(g state.Genesis) *desk {
	d := &desk{now: 1e9}
	d.Root = New(Config{}, d, d)
	d.Propose(state.Command{Genesis: &g}.Encode())
	d.Propose(state.Command{Update: &state.Update{
		Assignments: []state.Assignment{{Enclave: "e001", Manager: wire.Session{Manager: 1, Run: 1}}},
		Leases:      []state.Lease{{Enclave: "e001", Offer: 2000, Held: 2000}},
	}}.Encode())
	d.commit()
	d.index++
	d.Lead(d.index)
	d.step()
	return d
}

func (d *desk) step() {
	d.now = d.now.Add(sweep)
	d.Step(d.now)
}

func (d *desk) commit() {
	for _, data := range d.proposed {
		d.index++
		d.Apply(d.index, data)
	}
	d.proposed = nil
}

// wait lets time pass with a quorum that answers at once.
func (d *desk) wait(length time.Duration) {
	for range length / sweep {
		d.step()
		d.commit()
		d.Confirmed(d.barrier)
	}
}

func (d *desk) summarize(s wire.Summary) {
	s.Tenure, s.Urgent = d.leader.enclaves[0].tenure.Tenure, true
	if s.Uses == nil {
		s.Uses = stuck(0)
	}
	d.Receive(d.now, netip.MustParseAddrPort("127.0.0.1:1"), &s)
}

// stuck describes an enclave that wants nothing but the watts that it cannot move.
func stuck(w power.Watts) []wire.Use { return []wire.Use{{Stuck: w, Wants: new(water.Curve)}} }

func (d *desk) setHeadroom(headroom power.Watts) {
	d.Submit(state.Request{ID: "r1", Kind: state.SetCap, Watts: 2400 + headroom}, func(state.Result, error) {})
	d.commit()
}

// A deposed leader would renew a lease that its successor counts as running out.
func TestARenewalIsConfirmedOnlyByALaterBarrier(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	earlier := d.barrier
	d.summarize(wire.Summary{Renewal: wire.Renewal{Number: 1}})
	d.Confirmed(earlier)
	if d.step(); d.offer.Seq == 0 || d.offer.Confirmed.Number != 0 {
		t.Fatalf("before the barrier: %+v", d.offer)
	}
	d.Confirmed(d.barrier)
	if d.step(); d.offer.Confirmed.Number != 1 {
		t.Fatalf("after it: %+v", d.offer)
	}
}

// Roots that were rolled back could otherwise elect a log that lacks a saved lowering.
func TestAManagersHelloRemindsTheLogOfACommit(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	saved := wire.Commit{Term: 3, Index: 40}
	d.Receive(d.now, netip.MustParseAddrPort("127.0.0.1:1"), &wire.Hello{Session: wire.Session{Manager: 1, Run: 1}, Saved: saved})
	if d.reminded != consensus.Commit(saved) {
		t.Errorf("the log was reminded of %+v", d.reminded)
	}
}

// A deposed leader would answer without the changes that its successor has saved.
func TestAReadWaitsForALaterBarrier(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	answers := 0
	d.Read(func(error) { answers++ })
	if d.Confirmed(d.barrier); answers != 0 {
		t.Fatal("the read was answered before any barrier that began after it")
	}
	if d.wait(sweep); answers != 1 {
		t.Fatalf("%d answers", answers)
	}
}

// Each leader numbers its offers from 1, so another's number may pass for that of a later cut.
func TestAnAcknowledgementOfAnotherLeadersOfferFreesNothing(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.summarize(wire.Summary{Renewal: wire.Renewal{Number: 1}, Leader: lease.Fence{Epoch: 1, Revision: 1}, Seen: 100})
	if d.wait(time.Second); d.state.Held() != 2000 {
		t.Fatalf("held %v", d.state.Held())
	}
	d.summarize(wire.Summary{Renewal: wire.Renewal{Number: 2}, Leader: d.offer.Leader, Seen: d.offer.Seq})
	if d.wait(time.Second); d.state.Held() != 0 {
		t.Fatalf("held %v after this leader's cut was acknowledged", d.state.Held())
	}
}

func TestALateSummaryDoesNotPutOldWantsBack(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.summarize(wire.Summary{Renewal: wire.Renewal{Number: 2}, Uses: stuck(1500)})
	d.summarize(wire.Summary{Renewal: wire.Renewal{Number: 1}, Uses: stuck(100)})
	if d.wait(5 * sweep); d.offer.Headroom != 1500 || d.offer.Confirmed.Number != 2 {
		t.Fatalf("offered %+v", d.offer)
	}
}

func TestASilentEnclaveIsHeldUntilItsNodesHaveSettled(t *testing.T) {
	slow := datasheet.Ideal
	slow.Settle = datasheet.MaxSettle
	d := newDesk(slow)
	// The leader's clock may be 5% fast, and the devices' 5% slow.
	if d.wait(lease.Stretch(lease.RootTerm) + slow.Settle*105/100); d.state.Held() != 2000 {
		t.Fatalf("held %v", d.state.Held())
	}
	if d.wait(time.Second); d.state.Held() != 0 {
		t.Fatalf("held %v once they have settled", d.state.Held())
	}
}

// The entry that frees a silent enclave's watts has yet to commit when the enclave is heard again.
func TestNoOfferCarriesWattsThatAnEntryUnderWayFrees(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.wait(lease.RootTerm)
	for range time.Second / sweep {
		d.step()
	}
	if len(d.proposed) == 0 || d.state.Enclaves[0].Offer != 2000 {
		t.Fatal("the lapse is not under way")
	}
	d.summarize(wire.Summary{Renewal: wire.Renewal{Number: 1}, Uses: stuck(2000)})
	for range 3 {
		d.step()
		d.Confirmed(d.barrier)
	}
	if d.offer.Confirmed.Number != 1 || d.offer.Headroom != 0 {
		t.Errorf("offered %+v", d.offer)
	}
}

// The policy cuts no enclave that it does not hear. If the old offer stayed in the leader's
// ledger, it would count as a raise in every entry, and none of them would be applied.
func TestALoweringCutsTheOfferOfASilentEnclave(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.setHeadroom(500)
	if saved := d.state.Enclaves[0].Offer; saved != 500 {
		t.Fatalf("the entry that lowered the cap left an offer of %v", saved)
	}
	if d.step(); d.leader.enclaves[0].whole().Offer() != 500 {
		t.Fatalf("the leader offers %v", d.leader.enclaves[0].whole().Offer())
	}
}

// Part of what it holds may be above its offer, and still be drawn.
func TestASuccessorIsToldAllThatTheEnclaveHolds(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.setHeadroom(500)
	d.summarize(wire.Summary{Renewal: wire.Renewal{Number: 1}, Uses: stuck(2000)})
	if d.step(); d.offer.Headroom != 500 || d.offer.Held != 2000 {
		t.Fatalf("offered %+v", d.offer)
	}
}
