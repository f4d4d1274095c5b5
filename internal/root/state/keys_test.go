package state

import (
	"maps"
	"testing"
)

func TestAnAnnouncementThatFollowsItsKeysEndIntoTheLogChangesNothing(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: RevokeKeys, Nodes: "n001"}, "")
	a.hear(machine("n001", 1, 1, 300))
	a.wantFloors(0)
	if unused := a.UnusedKeys(); len(unused) != 1 || !unused[0].Revoked {
		t.Fatalf("unused: %v", unused)
	}
	a.ask(Request{Kind: RevokeKeys, Nodes: "n01"}, NotFound)
}

func TestAKeyThatEndsDuringAMoveReachesTheManager(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: MoveNodes, Nodes: "n001", To: "e002"}, "")
	a.ask(Request{Kind: RotateKey, Nodes: "n001"}, "")
	if rotation := a.Revision; a.Enclave("e001").Roster != rotation || a.Enforced(rotation) {
		t.Fatalf("the roster is of revision %d, and the rotation of %d", a.Enclave("e001").Roster, rotation)
	}
}

func TestAKeyThatIsNewerThanTheBackupEndsThoseBeforeIt(t *testing.T) {
	a := newAsked(t).recovered(100_000)
	newer, older := machine("n001", 1, 1, 100), machine("n001", 2, 2, 100)
	newer.Serial, older.Serial = 9, 8
	if a.hear(newer, older); a.KeySerial("n001") != 9 || len(a.Strays()) > 0 {
		t.Fatalf("the serial is %d, and the strays are %v", a.KeySerial("n001"), a.Strays())
	}
}

func TestVersionsFollowUpgradesRebootsAndRemovals(t *testing.T) {
	a := newAsked(t)
	announce := func(node string, id uint64, version string) {
		heard := machine(node, id, node[3], 100)
		heard.Version = version
		a.hear(heard)
	}
	for _, node := range []string{"n001", "n002", "n003", "n004"} {
		announce(node, 1, "old")
	}
	announce("n001", 1, "new")
	announce("n002", 2, "new")
	a.release("n002")
	a.ask(Request{Kind: RemoveNodes, Nodes: "n003"}, "")
	a.release("n003")
	for _, s := range []*State{a.State, must(Restore(a.Snapshot()))} {
		if got := s.AgentVersions(); !maps.Equal(got, map[string]int{"old": 1, "new": 2}) {
			t.Errorf("got %v", got)
		}
	}
}

func TestARevocationCanBeRepeatedForANameThatTheBackupLacks(t *testing.T) {
	a, departed := newAsked(t).recovered(100_000), machine("gone", 1, 1, 100)
	a.ask(Request{Kind: RevokeKeys, Nodes: "gone"}, "")
	a.ask(Request{Kind: ConfirmTokens, Nodes: "gone"}, "")
	a.ask(Request{Kind: RevokeKeys, Nodes: "slip"}, NotFound)
	if !a.restored().HasEndedKey(&departed) {
		t.Error("its key still works")
	}
}

func TestARevocationOfALostCircuitEndsItsKeysOnceItIsAddedAgain(t *testing.T) {
	a := newAsked(t).recovered(100_000)
	a.Doubts |= DoubtKeys
	a.ask(Request{Kind: RevokeKeys, Nodes: "rack7"}, "")
	a.ask(Request{Kind: RotateKey, Nodes: "n002"}, "")
	issued := a.KeySerial("n002")
	a = a.restored()
	a.ask(Request{Kind: AddCircuit, Name: "rack7", Nodes: "n[001-002]", Watts: 10_000}, "")
	if a.KeySerial("n001") == 0 || a.KeySerial("n002") != issued || a.KeySerial("n003") != 0 {
		t.Errorf("the keys are %+v", a.keys)
	}
}

func TestTheNameOfALostCircuitNeverPassesForANodes(t *testing.T) {
	a := newAsked(t).recovered(100_000)
	a.Doubts |= DoubtKeys
	a.ask(Request{Kind: RevokeKeys, Nodes: "rack7"}, "")
	a.ask(Request{Kind: ConfirmTokens, Nodes: "rack7"}, "")
	a.ask(Request{Kind: RotateKey, Nodes: "rack7"}, NotFound)
	a.ask(Request{Kind: AddCircuit, Name: "rack7", Nodes: "n[001-002]", Watts: 10_000}, "")
	if a.KeySerial("n001") == 0 {
		t.Error("the rotation has cancelled the revocation")
	}
	a.ask(Request{Kind: RemoveCircuit, Name: "rack7"}, "")
	a.restored().ask(Request{Kind: RevokeKeys, Nodes: "rack7"}, NotFound)
}
