package offers

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// The slow enclave obeys only when it is made to, and the targets are nonsense.
func TestQuickEnclavesAloneCanMakeRoomForALoadsRise(t *testing.T) {
	const fromSlow, fallback = 600, 3000
	rapid.Check(t, func(t *rapid.T) {
		o := newOffice(t)
		quick, slow := func() *Line { return o.enclaves[0].Whole() }, func() *Line { return o.enclaves[1].Whole() }
		o.state.Enclaves[1].LongestSettle = 6 * time.Second
		setLoad := func(watts power.Watts) {
			o.apply(state.Command{Format: state.Format6, Request: &state.Request{
				ID: fmt.Sprint("r", o.index), Kind: state.SetLoad, Name: "building", Watts: watts, Now: calendar.Period{From: 1e9, Until: 1e9},
				Terms: state.LoadTerms{TTL: new(int64(60)), Fallback: new(power.Watts(fallback))}, Meter: state.Metered{ByReader: true, FromSlow: fromSlow},
			}})
		}
		setLoad(1000)
		t.Repeat(map[string]func(*rapid.T){
			"": o.checkHeld, "advise": o.adviseNonsense, "step": o.step, "commit": o.commit,
			"acknowledge": func(t *rapid.T) { o.acknowledge(o.enclaves[rapid.IntRange(0, 1).Draw(t, "enclave")]) },
		})
		if o.commit(t); rapid.Bool().Draw(t, "the leader dies") {
			o.index++
			o.state.Apply(o.index, state.Command{Format: state.Format6, Request: &state.Request{ID: "last", Kind: state.SetLoad, Name: "building", Watts: 1000 + fromSlow,
				Now: calendar.Period{From: 1e9, Until: 1e9}, Meter: state.Metered{ByReader: true, FromSlow: fromSlow}}})
			o.Books = Open(o.now, o.state, o.state.FenceAt(o.index), o)
			o.FollowCircuits(o.now)
		} else {
			setLoad(1000 + fromSlow)
		}
		if o.step(t); o.state.Headroom() != 4000-fromSlow || quick().Offer()+slow().Held() > o.state.Headroom() {
			t.Fatalf("the quick enclave is offered %v, and the slow one holds %v, of %v", quick().Offer(), slow().Held(), o.state.Headroom())
		}
	})
}
