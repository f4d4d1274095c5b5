package manager

import (
	"net/netip"
	"testing"
	"time"

	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// The roots may have come back with their disks from before a restore, and with its old cap.
func TestALeaderOfALowerEpochIsFollowedOnlyIfTheHigherOneLiesAhead(t *testing.T) {
	const old, restored = 1000, 2000
	for wall, followed := range map[uint64]bool{0: false, restored + 60: false, restored - 60: true} {
		d := newDesk()
		d.hear(&wire.Welcome{Session: d.config.Session, Leader: lease.Fence{Epoch: restored}})
		d.wait(lease.RootTerm + time.Second)
		for range 2 { // the first begins a new run
			d.hear(&wire.Welcome{Session: d.config.Session, Leader: lease.Fence{Epoch: old}, Wall: wall})
		}
		if got := d.welcome.Leader.Epoch; (got == old) != followed {
			t.Errorf("at the time %d, it follows epoch %d", wall, got)
		}
	}
}

func TestARestartedManagerDoesNotGoBackToReplacedRoots(t *testing.T) {
	var kept uint64
	first, second := newDesk(), newDesk()
	first.config.Memory.Keep = func(epoch uint64) { kept = epoch }
	first.hear(&wire.Welcome{Session: first.config.Session, Leader: lease.Fence{Epoch: 2000}})
	second.config.Memory.Epoch = kept
	second.hear(&wire.Welcome{Session: second.config.Session, Leader: lease.Fence{Epoch: 1000}, Wall: 3000})
	if second.welcome.Leader.Epoch == 1000 {
		t.Error("it follows them")
	}
}

func TestOneAnswerFromARemovedRootDoesNotShutOutTheLiveOnes(t *testing.T) {
	var kept uint64
	d := newDesk()
	d.config.Memory.Keep = func(epoch uint64) { kept = epoch }
	d.config.Roots = []netip.AddrPort{somewhere}
	d.Receive(d.now, netip.MustParseAddrPort("127.0.0.99:1"), &wire.Welcome{Session: d.config.Session, Leader: lease.Fence{Epoch: 2000}})
	d.config.Memory.IsCopy = func(epoch uint64) bool { return epoch == 2000 }
	for range 2 { // the first begins a new run
		d.hear(&wire.Welcome{Session: d.config.Session, Leader: lease.Fence{Epoch: 1000}, Wall: 3000})
	}
	if d.welcome.Leader.Epoch != 1000 || kept != 1000 {
		t.Errorf("it follows epoch %d, and remembers %d", d.welcome.Leader.Epoch, kept)
	}
}
