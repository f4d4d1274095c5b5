package draws

import (
	"fmt"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
	"wattlease/internal/testutil/allocated"
)

func TestABaseCountsAsUnmeasuredOnlyOnceAClusterHasJoined(t *testing.T) {
	var d Draws
	s := state.New()
	s.Apply(1, state.Command{Genesis: &state.Genesis{IsSite: true, Cap: 10_000}})
	s.Apply(2, state.Command{Request: &state.Request{Kind: state.AddHall, Name: "a", Watts: 3000}})
	before := d.Second(s, 1).Sums[""].Unmeasured
	joining := state.HallReport{HallID: wire.HallID{Hall: "a", Serial: 2}, Leader: wire.Session{Manager: 1, Run: 1}}
	s.Apply(3, state.Command{Update: &state.Update{Halls: []state.HallReport{joining}}})
	if after := d.Second(s, 2).Sums[""].Unmeasured; before != 0 || after != 3000 {
		t.Errorf("%v are unmeasured before the joining, and %v after it", before, after)
	}
}

// fourNodes have floors of 1 kW, and are one enclave and one circuit.
func fourNodes(t *testing.T) *state.State {
	s := state.New()
	s.Apply(1, state.Command{Genesis: &state.Genesis{Limits: state.Limits{Min: 1000, Max: 3000}, Cap: 10_000, Nodes: "n[1-4]"}})
	s.Apply(2, state.Command{Request: &state.Request{Kind: state.AddCircuit, Name: "rack", Nodes: "n[1-4]", Watts: 10_000}})
	if s.Floors() != 4000 || len(s.Circuits) != 1 {
		t.Fatalf("the floors are %v, in %d circuits", s.Floors(), len(s.Circuits))
	}
	return s
}

func drawn(enclave string, measured, unmeasured, floors power.Watts) *wire.Drawn {
	return &wire.Drawn{Enclave: enclave, Second: 1, Parts: []wire.PartSum{{Sum: wire.Sum{Measured: measured, Unmeasured: unmeasured}, Floors: floors}}}
}

func TestANodeThatMovesCountsOnceInASecond(t *testing.T) {
	for name, c := range map[string]struct {
		old, other *wire.Drawn
		want       wire.Sum
	}{
		"a split":                {drawn("e001", 8000, 0, 4000), drawn("half", 0, 3000, 2000), wire.Sum{Measured: 8000}},
		"a split, and a silence": {drawn("e001", 6000, 0, 3000), drawn("half", 0, 3000, 2000), wire.Sum{Measured: 6000, Unmeasured: 1500}},
		"a merge":                {drawn("e001", 4000, 0, 2000), drawn("gone", 4000, 0, 2000), wire.Sum{Measured: 8000}},
		"only a silence":         {drawn("e001", 4000, 0, 2000), drawn("half", 0, 3000, 2000), wire.Sum{Measured: 4000, Unmeasured: 3000}},
	} {
		var d Draws
		d.Hear(c.old)
		d.Hear(c.other)
		if got := d.Second(fourNodes(t), 1).Sums[""]; got != c.want {
			t.Errorf("%s gives %+v, want %+v", name, got, c.want)
		}
	}
}

func TestLaterFloorsLeaveNothingUnmeasured(t *testing.T) {
	var d Draws
	s := fourNodes(t)
	d.Begin(s, 1)
	d.Hear(drawn("e001", 8000, 0, 4000))
	s.Apply(3, state.Command{Request: &state.Request{Kind: state.AddNodes, Nodes: "n[5-6]"}})
	if got := d.Second(s, 1).Sums[""]; s.Floors() != 6000 || got.Unmeasured != 0 {
		t.Errorf("floors of %v give %+v", s.Floors(), got)
	}
}

func TestASilentEnclaveCountsAtWhatItHeldInThatSecond(t *testing.T) {
	var d Draws
	s := fourNodes(t)
	s.Enclaves[0].Held = 5000
	d.Begin(s, 1)
	s.Enclaves[0].Held = 0 // its lease has run out since
	if got := d.Second(s, 1); got.Sums[""].Unmeasured != 9000 || got.Unbounded {
		t.Errorf("got %+v", got)
	}
	if got := d.Second(s, 0); !got.Unbounded {
		t.Errorf("a second from before this root led is %+v", got)
	}
}

func TestASecondThatAHallCannotBoundIsUnboundedAtItsSite(t *testing.T) {
	var d Draws
	s, told := fourNodes(t), drawn("e001", 4000, 2000, 4000)
	d.Begin(s, 1)
	told.Unbounded = true
	if d.Hear(told); !d.Second(s, 1).Unbounded {
		t.Error("it may prove a limit")
	}
}

func TestAnEnclavesLastSecondsAreNotBookedOnItsNamesake(t *testing.T) {
	var d Draws
	s := fourNodes(t)
	old, rack := s.Enclaves[0], s.Circuits[0]
	old.Fence = 5
	d.Begin(s, 1)
	d.Hear(&wire.Drawn{Enclave: old.Name, Fence: 5, Second: 1, Parts: []wire.PartSum{{Part: old.Parts[0].ID, Sum: wire.Sum{Measured: 8000}, Floors: 4000}}})

	other := new(state.Circuit)
	other.Name = "other"
	namesake := &state.Enclave{Name: old.Name, Fence: 9}
	namesake.Parts = []*state.Part{{ID: old.Parts[0].ID, Enclave: namesake, Circuit: other}}
	s.Enclaves, s.Circuits, rack.Parts, other.Parts = []*state.Enclave{namesake}, append(s.Circuits, other), nil, namesake.Parts
	d.Hear(&wire.Drawn{Enclave: old.Name, Fence: 9, Second: 1, Parts: []wire.PartSum{{Part: old.Parts[0].ID, Sum: wire.Sum{Measured: 1000}}}})
	if got := d.Second(s, 1).Sums; got["rack"].Measured != 8000 || got["other"].Measured != 1000 {
		t.Errorf("got %+v", got)
	}
}

func TestAMachineThatMayHaveNoLimitIsUnmeasuredAtAllThatItCanDraw(t *testing.T) {
	var d Draws
	s := fourNodes(t)
	before := d.Second(s, 1).Sums
	for i, mode := range []string{"watch", "enforce"} {
		s.Apply(uint64(3+i), state.Command{Request: &state.Request{Kind: state.SetHardware, Nodes: "n1", Mode: mode}})
	}
	for name, sum := range d.Second(s, 2).Sums {
		if sum.Unmeasured != before[name].Unmeasured+2000 {
			t.Errorf("the sum of %q was %v, and is %v", name, before[name], sum)
		}
	}
}

// The leader adds up each second on the loop that renews the leases.
func TestASecondTakesLittleMemoryForEachPart(t *testing.T) {
	const enclaves, circuits = 64, 64
	s := state.New()
	limits := state.Limits{Min: 1000, Max: 3000, MinEnclave: 1, MaxEnclave: circuits, EnclaveSize: circuits}
	s.Apply(1, state.Command{Genesis: &state.Genesis{Limits: limits, Cap: 10_000_000, Nodes: "e[01-64]n[01-64]"}})
	for c := 1; c <= circuits; c++ { // each has a node of every enclave
		s.Apply(uint64(1+c), state.Command{Request: &state.Request{Kind: state.AddCircuit, Name: fmt.Sprint("c", c), Nodes: fmt.Sprintf("e[01-64]n%02d", c), Watts: 200_000}})
	}
	var words []*wire.Drawn
	for _, e := range s.Enclaves {
		word := drawn(e.Name, 2000*circuits, 0, 1000*circuits)
		for _, p := range e.Parts {
			word.Parts = append(word.Parts, wire.PartSum{Part: p.ID, Sum: wire.Sum{Measured: 2000}, Floors: 1000})
		}
		words = append(words, word)
	}
	var d Draws
	var second Second
	bytes := allocated.By(func() {
		d.Begin(s, 1)
		for _, word := range words {
			d.Hear(word)
		}
		second = d.Second(s, 1)
	})
	if got := second.Sums["c7"]; len(words) != enclaves || got != (wire.Sum{Measured: 2000 * enclaves}) {
		t.Errorf("a circuit in %d enclaves drew %+v", len(words), got)
	}
	if each := bytes / (enclaves * circuits); each > 250 {
		t.Errorf("a part takes %d bytes", each)
	}
}
