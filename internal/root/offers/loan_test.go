package offers

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// hall plays the log and the site to the books of a hall with two enclaves, whose base has 100 W to spare.
type hall struct {
	*Books
	t        *testing.T
	now      clock.Time
	barriers uint64
	offers   uint64
}

func newHall(t *testing.T, types ...state.NodeType) *hall {
	s := state.New()
	s.Apply(1, state.Command{Format: state.Format4, Genesis: &state.Genesis{
		Cap: 10_000, Nodes: "n[1-2]", Limits: state.Limits{Min: 1000, Max: 3000, MinEnclave: 1, MaxEnclave: 2, EnclaveSize: 1}, Types: types,
	}})
	for _, kind := range types {
		s.Node(kind.Nodes).Hardware = new(kind.Described(1))
	}
	s.Apply(2, state.Command{Request: &state.Request{Kind: state.JoinSite, Ticket: &state.Ticket{HallID: wire.HallID{Hall: "h", Serial: 1}, Roots: []string{"s"}}}})
	s.Apply(3, state.Command{Update: &state.Update{Tie: &state.TieUpdate{Joined: 2, Base: wire.Base{Watts: 2100, Version: lease.Fence{Epoch: 1}}}}})
	h := &hall{t: t, now: clock.Time(time.Hour)}
	h.elect(s)
	return h
}

func (h *hall) elect(s *state.State) {
	h.Books = Open(h.now, s, s.FenceAt(s.Revision), nil)
	h.FollowCircuits(h.now)
	h.Borrow(h.now)
}

// ask lets a read barrier pass, and returns a question that follows it.
func (h *hall) ask() wire.Renewal {
	h.now, h.barriers = h.now.Add(50*time.Millisecond), h.barriers+1
	h.step()
	return h.loan.Renew(h.now, h.barriers).Renewal
}

func (h *hall) answer(q wire.Renewal, loan power.Watts) {
	h.offers++
	h.loan.Accept(h.now, &wire.Offer{Seq: h.offers, Confirmed: q, Headroom: loan}, 0, true)
	h.step()
}

// step has both enclaves want far more than there is.
func (h *hall) step() {
	h.loan.Watch(h.now)
	h.Restrain(power.Max)
	for _, e := range h.enclaves {
		e.Whole().Aim(2000)
	}
	h.Raise()
	h.Confirm(h.barriers, h.state.Schedule.Now)
}

func (h *hall) propose() (commit func()) {
	var u state.Update
	h.Propose(&u)
	return func() {
		h.state.Apply(h.state.Revision+1, state.Command{Update: &u})
		h.Applied()
		h.step()
	}
}

func (h *hall) expect(what string, got, want any) {
	h.t.Helper()
	if got != want {
		h.t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func (h *hall) offered() int { return int(h.Cap().ledger.Offered()) }

func TestAHallConfirmsOnlyWhatTheSiteHas(t *testing.T) {
	h := newHall(t)
	h.answer(h.ask(), 900)
	h.expect("the offers", h.offered(), 1000)
	second := h.ask()
	h.ask()
	h.expect("confirmed with no answer", h.answered, uint64(1))
	h.answer(second, 900)
	h.expect("confirmed by an older answer", h.answered, uint64(2))
}

func TestALowerLoanCountsOnlyOnceTheLogFitsIt(t *testing.T) {
	for _, committed := range []bool{true, false} {
		h := newHall(t)
		h.answer(h.ask(), 900)
		commit := h.propose()
		if committed {
			commit()
		}
		h.answer(h.ask(), 400)
		h.expect("the offers", h.offered(), 500)
		h.expect("confirmed before the cut is saved", h.answered, uint64(1))
		h.expect("the holding before the cut is saved", h.loan.Holding(), power.Watts(900))
		if !committed {
			commit()
		}
		h.propose()()
		h.expect("confirmed", h.answered, uint64(2))
		h.expect("the holding", h.loan.Holding(), power.Watts(400))
	}
}

func TestALoanThatKeepsFallingIsStillRenewed(t *testing.T) {
	h := newHall(t)
	h.answer(h.ask(), 900)
	for loan := power.Watts(800); loan > 0; loan -= 100 {
		commit := h.propose()
		h.answer(h.ask(), loan)
		commit()
	}
	h.expect("it lags by at most three questions", h.barriers-h.answered <= 3, true)
}

func TestAnUnusedLoanIsStillHeld(t *testing.T) {
	h := newHall(t)
	h.answer(h.ask(), 9000)
	h.expect("the holding", h.loan.Holding(), power.Watts(9000))
}

func TestAHallIgnoresAnOlderOffer(t *testing.T) {
	h := newHall(t)
	q := h.ask()
	h.answer(q, 900)
	h.answer(q, 0)
	h.offers = 0
	h.answer(q, 900)
	h.expect("the offers", h.offered(), 100)
}

func TestAHallThatWasAloneBorrowsOnlyOnANewerAnswer(t *testing.T) {
	h := newHall(t)
	old := h.ask()
	h.ask()
	h.answer(old, 900)
	h.expect("the offers on the old answer", h.offered(), 100)
	newer := h.ask()
	h.ask()
	h.expect("confirmed while it asks", h.answered, uint64(2))
	h.answer(newer, 900)
	h.expect("the offers", h.offered(), 1000)
}

func TestANewLeaderKeepsItsOffersButConfirmsNothingUntilItKnowsTheLoan(t *testing.T) {
	h := newHall(t)
	h.answer(h.ask(), 900)
	h.propose()()
	h.elect(h.state)
	h.ask()
	h.expect("the offers", h.offered(), 1000)
	h.expect("confirmed", h.answered, uint64(0))
	h.now = h.now.Add(firstPatience)
	h.ask()
	h.expect("the offers once it has given up", h.offered(), 100)
	h.expect("confirmed before those are saved", h.answered, uint64(0))
	h.propose()()
	h.expect("confirmed", h.answered, h.barriers)
}

func TestASlowerDeviceIsUndeclaredOnlyWhileTheHallBorrows(t *testing.T) {
	h := newHall(t)
	slow, _ := datasheet.Named("bmc")
	h.state.Apply(4, state.Command{Request: &state.Request{Kind: state.SetHardware, Nodes: "n1", Device: &slow}})
	h.expect("undeclared under the base", h.enclaves[0].Undeclared(), false)
	h.answer(h.ask(), 900)
	h.expect("undeclared", h.enclaves[0].Undeclared(), true)
	h.expect("its neighbour", h.enclaves[1].Undeclared(), false)
}

func TestAHallIgnoresADeposedLeadersOffer(t *testing.T) {
	h := newHall(t)
	q := h.ask()
	h.loan.Accept(h.now, &wire.Offer{Leader: lease.Fence{Revision: 2}, Seq: 1, Confirmed: q}, 0, true)
	h.answer(q, 900)
	h.expect("the offers", h.offered(), 100)
}

// newHallWithAHold has 500 W in each enclave. The first is silent, and its node has a hold.
func newHallWithAHold(t *testing.T) *hall {
	held := datasheet.Sheet{Range: datasheet.Range{Min: 1000, Max: 3000}, Hold: datasheet.NeverReclaim}
	held.Device, _ = datasheet.Named("inband")
	h := newHall(t, state.NodeType{Nodes: "n1", Sheet: held})
	h.state.Apply(4, state.Command{Update: &state.Update{Leases: []state.Lease{{Enclave: "e001", Offer: 500, Held: 500}, {Enclave: "e002", Offer: 500, Held: 500}}}})
	h.elect(h.state)
	return h
}

func TestALowerLoanCutsTheOtherEnclaveForASilentOneWithAHold(t *testing.T) {
	h := newHallWithAHold(t)
	h.Reclaim(h.now)
	h.answer(h.ask(), 500)
	h.expect("the other's offer", h.Enclave("e002").Whole().Offer(), power.Watts(100))
}

func TestANewLeaderKeepsItsOffersThoughAnEnclaveWithAHoldOwesACut(t *testing.T) {
	h := newHallWithAHold(t)
	h.Enclave("e001").Whole().Aim(450)
	h.Reclaim(h.now)
	for range 5 {
		h.ask()
	}
	h.expect("the other's offer", h.Enclave("e002").Whole().Offer(), power.Watts(500))
}

// tellStuck has the first enclave's manager say that it cannot cut some watts.
func (h *hall) tellStuck(watts power.Watts) {
	e := h.Enclave("e001")
	h.barriers++
	e.HearRenewal(h.now, &wire.Summary{Tenure: e.Tenure(), Renewal: wire.Renewal{Number: h.barriers}, Uses: []wire.Use{{Holding: 500, Stuck: watts}}}, h.barriers)
	h.CutAroundStuck(h.now)
}

// If the hung node woke and fell, its manager would grant its watts to a node that keeps them.
func TestStuckWattsThatAlonePassALimitAreNotOffered(t *testing.T) {
	for name, lower := range map[string]func(*hall){
		"the loan": func(h *hall) { h.answer(h.ask(), 300) },
		"the cap": func(h *hall) {
			h.state.Apply(5, state.Command{Request: &state.Request{Kind: state.SetCap, Watts: 2400}})
			h.Follow()
		},
	} {
		h := newHallWithAHold(t)
		h.Reclaim(h.now)
		lower(h)
		h.tellStuck(500)
		h.expect("the offers under "+name, h.offered(), 0)
	}
}

func TestALeaderThatIsBehindItsLogFitsItsLoanAroundNewlyStuckWatts(t *testing.T) {
	h := newHallWithAHold(t)
	h.Reclaim(h.now)
	h.tellStuck(0)
	h.answer(h.ask(), 500)
	h.expect("the other's offer at first", h.Enclave("e002").Whole().Offer(), power.Watts(300))
	h.Detach(h.state.Schedule.Now)
	h.tellStuck(500)
	h.expect("the other's offer", h.Enclave("e002").Whole().Offer(), power.Watts(100))
}

// Loans fall all the time, and the site holds their watts until the hall gives them back.
func TestAHallIsInDoubtOnlyIfItsSiteIs(t *testing.T) {
	h := newHallWithAHold(t)
	h.Reclaim(h.now)
	h.answer(h.ask(), 700)
	h.expect("the excess under a lower loan", h.Cap().excess(), power.Watts(0))
	for range 20 {
		h.offers++
		h.loan.Accept(h.now, &wire.Offer{Seq: h.offers, Confirmed: h.ask(), Headroom: 700, Held: 900, Excess: 400}, 0, true)
	}
	h.expect("the excess under the site's", h.Cap().excess(), power.Watts(400))
	h.expect("the loan while the site answers", h.loan.Watts(), power.Watts(700))
	h.now = h.now.Add(time.Second)
	h.ask()
	h.expect("the loan once it does not", h.loan.Watts(), power.Watts(500))
	h.now = h.now.Add(GiveUpAfter)
	h.ask()
	h.expect("the excess over the base", h.Cap().excess(), power.Watts(900))
}

func TestAHallThatReturnsLeavesItsHeldNodesWattsUnused(t *testing.T) {
	h := newHallWithAHold(t)
	h.state.Tie.Linger.Few = 300
	lent := h.loan.Holding()
	offer := func(held power.Watts) power.Watts {
		h.offers++
		h.loan.Accept(h.now, &wire.Offer{Seq: h.offers, Confirmed: h.ask(), Headroom: 500, Held: held}, 0, true)
		return h.loan.Watts()
	}
	h.expect("the loan while the site holds all that the hall does", offer(lent), power.Watts(500))
	h.spare -= 50
	h.expect("the loan once a floor has risen", offer(lent), power.Watts(500))
	h.expect("the loan after the site has shrunk it", offer(500), power.Watts(200))
}
