package state

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	_ "wattlease/internal/testutil/fixedseed"
)

func (a asked) tell(u Update) { a.Apply(a.Revision-a.Base+1, Command{Update: &u}) }

func (a asked) step(s wire.Step) {
	a.tell(Update{Progress: []Progress{{Fence: a.Enclave(a.Node(s.Node).Enclave).Fence, Step: s}}})
}

func TestALoweringCutsTheOffersInItsOwnEntry(t *testing.T) {
	a := newAsked(t)
	a.tell(Update{Leases: []Lease{{Enclave: "e001", Offer: 6000, Held: 6000}, {Enclave: "e002", Offer: 4000, Held: 4000}}})
	lowered := a.ask(Request{Kind: SetCap, Watts: a.Floors() + 5000}, "")
	if first, second := a.Enclave("e001"), a.Enclave("e002"); first.Offer != 3000 || second.Offer != 2000 || a.Enforced(lowered) {
		t.Fatalf("offers %d and %d, enforced %v", first.Offer, second.Offer, a.Enforced(lowered))
	}
	// A rebalance that was proposed before the lowering was seen.
	a.tell(Update{Leases: []Lease{{Enclave: "e001", Offer: 5000, Held: 5000}, {Enclave: "e002", Offer: 5000, Held: 5000}}})
	if a.Enclave("e002").Held != 4000 {
		t.Fatal("a raise that no longer fits was applied")
	}
	a.tell(Update{Leases: []Lease{{Enclave: "e001", Offer: 3000, Held: 3000}, {Enclave: "e002", Offer: 2000, Held: 2000}}})
	if !a.Enforced(lowered) {
		t.Fatal("the ledger fits, but the lowering is not enforced")
	}
}

func TestAFloorIsReservedBeforeItIsPublishedAndUntilItIsReplaced(t *testing.T) {
	a := newAsked(t)
	floors, n := a.Floors(), a.Node("n001")
	a.tell(Update{Leases: []Lease{{Enclave: "e001", Offer: a.Headroom(), Held: a.Headroom()}}})
	raised := a.ask(Request{Kind: SetFloor, Nodes: "n001", Watts: 250}, "")
	a.ask(Request{Kind: SetCap, Watts: floors + 149}, UnderFloors)
	if n.Published != 100 || !slices.Equal(a.Waiting(a.Pending[0]), []string{"n001"}) {
		t.Fatalf("published %d before its headroom was reclaimed", n.Published)
	}
	a.tell(Update{Leases: []Lease{{Enclave: "e001"}}})
	high := n.FloorVersion
	lowered := a.ask(Request{Kind: SetFloor, Nodes: "n001", Watts: 100}, "")
	if a.step(wire.Step{Node: "n001", Floor: high}); a.Floors() != floors+150 || a.Enforced(raised) {
		t.Fatal("the confirmation of an earlier floor was taken for the present one")
	}
	if a.step(wire.Step{Node: "n001", Floor: n.FloorVersion}); a.Floors() != floors || a.Outcome(raised) != (Outcome{ReplacedBy: lowered}) || !a.Enforced(lowered) {
		t.Fatalf("floors %d, pending %v", a.Floors(), a.Pending)
	}
}

func TestADeadNodeKeepsOnlyItsOwnNamePending(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: SetFloor, Nodes: "n[001-512]", Watts: 150}, "")
	for number := 2; a.Revision < fullPruneEvery; number = min(number+1, 512) {
		n := a.Node(fmt.Sprintf("n%03d", number))
		a.step(wire.Step{Node: n.Name, Floor: n.FloorVersion})
	}
	if len(a.Pending) != 1 || !slices.Equal(a.Pending[0].Nodes, []string{"n001"}) {
		t.Fatalf("pending: %v", a.Pending)
	}
}

func TestAMoveWaitsForItsOwnRelease(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: MoveNodes, Nodes: "n[001-065]", To: "e002"}, EnclaveSize)
	there := a.ask(Request{Kind: MoveNodes, Nodes: "n001", To: "e002"}, "")
	a.step(wire.Step{Node: "n001", Released: there})
	back := a.ask(Request{Kind: MoveNodes, Nodes: "n001", To: "e001"}, "")
	if a.step(wire.Step{Node: "n001", Released: there}); a.Node("n001").Enclave != "e002" || !a.Enforced(there) || a.Enforced(back) {
		t.Fatal("an earlier release was taken for this one")
	}
}

func TestARetryIsAppliedOnce(t *testing.T) {
	a := newAsked(t)
	first := a.ask(Request{ID: "x", Kind: SetCap, Watts: 900_000}, "")
	a.ask(Request{ID: "y", Kind: SetCap, Watts: 800_000}, "")
	if again := a.ask(Request{ID: "x", Kind: SetCap, Watts: 900_000}, ""); again != first || a.Cap != 800_000 {
		t.Fatalf("the retry got revision %d, not %d, and left the cap at %d", again, first, a.Cap)
	}
}

func drawCommand(t *rapid.T, s *State) Command {
	first := rapid.IntRange(1, 14).Draw(t, "first")
	nodes := fmt.Sprintf("n[%d-%d]", first, first+rapid.IntRange(0, 3).Draw(t, "more"))
	enclave := rapid.SampledFrom([]string{"e001", "e002", "e003", "e004"}).Draw(t, "enclave")
	if rapid.Bool().Draw(t, "request") {
		r := Request{Nodes: nodes, To: enclave, Name: fmt.Sprint(first % 3)}
		r.Kind = rapid.SampledFrom([]Kind{SetCap, SetFloor, MoveNodes, AddNodes, RemoveNodes, StartJob, EndJob}).Draw(t, "kind")
		if r.Watts = power.Watts(rapid.IntRange(10, 30).Draw(t, "watts")); r.Kind == SetCap {
			r.Watts *= 12
		}
		return Command{Request: &r}
	}
	held := power.Watts(rapid.IntRange(0, 100).Draw(t, "held"))
	u := Update{Leases: []Lease{{Enclave: enclave, Offer: held / 2, Held: held}}}
	u.Gone = []string{fmt.Sprint("n", first)}
	if e := s.Enclave(enclave); e != nil {
		for _, n := range e.Members[min(first%3, len(e.Members)):] {
			u.Progress = append(u.Progress, Progress{Fence: e.Fence, Step: wire.Step{Node: n.Name, Released: n.Leaving, Floor: n.FloorVersion}})
		}
	}
	return Command{Update: &u}
}

// drawMachines draws what concerns machines, on few enough nodes that they meet.
func drawMachines(t *rapid.T, s *State) Command {
	small := func(label string) int { return rapid.IntRange(1, 3).Draw(t, label) }
	node := fmt.Sprint("n", 10+small("node")) // the last is not registered
	switch rapid.IntRange(0, 9).Draw(t, "what") {
	case 0, 1, 2:
		sheet := datasheet.Sheet{Range: datasheet.Range{Min: 5 * power.Watts(small("min")), Max: 30}, Device: datasheet.Ideal}
		hardware := datasheet.Hardware{ID: uint64(small("id")), Sheet: sheet}
		return Command{Update: &Update{Heard: Group([]Announcement{{Node: node, Addr: address(byte(small("host"))), Hardware: hardware, Floor: 10 * power.Watts(small("floor"))}})}}
	case 3:
		return Command{Update: &Update{Handovers: []Handover{{Node: node, ID: uint64(small("id"))}}, Quiet: s.LastFound}}
	case 4, 5:
		var u Update
		if n := s.Node(node); n != nil {
			u.Progress = []Progress{{Fence: s.Enclave(n.Enclave).Fence, Step: wire.Step{Node: node, Released: n.Leaving, Floor: n.FloorVersion}}}
		}
		return Command{Update: &u}
	case 6:
		return Command{Genesis: &Genesis{Recover: small("recover") == 1, Cap: 300}}
	}
	kind := rapid.SampledFrom([]Kind{NodesOff, NodesOn, AddNodes, RemoveNodes, SetHardware, SetFloor}).Draw(t, "kind")
	return Command{Request: &Request{Kind: kind, Nodes: node, Min: 5 * power.Watts(small("min")), Watts: 20, Spare: small("spare") == 1}}
}

func TestSnapshotsKeepAllThatIsKnownOfMachines(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := New()
		s.Apply(1, Command{Genesis: &Genesis{Limits: Limits{Min: 10, Max: 30, MinEnclave: 1, MaxEnclave: 8}, Cap: 300, Nodes: "n[1-12]"}})
		restored := must(Restore(s.Snapshot()))
		for index := uint64(2); index < 80; index++ {
			command := must(DecodeCommand(drawMachines(t, s).Encode()))
			s.Apply(index, command)
			restored.Apply(index, command)
			restored = must(Restore(restored.Snapshot()))
			sameTotals := s.floors == restored.floors
			if !sameTotals || !bytes.Equal(s.Snapshot(), restored.Snapshot()) {
				t.Fatal("the restored replica went another way")
			}
		}
	})
}

func TestARestoredReplicaStaysInStepAndTheTotalsHold(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := New()
		s.Apply(1, Command{Genesis: &Genesis{Limits: Limits{Min: 10, Max: 30, MinEnclave: 2, MaxEnclave: 8}, Cap: 300, Nodes: "n[1-12]"}})
		enforced := s.Cap // the last cap that the ledger fitted
		for index := uint64(2); index < 60; index++ {
			restored, err := Restore(s.Snapshot())
			if err != nil {
				t.Fatal(err)
			}
			command, err := DecodeCommand(drawCommand(t, s).Encode())
			if err != nil {
				t.Fatal(err)
			}
			s.Apply(index, command)
			if restored.Apply(index, command); !bytes.Equal(s.Snapshot(), restored.Snapshot()) {
				t.Fatal("the restored replica went another way")
			}
			var offered, reserved power.Watts
			for _, stray := range s.Strays() {
				reserved += stray.Floor
			}
			for _, e := range s.Enclaves {
				offered += e.Offer
				for _, n := range e.Members {
					reserved += n.Reserved
				}
			}
			// The status counts the floors that were promised under a higher cap, and so does this.
			shown := s.Floors() + s.Held() + s.Promised()
			enforced = max(s.Cap, min(enforced, shown))
			if reserved != s.Floors() || offered > s.Headroom() || shown > enforced {
				t.Fatalf("cap %d (enforced %d), floors %d (summed %d), offered %d, held %d", s.Cap, enforced, s.Floors(), reserved, offered, s.Held())
			}
		}
	})
}

// A deposed manager's word may be of a node that its successor has served since.
func TestProgressCountsOnlyUnderTheEnclavesFence(t *testing.T) {
	a := newAsked(t)
	move := a.ask(Request{Kind: MoveNodes, Nodes: "n001", To: "e002"}, "")
	deposed := a.Enclave("e001").Fence
	a.tell(Update{Assignments: []Assignment{{Enclave: "e001", Manager: wire.Session{Manager: 2}}}})
	a.tell(Update{Progress: []Progress{{Fence: deposed, Step: wire.Step{Node: "n001", Released: move}}}})
	if a.Enforced(move) {
		t.Fatal("a deposed manager released the node")
	}
}
