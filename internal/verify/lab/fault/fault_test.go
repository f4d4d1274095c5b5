package fault

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/verify/lab/layout"
)

// boards returns the lab's and a child's view of one board.
func boards(t testing.TB) (lab, child *Board) {
	dir := t.TempDir()
	lab, err := Open(dir)
	if err == nil {
		child, err = Open(dir)
	}
	if err != nil {
		t.Fatal(err)
	}
	return lab, child
}

func publish(t testing.TB, b *Board, rules Rules) {
	if err := b.Change(func(r *Rules) { *r = rules }); err != nil {
		t.Fatal(err)
	}
}

func set(endpoints ...layout.Endpoint) (s layout.Set) {
	for _, e := range endpoints {
		s.Add(e)
	}
	return s
}

func TestCutsBindBothEndsAtOnce(t *testing.T) {
	lab, child := boards(t)
	publish(t, lab, Rules{Cuts: []*Cut{{set(0), set(1), false}, {set(2), set(0, 1), true}}})
	lost := map[[2]layout.Endpoint]bool{{0, 1}: true, {1, 0}: true, {2, 0}: true, {2, 1}: true}
	for from := range layout.Endpoint(4) {
		for to := range layout.Endpoint(4) {
			want := lost[[2]layout.Endpoint{from, to}]
			if child.Judge(from, to, true).Drop != want || child.Judge(to, from, false).Drop != want {
				t.Errorf("%d to %d: want lost = %v at both ends", from, to, want)
			}
		}
	}
	publish(t, lab, Rules{})
	if child.Judge(0, 1, true).Drop {
		t.Error("a lifted cut still loses messages")
	}
}

func TestDegradeAppliesOnce(t *testing.T) {
	lab, child := boards(t)
	const delay, jitter, tries = 20 * time.Millisecond, 5 * time.Millisecond, 20000
	publish(t, lab, Rules{Degrades: []*Degrade{{set(0, 1), 0.2, 0.1, delay, jitter}}})
	for _, path := range [][2]layout.Endpoint{{0, 1}, {0, 2}, {2, 0}} {
		var lost, doubled float64
		for range tries {
			out, in := child.Judge(path[0], path[1], true), child.Judge(path[1], path[0], false)
			if total := out.Delay + in.Delay; total < delay || total > delay+jitter {
				t.Fatalf("%v: delayed by %v", path, total)
			}
			if out.Drop || in.Drop {
				lost++
			}
			if out.Duplicate || in.Duplicate {
				doubled++
			}
		}
		if math.Abs(lost/tries-0.2) > 0.03 || math.Abs(doubled/tries-0.1) > 0.03 {
			t.Errorf("%v: %v lost and %v duplicated of %d", path, lost, doubled, tries)
		}
	}
}

func TestOverlappingDrifts(t *testing.T) {
	drifts := []Drift{
		{set(0), 1000, 9000, 0.05},
		{set(0, 1), 2000, 3000, -0.05},
		{set(0), 4000, 6000, -1},
		{set(0), 5000, 7000, 0.02},
		{set(1), 8000, clock.Never, 0.05},
	}
	dial := dialOf(drifts, 0)
	for at, want := range map[clock.Time]clock.Time{
		500: 500, 2000: 2050, 3000: 3000, 4000: 4050, 6000: 4050, 7000: 5070, 9000: 7170, 10000: 8170,
	} {
		if got := dial.reading(at); got != want {
			t.Errorf("at %d the clock reads %d, want %d", at, got, want)
		}
	}
	dial = dialOf(drifts, 1)
	for at := clock.Time(0); at < 20000; at += 77 {
		if back := dial.when(dial.reading(at)); back < at-2 || back > at+2 {
			t.Errorf("the reading of %d maps back to %d", at, back)
		}
	}
}

func TestLateStopDoesNotTurnTheClockBack(t *testing.T) {
	lab, child := boards(t)
	c, from := child.Clock(0), True.Now()
	before := c.Now()
	publish(t, lab, Rules{Drifts: []Drift{{set(0), from, clock.Never, -1}}})
	if now := c.Now(); now != before {
		t.Errorf("the stopped clock went from %d to %d", before, now)
	}
}

func BenchmarkFilter(b *testing.B) {
	l := layout.Layout{Roots: 5, Managers: 20, Nodes: 9600, NodesPerProcess: 10,
		Machines: []netip.Addr{netip.MustParseAddr("127.0.0.2")}, FirstPort: 20000, Ports: 128}
	for name, rules := range map[string]Rules{"quiet": {}, "cut": {Cuts: []*Cut{{set(7), set(0), false}}}} {
		b.Run(name, func(b *testing.B) {
			lab, child := boards(b)
			publish(b, lab, rules)
			filter, packet := child.Filter(l, 5), datagram.Packet{Peer: l.Addr(5000)}
			for b.Loop() {
				filter(packet)
			}
		})
	}
}

func TestACutHitsOnlyTheNamedNodeOfAProcess(t *testing.T) {
	l := layout.Layout{Roots: 1, Managers: 1, Nodes: 4, NodesPerProcess: 2,
		Machines: []netip.Addr{netip.MustParseAddr("127.0.0.2")}, FirstPort: 20000, Ports: 128}
	manager, agent := l.Endpoint(layout.Manager, 1), l.Endpoint(layout.Node, 3)
	lab, child := boards(t)
	publish(t, lab, Rules{Cuts: []*Cut{{set(l.Endpoint(layout.Node, 4)), set(manager), false}}})
	for name, cut := range map[string]bool{"n0003": false, "n0004": true} {
		grant, _ := seal.ForManager(seal.Key{}, 1).Seal(nil, &wire.Grant{Node: name})
		sending := child.Filter(l, manager)(datagram.Packet{Peer: l.Addr(agent), Outbound: true, Sealed: grant})
		receiving := child.Filter(l, agent)(datagram.Packet{Peer: l.Addr(manager), Sealed: grant, Joined: cut})
		if sending.Drop != cut || receiving.Drop != cut {
			t.Errorf("%s: %+v when sent, and %+v when received", name, sending, receiving)
		}
	}
	if n := lab.AgentDatagrams(); n != 1 {
		t.Errorf("%d datagrams were counted", n)
	}
}
