package offers

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
	_ "wattlease/internal/testutil/fixedseed"
)

const floors = 4 * 1200

// office plays the log and the managers to the books. It has two enclaves of two nodes, and a circuit with one node of each.
type office struct {
	*Books
	t       *rapid.T
	now     clock.Time
	index   uint64
	entry   *state.Update // the one under way
	barrier uint64

	renewals map[uint64]clock.Time   // when each arrived
	usable   map[string][]wire.Offer // by enclave: the last that its manager has acknowledged, and all since
}

func newOffice(t *rapid.T) *office {
	o := &office{t: t, now: 1e9, renewals: map[uint64]clock.Time{}, usable: map[string][]wire.Offer{}}
	s := state.New()
	s.Apply(1, state.Command{Genesis: &state.Genesis{
		Limits: state.Limits{Min: 1200, Max: 3100, MinEnclave: 1, EnclaveSize: 2}, Cap: floors + 5000, Nodes: "n[1-4]",
		Circuits: []state.ListedCircuit{{Name: "row", Nodes: "n[2-3]", Limit: 2*1200 + 1000}},
	}})
	session := wire.Session{Manager: 1, Run: 1}
	s.Apply(2, state.Command{Update: &state.Update{Assignments: []state.Assignment{{Enclave: "e001", Manager: session}, {Enclave: "e002", Manager: session}}}})
	o.index = 3
	o.Books = Open(o.now, s, s.FenceAt(o.index), o)
	o.FollowCircuits(o.now)
	return o
}

// Send takes an offer through the real codec, as a manager would.
func (o *office) Send(_ netip.AddrPort, m wire.Message) {
	decoded, err := new(wire.Decoder).Decode(new(wire.Encoder).Append(nil, m))
	if err != nil {
		o.t.Fatalf("no manager can read %+v", m)
	}
	offer := decoded.(*wire.Offer)
	o.usable[offer.Enclave] = append(o.usable[offer.Enclave], *offer)
}

func (o *office) apply(c state.Command) {
	o.index++
	o.state.Apply(o.index, c)
	if c.Update != nil {
		o.Applied()
	}
	o.Follow()
	o.FollowCircuits(o.now)
}

// step does what a step of the leader does.
func (o *office) step(*rapid.T) {
	o.Reclaim(o.now)
	o.Confirm(o.barrier, calendar.Period{})
	o.Raise()
	if !o.Proposing() {
		o.entry = new(state.Update)
		o.Propose(o.entry)
	}
	for _, e := range o.enclaves {
		if why := e.Due(o.now); why != NotDue {
			e.Send(o.now, netip.AddrPort{}, why, wire.Offer{Headroom: power.Max})
		}
	}
}

func (o *office) commit(*rapid.T) {
	if o.Proposing() {
		o.apply(state.Command{Update: o.entry})
	}
}

// acknowledge has a manager say that it holds no more than its newest offer.
func (o *office) acknowledge(e *Enclave) {
	o.barrier++
	s := wire.Summary{Tenure: e.Tenure(), Renewal: wire.Renewal{Number: o.barrier}, Urgent: true}
	o.renewals[s.Renewal.Number] = o.now
	if all := o.usable[s.Enclave]; len(all) > 0 {
		newest := all[len(all)-1]
		s.Leader, s.Seen, o.usable[s.Enclave] = newest.Leader, newest.Seq, all[len(all)-1:]
		s.Uses = []wire.Use{{Holding: newest.Headroom}, {Part: newest.Parts[0].Part, Holding: newest.Parts[0].Headroom}}
	}
	e.Hear(o.now, &s, o.barrier)
}

func (o *office) adviseNonsense(t *rapid.T) {
	watts := rapid.SampledFrom([]power.Watts{math.MinInt64, -1, 0, 700, 5000, math.MaxInt64})
	o.Restrain(watts.Draw(t, "restraint"))
	for _, l := range o.limits {
		l.Level = water.Level(rapid.SampledFrom([]float64{math.NaN(), math.Inf(1), -1, 1}).Draw(t, "level"))
		for _, n := range l.lines {
			n.Aim(watts.Draw(t, "target"))
		}
	}
}

// checkHeld demands that the log holds every offer that a manager may still be granting from.
func (o *office) checkHeld(t *rapid.T) {
	for _, e := range o.state.Enclaves {
		for _, offer := range o.usable[e.Name] {
			live := offer.Confirmed.Number != 0 && o.now.Sub(o.renewals[offer.Confirmed.Number]) < lease.Stretch(lease.RootTerm)
			if live && (offer.Headroom > e.Held || offer.Parts[0].Headroom > e.Parts[0].Held) {
				t.Fatalf("%s holds %v, and %v in the row, while %+v is live", e.Name, e.Held, e.Parts[0].Held, offer)
			}
		}
	}
}

func TestNoTargetsCanBreakALimitOrStrandItsWatts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		o := newOffice(t)
		t.Repeat(map[string]func(*rapid.T){
			"": o.checkHeld, "advise": o.adviseNonsense, "step": o.step, "commit": o.commit,
			"acknowledge": func(t *rapid.T) { o.acknowledge(o.enclaves[rapid.IntRange(0, 1).Draw(t, "enclave")]) },
			"wait": func(t *rapid.T) {
				o.now = o.now.Add(rapid.SampledFrom([]time.Duration{time.Millisecond, Silence, lease.RootTerm}).Draw(t, "time"))
			},
			"set the cap": func(t *rapid.T) {
				watts := floors + power.Watts(rapid.IntRange(0, 5000).Draw(t, "headroom"))
				o.apply(state.Command{Request: &state.Request{ID: fmt.Sprint("r", o.index), Kind: state.SetCap, Watts: watts}})
			},
		})

		headroom := o.state.Headroom()
		o.Restrain(headroom)
		o.enclaves[0].Whole().Aim(0)
		o.enclaves[1].Whole().Aim(headroom)
		for _, e := range slices.Repeat(o.enclaves, 3) {
			o.step(t)
			o.commit(t)
			o.acknowledge(e)
		}
		if last := o.usable["e002"][0]; last.Headroom != headroom || o.state.Held() != headroom {
			t.Fatalf("with sound targets, %v is offered and %v is held of %v", last.Headroom, o.state.Held(), headroom)
		}
	})
}
