package offers

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// openWithAHold has a new leader find an enclave that holds 4 kW, of whose two nodes one has a hold.
func openWithAHold(began clock.Time, managers ...state.Assignment) *Books {
	slow, _ := datasheet.Named("bmc")
	held := datasheet.Sheet{Range: datasheet.Range{Min: 1000, Max: 3000}, Device: slow, Hold: datasheet.NeverReclaim}
	s := state.New()
	s.Apply(1, state.Command{Format: state.Format4, Genesis: &state.Genesis{
		Cap: 10_000, Nodes: "n[1-2]", Limits: state.Limits{Min: 1000, Max: 3000, MinEnclave: 1, MaxEnclave: 2, EnclaveSize: 2},
		Types: []state.NodeType{{Nodes: "n1", Sheet: held}},
	}})
	s.Node("n1").Hardware = new(held.Described(1))
	s.Apply(2, state.Command{Update: &state.Update{Assignments: managers, Leases: []state.Lease{{Enclave: "e001", Offer: 4000, Held: 4000}}}})
	b := Open(began, s, s.FenceAt(3), nil)
	b.FollowCircuits(began)
	b.Reclaim(began)
	return b
}

// The manager could return, and renew what the line had freed.
func TestALineDoesNotShrinkWhileTheLogGivesItAManager(t *testing.T) {
	began := clock.Time(time.Hour)
	b := openWithAHold(began, state.Assignment{Enclave: "e001", Manager: wire.Session{Manager: 1, Run: 1}})
	b.Reclaim(began.Add(time.Minute))
	if b.Reclaim(began.Add(2 * time.Minute)); b.Cap().Held() != 4000 {
		t.Errorf("it holds %v", b.Cap().Held())
	}
}

func TestALineShrinksToItsHoldsOnlyOnceTheOtherLeasesHaveSettled(t *testing.T) {
	began := clock.Time(time.Hour)
	b := openWithAHold(began)
	abandoned := began.Add(lease.Stretch(lease.RootTerm) + time.Millisecond)
	if b.Reclaim(abandoned); b.Cap().Held() != 4000 {
		t.Fatalf("the line holds %v before the leases have settled", b.Cap().Held())
	}
	if b.Reclaim(abandoned.Add(time.Minute)); b.Cap().Held() != 2000 {
		t.Errorf("in the end it holds %v", b.Cap().Held())
	}
}

// No target is ever given. Each enclave has 2 kW when the headroom falls to 3 kW, and the one with a hold is silent.
func TestALoweringCutsTheOtherEnclaveForASilentOneWithAHold(t *testing.T) {
	held := datasheet.Sheet{Range: datasheet.Range{Min: 1000, Max: 3000}, Hold: datasheet.NeverReclaim}
	held.Device, _ = datasheet.Named("inband")
	s := state.New()
	s.Apply(1, state.Command{Format: state.Format4, Genesis: &state.Genesis{
		Cap: 6000, Nodes: "n[1-2]", Limits: state.Limits{Min: 1000, Max: 3000, MinEnclave: 1, MaxEnclave: 1, EnclaveSize: 1},
		Types: []state.NodeType{{Nodes: "n1", Sheet: held}},
	}})
	s.Node("n1").Hardware = new(held.Described(1))
	s.Apply(2, state.Command{Update: &state.Update{Leases: []state.Lease{{Enclave: "e001", Offer: 2000, Held: 2000}, {Enclave: "e002", Offer: 2000, Held: 2000}}}})
	s.Apply(3, state.Command{Request: &state.Request{Kind: state.SetCap, Watts: 5000}})
	now := clock.Time(time.Hour)
	b := Open(now, s, s.FenceAt(4), nil)
	b.FollowCircuits(now)
	if b.Reclaim(now); b.Enclave("e002").Whole().Offer() != 1000 {
		t.Errorf("the other is offered %v, beside %v that are stuck", b.Enclave("e002").Whole().Offer(), b.Cap().Stuck.Sum())
	}
}
