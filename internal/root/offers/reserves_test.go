package offers

import (
	"net/netip"
	"testing"

	"pgregory.net/rapid"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

const reserve = 1900

// newQuarantineOffice has the first node in quarantine, and has sent its enclave an offer.
func newQuarantineOffice(t *rapid.T, offer power.Watts) (*office, *Enclave) {
	o := newOffice(t)
	sheet := datasheet.Sheet{Range: datasheet.Range{Min: 1200, Max: 1200 + reserve}, Device: datasheet.Ideal}
	heard := state.Announcement{Node: "n1", Addr: netip.MustParseAddrPort("127.0.0.1:1"), Hardware: datasheet.Hardware{ID: 1, Sheet: sheet}, Floor: 1200}
	o.apply(state.Command{Update: &state.Update{Heard: state.Group([]state.Announcement{heard}), Trials: []state.Trial{{Node: "n1", On: true}}}})
	o.FollowReserves()
	e := o.enclaves[0]
	o.acknowledge(e)
	o.save(e, offer)
	o.step(t)
	return o, e
}

// save commits an offer, which is not sent before the next step.
func (o *office) save(e *Enclave, offer power.Watts) {
	o.commit(o.t)
	e.Whole().Aim(offer)
	o.step(o.t)
	o.commit(o.t)
	o.FollowReserves()
}

// hold has the manager answer its newest offer.
func (o *office) hold(e *Enclave, holding power.Watts) {
	o.barrier++
	sent := o.usable[e.saved.Name]
	o.renewals[o.barrier] = o.now
	e.Hear(o.now, &wire.Summary{
		Tenure: e.Tenure(), Renewal: wire.Renewal{Number: o.barrier}, Urgent: true, Roster: e.saved.Roster,
		Leader: o.fence, Seen: sent[len(sent)-1].Seq, Uses: []wire.Use{{Holding: holding}},
	}, o.barrier)
}

func TestAReserveIsNotConfirmedByAnOfferThatMayYetBeWithdrawn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		offer := reserve + power.Watts(rapid.IntRange(0, 1000).Draw(t, "for the other node"))
		o, e := newQuarantineOffice(t, offer)
		o.hold(e, offer+8) // the other node has yet to make room
		if o.save(e, offer+8); len(o.Keepings()) > 0 {
			t.Fatal("it is confirmed, though the offer with room for it was never sent")
		}
		if o.step(t); len(o.Keepings()) != 1 {
			t.Fatal("it is not confirmed once that offer was sent")
		}
	})
}

func TestAnOfferWithNoRoomForAReserveFreesNothingUntilTheLogKnows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		o, e := newQuarantineOffice(t, reserve+100)
		o.hold(e, reserve+100)
		o.commit(t)
		o.apply(state.Command{Update: &state.Update{Keepings: o.Keepings()}})
		o.FollowReserves()
		cut := reserve - power.Watts(rapid.IntRange(1, 1000).Draw(t, "lacking"))
		e.Whole().Aim(cut)
		o.step(t)
		if o.hold(e, cut); e.Whole().Held() < reserve {
			t.Fatalf("it holds %v, and the log takes the reserve to be inside that", e.Whole().Held())
		}
		o.commit(t)
		o.FollowReserves()
		if o.hold(e, cut); e.Whole().Held() != cut {
			t.Fatalf("it holds %v once the reserve counts beside the lease", e.Whole().Held())
		}
	})
}
