package overview

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

func TestAChangeStaysOverdueAfterItHasLeftTheHistory(t *testing.T) {
	s := state.New()
	s.Apply(1, state.Command{Genesis: &state.Genesis{Limits: state.Limits{Min: 1200, Max: 3100}, Cap: 200_000, Nodes: "n[1-64]"}})
	s.Apply(2, state.Command{Request: &state.Request{Kind: state.SetFloor, Nodes: "n1", Watts: 2000, At: 100_000}})
	for i := range uint64(state.MaxHistory) {
		s.Apply(3+i, state.Command{Request: &state.Request{Kind: state.ConfirmLimits, At: 101_000}})
	}
	summary := &Summary{Stamp: CaptureStamp(s), Time: time.Unix(200, 0), pending: []pending{{Pending: s.Pending[0]}}}
	if _, kept := summary.Entry(2); kept {
		t.Fatal("the change is still in the history")
	}
	if w := summary.Status(Surroundings{}).Warnings; !slices.ContainsFunc(w, func(w api.Warning) bool { return w.Code == "change_overdue" }) {
		t.Errorf("the warnings are %+v", w)
	}
}

func TestAPendingChangeKeepsItsDateAfterItHasLeftTheHistory(t *testing.T) {
	s := state.New()
	s.Apply(1, state.Command{Format: state.Newest, Genesis: &state.Genesis{Limits: state.Limits{Min: 1200, Max: 3100}, Cap: 200_000, Nodes: "n[1-64]"}})
	s.Apply(2, state.Command{Request: &state.Request{Kind: state.SetFloor, Nodes: "n1", Watts: 2000, At: 100_000}})
	for i := range uint64(state.MaxHistory) {
		s.Apply(3+i, state.Command{Request: &state.Request{Kind: state.ConfirmLimits, At: 900_000}})
	}
	summary := &Summary{Stamp: CaptureStamp(s), pending: []pending{{Pending: s.Pending[0]}}}
	if got := summary.describePending()[0].Time.Unix(); got != 100 {
		t.Errorf("it is dated %d s", got)
	}
}
