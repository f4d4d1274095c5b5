package layout

import (
	"net/netip"
	"testing"

	"pgregory.net/rapid"

	_ "wattlease/internal/testutil/fixedseed"
)

func TestAddressesNameTheirEndpoints(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := Layout{
			Roots: rapid.IntRange(1, 5).Draw(t, "roots"), Managers: rapid.IntRange(1, 20).Draw(t, "managers"),
			Nodes: rapid.IntRange(1, 900).Draw(t, "nodes"), NodesPerProcess: rapid.IntRange(1, 70).Draw(t, "per process"),
			OwnAddresses: rapid.Bool().Draw(t, "own addresses"), FirstPort: 2000, Ports: 1000,
		}
		for m := range rapid.IntRange(1, 20).Draw(t, "machines") {
			l.Machines = append(l.Machines, netip.AddrFrom4([4]byte{127, 0, 0, byte(230 + m)}))
		}
		if len(l.Machines) == 1 {
			l.Ports = 16
		}
		for e := range Endpoint(l.Endpoints()) {
			first, last := l.Process(e)
			want := first
			if l.OwnAddresses {
				want = e
			}
			if got, ok := l.At(l.Addr(e)); !ok || got != want {
				t.Fatalf("%d listens on %v, which is taken for %d", e, l.Addr(e), got)
			}
			if first > e || last < e || l.MachineOf(first) != l.MachineOf(last) {
				t.Fatalf("%d is in the process of %d to %d", e, first, last)
			}
		}
		if _, ok := l.At(l.LabAddr(0)); ok {
			t.Fatal("the lab's address is taken for an endpoint")
		}
	})
}

func TestLabsGetPortsOfTheirOwn(t *testing.T) {
	taken := map[int]bool{}
	for range 30 {
		l := Layout{Roots: 3}
		release, err := l.ClaimLoopback()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(release)
		if taken[l.FirstPort] {
			t.Fatalf("port %d was claimed twice", l.FirstPort)
		}
		taken[l.FirstPort] = true
	}
}
