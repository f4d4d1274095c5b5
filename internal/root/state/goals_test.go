package state

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// wantOutcome also asks a replica that has started from a snapshot.
func (a asked) wantOutcome(revision uint64, want Outcome) {
	a.t.Helper()
	for _, s := range []*State{a.State, a.restored().State} {
		if got := s.Outcomes().Of(revision); got != want {
			a.t.Fatalf("revision %d is %+v, want %+v", revision, got, want)
		}
	}
}

var (
	underWay = Outcome{}
	enforced = Outcome{Enforced: true}
)

func (a asked) switchOff(nodes ...string) {
	for _, node := range nodes {
		a.ask(Request{Kind: NodesOff, Nodes: node}, "")
		a.release(node)
	}
}

func (a asked) reclaimAll() { a.tell(Update{Leases: []Lease{{Enclave: "e001"}}}) }

// obey has a node do all that it has been told.
func (a asked) obey(node string) {
	if a.Node(node) != nil {
		a.confirm(node)
		a.release(node)
	}
}

func TestSwitchingOnAgainWaitsForTheFloorToo(t *testing.T) {
	for _, first := range []Request{{Kind: NodesOn, Nodes: "n001"}, {Kind: AddNodes, Nodes: "new"}} {
		a := newAsked(t)
		a.switchOff("n001")
		a.leaseAll()
		earlier := a.ask(first, "")
		again := a.ask(Request{Kind: NodesOn, Nodes: first.Nodes + ",n002"}, "")
		a.wantOutcome(again, underWay)
		a.reclaimAll()
		a.wantOutcome(earlier, enforced)
		a.wantOutcome(again, enforced)
	}
}

func TestAPowerUpThatIsUndoneIsReplaced(t *testing.T) {
	for _, first := range []Request{{Kind: NodesOn, Nodes: "n001"}, {Kind: AddNodes, Nodes: "new"}} {
		for _, undoing := range []Kind{NodesOff, RemoveNodes} {
			a := newAsked(t)
			a.switchOff("n001")
			a.leaseAll()
			up := a.ask(first, "")
			down := a.ask(Request{Kind: undoing, Nodes: first.Nodes}, "")
			a.release(first.Nodes)
			a.wantOutcome(up, Outcome{ReplacedBy: down})
		}
	}
}

// In each case n001 obeys the first change, and n002 keeps it waiting while n001 gets the second.
func TestAChangeIsReplacedOnlyIfItsOwnGoalIsUndoneOnAnyNode(t *testing.T) {
	slow := datasheet.Ideal
	slow.Settle = time.Second
	for _, c := range []struct {
		first, second Request
		replaces      bool
	}{
		{Request{Kind: SetFloor, Watts: 200}, Request{Kind: SetFloor, Watts: 150}, true},
		{Request{Kind: SetFloor, Watts: 200}, Request{Kind: SetHardware, Min: 250}, true},
		{Request{Kind: SetFloor, Watts: 200}, Request{Kind: RemoveNodes}, true},
		{Request{Kind: SetHardware, Max: 200}, Request{Kind: SetHardware, Max: 300}, true},
		{Request{Kind: SetHardware, Max: 200}, Request{Kind: RemoveNodes}, true},
		{Request{Kind: SetHardware, Min: 150, Device: &slow}, Request{Kind: SetHardware, Device: &datasheet.Ideal}, true},
		{Request{Kind: MoveNodes, To: "e002"}, Request{Kind: MoveNodes, To: "e001"}, true},
		{Request{Kind: MoveNodes, To: "e002"}, Request{Kind: MergeEnclaves, Names: []string{"e002"}, To: "e003"}, true},
		{Request{Kind: NodesOff}, Request{Kind: NodesOn}, true},
		{Request{Kind: RemoveNodes}, Request{Kind: AddNodes}, true},

		{Request{Kind: SetFloor, Watts: 200}, Request{Kind: SetFloor, Watts: 200}, false},
		{Request{Kind: SetFloor, Watts: 200}, Request{Kind: SetHardware, Max: 250}, false},
		{Request{Kind: SetFloor, Watts: 200}, Request{Kind: MoveNodes, To: "e002"}, false},
		{Request{Kind: SetFloor, Watts: 200}, Request{Kind: NodesOff}, false},
		{Request{Kind: SetHardware, Max: 200}, Request{Kind: SetHardware, Min: 150}, false},
		{Request{Kind: NodesOff}, Request{Kind: RemoveNodes}, false},
	} {
		t.Run(fmt.Sprint(c.first.Kind, " then ", c.second.Kind), func(t *testing.T) {
			a := newAsked(t)
			c.first.Nodes, c.second.Nodes = "n[001-002]", "n001"
			first := a.ask(c.first, "")
			a.obey("n001")
			a = a.restored()
			a.wantOutcome(first, underWay)
			want := Outcome{ReplacedBy: a.ask(c.second, "")}
			if !c.replaces {
				want = enforced
			}
			a.obey("n001")
			a.obey("n002")
			a.wantOutcome(first, want)
		})
	}
}

func TestAnotherMinimumLeavesAWaitingMaximumAlone(t *testing.T) {
	a := newAsked(t)
	first := a.ask(Request{Kind: SetHardware, Nodes: "n001", Max: 200}, "")
	a.ask(Request{Kind: SetHardware, Nodes: "n001", Min: 150}, "")
	a.confirm("n001")
	a.wantOutcome(first, enforced)
}

func TestASlowerDeviceIsEnforcedOnceItsNodeHasAnswered(t *testing.T) {
	a := newAsked(t)
	a.hear(machine("n001", 1, 1, 100))
	slow := datasheet.Ideal
	slow.Settle = time.Second
	change := a.ask(Request{Kind: SetHardware, Nodes: "n001", Device: &slow}, "")
	a.wantOutcome(change, underWay)
	a.confirm("n001")
	a.wantOutcome(change, enforced)
}

func TestANodeThatIsBeingRemovedTakesNoFloorOrRange(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: RemoveNodes, Nodes: "n001"}, "")
	a.ask(Request{Kind: SetFloor, Nodes: "n001", Watts: 200}, Conflict)
	a.ask(Request{Kind: SetHardware, Nodes: "n001", Max: 200}, Conflict)
}

func TestARegroupingDoesNotUndoAMoveThatIsUnderWay(t *testing.T) {
	a := newAsked(t)
	move := a.ask(Request{Kind: MoveNodes, Nodes: "n[001-002]", To: "e002"}, "")
	a.release("n001")
	back := Update{Moves: []Move{{Node: "n001", To: "e001"}}}
	a.tell(back)
	a.release("n002")
	if a.wantOutcome(move, enforced); a.Node("n001").Target != "e002" {
		t.Fatal("the move is enforced, though n001 was sent back first")
	}
	if a.tell(back); a.Node("n001").Target != "e001" {
		t.Fatal("n001 cannot be regrouped afterwards")
	}
}

func TestAPriorityOrAMaximumDoesNotWaitForRoomForAFloor(t *testing.T) {
	for _, r := range []Request{{Kind: SetJobPriority, Name: "7", Priority: power.High}, {Kind: SetHardware, Nodes: "n001", Max: 250}} {
		a := newAsked(t)
		a.ask(Request{Kind: StartJob, Name: "7", Nodes: "n001"}, "")
		a.leaseAll()
		raise := a.ask(Request{Kind: SetFloor, Nodes: "n001", Watts: 200}, "")
		change := a.ask(r, "")
		a.wantOutcome(change, underWay)
		a.confirm("n001")
		a.wantOutcome(change, enforced)
		a.wantOutcome(raise, underWay)
	}
}

// A replica that starts from a snapshot keeps its members in another order, and so yields a job's nodes in another.
func TestReplicasAwaitTheNodesOfAPriorityInOneOrder(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: MoveNodes, Nodes: "n001", To: "e002"}, "")
	a.release("n001")
	a.ask(Request{Kind: StartJob, Name: "7", Nodes: "n[001-002]"}, "")
	b := a.restored()
	for _, replica := range []asked{a, b} {
		replica.ask(Request{Kind: SetJobPriority, Name: "7", Priority: power.High}, "")
	}
	if !bytes.Equal(a.Snapshot(), b.Snapshot()) {
		t.Fatalf("%+v are pending, but after a snapshot %+v", a.Pending, b.Pending)
	}
}

func TestAPriorityIsEnforcedOnceItsNodesHaveAnswered(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: StartJob, Name: "7", Nodes: "n[001-002]"}, "")
	high := a.ask(Request{Kind: SetJobPriority, Name: "7", Priority: power.High}, "")
	a.confirm("n001")
	a.wantOutcome(high, underWay)
	low := a.ask(Request{Kind: SetJobPriority, Name: "7", Priority: power.Low}, "")
	a.confirm("n002")
	a.wantOutcome(high, Outcome{ReplacedBy: low})
	a.wantOutcome(low, underWay)
	a.confirm("n001")
	a.wantOutcome(low, enforced)
	late := a.ask(Request{Kind: SetJobPriority, Name: "7", Priority: power.High}, "")
	a.wantOutcome(late, Outcome{ReplacedBy: a.ask(Request{Kind: EndJob, Name: "7"}, "")})
}
