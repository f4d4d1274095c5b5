package manager

import (
	"testing"

	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// These tests each deliver one message late, or to a manager that it was not meant for.

func TestAnOfferThatALoweringOvertookIsIgnored(t *testing.T) {
	earlier, later := lease.Fence{Revision: 1}, lease.Fence{Revision: 5}
	for name, stale := range map[string]wire.Offer{
		"the same leader's": {Leader: later, Seq: 6},
		"an earlier one's":  {Leader: earlier, Seq: 100},
	} {
		d := newServingDesk(0)
		d.hear(&wire.Offer{Tenure: d.tenure, Leader: later, Seq: 7, Headroom: 500})
		stale.Tenure, stale.Headroom = d.tenure, 1900
		if d.hear(&stale); d.Stats().Offer != 500 {
			t.Errorf("%s offer put the headroom back to %v", name, d.Stats().Offer)
		}
	}
}

// It would serve the enclave under the same fence, knowing nothing of the grants of its last run.
func TestARestartedManagerRefusesAnOfferToItsLastRun(t *testing.T) {
	d := newServingDesk(0)
	d.Manager = New(Config{Session: wire.Session{Manager: 1, Run: 2}}, d)
	d.hear(&wire.Welcome{Session: d.config.Session})
	if d.confirm(); d.Stats().Enclaves != 0 {
		t.Fatal("it took the enclave up")
	}
}

func TestAnOlderRosterDoesNotPutAFloorBack(t *testing.T) {
	d := newServingDesk(0)
	d.list(4, wire.Member{Floor: 1200, FloorVersion: 4})
	d.list(3, wire.Member{Floor: 2000, FloorVersion: 3})
	if d.report(); d.granted().Floor != 1200 {
		t.Fatalf("granted %+v", d.granted())
	}
}

// The manager would name the jobs' version, and so never be sent the floor.
func TestJobsDoNotPassForARosterThatWasLost(t *testing.T) {
	d := newServingDesk(0)
	jobs := &wire.Jobs{Tenure: d.tenure, Page: wire.Page{Version: 5, Total: 1}, Since: 4, Runs: []wire.JobRun{{Members: 1, Job: 7}}}
	d.hear(jobs)
	d.list(4, wire.Member{Floor: 1300, FloorVersion: 4})
	d.hear(jobs)
	if d.report(); d.granted().Floor != 1300 || d.granted().Job != 7 {
		t.Fatalf("granted %+v", d.granted())
	}
}

// Under another fence, its number is that of another manager's grant.
func TestAReportUnderAnotherFenceFreesNothing(t *testing.T) {
	d := newServingDesk(0)
	d.lower(500)
	d.reportThat(wire.Report{Fence: lease.Fence{Revision: 1}, Acked: 100})
	if held := d.Stats().Held; held != 1900 {
		t.Fatalf("held %v", held)
	}
}

// A restarted agent answers a deposed manager, and holds nothing until the successor renews it.
func TestAReportThatAcknowledgesNoGrantFreesNothing(t *testing.T) {
	d := newServingDesk(0)
	d.lower(500)
	if d.reportThat(wire.Report{Run: 2}); d.Stats().Held != 1900 {
		t.Fatalf("held %v", d.Stats().Held)
	}
}

// A deposed manager would give it a grant that the new run has not learned to refuse.
func TestANewRunGetsNoGrantUntilTheRootHasConfirmedIt(t *testing.T) {
	d := newServingDesk(0)
	d.reportThat(wire.Report{Run: 2})
	if d.step(); d.granted().Run == 2 {
		t.Fatalf("granted %+v", d.granted())
	}
	d.confirm()
	if d.step(); d.granted().Run != 2 {
		t.Fatal("no grant after the confirmation")
	}
}

func TestALateReportDoesNotPutAnOldWantBack(t *testing.T) {
	d := newServingDesk(0)
	d.hear(&wire.Report{Node: "n1", Run: 1, Fence: d.tenure.Fence, Clock: 1, Want: 1300})
	if want := d.members["n1"].want(); want != 3100 {
		t.Fatalf("want %v", want)
	}
}

// Its agent has the fence of the enclave that it left, which may be above this enclave's.
func TestANodeThatJoinsIsCalledUnderTheFenceOfItsJoin(t *testing.T) {
	d := newServingDesk(0)
	d.list(9, wire.Member{Floor: 1200, Joined: 9})
	if d.step(); d.call.Fence.Revision != 9 {
		t.Fatalf("called with %+v", d.call)
	}
}
