package overview

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

func TestAWatcherTellsEachEventOnce(t *testing.T) {
	var w Watcher
	now := time.Unix(1e9, 0)
	w.Follow(now, 1, &state.State{Enclaves: []*state.Enclave{{Name: "e001", Manager: wire.Session{Manager: 1, Run: 1}}}})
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
		{time.Minute, 5, 4, wire.Session{Manager: 2, Run: 2}, 200, 199, []string{"all nodes fell to their floors, as no root led for about 1m1s", "root 3 was elected, in term 4"}},
	} {
		var got []string
		now = now.Add(step.after)
		for range 2 * step.seconds {
			now = now.Add(500 * time.Millisecond)
			view := root.EnclaveView{Name: "e001", Answering: true, Totals: wire.Totals{Answering: uint32(step.answering)}}
			for _, event := range w.Lead(3, step.term, &Summary{Time: now, enclaves: []enclave{{EnclaveView: view, manager: step.manager, nodes: step.nodes}}}) {
				got = append(got, event.Title)
			}
		}
		if !slices.Equal(got, step.want) {
			t.Errorf("got %q, want %q", got, step.want)
		}
	}
}
