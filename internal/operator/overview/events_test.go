package overview

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

func TestAWatcherTellsEachEventOnce(t *testing.T) {
	var w Watcher
	now := time.Unix(1e9, 0)
	w.Follow(1, &state.State{Enclaves: []*state.Enclave{{Name: "e001", Manager: wire.Session{Manager: 1, Run: 1}}}})
	for _, step := range []struct {
		after            time.Duration
		seconds          int
		term             uint64
		manager          wire.Session
		nodes, answering int
		want             []string
	}{
		{0, 5, 2, wire.Session{Manager: 2, Run: 1}, 200, 200, []string{"root 3 was elected after root 1, in term 2", "e001 went from manager 1 to manager 2"}},
		{0, 1, 2, wire.Session{Manager: 2, Run: 2}, 200, 0, []string{"e001 went back to manager 2 after its restart"}}, // within a lease
		{0, 5, 2, wire.Session{Manager: 2, Run: 2}, 300, 200, nil},                                                     // nodes were added
		{0, 5, 2, wire.Session{Manager: 2, Run: 2}, 300, 300, nil},
		{0, 5, 2, wire.Session{Manager: 2, Run: 2}, 200, 200, nil}, // and removed
		{0, 9, 2, wire.Session{Manager: 2, Run: 2}, 200, 100, []string{"100 of 200 nodes fell to their floors, as agents did not answer in e001"}},
		{0, 5, 2, wire.Session{Manager: 2, Run: 2}, 200, 199, []string{"199 of 200 nodes answer again"}},
		{time.Minute, 5, 4, wire.Session{Manager: 2, Run: 2}, 200, 199, []string{"root 3 was elected, in term 4"}},
	} {
		var got []string
		now = now.Add(step.after)
		for range 2 * step.seconds {
			now = now.Add(500 * time.Millisecond)
			view := root.EnclaveView{Name: "e001", Answering: true, Totals: wire.Totals{Answering: uint32(step.answering)}}
			for _, event := range w.Lead(3, step.term, &Summary{Time: now, enclaves: []enclave{{EnclaveView: view, manager: step.manager, nodes: step.nodes}}}, nil) {
				got = append(got, event.Title)
			}
		}
		if !slices.Equal(got, step.want) {
			t.Errorf("got %q, want %q", got, step.want)
		}
	}
}

func TestAFallOrAReturnDuringAnElectionIsToldOnce(t *testing.T) {
	const fell, returned = "200 of 200 nodes fell to their floors, as agents did not answer in e001", "200 of 200 nodes answer again"
	start := time.Unix(1e9, 0)
	for name, c := range map[string]struct {
		told          state.Kind // by the last leader, at the start
		before, after int        // nodes that answer
		want          []string
	}{
		"a fall":               {"", 200, 0, []string{fell}},
		"a fall that was told": {state.Fell, 0, 0, nil},
		"a return":             {state.Fell, 0, 200, []string{returned}},
		"a second fall":        {state.Returned, 200, 0, []string{fell}},
		"no change":            {"", 200, 200, nil},
		"nodes yet to boot":    {"", 0, 0, nil},
	} {
		samples := []api.Sample{{UnixMS: start.UnixMilli(), Nodes: 200, Answering: c.before}}
		told := Stamp{events: []*state.Change{{Request: state.Request{Kind: c.told, At: start.UnixMilli()}}}}
		var w Watcher
		w.Follow(1, &state.State{})
		var got []string
		for step := range 20 {
			view := root.EnclaveView{Name: "e001", Answering: true}
			if step > 1 { // the manager finds the new leader
				view.Totals.Answering = uint32(c.after)
			}
			summary := &Summary{Stamp: told, Time: start.Add(time.Duration(step+1) * 500 * time.Millisecond), enclaves: []enclave{{EnclaveView: view, nodes: 200}}}
			for _, event := range w.Lead(2, 2, summary, samples) {
				got = append(got, event.Title)
			}
		}
		if !slices.Equal(got[1:], c.want) { // the first is the election
			t.Errorf("%s: got %q, want %q", name, got[1:], c.want)
		}
	}
}

func TestASilentManagerIsBlamedForAFallUnlessItsAgentsFellFirst(t *testing.T) {
	for _, c := range []struct {
		lastHeard uint32
		steps     int
		want      string
	}{
		{100, 17, "100 of 200 nodes fell to their floors, as agents did not answer in e001"},
		{200, 24, "200 of 200 nodes fell to their floors, as no manager answered for e001"},
	} {
		var w Watcher
		var got []string
		for step := range c.steps {
			view := root.EnclaveView{Name: "e001", Answering: true, Totals: wire.Totals{Answering: 200}}
			switch {
			case step >= 13:
				view = root.EnclaveView{Name: "e001"}
			case step >= 10:
				view.Totals.Answering = c.lastHeard
			}
			summary := &Summary{Time: time.Unix(1e9, 0).Add(time.Duration(step) * 500 * time.Millisecond), enclaves: []enclave{{EnclaveView: view, nodes: 200}}}
			for _, event := range w.Lead(1, 1, summary, nil) {
				got = append(got, event.Title)
			}
		}
		if !slices.Equal(got[1:], []string{c.want}) {
			t.Errorf("got %q, want %q", got[1:], c.want)
		}
	}
}

func TestAReturnWaitsForTheNodesThatAreStillComingBack(t *testing.T) {
	var w Watcher
	var told []string
	for second, answering := range []uint32{200, 0, 0, 0, 0, 0, 0, 0, 150, 180, 200, 200} {
		view := root.EnclaveView{Name: "e001", Answering: true, Totals: wire.Totals{Answering: answering}}
		for _, event := range w.Lead(1, 1, &Summary{Time: time.Unix(1e9+int64(second), 0), enclaves: []enclave{{EnclaveView: view, nodes: 200}}}, nil) {
			if event.Kind == state.Returned {
				told = append(told, event.Title)
			}
		}
	}
	if !slices.Equal(told, []string{"200 of 200 nodes answer again"}) {
		t.Errorf("got %q", told)
	}
}
