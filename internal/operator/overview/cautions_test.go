package overview

import (
	"strings"
	"testing"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// site has 64 nodes with floors of 76.8 kW, under a cap of 200 kW. Half of them are in a rack.
type site struct {
	*state.State
	t      *testing.T
	second int64
}

func newSite(t *testing.T) *site {
	s := &site{State: state.New(), t: t, second: calendar.First}
	s.Apply(1, state.Command{Genesis: &state.Genesis{
		Epoch: 1, Limits: state.Limits{Min: 1200, Max: 3100, EnclaveSize: 64}, Cap: 200_000, Nodes: "n[01-64]",
		Circuits: []state.ListedCircuit{{Name: "rack", Nodes: "n[01-32]", Limit: 90_000}},
	}})
	return s
}

func (s *site) now() calendar.Period { return calendar.Period{From: s.second, Until: s.second + 1} }

func (s *site) save(r state.Request) {
	s.t.Helper()
	r.Now, r.Actor = s.now(), "ada"
	if refusal := s.Apply(s.Revision+1, state.Command{Request: &r}).Refusal; refusal != nil {
		s.t.Fatal(refusal.Message)
	}
}

// wantNote wants no note at all for "".
func (s *site) wantNote(r state.Request, want string) {
	s.t.Helper()
	r.Now = s.now()
	if note := Caution(s.State, &r); !strings.Contains(note, want) || want == "" && note != "" {
		s.t.Errorf("%s has the note %q, want %q", Describe(&r), note, want)
	}
}

func (s *site) limitIn(seconds int64, watts power.Watts, rate power.Rate) state.Request {
	return state.Request{Kind: state.AddLimit, Name: "dr", Watts: watts, Ramp: rate, Times: &state.Times{From: s.second + seconds}}
}

func (s *site) hold(watts power.Watts) {
	held := watts - s.Floors()
	s.Apply(s.Revision+1, state.Command{Update: &state.Update{Leases: []state.Lease{{Enclave: "e001", Held: held}}}})
}

func (s *site) tick() {
	s.second++
	s.Apply(s.Revision+1, state.Command{Update: &state.Update{Now: s.now()}})
}

func TestARampWithTooLittleTimeSaysSo(t *testing.T) {
	s := newSite(t)
	s.wantNote(s.limitIn(2108, 130_000, 2000), "")
	s.wantNote(s.limitIn(68, 130_000, 2000), "it takes 35m0s from 200kW to 130kW, and has 1m0s, so the ceiling falls by 68kW at once")
	s.save(s.limitIn(68, 130_000, 2000))
	if got := CaptureStamp(s.State).describeCeiling(); got != "limit dr of 130kW, whose ramp is at 132kW" {
		t.Errorf("the machine is said to be held under %s", got)
	}
	remove := state.Request{Kind: state.RemoveLimit, Name: "dr"}
	s.wantNote(remove, "")
	s.save(remove)
	s.wantNote(remove, "the ceiling rises by 68kW at once")
}

func TestACapThatCancelsARampSaysSo(t *testing.T) {
	s := newSite(t)
	capOf := func(watts power.Watts, rate power.Rate) state.Request {
		return state.Request{Kind: state.SetCap, Watts: watts, Ramp: rate}
	}
	s.wantNote(capOf(150_000, 60_000), "")
	s.save(capOf(150_000, 60_000))
	s.wantNote(capOf(170_000, 0), "the ramp that ada began, which is taking the cap to 150kW at 60kW/min: it goes from 200kW to 170kW at once")
	s.wantNote(capOf(170_000, 1000), "it ramps from 200kW to 170kW instead")
	s.save(capOf(100_000, 0))
	s.save(capOf(180_000, 60_000))
	s.wantNote(capOf(150_000, 0), "it ramps from 100kW to 150kW instead")
	s.wantNote(capOf(180_000, 0), "it goes from 100kW to 180kW at once")
}

func TestARampSaysWhichDipsEscapeIt(t *testing.T) {
	s := newSite(t)
	bmc, _ := datasheet.Named("bmc")
	s.save(state.Request{Kind: state.SetHardware, Nodes: "n[01-16]", Device: &bmc})
	s.wantNote(state.Request{Kind: state.SetRamp, Ramp: 1000}, "under 3.5s on 16 nodes (up to 30.4kW), or under 50ms on 48 nodes (up to 91.2kW)")
	s.wantNote(state.Request{Kind: state.SetRamp}, "")
}

// The nodes follow each step of the ceiling 2 s late, as slow devices do. Or they do not follow at all.
func TestARampIsInForceWhileTheNodesFollowIt(t *testing.T) {
	for _, follow := range []bool{true, false} {
		for _, kind := range []state.Kind{state.SetCap, state.AddLimit} {
			s := newSite(t)
			s.hold(200_000)
			r := s.limitIn(40, 180_000, 60_000)
			r.Kind = kind
			s.save(r)
			ceilings, passed := []power.Watts{200_000, 200_000}, false
			for i := range 50 {
				s.tick()
				c := CaptureStamp(s.State).DescribeCap()
				passed = passed || c.EnforcedW > c.CeilingW || c.EnforcedW > c.CapW
				if ceilings = append(ceilings, s.Ceiling()); follow {
					s.hold(ceilings[i])
				}
			}
			if passed == follow || s.Ceiling() != 180_000 || kind == state.SetCap && s.Cap != 180_000 {
				t.Errorf("%s: nodes follow: %v; called not in force: %v; the cap ends at %v", kind, follow, passed, s.Cap)
			}
		}
	}
}

func TestAChangeThatLeavesNoRoomForNodesThatAreOffSaysSo(t *testing.T) {
	s := newSite(t)
	s.save(state.Request{Kind: state.NodesOff, Nodes: "n[01-04]"})
	var update state.Update
	for _, n := range s.Enclaves[0].Members[:4] {
		update.Progress = append(update.Progress, state.Progress{Fence: s.Enclaves[0].Fence, Step: wire.Step{Node: n.Name, Released: n.Leaving}})
	}
	s.Apply(s.Revision+1, state.Command{Update: &update})
	const note = "no room for all of the 4 nodes that are off to come back"
	s.wantNote(s.limitIn(1e8, 76_800, 0), "")
	s.wantNote(s.limitIn(1e8, 76_799, 0), note)
	s.wantNote(state.Request{Kind: state.SetCap, Watts: 73_000}, note)
	s.wantNote(state.Request{Kind: state.SetLimit, Name: "rack", Watts: 38_400}, "")
	s.wantNote(state.Request{Kind: state.SetLimit, Name: "rack", Watts: 38_000}, note)
	s.wantNote(state.Request{Kind: state.SetLoad, Name: "cooling", Terms: state.LoadTerms{TTL: new(int64(60)), Fallback: new(power.Watts(125_000))}}, note)
}
