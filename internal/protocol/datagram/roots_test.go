package datagram

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/testutil/poll"
)

// rootsOf copies what the loop's handler sees.
func rootsOf(t *testing.T, e *echo) (roots [3]netip.AddrPort) {
	done := make(chan struct{})
	_ = e.Post(t.Context(), func() {
		copy(roots[:], e.Roots())
		close(done)
	})
	await(t, done)
	return roots
}

func TestRootsAreFollowedAsTheirNamesResolveAndMove(t *testing.T) {
	var answer atomic.Pointer[netip.Addr]
	e := start(t, Config{Roots: []string{"127.0.0.1:1", "late:2", "silent:3"}, Lookup: func(ctx context.Context, host string) ([]netip.Addr, error) {
		if host == "silent" {
			<-ctx.Done()
		}
		if ip := answer.Load(); ip != nil {
			return []netip.Addr{netip.IPv6Loopback(), *ip}, nil
		}
		return nil, errors.New("no such host")
	}}, nil)
	want := [3]netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:1")}
	if got := rootsOf(t, e); got != want {
		t.Fatalf("at the start: %v", got)
	}
	for _, ip := range []netip.Addr{netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.3")} {
		answer.Store(&ip)
		want[1] = netip.AddrPortFrom(ip, 2)
		found := poll.Until(func() bool {
			_ = e.Post(t.Context(), func() { e.Send(netip.AddrPort{}, &wire.Hello{}) })
			return rootsOf(t, e) == want
		})
		if !found {
			t.Fatalf("got %v, want %v", rootsOf(t, e), want)
		}
	}
}

func TestAProcessThatLeavesTheRootsAloneAsksForNoNames(t *testing.T) {
	var lookups atomic.Int32
	start(t, Config{Roots: []string{"root:1"}, Lookup: func(context.Context, string) ([]netip.Addr, error) {
		lookups.Add(1)
		return []netip.Addr{loopback.Addr()}, nil
	}}, func(now clock.Time) clock.Time { return now.Add(time.Millisecond) })
	poll.Until(func() bool { return lookups.Load() > 0 })
	time.Sleep(2 * firstLookupGap)
	if n := lookups.Load(); n != 1 {
		t.Errorf("%d lookups", n)
	}
}

func TestANameResolvesToAnAddressThatTheSocketCanReach(t *testing.T) {
	both := func(context.Context, string) ([]netip.Addr, error) {
		return []netip.Addr{netip.IPv6Loopback(), loopback.Addr()}, nil
	}
	for _, c := range []struct {
		hasRouteTo func(netip.Addr) bool
		want       string
	}{
		{netip.Addr.Is6, "[::1]:1"},
		{netip.Addr.IsValid, "127.0.0.1:1"},
		{netip.Addr.IsMulticast, "127.0.0.1:1"}, // a route may come later
	} {
		if got, _, err := (rootName{port: "1"}).resolve(t.Context(), both, c.hasRouteTo); err != nil || got.String() != c.want {
			t.Errorf("got %v and %v, want %s", got, err, c.want)
		}
	}
	if l := (&Loop{config: Config{Addr: loopback}}); !l.hasRouteTo(loopback.Addr()) || l.hasRouteTo(netip.IPv6Loopback()) {
		t.Error("a socket on IPv4's loopback address reaches that, and no IPv6 address")
	}
}

// trustingDirectory takes every list.
type trustingDirectory struct{ list wire.RootList }

func (d *trustingDirectory) Addresses() []string        { return d.list.Addresses[:] }
func (d *trustingDirectory) Version() wire.RootsVersion { return d.list.RootsVersion }
func (d *trustingDirectory) Latest() (wire.RootsVersion, uint64) {
	return d.list.RootsVersion, d.list.Proof
}
func (d *trustingDirectory) Save() error { return nil }

func (*trustingDirectory) Lists(string) bool { return true }

func (d *trustingDirectory) Admits(f lease.Fence, _ uint64) bool { return f.Epoch == d.list.Epoch }

func (d *trustingDirectory) Learn(list wire.RootList, _ bool) bool {
	d.list = list
	return true
}

func TestALearnedListIsLookedUpAndOnlyItsRootsAreAskedForTheNext(t *testing.T) {
	gone, added := netip.MustParseAddrPort("127.0.0.1:1"), netip.MustParseAddrPort("127.0.0.2:3")
	e := start(t, Config{
		Directory: &trustingDirectory{wire.RootList{Addresses: [wire.MaxRoots]string{gone.String()}}},
		Lookup:    func(context.Context, string) ([]netip.Addr, error) { return []netip.Addr{added.Addr()}, nil },
	}, nil)
	list := wire.RootList{RootsVersion: wire.RootsVersion{Index: 7}, Addresses: [wire.MaxRoots]string{2: "new:3"}}
	_ = e.Post(t.Context(), func() { e.learnRoots(t.Context(), gone, list) })
	if !poll.Until(func() bool { return rootsOf(t, e) == [3]netip.AddrPort{2: added} }) {
		t.Fatalf("got %v", rootsOf(t, e))
	}
	done := make(chan struct{})
	_ = e.Post(t.Context(), func() {
		ofGone, _, _ := e.rootsQuery(gone)
		if ofAdded, _, _ := e.rootsQuery(added); ofGone.Asks || ofAdded != (wire.RootsQuery{Asks: true, Has: list.RootsVersion}) {
			t.Error("the wrong roots are asked")
		}
		close(done)
	})
	await(t, done)
}

func TestOnlyTheKnownListsEpochMayLead(t *testing.T) {
	l := learner{directory: &trustingDirectory{wire.RootList{RootsVersion: wire.RootsVersion{Epoch: 6}}}}
	for _, epoch := range []uint64{5, 6, 7} {
		fence := lease.Fence{Epoch: epoch}
		for _, m := range []wire.Message{&wire.Welcome{Leader: fence, Wall: 9}, &wire.Call{Fence: fence, Wall: 9}, &wire.Offer{Leader: fence}, &wire.Grant{Fence: fence}} {
			if got := l.admits(m); got != (epoch == 6) {
				t.Errorf("a %T of epoch %d is admitted: %v", m, epoch, got)
			}
		}
	}
}

func TestAnAgentFollowsNoManagerWhoseRootsLackAChangeThatItKnows(t *testing.T) {
	agent := learner{directory: &trustingDirectory{wire.RootList{RootsVersion: wire.RootsVersion{Epoch: 6, Index: 20}}}}
	for managers, want := range map[wire.RootsVersion]bool{{}: false, {Epoch: 6, Index: 19}: false, {Epoch: 6, Index: 20}: true, {Epoch: 6, Index: 21}: true} {
		manager, err := Listen(Config{Addr: loopback, Sealer: seal.ForManager(secret, 1), Directory: &trustingDirectory{wire.RootList{RootsVersion: managers}}})
		if err != nil {
			t.Fatal(err)
		}
		call := &wire.Call{Node: "n1", Fence: lease.Fence{Epoch: 6}}
		if manager.Send(netip.AddrPort{}, call); agent.admits(call) != want {
			t.Errorf("a manager with list %v is followed: %v", managers, !want)
		}
		manager.Close()
	}
	if !agent.admits(&wire.Call{Fence: lease.Fence{Epoch: 6}}) {
		t.Error("a manager of 0.6.0, which names no list, is refused")
	}
}

// setClock shows what a test has set.
type setClock struct{ now clock.Time }

func (c *setClock) Now() clock.Time { return c.now }

func TestASilentRootIsAlsoTriedAtItsAddressOfTheOtherFamily(t *testing.T) {
	hands := &setClock{1}
	l, err := Listen(Config{Addr: loopback, Sealer: seal.ForManager(secret, 1), Clock: hands, Roots: []string{"127.0.0.1:1"}})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	four, six := l.roots[0], netip.MustParseAddrPort("[::1]:1")
	l.others[0] = six
	expect := func(want ...netip.AddrPort) {
		t.Helper()
		l.out.begun = 0 // nothing is ever flushed
		if l.Send(l.Roots()[0], &wire.Hello{Session: wire.Session{Manager: 1}}); !slices.Equal(l.out.to[:l.out.begun], want) {
			t.Errorf("it sends to %v, not %v", l.out.to[:l.out.begun], want)
		}
	}
	expect(four)
	hands.now = hands.now.Add(2 * searchAfter)
	expect(four, six)
	l.noteAnswer(six)
	expect(six)
}
