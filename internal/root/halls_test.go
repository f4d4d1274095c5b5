package root

import (
	"net/netip"
	"slices"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/offers"
	"wattlease/internal/root/state"
)

func TestASiteTakesAHallsDrawOnlyFromTheLeaderThatItFollows(t *testing.T) {
	var taken []power.Watts
	r := New(Config{Draws: func(m wire.Message) { taken = append(taken, m.(*wire.Drawn).Parts[0].Measured) }}, nil, nil)
	r.state.Apply(1, state.Command{Genesis: &state.Genesis{IsSite: true, Cap: 10_000}})
	r.state.Apply(2, state.Command{Request: &state.Request{Kind: state.AddHall, Name: "a", Watts: 3000}})
	id, leader := wire.HallID{Hall: "a", Serial: r.state.Revision}, wire.Session{Manager: 7, Run: 5}
	r.state.Apply(3, state.Command{Update: &state.Update{Halls: []state.HallReport{{HallID: id, Leader: leader}}}})
	for i, sender := range []wire.Session{leader, {}, {Manager: 7, Run: 4}, {Manager: 7, Run: 6}, {Manager: 8, Run: 5}} {
		r.receiveHallDrawn(1, &wire.HallDrawn{HallID: id, Leader: sender, Sum: wire.Sum{Measured: power.Watts(i)}})
	}
	if !slices.Equal(taken, []power.Watts{0, 1}) {
		t.Errorf("the site took the draws of senders %v", taken)
	}
}

type lastHallOffer struct{ wire.HallOffer }

func (l *lastHallOffer) Send(_ netip.AddrPort, m wire.Message) { l.HallOffer = *m.(*wire.HallOffer) }

func TestASiteRenewsALoanWithoutALookAtItsState(t *testing.T) {
	var sent lastHallOffer
	hall := &enclave{lease: new(offers.Enclave), savedHall: &state.Hall{Serial: 2, Heard: true, Published: wire.Base{Watts: 3000}}}
	lentOut := &Root{out: &sent, leader: &leader{byName: map[string]*enclave{"a": hall}}}
	hallsOutbox{lentOut}.Send(netip.AddrPort{}, &wire.Offer{Tenure: wire.Tenure{Enclave: "a"}})
	if sent.Serial != 2 || sent.Base.Watts != 3000 {
		t.Errorf("the offer is %+v", sent)
	}
}

func TestACopyDoesNotDeposeAHallThatHasLeftAndStillTalks(t *testing.T) {
	for _, base := range []power.Watts{3000, 0} { // a hall that was itself restored has none
		d := newDeskFor(state.Genesis{IsSite: true, Cap: 10_000})
		d.save(state.Request{Kind: state.AddHall, Name: "a", Watts: 3000})
		id := wire.HallID{Hall: "a", Serial: d.state.Enclave("a").Hall.Serial}
		tell := func(run uint64, base power.Watts) {
			summary := wire.Summary{Tenure: wire.Tenure{Session: wire.Session{Manager: 7, Run: run}}, Renewal: wire.Renewal{Number: 1}}
			terms := wire.HallTerms{Base: wire.Base{Watts: base}, Left: run < 7, Watched: 1}
			d.Receive(d.now, netip.MustParseAddrPort("127.0.0.1:1"), &wire.HallSummary{HallID: id, Terms: terms, Summary: summary})
			d.wait(2 * sweep)
		}
		tell(5, base)
		tell(6, 0)
		tell(7, 0) // from before the leaving
		if d.state.Enclave("a").Manager.Run != 5 {
			t.Errorf("with a base of %v, the site follows %+v", base, d.state.Enclave("a").Manager)
		}
	}
}
