package draws

import (
	"testing"
	"testing/synctest"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

func TestTheEndOfOneJobLeavesTheDrawOfTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d Draws
		word := wire.Draws{Session: wire.Session{Manager: 1}}
		word.Classes[power.Normal] = wire.ClassDraw{Nodes: 10, Draw: 20_000}
		want := func(when string, least, most power.Watts) {
			if got := d.Classes()[power.Normal].Draw; got < least || got > most {
				t.Errorf("%s, the jobs draw %v", when, got)
			}
		}
		d.served[power.Normal] = 10
		d.Hear(&word)
		d.served[power.Normal] = 9
		want("after the end", 18_000, 20_000)
		d.Hear(&word)
		want("by a manager that has yet to learn of it", 18_000, 20_000)
		word.Manager = 2
		d.Hear(&word)
		want("after a takeover", 18_000, 20_000)
		d.served[power.Normal] = 0
		want("after the last job's end", 0, 0)
	})
}

func TestTwoManagersWithOneIDBothCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d Draws
		d.served[power.Normal] = 20
		for run := range uint64(2) {
			word := wire.Draws{Session: wire.Session{Manager: 1, Run: run}}
			word.Classes[power.Normal] = wire.ClassDraw{Nodes: 10, Draw: 20_000}
			d.Hear(&word)
		}
		if got := d.Classes()[power.Normal].Draw; got != 40_000 {
			t.Errorf("the jobs draw %v", got)
		}
	})
}
