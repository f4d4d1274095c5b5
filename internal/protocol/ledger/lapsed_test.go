package ledger

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

func TestHasLapsedAgreesWithAWalkOverAllLeases(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l, other := Ledger{limit: 1000}, Ledger{}
		l.Open()
		var seq uint64
		account := func() *Account { return l.accounts[rapid.IntRange(0, len(l.accounts)-1).Draw(t, "account")] }
		watts := func() power.Watts { return power.Watts(rapid.IntRange(0, 5).Draw(t, "watts")) }
		moment := func() clock.Time { return clock.Time(seq) + clock.Time(rapid.IntRange(-20, 20).Draw(t, "time")) }
		t.Repeat(map[string]func(*rapid.T){
			"send": func(*rapid.T) {
				a, expiry := account(), moment()
				a.Raise(5)
				seq++
				if a.Send(seq, watts(), expiry); rapid.Bool().Draw(t, "prolong") {
					a.Prolong(watts(), expiry)
				}
			},
			"enter": func(*rapid.T) {
				a := other.Open()
				a.Inherit(0, watts(), moment())
				a.Enter(&l)
			},
			"ack":   func(*rapid.T) { account().Ack(seq, watts()) },
			"lapse": func(*rapid.T) { account().Lapse(moment()) },
			"": func(t *rapid.T) {
				at := moment()
				want := slices.ContainsFunc(l.accounts, func(a *Account) bool { return a.Sent() > 0 && a.steps[0].expiry < at })
				if l.HasLapsed(at) != want {
					t.Fatalf("at %d, want %v", at, want)
				}
			},
		})
	})
}
