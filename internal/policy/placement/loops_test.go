package placement

import (
	"net/netip"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// twoProcesses returns manager 1 with three loops and manager 2 with one, which carry these loads.
func twoProcesses(loads ...int) *Managers {
	ms := &Managers{}
	for i, load := range loads {
		h := wire.Hello{Session: wire.Session{Manager: 1, Run: uint64(i)}, Process: 7, Loop: uint8(i), Stamp: 1}
		if i == 3 {
			h.Manager, h.Process, h.Loop = 2, 8, 0
		}
		ms.Hear(clock.Time(i+1)*clock.Time(time.Millisecond), netip.AddrPort{}, &h, lease.Fence{})
		ms.list[i].carry(load)
	}
	return ms
}

func TestLoadIsEvenedAmongProcessesAndThenAmongTheirLoops(t *testing.T) {
	ms, e := twoProcesses(3000, 1000, 0, 4000), &Enclave{status: Status{Size: 256}}
	first, idle, other := ms.list[0], ms.list[2], ms.list[3]
	if !e.evens(first, idle) {
		t.Error("a new loop gets nothing from its sibling")
	}
	if e.evens(other, idle) {
		t.Error("a process gets more nodes for having more loops")
	}
}

func TestAnEnclaveGoesToAnotherProcessBeforeASibling(t *testing.T) {
	ms := twoProcesses(100, 0, 0, 4000)
	if best := ms.candidates(ms.list[0])[0]; best.Manager != 2 {
		t.Errorf("it would go to loop %d of manager %d", best.hello.Loop, best.Manager)
	}
}

func TestOperatorsSeeOneManagerForAllItsLoops(t *testing.T) {
	ms := twoProcesses(0, 0, 0, 0)
	if all := ms.Describe(ms.Advanced); len(all) != 2 || len(all[0].Further) != 2 || !all[0].Up || !all[1].Up {
		t.Errorf("they see %+v", all)
	}
}

func TestAStarvedProcessIsSlowHoweverManyLoopsItHas(t *testing.T) {
	ms := twoProcesses(0, 0, 0, 0)
	for now := clock.Time(time.Second); now < clock.Time(2*time.Second); now = now.Add(40 * time.Millisecond) {
		for _, m := range ms.list {
			h := m.hello
			if h.Stamp = now; h.Manager == 1 {
				h.Pace, h.Lag = lease.NodeRenewal, 100*time.Millisecond
			}
			ms.Hear(now, netip.AddrPort{}, &h, lease.Fence{})
		}
		ms.refresh(now, nil)
	}
	if all := ms.Describe(ms.Advanced); !all[0].Slow || all[1].Slow {
		t.Errorf("operators see %+v", all)
	}
}

func TestOnBusyCoresALoopIsGivenLongerWhileItsSiblingsAreHeard(t *testing.T) {
	ms, stops := twoProcesses(0, 0, 0, 0), clock.Time(2*time.Second)
	now := clock.Time(time.Second)
	for ; ms.list[0].up; now = now.Add(40 * time.Millisecond) {
		for i, m := range ms.list {
			if h := m.hello; i > 0 || now <= stops {
				h.Stamp, h.Pace = now, lease.NodeRenewal
				ms.Hear(now, netip.AddrPort{}, &h, lease.Fence{})
			}
		}
		ms.refresh(now, nil)
	}
	if waited := now.Sub(stops); waited < maxSuspicion || waited > maxSuspicion+minSuspicion {
		t.Errorf("it was given %v", waited)
	}
}
