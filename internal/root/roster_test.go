package root

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// rosterDesk is a desk of many enclaves, which counts the members and runs of jobs that it is sent.
type rosterDesk struct {
	*desk
	members, runs int
}

func (d *rosterDesk) Send(_ netip.AddrPort, m wire.Message) {
	switch m := m.(type) {
	case *wire.Roster:
		d.members += len(m.Members)
	case *wire.Jobs:
		d.runs += len(m.Runs)
	}
}

const rosterDeskNodes = 20_000

// newRosterDesk has a new leader, which has heard the one manager of all enclaves.
func newRosterDesk() *rosterDesk {
	d := &rosterDesk{desk: &desk{now: 1e9}}
	d.Root = New(Config{}, d.desk, d)
	d.Propose(state.Command{Genesis: &state.Genesis{
		Limits: state.Limits{Min: 1200, Max: 3100, EnclaveSize: 500}, Cap: 2000 * rosterDeskNodes, Nodes: fmt.Sprintf("n[1-%d]", rosterDeskNodes),
	}}.Encode())
	d.commit()
	var update state.Update
	manager := wire.Session{Manager: 1, Run: 1}
	for _, e := range d.state.Enclaves {
		update.Assignments = append(update.Assignments, state.Assignment{Enclave: e.Name, Manager: manager})
	}
	d.Propose(state.Command{Update: &update}.Encode())
	d.commit()
	d.index++
	d.Lead(d.index)
	d.step()
	d.Receive(d.now, netip.MustParseAddrPort("127.0.0.1:1"), &wire.Hello{Session: manager})
	d.step()
	return d
}

// summarizeAll has the manager say which version of each roster it has.
func (d *rosterDesk) summarizeAll(version uint64) {
	for _, e := range d.leader.enclaves {
		d.Receive(d.now, netip.MustParseAddrPort("127.0.0.1:1"), &wire.Summary{Tenure: e.tenure.Tenure, Renewal: wire.Renewal{Number: 1}, Roster: version})
	}
}

func TestANewLeaderSendsNoRosterThatAManagerHas(t *testing.T) {
	d := newRosterDesk()
	d.summarizeAll(d.state.Revision)
	if d.step(); d.members != 0 {
		t.Fatalf("sent %d members", d.members)
	}
}

func TestAJobsStartSendsOnlyJobs(t *testing.T) {
	d := newRosterDesk()
	d.summarizeAll(d.state.Revision)
	d.Submit(state.Request{Kind: state.StartJob, Name: "wide", Nodes: "n[1-750]"}, func(state.Result, error) {})
	d.commit()
	if d.step(); d.members != 0 || d.runs != 3 {
		t.Fatalf("sent %d members and %d runs for a job on one enclave and a half", d.members, d.runs)
	}
}

func TestWholeRostersTakeTurns(t *testing.T) {
	d := newRosterDesk()
	d.summarizeAll(0)
	for d.members < rosterDeskNodes {
		before := d.members
		d.now = d.now.Add(rosterGap)
		if d.Step(d.now); d.members-before != membersPerTurn {
			t.Fatalf("one step sent %d members, after %d", d.members-before, before)
		}
	}
}

func TestTurnsThatHavePassedAreNotAllTakenAtOnce(t *testing.T) {
	d := newRosterDesk()
	d.summarizeAll(0)
	d.step()
	before := d.members
	if d.step(); d.members-before != membersPerStep {
		t.Fatalf("one late step sent %d members", d.members-before)
	}
}

func TestAManagerThatHasSetAPaceGetsThatLongToTakeInItsRoster(t *testing.T) {
	const pace = 400 * time.Millisecond
	d, from := newRosterDesk(), netip.MustParseAddrPort("127.0.0.1:1")
	for number := range uint64(pace / (10 * time.Millisecond)) {
		d.Receive(d.now, from, &wire.Hello{Session: wire.Session{Manager: 1, Run: 1}, Leader: d.leader.fence, Stamp: d.now, Pace: pace})
		for _, e := range d.leader.enclaves {
			d.Receive(d.now, from, &wire.Summary{Tenure: e.tenure.Tenure, Renewal: wire.Renewal{Number: number + 1}})
		}
		d.now = d.now.Add(10 * time.Millisecond)
		d.Step(d.now)
	}
	if d.members != rosterDeskNodes {
		t.Errorf("sent %d members of %d", d.members, rosterDeskNodes)
	}
}

func TestJobsThatStartWhileARosterIsOnItsWayDoNotSendItAgain(t *testing.T) {
	d := newRosterDesk()
	d.summarizeAll(0)
	turn := func() {
		d.now = d.now.Add(rosterGap)
		d.Step(d.now)
	}
	for d.members < rosterDeskNodes {
		turn()
	}
	d.Submit(state.Request{Kind: state.StartJob, Name: "late", Nodes: "n20000"}, func(state.Result, error) {})
	d.commit()
	turn()
	if turn(); d.members != rosterDeskNodes {
		t.Errorf("sent %d members of %d", d.members, rosterDeskNodes)
	}
}

// Under loss a manager needs pages of several copies, and it drops those that it has when one of a newer version comes.
func TestCopiesOfARosterAddUpWhileJobsStart(t *testing.T) {
	d := newRosterDesk()
	first := d.leader.enclaves[0]
	for job := 0; first.tenure.roster.copies < 3; job++ {
		if job == 100 {
			t.Fatal("each copy has had a version of its own")
		}
		d.Submit(state.Request{Kind: state.StartJob, Name: fmt.Sprint(job), Nodes: "n1"}, func(state.Result, error) {})
		d.commit()
		d.Receive(d.now, netip.MustParseAddrPort("127.0.0.1:1"), &wire.Hello{Session: first.Manager})
		d.summarizeAll(0)
		d.now = d.now.Add(10 * time.Millisecond)
		d.Step(d.now)
	}
	d.summarize(wire.Summary{Renewal: wire.Renewal{Number: 2}, Roster: first.tenure.roster.version})
	if d.step(); d.runs == 0 {
		t.Error("the jobs that have started meanwhile are not sent")
	}
}

func TestAStreamOfCircuitsIsSentNoFasterThanTheManagerTakesItIn(t *testing.T) {
	d := newRosterDesk()
	d.summarizeAll(d.state.Revision)
	d.step()
	first := d.leader.enclaves[0]
	add := func(node int) {
		name := fmt.Sprint("n", node)
		d.Submit(state.Request{Kind: state.AddCircuit, Name: "around-" + name, Nodes: name, Watts: 3000}, func(state.Result, error) {})
		d.commit()
		d.now = d.now.Add(2 * rosterGap)
		d.Step(d.now)
	}
	for node := 1; node <= 5; node++ {
		add(node)
	}
	if sent := first.tenure.roster.version; d.members != len(first.Members) || first.tenure.offer.Wired > sent {
		t.Fatalf("sent %d members of %d, and an offer that needs roster %d after roster %d", d.members, len(first.Members), first.tenure.offer.Wired, sent)
	}
	d.summarize(wire.Summary{Renewal: wire.Renewal{Number: 2}, Roster: first.tenure.roster.version})
	if d.step(); first.tenure.roster.version != first.Roster || first.tenure.offer.Wired != first.Wired {
		t.Errorf("the manager has caught up, and is sent roster %d of %d", first.tenure.roster.version, first.Roster)
	}
}
