package state

import (
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// guarded returns the announcement of a real node, whose guard has just written its lowest setting.
func guarded(node string, id uint64, host byte) Announcement {
	a := machine(node, id, host, 100)
	a.Hardware.Watchdog = 2 * time.Second
	return a
}

func (a asked) wantPublished(node string, floor power.Watts) {
	a.t.Helper()
	if n := a.Node(node); n.Published != floor {
		a.t.Fatalf("grants carry a floor of %d W with %d W reserved, want %d W", n.Published, n.Reserved, floor)
	}
}

func TestNoFloorIsUnderWhatANodeDrawsAsItBoots(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: AddNodes, Nodes: "new", Boot: 250}, "")
	a.wantFloors(250)
	if refusal := a.Check(&Request{Kind: SetFloor, Nodes: "new", Watts: 249}); refusal == nil || !strings.Contains(refusal.Message, "250W while it boots") {
		t.Fatalf("a lower floor: %+v", refusal)
	}
	a.ask(Request{Kind: SetHardware, Nodes: "new", Boot: 301}, Invalid)
	a.hear(guarded("new", 1, 1))
	a.confirm("new")
	a.wantFloors(250)
	a.ask(Request{Kind: SetHardware, Nodes: "new", Boot: 150}, "")
	a.wantFloors(250)
	a.confirm("new")
	a.wantFloors(150)
}

func TestARealNodeWhoseTypeHasNoBootRisesToItsHighestSettingOnceThereIsRoom(t *testing.T) {
	a := newAsked(t)
	a.leaseAll()
	headroom, shadow := a.Headroom(), machine("n002", 2, 2, 100)
	shadow.Hardware.Shadow = true
	a.hear(guarded("n001", 1, 1))
	a.hear(shadow) // which counts at its highest setting too, but has no new floor
	if found := slices.Collect(a.Mismatched()); len(found) != 1 || !found[0].BootUnknown() || a.Headroom() != headroom-200-a.Uncapped() {
		t.Fatalf("the headroom has fallen by %d W, and these are mismatched: %v", headroom-a.Headroom(), found)
	}
	a.wantPublished("n001", 100)
	a.leaseAll()
	a.wantPublished("n001", 300)
	a.ask(Request{Kind: SetHardware, Nodes: "n001", Boot: 120}, "")
	a.confirm("n001")
	a.wantFloors(20)
}

// Only an operator can make room, and until then the ledger must show all that a reboot would draw.
func TestABootThatDoesNotFitIsReservedAllTheSame(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: SetCap, Watts: 512 * 100}, "")
	a.hear(guarded("n001", 1, 1))
	a.confirm("n001")
	if a.wantPublished("n001", 100); a.Node("n001").Reserved != 300 {
		t.Fatalf("%d W is reserved", a.Node("n001").Reserved)
	}
	a.ask(Request{Kind: SetHardware, Nodes: "n001", Boot: 100}, "")
	a.confirm("n001")
	a.wantFloors(0)
}

func TestABootThatIsReservedRaisesNoNewNodesFloorWithoutRoom(t *testing.T) {
	a := newAsked(t)
	a.leaseAll()
	a.ask(Request{Kind: AddNodes, Nodes: "new", Min: 150}, "")
	a.hear(guarded("new", 1, 1))
	a.wantPublished("new", 100)
}

func TestARealMachineWithNoLeaseIsReservedItsBoot(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: SetHardware, Nodes: "n001", Boot: 150}, "")
	a.hear(guarded("n001", 1, 1), guarded("n001", 2, 2), guarded("unknown", 3, 3))
	a.wantFloors(50 + 150 + 300)

	a.hear(machine("n002", 4, 4, 100))
	a.hear(guarded("n002", 5, 4)) // in place of a simulated device
	a.wantFloors(50 + 150 + 300 + 200)

	liar := guarded("n003", 6, 6)
	liar.Hardware.Max = power.Gigawatt
	if a.hear(liar); a.Node("n003").Hardware != nil {
		t.Fatal("one node's key has a gigawatt reserved")
	}
}

func TestANodeIsNotAddedBackWithABootThatDoesNotFit(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: SetHardware, Nodes: "n001", Boot: 100}, "")
	a.hear(guarded("n001", 1, 1))
	a.ask(Request{Kind: RemoveNodes, Nodes: "n001"}, "")
	a.release("n001")
	a.ask(Request{Kind: SetCap, Watts: 512 * 100}, "")
	a.ask(Request{Kind: AddNodes, Nodes: "n001"}, UnderFloors)
	a.ask(Request{Kind: AddNodes, Nodes: "n001", Boot: 100}, "")
}

// With no cap named, its floor cannot rise. The rest of its boot must not be freed for that.
func TestARecoveryKeepsABootReservedUntilTheFloorHasRisenToIt(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: SetHardware, Nodes: "n001", Boot: 250}, "")
	a = a.recovered(0)
	a.hear(guarded("n001", 1, 1))
	a.confirm("n001")
	if a.wantPublished("n001", 100); a.Node("n001").Reserved != 250 {
		t.Fatalf("%d W is reserved", a.Node("n001").Reserved)
	}
	a.tell(Update{Quiet: a.LastFound})
	a.ask(Request{Kind: SetCap, Watts: a.Feed}, "")
	a.wantPublished("n001", 250)
}

func TestTheLongestWatchdogOutlastsADescriptionAndARecovery(t *testing.T) {
	a := newAsked(t)
	before := a.leadTime()
	a.hear(guarded("n001", 1, 1))
	late := guarded("n001", 1, 1)
	late.Hardware.Guard = datasheet.Guard{Shadow: true}
	a.hear(late)
	a = a.recovered(0)
	if e := a.Enclave("e001"); e.Linger() != 2*time.Second || !e.Guarded || a.leadTime() != before+2 {
		t.Fatalf("its nodes linger for %v, and limits are applied %d s ahead", e.Linger(), a.leadTime())
	}
}

func TestARealNodeThatDrivesASimulatedDeviceCountsAtItsHighestSetting(t *testing.T) {
	a := newAsked(t)
	a.hear(machine("n001", 1, 1, 100), machine("n003", 3, 3, 100))
	a.ask(Request{Kind: SetHardware, Nodes: "n[001-002]", Boot: 100}, "")
	a.hear(machine("n002", 2, 2, 100))
	a.confirm("n001")
	a.confirm("n002")
	if c := a.Census(); c.Shadow != 2 || c.Enforcing != 1 || a.SetAside() != 2*200 || len(slices.Collect(a.Mismatched())) != 2 {
		t.Fatalf("the census is %+v, and %d W is set aside", c, a.SetAside())
	}
	a.hear(guarded("n001", 1, 1))
	a.confirm("n001")
	if c := a.Census(); c.Shadow != 1 || c.Enforcing != 2 || a.SetAside() != 200 {
		t.Fatalf("with a guard, the census is %+v, and %d W is set aside", c, a.SetAside())
	}
}
