package state

import (
	"testing"

	"wattlease/internal/base/power"
)

const aQuarter = 250_000 // a fifth of what the meter sees of the nodes is then lost

func TestTheEntryThatRaisesTheCapAddsItsLosses(t *testing.T) {
	const kW = power.Kilowatt
	a := newAsked(t)
	high := a.Cap
	a.ask(Request{Kind: SetCap, Watts: high - 100*kW}, "")
	load := sentAt(0, 0, termsOf(30, 200))
	load.Watts, load.Meter.Losses = 50*kW, Losses{PPM: aQuarter, For: a.Cap, FallbackFor: high - 50*kW}
	a.ask(load, "")
	a = a.restored()
	a.ask(Request{Kind: SetCap, Watts: high}, "")
	for range 2 { // a reading that was on its way gets them too
		if l := a.Schedule.Loads[0]; a.Ceiling() != high-70*kW || l.WhenSilent() != 210*kW {
			t.Errorf("the loads take %v, and %v once they are silent", high-a.Ceiling(), l.WhenSilent())
		}
		a.ask(load, "")
	}
}

func TestTheEntryThatRaisesACircuitsLimitAddsItsLosses(t *testing.T) {
	a, _ := newWired(t)
	table := tableAt(0, 0, rackLine, rowLine)
	table.Table.Notes = []LineNote{{}, {Losses: Losses{PPM: aQuarter, For: 8000, FallbackFor: 8000}}}
	a.ask(table, "")
	a.ask(tableAt(1, a.Revision, rackLine), "")
	a = a.restored()
	a.ask(Request{Kind: SetLimit, Name: "row", Watts: 9000}, "")
	a.wantCircuits(1, 2900, 8300)
	a.wantCircuits(60, 2300, 7900)
}
