package placement

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// suspicions plays 40 s of four managers that have all set a pace, and counts how often the last is suspected.
// Its heartbeats have these gaps in turn, and the others' have none.
func suspicions(pace time.Duration, gaps ...time.Duration) (count int) {
	const beat = 40 * time.Millisecond
	var ms Managers
	var next clock.Time
	for now := clock.Time(beat); now < clock.Time(40*time.Second); now = now.Add(beat) {
		hear := func(id uint32) {
			ms.Hear(now, netip.AddrPort{}, &wire.Hello{Session: wire.Session{Manager: id}, Stamp: now, Pace: pace}, lease.Fence{})
		}
		for id := range uint32(3) {
			hear(id)
		}
		if now >= next {
			hear(3)
			next, gaps = now.Add(gaps[0]), append(gaps[1:], gaps[0])
		}
		wasUp := ms.list[3].up
		if ms.refresh(now, nil); wasUp && !ms.list[3].up {
			count++
		}
	}
	return count
}

func TestAManagerThatIsShortOfCPUIsNotTakenForDeadAgainAndAgain(t *testing.T) {
	const pace, ms = 500 * time.Millisecond, time.Millisecond
	if count := suspicions(pace, 200*ms, 480*ms); count != 0 {
		t.Errorf("suspected %d times for turns like its last", count)
	}
	if count := suspicions(pace, append(slices.Repeat([]time.Duration{40 * ms}, 300), 600*ms)...); count != 0 {
		t.Errorf("suspected %d times for a sudden long turn", count)
	}
	if count := suspicions(0, 200*ms, 480*ms); count == 0 {
		t.Error("never suspected, although it gave no reason for its silence")
	}
	// Each wait is forgotten after backoffMemory, and learned again.
	if count := suspicions(pace, 40*ms, 1400*ms); count > 10 {
		t.Errorf("suspected %d times in 27 long turns", count)
	}
}

func TestALeaderWithLongTurnsFindsADeadManagerWithinASecond(t *testing.T) {
	const turn, death = 150 * time.Millisecond, clock.Time(9 * time.Second)
	var ms Managers
	now := clock.Time(0)
	for turns := uint32(0); now <= death || ms.list[0].up; turns++ {
		now = now.Add(turn)
		for id := turns % 3; id < 6; id += 3 { // each is heard in every third turn
			if id > 0 || now <= death {
				ms.Hear(now, netip.AddrPort{}, &wire.Hello{Session: wire.Session{Manager: id}, Stamp: now, Pace: lease.NodeRenewal}, lease.Fence{})
			}
		}
		ms.refresh(now, nil)
	}
	if silence := now.Sub(ms.list[0].arrived); silence > time.Second+turn || ms.lastMistake != 0 {
		t.Errorf("it waited for %v; it suspected a live one: %t", silence, ms.lastMistake != 0)
	}
}

func TestTheUsualPaceIsThatOfMostManagersThatAreHeard(t *testing.T) {
	var f Favour
	for id, pace := range []time.Duration{0, 300, 500} {
		f.Hear(1e9, netip.AddrPort{}, &wire.Hello{Session: wire.Session{Manager: uint32(id), Run: 1}, Pace: pace})
	}
	if f.Count(1e9); f.UsualPace() != 300 {
		t.Errorf("it is %v", f.UsualPace())
	}
	if f.Count(3e9); f.UsualPace() != 0 {
		t.Errorf("it is %v when none is heard", f.UsualPace())
	}
}

func TestANewLeaderFindsADeadManagerInTimeThoughTheOthersAreSlow(t *testing.T) {
	const step, turn = 20 * time.Millisecond, 200 * time.Millisecond
	var ms Managers
	orphan := &Enclave{status: Status{Assigned: true}}
	var waited time.Duration
	for ; !ms.lacksManager(orphan, nil); waited += step {
		now := clock.Time(time.Second + waited)
		if waited%turn == 0 {
			ms.Hear(now, netip.AddrPort{}, &wire.Hello{Stamp: now, Pace: lease.NodeRenewal}, lease.Fence{})
		}
		ms.refresh(now, nil)
	}
	if waited < 2*turn || waited > 4*turn {
		t.Errorf("it waited for %v", waited)
	}
}

func TestANewLeaderCountsTheSilenceThatItHeardAsAFollower(t *testing.T) {
	const beat, election = 40 * time.Millisecond, 400 * time.Millisecond
	// wait has managers 1 to 4 heard before an election and 1 to 3 after it, and returns how long the leader waits for one.
	wait := func(manager uint32, answered bool) (waited time.Duration) {
		var f Favour
		now := clock.Time(time.Second)
		hello := func(id uint32, stamp clock.Time) *wire.Hello {
			return &wire.Hello{Session: wire.Session{Manager: id + 1, Run: 1}, Beat: wire.Beat{Number: uint64(now)}, Stamp: stamp}
		}
		for stamp := now; now < clock.Time(time.Second+election); now = now.Add(beat) {
			if answered {
				stamp = now
			}
			for id := range uint32(4) {
				f.Hear(now, netip.AddrPort{}, hello(id, stamp))
			}
		}
		ms := Managers{Before: f.Silences(now)}
		for e := (&Enclave{status: Status{Assigned: true, Manager: wire.Session{Manager: manager}}}); !ms.lacksManager(e, nil); waited += beat {
			for id := range uint32(3) {
				ms.Hear(now.Add(waited), netip.AddrPort{}, hello(id, now.Add(waited)), lease.Fence{})
			}
			ms.refresh(now.Add(waited), nil)
		}
		return waited
	}
	if waited := wait(5, false); waited > 3*beat {
		t.Errorf("it waited %v more for a manager that was silent throughout the election", waited)
	}
	if waited := wait(4, false); waited < minSuspicion-beat {
		t.Errorf("it waited only %v for one that it had just heard", waited)
	}
	if waited := wait(5, true); waited < minSuspicion {
		t.Errorf("it waited only %v for one that may have been content with the last leader", waited)
	}
}
