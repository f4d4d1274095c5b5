package overview

import (
	"slices"
	"testing"

	"wattlease/internal/base/calendar"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

func secondsIn(seconds int64) calendar.Period {
	return calendar.Period{From: calendar.First + seconds, Until: calendar.First + seconds + 1}
}

func stateAfter(t *testing.T, requests ...state.Request) *state.State {
	t.Helper()
	s := state.New()
	s.Apply(1, state.Command{Genesis: &state.Genesis{Limits: state.Limits{Min: 1200, Max: 3100}, Cap: 200_000, Nodes: "n[1-100]"}})
	for i, r := range requests {
		if refusal := s.Apply(uint64(i+2), state.Command{Request: &r}).Refusal; refusal != nil {
			t.Fatal(refusal.Message)
		}
	}
	return s
}

func TestALimitIsInEffectByTheClocksThoughTheLogHasStalled(t *testing.T) {
	s := stateAfter(t, state.Request{Kind: state.AddLimit, Name: "dr", Watts: 150_000, Now: secondsIn(0), Times: &state.Times{From: secondsIn(100).From}})
	status := (&Summary{Stamp: CaptureStamp(s), now: secondsIn(105), stalled: true}).Status(Surroundings{})
	if l := status.Limits[0]; l.State != api.LimitInEffect || l.NowW != 150_000 {
		t.Errorf("the limit is %+v", l)
	}
	if !slices.ContainsFunc(status.Warnings, func(w api.Warning) bool { return w.Code == "leases_stopped" }) {
		t.Errorf("the warnings are %+v", status.Warnings)
	}
}

func TestACrowdOfPendingChangesHidesNoOtherKind(t *testing.T) {
	s := stateAfter(t, slices.Repeat([]state.Request{{Kind: state.SetCap, Watts: 150_000, Ramp: 60, Now: secondsIn(0)}}, maxPending)...)
	s.Pending = append(s.Pending, slices.Repeat([]state.Pending{{Kind: state.SetFloor}}, maxPending+5)...)
	s.Pending = append(s.Pending, state.Pending{Kind: state.SetLimit})
	listed := listedPending(s)
	if len(listed) != maxPending+1 || listed[0].Kind != state.SetFloor || listed[maxPending].Kind != state.SetLimit {
		t.Errorf("listed are %+v", listed)
	}
}

func TestTheCeilingIsApproachingOnlyUntilItsLimitStarts(t *testing.T) {
	s := stateAfter(t, state.Request{Kind: state.AddLimit, Name: "dr", Watts: 150_000, Now: secondsIn(0), Times: &state.Times{From: secondsIn(100).From}})
	for i, seconds := range []int64{50, 97, 100} {
		s.Apply(uint64(i+3), state.Command{Update: &state.Update{Now: secondsIn(seconds)}})
		if got := CaptureStamp(s).DescribeCap(); got.Approaching != (seconds == 97) {
			t.Errorf("at %d s: got %+v", seconds, got)
		}
	}
}

func TestThePlotsCapFollowsItsRamp(t *testing.T) {
	s := stateAfter(t, state.Request{Kind: state.SetCap, Watts: 150_000, Ramp: 6000, Now: secondsIn(0)})
	s.Apply(3, state.Command{Update: &state.Update{Now: secondsIn(100)}})
	summary := &Summary{Stamp: CaptureStamp(s)}
	if got := summary.Sample().CapW; got != summary.DescribeCap().CapRampAtW || got >= 200_000 {
		t.Errorf("the plot has %d W, and the figure %+v", got, summary.DescribeCap())
	}
}
