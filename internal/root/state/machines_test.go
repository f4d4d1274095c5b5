package state

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// machine returns an announcement of hardware as newAsked registers it.
func machine(node string, id uint64, host byte, floor power.Watts) Announcement {
	sheet := datasheet.Sheet{Range: datasheet.Range{Min: 100, Max: 300}, Device: datasheet.Ideal}
	return Announcement{Node: node, Addr: address(host), Hardware: datasheet.Hardware{ID: id, Sheet: sheet}, Floor: floor}
}

func (a asked) hear(all ...Announcement) { a.tell(Update{Heard: Group(all)}) }

func (a asked) release(node string) { a.step(wire.Step{Node: node, Released: a.Node(node).Leaving}) }

func (a asked) confirm(node string) { a.step(wire.Step{Node: node, Floor: a.Node(node).FloorVersion}) }

// wantFloors takes what is reserved beyond the 512 floors of newAsked.
func (a asked) wantFloors(extra power.Watts) {
	a.t.Helper()
	if got := a.Floors() - 512*100; got != extra {
		a.t.Fatalf("%d W more is reserved, want %d W", got, extra)
	}
}

func (a asked) leaseAll() {
	a.tell(Update{Leases: []Lease{{Enclave: "e001", Offer: a.Headroom(), Held: a.Headroom()}}})
}

func (a asked) recovered(limit power.Watts) asked {
	s := New()
	s.Apply(1, Command{Genesis: &Genesis{Epoch: a.Epoch + 1, Backup: a.Snapshot(), Cap: limit}})
	return asked{s, a.t}
}

func TestAFoundFloorIsNotFreedByAnEarlierAcknowledgement(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: SetFloor, Nodes: "n001", Watts: 150}, "")
	earlier := a.Node("n001").FloorVersion
	a.hear(machine("n001", 1, 1, 300))
	a.step(wire.Step{Node: "n001", Floor: earlier})
	a.wantFloors(200)
	if found := slices.Collect(a.Mismatched()); len(found) != 1 || found[0].FoundFloor != 300 {
		t.Fatalf("mismatched: %v", found)
	}
	a.confirm("n001")
	a.wantFloors(50)
	if found := slices.Collect(a.Mismatched()); len(found) != 0 {
		t.Fatalf("still mismatched: %v", found)
	}
}

func TestANewNodeKeepsItsLowerFloorUntilItsOwnHasRoom(t *testing.T) {
	a := newAsked(t)
	a.leaseAll()
	a.ask(Request{Kind: AddNodes, Nodes: "new", Min: 200}, "")
	a.hear(machine("new", 1, 1, 100))
	if n := a.Node("new"); n.Published != 100 || n.Grantable().Min != 100 {
		t.Fatalf("grants carry a floor of %d W with %d W reserved", n.Published, n.Reserved)
	}
	a.tell(Update{Leases: []Lease{{Enclave: "e001"}}})
	if n := a.Node("new"); n.Published != 200 {
		t.Fatalf("grants carry a floor of %d W once there is room", n.Published)
	}
}

func TestAConfirmationReservesNothing(t *testing.T) {
	a := newAsked(t)
	a.leaseAll()
	a.ask(Request{Kind: AddNodes, Nodes: "new"}, "")
	a.ask(Request{Kind: SetFloor, Nodes: "new", Watts: 150}, "")
	a.confirm("new")
	a.wantFloors(0)
}

func TestALateAnnouncementLowersNoReserve(t *testing.T) {
	a := newAsked(t)
	a.hear(machine("unknown", 1, 1, 250))
	a.hear(machine("unknown", 1, 2, 100))
	a.wantFloors(250)

	a.hear(machine("n001", 2, 3, 300))
	a.hear(machine("n001", 1, 3, 100)) // from before its last reboot
	a.release("n001")
	a.wantFloors(250 + 200)
}

func TestOneNodesKeyCanReserveOnlySoMuch(t *testing.T) {
	a := newAsked(t)
	a.hear(machine("n001", 1, 1, 100))
	for i := range 2 * MaxStraysPerName {
		liar := machine("n001", uint64(2+i), byte(2+i), power.Gigawatt)
		liar.Hardware.Max = power.Gigawatt
		a.hear(liar)
		a.tell(Update{Handovers: []Handover{{Node: "n001", ID: liar.Hardware.ID}}})
	}
	a.wantFloors(MaxStraysPerName * credibleFloor)
	if cause, n := a.Strays()[0].Cause, a.Node("n001"); cause != StrayRefused || n.Leaving != 0 {
		t.Fatalf("the cause is %q, and the node leaves at %d", cause, n.Leaving)
	}
}

// A snapshot once stored the cause as it read at that moment (seed 197127).
func TestASnapshotDoesNotChangeWhatAStrayBecomes(t *testing.T) {
	a := newAsked(t)
	a.hear(machine("new", 1, 1, 100), machine("new", 2, 2, 100))
	a.ask(Request{Kind: AddNodes, Nodes: "new"}, "")
	b := a.restored()
	for _, replica := range []asked{a, b} {
		replica.ask(Request{Kind: RemoveNodes, Nodes: "new"}, "")
		replica.release("new")
	}
	if !bytes.Equal(a.Snapshot(), b.Snapshot()) {
		t.Fatalf("%+v, but after a snapshot %+v", a.Strays(), b.Strays())
	}
}

func TestASpareThatIsOffDoesNotGetTheLease(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: NodesOff, Nodes: "n001", Spare: true}, NotFound)
	a.hear(machine("n001", 1, 1, 100), machine("n001", 2, 2, 100))
	a.tell(Update{Handovers: []Handover{{Node: "n001", ID: 2}}})
	a.ask(Request{Kind: NodesOff, Nodes: "n001", Spare: true}, "")
	a.release("n001")
	a.wantFloors(0)
	if id := a.Node("n001").Hardware.ID; id != 1 {
		t.Fatalf("machine %d has the lease", id)
	}
}

func TestNodesThatAreOffFreezeNothingAndComeBack(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: NodesOff, Nodes: "n[001-100]"}, "")
	a.ask(Request{Kind: MoveNodes, Nodes: "n001", To: "e002"}, Conflict)
	for i := 1; i <= 100; i++ {
		a.release(fmt.Sprintf("n%03d", i))
	}
	a.wantFloors(-100 * 100)
	a.ask(Request{Kind: AddNodes, Nodes: "n001"}, Invalid)
	a.ask(Request{Kind: RemoveNodes, Nodes: "n[100-101]"}, "") // though e001 is under its least size
	a.ask(Request{Kind: SetHardware, Nodes: "n001", Min: 150}, "")
	a.ask(Request{Kind: AddNodes, Nodes: "new[1-400]", To: "e001"}, "")
	on := a.ask(Request{Kind: NodesOn, Nodes: "n[001-099,200]"}, "")
	first, last := a.Node("n001"), a.Node("n099")
	if first.Enclave != "e001" || first.Reserved != 150 || last.Enclave != "e002" || a.OffCount() != 0 || !a.Enforced(on) {
		t.Fatalf("%+v\n%+v", first, last)
	}
}

func TestChangesOfNodesThatAreOvertakenSaySo(t *testing.T) {
	for _, pair := range [][2]Request{
		{{Kind: SetFloor, Watts: 200}, {Kind: SetFloor, Watts: 150}},
		{{Kind: SetHardware, Max: 200}, {Kind: SetHardware, Max: 250}},
		{{Kind: MoveNodes, To: "e002"}, {Kind: MoveNodes, To: "e003"}},
		{{Kind: RemoveNodes}, {Kind: MoveNodes, To: "e001"}},
		{{Kind: NodesOff}, {Kind: NodesOn}},
	} {
		a := newAsked(t)
		pair[0].Nodes, pair[1].Nodes = "n001", "n001"
		first := a.ask(pair[0], "")
		a.ask(pair[0], "") // the same again undoes nothing
		if outcome := a.Outcome(first); outcome != (Outcome{}) {
			t.Errorf("%s, repeated: %+v", pair[0].Kind, outcome)
		}
		second := a.ask(pair[1], "")
		if outcome := a.Outcome(first); outcome != (Outcome{ReplacedBy: second}) || a.History[0].ReplacedBy != second {
			t.Errorf("%s, then %s: %+v", pair[0].Kind, pair[1].Kind, outcome)
		}
	}
}

func TestPendingChangesAreBoundedButACapAlwaysPasses(t *testing.T) {
	for nodes, most := range map[string]int{"n001": MaxPending, "n[001-512]": 24} {
		a := newAsked(t)
		a.leaseAll()
		for range most {
			a.ask(Request{Kind: SetFloor, Nodes: nodes, Watts: 150}, "")
		}
		a.ask(Request{Kind: SetFloor, Nodes: nodes, Watts: 150}, Conflict)
		a.ask(Request{Kind: NodesOff, Nodes: nodes}, "")
		for i := range 4 * MaxPending {
			a.ask(Request{Kind: SetCap, Watts: 500*power.Kilowatt - power.Watts(i)}, "")
		}
		if len(a.Pending) > 3*MaxPending {
			t.Errorf("%d changes are pending", len(a.Pending))
		}
	}
}

func TestChangesThatWaitForADeadNodeKeepNoNodeFromBeingSwitchedOn(t *testing.T) {
	a := newAsked(t)
	a.leaseAll()
	repeated := Request{Kind: SetFloor, Nodes: "n[001-500]", Watts: 150}
	for a.Check(&repeated) == nil {
		a.ask(repeated, "")
	}
	a.ask(Request{Kind: NodesOn, Nodes: "n512"}, "")
}

func TestARecoveryPublishesNoFloorThatADeviceLacks(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: SetFloor, Nodes: "n[001-002]", Watts: 250}, "")
	a = a.recovered(power.Megawatt)
	a.hear(machine("n001", 1, 1, 100), machine("n002", 2, 2, 100))
	a.ask(Request{Kind: RemoveNodes, Nodes: "n002"}, "")
	a.release("n002")
	a.ask(Request{Kind: AddNodes, Nodes: "n002", Min: 250}, "")
	if one, two := a.Node("n001").Published, a.Node("n002").Published; one != 100 || two > 100 {
		t.Fatalf("floors of %d W and %d W went out", one, two)
	}
}

func TestARecoveryDoesNotEndOnAStaleCount(t *testing.T) {
	a := newAsked(t).recovered(power.Megawatt).confirmed()
	a.hear(machine("n001", 1, 1, 100))
	found := a.LastFound
	a.tell(Update{Heard: Group([]Announcement{machine("unknown", 2, 2, 100)}), Quiet: found})
	if !a.Recovering || a.Headroom() != 0 {
		t.Fatal("it ended in the entry that found a machine")
	}
	a.tell(Update{Quiet: a.LastFound})
	if a.Recovering || a.Headroom() == 0 {
		t.Fatal("it did not end")
	}
}

// Two machines under one name may pass its lease back and forth for as long as their links are bad.
func TestAHandoverFindsNoFurtherMachine(t *testing.T) {
	a := newAsked(t).recovered(power.Megawatt)
	first, second := machine("n001", 1, 1, 100), machine("n001", 2, 2, 100)
	a.hear(first, second)
	found := a.LastFound
	for _, next := range []Announcement{second, first} {
		a.tell(Update{Handovers: []Handover{{Node: "n001", ID: next.Hardware.ID}}})
		a.release("n001")
		a.hear(first, second)
		if a.Node("n001").Hardware.ID != next.Hardware.ID || a.LastFound != found {
			t.Fatalf("machine %d has the lease, and one was found at revision %d", a.Node("n001").Hardware.ID, a.LastFound)
		}
	}
	a = a.recovered(power.Megawatt)
	if a.hear(second); a.LastFound == 0 {
		t.Fatal("the next recovery did not find it")
	}
}

func TestAStraysWordCountsOnlyAfterARecovery(t *testing.T) {
	a := newAsked(t).recovered(power.Megawatt)
	assumed, stray := a.Floors(), machine("unknown", 1, 1, 100)
	a.hear(stray)
	if a.Floors() != assumed+300 || a.IsNews(&stray) {
		t.Fatalf("%d W is reserved while an old manager may still grant it more", a.Floors()-assumed)
	}
	a.tell(Update{Quiet: a.LastFound})
	a.hear(stray)
	if a.Floors() != assumed+100 {
		t.Fatalf("%d W is reserved afterwards", a.Floors()-assumed)
	}
}

func TestNoRequestSetsACapOfZero(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: NodesOff, Nodes: "n[001-512]"}, "")
	for i := 1; i <= 512; i++ {
		a.release(fmt.Sprintf("n%03d", i))
	}
	a.ask(Request{Kind: SetCap}, UnderFloors)
	a.ask(Request{Kind: SetCap, Watts: 1}, "")
}

func TestARecoveryInPlaceIsARestore(t *testing.T) {
	a := newAsked(t)
	a.leaseAll()
	saved := a.ask(Request{Kind: SetFloor, Nodes: "n001", Watts: 250}, "")
	want, before := a.recovered(0), a.Revision
	a.Apply(before+1, Command{Genesis: &Genesis{Epoch: a.Epoch + 1, Recover: true, Cap: power.Gigawatt}}) // above the feed
	if !a.CapUnnamed() || a.Epoch != want.Epoch || a.Floors() != want.Floors() || a.Held() != 0 || !a.Recovering {
		t.Fatalf("%+v, want %+v", a.Machine, want.Machine)
	}
	if kept, lost := a.Outcome(saved), a.Outcome(before+1); kept.Lost || lost != (Outcome{ReplacedBy: a.Revision, Lost: true}) {
		t.Fatalf("outcomes are %+v and %+v", kept, lost)
	}
}

// BenchmarkStartUp is what every root's loop pays for hearing the largest cluster.
func BenchmarkStartUp(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		s := New()
		s.Apply(1, Command{Genesis: &Genesis{Epoch: 1, Limits: Limits{Min: 100, Max: 300}, Cap: power.Gigawatt, Nodes: "n[000001-250000]"}})
		var all []Announcement
		for i := range MaxNodes {
			all = append(all, machine(fmt.Sprintf("n%06d", i+1), 1<<63+uint64(i), byte(i), 100))
		}
		size := 0
		b.StartTimer()
		for part := range slices.Chunk(all, 4096) {
			entry := Command{Update: &Update{Heard: Group(part)}}.Encode()
			size += len(entry)
			s.Apply(s.Revision+1, must(DecodeCommand(entry)))
		}
		b.ReportMetric(float64(size)/MaxNodes, "B/node")
	}
}

func TestAFloorIsNotEnforcedOnADeviceThatWasNeverHeard(t *testing.T) {
	a := newAsked(t)
	same := a.ask(Request{Kind: SetFloor, Nodes: "n001", Watts: 100}, "")
	if a.Enforced(same) {
		t.Fatal("it is enforced, though the device may have any floor")
	}
	a.confirm("n001")
	if !a.Enforced(same) {
		t.Fatal("it is not enforced")
	}
}

// The announcement is a late one from before a reboot, and the machine that runs answers first.
func TestAConfirmationDoesNotFreeTheFloorOfTheMachineThatComesNext(t *testing.T) {
	a := newAsked(t)
	a.hear(machine("n001", 2, 1, 100))
	a.hear(machine("n001", 1, 1, 300))
	a.confirm("n001")
	a.leaseAll()
	a.release("n001")
	if over := a.Floors() + a.Held() - a.Cap; over > 0 {
		t.Fatalf("the ledger is %d W over the cap", over)
	}
	a.confirm("n001")
	a.wantFloors(0)
}

func TestALateAnnouncementFromAnOldPortDoesNotMakeARebootASecondMachine(t *testing.T) {
	a := newAsked(t)
	late := machine("n001", 1, 1, 100)
	late.Addr = netip.AddrPortFrom(late.Addr.Addr(), late.Addr.Port()+1)
	a.hear(machine("n001", 1, 1, 100))
	a.hear(machine("n001", 2, 1, 300))
	a.hear(late)
	a.release("n001")
	a.wantFloors(200)
}

func TestAnOverdrawIsInSnapshotsUntilItsNodeIsOff(t *testing.T) {
	a := newAsked(t)
	a.tell(Update{Overdraws: []Overdraw{{Node: "n001", Draw: 300}}})
	if restored, err := Restore(a.Snapshot()); err != nil || !restored.AnyOverdrawn() {
		t.Fatalf("it is not in the snapshot: %v", err)
	}
	a.ask(Request{Kind: NodesOff, Nodes: "n001"}, "")
	if a.release("n001"); a.AnyOverdrawn() {
		t.Fatal("a node that is off overdraws")
	}
}

func TestARangeThatTheDeviceCannotTakeIsRefused(t *testing.T) {
	a := newAsked(t)
	a.hear(machine("n001", 1, 1, 100))
	a.ask(Request{Kind: SetHardware, Nodes: "n[001-002]", Min: 50, Max: 99}, Invalid)
	a.ask(Request{Kind: SetHardware, Nodes: "n001", Min: 301, Max: 400}, Invalid)
	a.ask(Request{Kind: SetHardware, Nodes: "n001", Min: 50, Max: 100}, "")
	a.ask(Request{Kind: SetHardware, Nodes: "n002", Min: 50, Max: 99}, "") // its device is not known
}

func TestARecoveryBringsBackNoHigherFeed(t *testing.T) {
	const named = 300_000
	a := newAsked(t)
	a.recovered(named).ask(Request{Kind: SetCap, Watts: named + 1}, AboveFeed)

	later := a.recovered(0)
	later.ask(Request{Kind: SetCap, Watts: named}, "")
	later.ask(Request{Kind: SetCap, Watts: named + 1}, AboveFeed)

	vouched := a.recovered(0)
	vouched.ask(Request{Kind: SetFeed, Watts: 2 * named}, "")
	vouched.ask(Request{Kind: SetCap, Watts: named}, "")
	vouched.ask(Request{Kind: SetCap, Watts: 2 * named}, "")
}

// While floors pass the cap a new machine has no published floor, as after a recovery. But its reserve is no guess.
func TestALateAnnouncementDoesNotLowerTheFloorOfAMachineRemovedDuringAnExcess(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: SetCap, Watts: a.Floors()}, "")
	a.hear(machine("n001", 1, 1, 100))
	a.hear(machine("n001", 2, 1, 300))
	a.release("n001")
	a.ask(Request{Kind: RemoveNodes, Nodes: "n001"}, "")
	a.release("n001")
	a.hear(machine("n001", 1, 1, 100))
	a.wantFloors(200)
}
