package root

import (
	"fmt"
	"net/netip"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/offers"
	"wattlease/internal/root/state"
)

// meteredSite returns a site whose halls all have a load, and the last hall's ping.
func meteredSite(halls int) (*desk, *wire.HallPing) {
	d := newDeskFor(state.Genesis{IsSite: true, Cap: power.Watts(halls) * 10_000})
	var ping *wire.HallPing
	for i := range halls {
		name, leader := fmt.Sprint("h", i), wire.Session{Manager: uint32(i + 1), Run: 1}
		d.save(state.Request{Kind: state.AddHall, Name: name, Watts: 3000})
		id := wire.HallID{Hall: name, Serial: d.state.Enclave(name).Hall.Serial}
		summary := wire.Summary{Tenure: wire.Tenure{Session: leader}, Renewal: wire.Renewal{Number: 1}}
		d.Receive(d.now, netip.MustParseAddrPort("127.0.0.1:1"), &wire.HallSummary{HallID: id, Terms: wire.HallTerms{Base: wire.Base{Watts: 3000}}, Summary: summary})
		d.wait(sweep)
		ping = &wire.HallPing{HallID: id, Leader: leader, AsksCeiling: true, KeepsCredit: true, Loads: wire.Loads{Metered: 1000, Counted: 1000, WhenSilent: 1500}}
		d.ping(ping)
	}
	d.wait(2 * sweep)
	return d, ping
}

func (d *desk) ping(m *wire.HallPing) { d.Receive(d.now, netip.MustParseAddrPort("127.0.0.1:1"), m) }

// Every hall pings five times a second, so a site that made a claim for each hall every time had no time left to lend.
func TestAPingMakesNothingForEachOtherHall(t *testing.T) {
	allocations := func(halls int) float64 {
		d, ping := meteredSite(halls)
		if len(d.state.Schedule.Loads) != halls {
			t.Fatalf("the site counts the loads of %d halls of %d", len(d.state.Schedule.Loads), halls)
		}
		return testing.AllocsPerRun(20, func() { d.ping(ping) })
	}
	if few, most := allocations(4), allocations(state.MaxHalls); most > few {
		t.Errorf("a ping makes %v allocations with 4 halls, and %v with %d", few, most, state.MaxHalls)
	}
}

func BenchmarkTheMostHalls(b *testing.B) {
	d, ping := meteredSite(state.MaxHalls)
	b.Run("ping", func(b *testing.B) {
		for b.Loop() {
			d.ping(ping)
		}
	})
	b.Run("reading", func(b *testing.B) {
		for b.Loop() {
			ping.Loads.Metered ^= 1
			ping.Loads.Counted = ping.Loads.Metered
			d.ping(ping)
			d.wait(sweep)
		}
	})
}

func TestASiteServesNoLeaderOfAHallWhosePingIsTooOld(t *testing.T) {
	d, ping := meteredSite(1)
	takesOffice := func(leader wire.Session) bool {
		summary := wire.Summary{Tenure: wire.Tenure{Session: leader}, Renewal: wire.Renewal{Number: 1}}
		d.Receive(d.now, netip.MustParseAddrPort("127.0.0.1:1"), &wire.HallSummary{HallID: ping.HallID, Terms: wire.HallTerms{Base: wire.Base{Watts: 3000}}, Summary: summary})
		d.wait(sweep)
		return d.state.Enclave(ping.Hall).Manager == leader
	}
	old := wire.Session{Manager: 1, Run: 2}
	data := new(wire.Encoder).Append(nil, &wire.HallPing{HallID: ping.HallID, Leader: old})
	for {
		if m, err := new(wire.Decoder).Decode(data); err == nil && wire.IsTooOld(m) {
			d.ping(m.(*wire.HallPing))
			break
		}
		data = data[:len(data)-1]
	}
	if takesOffice(old) || !takesOffice(wire.Session{Manager: 1, Run: 3}) {
		t.Errorf("the hall's leader is %+v", d.state.Enclave(ping.Hall).Manager)
	}
}

func TestASiteCountsTheLoadsOfARestoredHallThatAwaitsItsConfirmation(t *testing.T) {
	d, ping := meteredSite(1)
	ping.Leader.Run++
	ping.Loads = wire.Loads{Metered: 4000, Counted: 4000, WhenSilent: 4000}
	d.ping(ping)
	if d.wait(2 * offers.GiveUpAfter); d.state.Schedule.LoadsOf(ping.Hall).Counted != 4000 {
		t.Errorf("the site counts %+v", d.state.Schedule.LoadsOf(ping.Hall))
	}
}

// The load has room now, but none beside the site's own fallback, so the hall is to pay it.
func TestASiteCountsALoadThatAHallsSilentNodesKeepItFromPaying(t *testing.T) {
	for silent, counted := range map[power.Watts]power.Watts{0: 0, 1000: 1000} {
		d, ping := meteredSite(1)
		d.tellTime()
		ping.Unpaid = ping.Loads.Counted
		d.ping(ping)
		terms := state.LoadTerms{TTL: new(int64(600)), Fallback: new(power.Watts(7000))}
		d.save(state.Request{Kind: state.SetLoad, Name: "pumps", Terms: terms})
		e := d.leader.enclaves[0]
		e.whole().use.Stuck = e.Held + silent
		paid := d.state.CreditOf(e.Name).Paid
		for _, changed := range d.leader.changedHallLoads(d.now) {
			paid = changed.Credit.Paid
		}
		if ping.Loads.Counted-paid != counted {
			t.Errorf("with %v stuck above its loan, the hall is taken to pay %v", silent, paid)
		}
	}
}
