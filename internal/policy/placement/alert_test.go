package placement

import (
	"net/netip"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// soundEnclave is one whose nodes all answer.
type soundEnclave struct {
	Source
	manager wire.Session
}

func (e *soundEnclave) Status(clock.Time) Status {
	return Status{Name: "e", Manager: e.manager, Assigned: true, Size: 1, Members: 1, Answering: 1, InTouch: true, Roster: 1}
}

func TestAnAlertLastsFromAManagersSilenceUntilItsSuccessorHasHadTime(t *testing.T) {
	const beat = 40 * time.Millisecond
	e := &soundEnclave{manager: wire.Session{Manager: 2}}
	p, now := Placer{Enclaves: []*Enclave{NewEnclave(e)}}, clock.Time(time.Second)
	// alertAfterHearing lets time pass in which that many managers are heard.
	alertAfterHearing := func(managers uint32, length time.Duration) bool {
		for end := now.Add(length); now < end; now = now.Add(beat) {
			for id := range managers {
				p.Managers.Hear(now, netip.AddrPort{}, &wire.Hello{Session: wire.Session{Manager: id + 1}, Stamp: now, Pace: lease.NodeRenewal}, lease.Fence{})
			}
			for _, a := range p.Assign(now) {
				e.manager = a.Manager
				p.Enclaves[0].BeginTenure()
			}
		}
		return p.Alert()
	}
	if !alertAfterHearing(1, beat) || alertAfterHearing(2, time.Second) {
		t.Error("a new leader's alert did not last just until it had heard each manager")
	}
	if alertAfterHearing(1, minSuspicion) {
		t.Error("a long turn raised an alert")
	}
	if !alertAfterHearing(1, minSuspicion) || e.manager.Manager != 2 {
		t.Errorf("no alert came before the suspicion; the manager is %v", e.manager)
	}
	if !alertAfterHearing(1, alertFor) || e.manager.Manager != 1 {
		t.Errorf("the alert did not last through the takeover; the manager is %v", e.manager)
	}
	if alertAfterHearing(1, alertFor) {
		t.Error("the alert did not end")
	}
}

func TestWhileAllAreShortOfCPUAnIdleManagerGetsOneEnclaveAtATime(t *testing.T) {
	const beat = 40 * time.Millisecond
	p := Placer{Enclaves: []*Enclave{NewEnclave(&soundEnclave{})}}
	overloaded := &manager{load: 100, process: &process{load: 100}, health: health{slow: true}}
	var assigned, relieved clock.Time
	for now := clock.Time(time.Second); relieved == 0 && now < clock.Time(time.Minute); now = now.Add(beat) {
		for id := range uint32(2) {
			p.Managers.Hear(now, netip.AddrPort{}, &wire.Hello{Session: wire.Session{Manager: id + 1}, Stamp: now, Pace: lease.NodeRenewal}, lease.Fence{})
		}
		if len(p.Assign(now)) > 0 {
			assigned = now
		}
		if e := p.Enclaves[0]; assigned != 0 && p.relieves(now, e, overloaded, e.tenure.successor) {
			relieved = now
		}
	}
	if gap := relieved.Sub(assigned); gap < strainedTakeover {
		t.Errorf("it could have a second enclave %v after the first", gap)
	}
}
