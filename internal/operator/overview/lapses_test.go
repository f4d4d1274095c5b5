package overview

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

// fallsTold plays 40 s in which 200 nodes answer. A root that has just started takes over every 10 s, and knows only the history.
func fallsTold(history []*state.Change, lapses func(elapsed time.Duration) root.Lapses) (told []string) {
	var w Watcher
	for elapsed := time.Duration(0); elapsed < 40*time.Second; elapsed += 500 * time.Millisecond {
		term := uint64(1 + elapsed/(10*time.Second))
		if term != w.term {
			w = Watcher{}
		}
		view := root.EnclaveView{Name: "e001", Answering: true, Totals: wire.Totals{Answering: 200}, Lapses: lapses(elapsed)}
		s := &Summary{Stamp: Stamp{events: history}, Time: time.Unix(1e9, 0).Add(elapsed), enclaves: []enclave{{EnclaveView: view, nodes: 200}}}
		for _, event := range w.Lead(1, term, s, nil) {
			if history = append(history, &state.Change{Request: event}); event.Kind == state.Fell {
				told = append(told, event.Title)
			}
		}
	}
	return told
}

func TestAFallThatNoLeaderSawIsToldOnce(t *testing.T) {
	const s, ms = time.Second, time.Millisecond
	const noLeader = "200 of 200 nodes fell to their floors, as no root led. They were there for about 11s"
	seen := []*state.Change{{Request: state.Request{Kind: state.Fell, At: 1e12 - 9000}}}
	tookOver := []*state.Change{{Request: state.Request{Kind: state.TookOver, At: 1e12}}}
	for name, c := range map[string]struct {
		history []*state.Change
		lapses  []wire.Lapse // at the start
		want    []string
	}{
		"no root led": {nil, []wire.Lapse{{Nodes: 150, Lasted: 11 * s}, {Nodes: 50, Lasted: 10 * s}}, []string{noLeader}},
		"it was seen": {seen, []wire.Lapse{{Nodes: 200, Lasted: 11 * s}}, nil},
		"a few at once": {nil, []wire.Lapse{{Nodes: 40, Lasted: s}, {Nodes: 40, Lasted: s, Ago: 5 * s}}, []string{
			"nodes fell to their floors a few at a time, 80 falls in all, as their leases were not renewed in time",
		}},
		"too few": {nil, []wire.Lapse{{Nodes: 30, Lasted: s}, {Nodes: 33, Lasted: s, Ago: 5 * s}}, nil},
		"a manager was missing too": {tookOver, []wire.Lapse{{Nodes: 200, Lasted: s}}, []string{
			"200 of 200 nodes fell to their floors, as their leases were not renewed in time. They were there for about 1s",
		}},
		"two, one brief": {nil, []wire.Lapse{{Nodes: 200, Lasted: 11 * s}, {Nodes: 64, Lasted: 200 * ms, Ago: 16 * s}}, []string{
			"64 of 200 nodes fell to their floors, as their leases were not renewed in time. They were there for about 200ms", noLeader,
		}},
	} {
		got := fallsTold(c.history, func(elapsed time.Duration) root.Lapses {
			aged := slices.Clone(c.lapses)
			for i := range aged {
				aged[i].Ago += elapsed * 95 / 100 // on slow clocks
			}
			return root.Lapses{Ended: aged}
		})
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestNodesThatAnswerButGetNoLeasesHaveFallen(t *testing.T) {
	got := fallsTold(nil, func(elapsed time.Duration) (l root.Lapses) {
		if elapsed > 3*time.Second {
			l.Unleased = 200
		}
		return l
	})
	if want := "200 of 200 nodes fell to their floors, as leases were not renewed in e001"; !slices.Equal(got, []string{want}) {
		t.Errorf("got %q", got)
	}
}

func TestASilenceThatLeasesCanOutlastIsNoFall(t *testing.T) {
	// Each letter is half a second: the manager answers, it is silent, or the leader is paused and does not look.
	for _, moments := range []string{"aaaaaaaaaasssssssaaaa", "aaaaaaaaaapppppppsaaaa"} {
		var w Watcher
		for i, moment := range moments {
			view := root.EnclaveView{Name: "e001"}
			if moment == 'p' {
				continue
			}
			if moment == 'a' {
				view.Answering, view.Totals.Answering = true, 200
			}
			s := &Summary{Time: time.UnixMilli(1e12 + 500*int64(i)), enclaves: []enclave{{EnclaveView: view, nodes: 200}}}
			if events := w.Lead(1, 1, s, nil); i > 0 && len(events) > 0 {
				t.Errorf("%s: got %q", moments[:i+1], events[0].Title)
			}
		}
	}
}

func TestARecoveryIsOneFallOfAllNodesUntilItEnds(t *testing.T) {
	var w Watcher
	var history []*state.Change
	var told []string
	for second := range int64(30) {
		view := root.EnclaveView{Name: "e001", Answering: true, Totals: wire.Totals{Answering: 200}}
		s := &Summary{Stamp: Stamp{events: history}, Time: time.Unix(1e9+second, 0), enclaves: []enclave{{EnclaveView: view, nodes: 200}}}
		if s.Recovering = second < 15; second >= 7 { // the old roots' leases ran out before the new ones gave any
			s.enclaves[0].Lapses.Ended = []wire.Lapse{{Nodes: 200, Ago: time.Duration(second-7) * time.Second, Lasted: 3 * time.Second}}
		}
		for _, event := range w.Lead(1, uint64(1+second/10), s, nil) {
			if history = append(history, &state.Change{Request: event}); event.Kind != state.Elected {
				told = append(told, fmt.Sprint(second, ": ", event.Title))
			}
		}
	}
	if want := []string{"0: 200 of 200 nodes fell to their floors, as the roots were recovered", "15: the recovery is over, so nodes may leave their floors"}; !slices.Equal(told, want) {
		t.Errorf("got %q", told)
	}
}
