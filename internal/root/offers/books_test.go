package offers

import (
	"math"
	"testing"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// desk plays the log, the policy and e001's manager to the books. There are two enclaves of two
// nodes. The cap leaves 4 kW above the floors, and a circuit of n1 and n3 leaves 2 kW.
type desk struct {
	*Books
	t       *testing.T
	now     clock.Time
	index   uint64
	renewal uint64
	seen    uint64 // the newest offer that reached the manager
	holding power.Watts
}

func newDesk(t *testing.T) *desk {
	d, s := &desk{t: t, now: 1e9, index: 1}, state.New()
	s.Apply(d.index, state.Command{Format: state.Format, Genesis: &state.Genesis{
		Limits: state.Limits{Min: 1200, Max: 3100, MinEnclave: 1, EnclaveSize: 2}, Cap: 8800, Nodes: "n[1-4]", Device: datasheet.Ideal,
	}})
	d.Books = Open(d.now, s, s.FenceAt(d.index))
	d.apply(state.Command{Update: &state.Update{Assignments: []state.Assignment{{Enclave: "e001", Manager: wire.Session{Manager: 1, Run: 1}}}}})
	d.wire("rack", "n[1,3]", 4400)
	return d
}

func (d *desk) apply(c state.Command) {
	d.t.Helper()
	d.index++
	c.Format = state.Format
	if result := d.state.Apply(d.index, c); result.Refusal != nil {
		d.t.Fatal(result.Refusal)
	}
	d.Follow()
	d.FollowCircuits(d.now)
}

func (d *desk) wire(name, nodes string, limit power.Watts) {
	d.apply(state.Command{Request: &state.Request{Kind: state.ImportCircuits, Circuits: []state.ListedCircuit{{Name: name, Nodes: nodes, Limit: limit}}}})
}

func (d *desk) part() *Line { return d.enclaves[0].lines[1] }

// turn is a renewal of e001's lease, with a log that commits at once. It returns the offer, which the manager has yet to get.
func (d *desk) turn() wire.Offer {
	e := d.enclaves[0]
	d.now, d.renewal = d.now.Add(lease.RootRenewal), d.renewal+1
	e.Hear(d.now, &wire.Summary{
		Tenure: e.Tenure(), Renewal: wire.Renewal{Number: d.renewal}, Urgent: true, Leader: d.fence, Seen: d.seen, Patches: true,
		Uses: []wire.Use{{Part: d.part().part, Holding: d.holding}},
	}, d.renewal)
	d.Confirm(d.renewal, calendar.Period{})
	d.Reclaim(d.now)
	d.Raise()
	var u state.Update
	d.Propose(&u)
	d.apply(state.Command{Update: &u})
	d.Applied()
	return *e.NextOffer(d.now, false)
}

// run takes turns in which the manager gets and obeys every offer.
func (d *desk) run(length time.Duration) (last wire.Offer) {
	for range length / lease.RootRenewal {
		last = d.turn()
		d.seen, d.holding = last.Seq, d.part().sent.Headroom
	}
	return last
}

// rested returns a desk whose part has had 1 kW for longer than a lease lasts.
func rested(t *testing.T) *desk {
	d := newDesk(t)
	d.part().Aim(1000, 0)
	if last := d.run(2 * lease.RootTerm); last.Base == 0 || len(last.Parts) > 0 || d.part().activity != resting || d.part().Held() != 1000 {
		t.Fatalf("the part is %+v, and the last offer %+v", d.part(), last)
	}
	return d
}

// The last offer that named the part has long run out, but those that left it out have renewed it.
func TestARestingPartCountsAsRenewed(t *testing.T) {
	d := rested(t)
	d.part().Aim(0, 0)
	if d.turn(); d.part().saved.Held != 1000 {
		t.Fatalf("%v is held after a cut that the manager has not heard of", d.part().saved.Held)
	}
}

func TestEveryPatchHasAChangeUntilTheManagerHasSeenIt(t *testing.T) {
	d := rested(t)
	d.part().Aim(1500, 0)
	for range 5 {
		if o := d.turn(); len(o.Parts) != 1 || o.Parts[0].Headroom != 1500 {
			t.Fatalf("offered %+v", o)
		}
	}
}

// A manager patches only the parts that it knows, so it would go on granting with no regard to the new one.
func TestANewPartComesInAWholeOffer(t *testing.T) {
	d := rested(t)
	d.wire("shelf", "n[2,4]", 4400)
	for range 3 {
		if o := d.turn(); o.Base != 0 || len(o.Parts) != 2 {
			t.Fatalf("offered %+v", o)
		}
	}
}

func TestAManagerThatTakesNoPatchesGetsWholeOffers(t *testing.T) {
	d := rested(t)
	e := d.enclaves[0]
	e.Hear(d.now, &wire.Summary{Tenure: e.Tenure(), Renewal: wire.Renewal{Number: d.renewal + 1}, Leader: d.fence, Seen: d.seen}, d.renewal+1)
	if o := e.NextOffer(d.now, true); o.Base != 0 || len(o.Parts) != 1 {
		t.Fatalf("offered %+v", o)
	}
}

func TestALoweringReachesARestingPartWithNoNewTargets(t *testing.T) {
	d := rested(t)
	d.apply(state.Command{Request: &state.Request{Kind: state.SetLimit, Name: "rack", Watts: 2400 + 300}})
	if o := d.turn(); len(o.Parts) != 1 || o.Parts[0].Headroom != 300 {
		t.Fatalf("offered %+v", o)
	}
}

// The log would refuse each entry with that raise, and so the cuts that come with it.
func TestALoweringTakesTheRoomOfARaiseThatIsNotCommitted(t *testing.T) {
	d := newDesk(t)
	first, second := d.cap.lines[0], d.cap.lines[1]
	first.Aim(1000, 0)
	d.turn()
	second.Aim(3000, 0)
	d.Raise()
	d.apply(state.Command{Request: &state.Request{Kind: state.SetCap, Watts: 4800 + 2000}})
	if d.turn(); first.saved.Offer != 500 || second.saved.Offer != 1000 {
		t.Fatalf("while the first still holds 1 kW of 2, the log has offers of %v and %v", first.saved.Offer, second.saved.Offer)
	}
}

// Otherwise the first to find room would take it all.
func TestTargetsThatDoNotFitAreScaledDown(t *testing.T) {
	d := newDesk(t)
	d.cap.lines[0].Aim(4000, 0)
	d.cap.lines[1].Aim(1000, 0)
	if d.turn(); d.cap.lines[0].Offer() != 3200 || d.cap.lines[1].Offer() != 800 {
		t.Fatalf("offered %v and %v", d.cap.lines[0].Offer(), d.cap.lines[1].Offer())
	}
}

func TestNonsenseFromThePolicyMakesSoundOffers(t *testing.T) {
	d := newDesk(t)
	d.cap.lines[0].Aim(-5000, math.MinInt64)
	d.cap.lines[1].Aim(math.MaxInt64, math.MaxInt64)
	d.cap.SetLevel(water.Level(math.NaN()))
	if o := d.turn(); o.Headroom != 0 || o.Share != 0 || o.Level != 0 || d.state.Enclaves[1].Offer != 4000 {
		t.Fatalf("offered %+v, and %v to the other", o, d.state.Enclaves[1].Offer)
	}
}
