package agent

import (
	"net/netip"
	"testing"
	"time"

	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// unlisted is a root that the bench's cluster file does not have.
var unlisted = netip.MustParseAddrPort("127.0.0.9:1")

// follows reports whether the agent answers a call of that epoch, from a manager with that leader.
func (b *bench) follows(epoch uint64, leader netip.AddrPort) bool {
	before := len(b.reports)
	b.Receive(somewhere, &wire.Call{Node: "n1", Fence: lease.Fence{Epoch: epoch, Revision: 9}, Root: leader, Wall: 1})
	return len(b.reports) > before
}

func TestAReplacedClusterIsNotFollowedWhateverTheEpochs(t *testing.T) {
	for _, leader := range []netip.AddrPort{unlisted, {}} {
		b := newBench()
		b.restart()
		b.config.Roots = append(b.config.Roots, netip.AddrPort{}) // a name that has not been found
		if b.follows(1000, leader) {
			t.Errorf("after a restart it follows a cluster that is led by %v", leader)
		}
		if !b.follows(2000, somewhere) {
			t.Fatal("it does not follow its own roots")
		}
		if b.follows(3000, leader) {
			t.Errorf("it follows a higher epoch that is led by %v", leader)
		}
		if !b.follows(2000, leader) {
			t.Errorf("it does not keep to its epoch once %v leads that", leader)
		}
	}
}

func TestAnEpochFromAnUnlistedLeaderIsFollowedOnceARootConfirmsIt(t *testing.T) {
	b := newBench()
	b.restart()
	b.follows(3000, unlisted)
	if b.Receive(unlisted, &wire.Probe{Node: "n1"}); b.announced.Doubted != 0 || b.follows(3000, unlisted) {
		t.Fatal("whoever probes it can confirm an epoch")
	}
	if b.wait(time.Second); b.announced.Doubted != 3000 {
		t.Fatalf("it asks its roots about epoch %d", b.announced.Doubted)
	}
	b.Receive(somewhere, &wire.Probe{Node: "n1", Epoch: 3000})
	if b.follows(1000, unlisted) || !b.follows(3000, unlisted) {
		t.Fatal("it does not follow the epoch that was confirmed, and that alone")
	}
	b.wait(usualSilence)
	if !b.follows(2000, somewhere) || b.follows(3000, unlisted) {
		t.Error("the confirmation outlasts the cluster that gave it")
	}
}

// The caller may be of the cluster that a restore has replaced, and would lease out its old cap.
func TestALowerEpochIsFollowedOnlyIfTheHigherOneLiesAhead(t *testing.T) {
	const old, restored = 1000, 2000
	for wall, followed := range map[uint64]bool{0: false, restored + 60: false, restored - 60: true} {
		b := newBench()
		b.Receive(somewhere, &wire.Call{Node: "n1", Fence: lease.Fence{Epoch: restored, Revision: 9}, Root: somewhere})
		b.wait(usualSilence + time.Second)
		b.Receive(somewhere, &wire.Call{Node: "n1", Fence: lease.Fence{Epoch: old, Revision: 5}, Wall: wall, Root: somewhere})
		if got := b.last().Fence.Epoch; (got == old) != followed {
			t.Errorf("at the time %d, it reports under epoch %d", wall, got)
		}
	}
}

// A restart may have left only some tenths of a second of the lease.
func TestTheRootsAreAskedAboutAnEpochAtOnce(t *testing.T) {
	b := newBench()
	b.restart()
	if b.follows(3000, unlisted); b.announced.Doubted != 3000 {
		t.Errorf("it asks its roots about epoch %d", b.announced.Doubted)
	}
}
