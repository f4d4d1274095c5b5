package state

import (
	"testing"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
)

func restoredFrom(t *testing.T, g Genesis) asked {
	s := New()
	s.Apply(1, Command{Genesis: &g})
	return asked{s, t}
}

func (a asked) wantLost(revision uint64) {
	a.t.Helper()
	if outcome := a.Outcome(revision); !outcome.Lost || outcome.Enforced {
		a.t.Fatalf("revision %d is %+v", revision, outcome)
	}
}

func TestOnlyTheTrustedAdminWorksUntilTokensAreConfirmed(t *testing.T) {
	a := newAsked(t)
	trusted, operator := [32]byte{}, [32]byte{2}
	a.ask(Request{Kind: AddToken, Account: &Account{Name: "leaked", Role: AdminRole, Hash: [32]byte{1}}}, "")
	a.ask(Request{Kind: AddToken, Account: &Account{Name: "operator", Role: "operator", Hash: operator}}, "")
	a = a.recovered(power.Megawatt)
	a.ask(Request{Kind: AddToken, Account: &Account{Name: "new", Role: AdminRole, Hash: [32]byte{3}}}, "")
	wantWorking := func(hash [32]byte, want string) {
		t.Helper()
		working := ""
		for _, account := range a.restored().AccountsTrusting(hash) {
			if !account.InDoubt {
				working += account.Name + " "
			}
		}
		if working != want {
			t.Errorf("these work: %s; want %s", working, want)
		}
	}
	wantWorking(trusted, "first new ")
	wantWorking(operator, "new ")
	a.ask(Request{Kind: RevokeToken, Name: "leaked"}, "")
	a.ask(Request{Kind: ConfirmTokens}, "")
	wantWorking(operator, "first new operator ")
}

// The key was rotated at revision 900 of an earlier cluster with the same secret.
func TestARevocationEndsTheKeysOfAnEarlierCluster(t *testing.T) {
	for _, heardBefore := range []bool{true, false} {
		a, leaked := newAsked(t), machine("n001", 1, 1, 100)
		if leaked.Serial = 900; heardBefore {
			a.hear(leaked)
		}
		a.ask(Request{Kind: RevokeKeys, Nodes: "n001"}, "")
		if a.hear(leaked); !a.HasEndedKey(&leaked) || !a.KeyIsUnused("n001") {
			t.Errorf("heard before %v: the key still works", heardBefore)
		}
	}
}

func TestARotationNeverGoesBackToAnEarlierSerial(t *testing.T) {
	a, leaked := newAsked(t), machine("n001", 1, 1, 100)
	leaked.Serial = 900
	a.hear(leaked)
	rotation := Request{ID: "r1", Kind: RotateKey, Nodes: "n001"}
	for range 2 { // the second is a retry
		a = a.restored()
		if result := a.Apply(a.Revision+1, Command{Request: &rotation}); result.Serial != 901 || a.KeySerial("n001") != 901 {
			t.Fatalf("the result is %+v, and the serial %d", result, a.KeySerial("n001"))
		}
	}
}

func TestARecoveryTellsOfALoweringThatWasOnItsRamp(t *testing.T) {
	a := newAsked(t)
	lowering := a.ask(Request{Kind: SetCap, Watts: 500_000, Ramp: 1000, Now: calendar.Period{From: 100, Until: 101}}, "")
	for named, replaced := range map[power.Watts]bool{0: true, power.Megawatt: true, 500_000: false} {
		after := a.recovered(named)
		if outcome := after.Outcome(lowering); after.FormerCap != 500_000 || (outcome.ReplacedBy != 0) != replaced {
			t.Errorf("under %v, the last cap is %v, and the lowering is %+v", named, after.FormerCap, outcome)
		}
	}
}

func TestNewTokensTakeNoRevisionOfALostChange(t *testing.T) {
	a := newAsked(t)
	backup := a.Snapshot()
	lowering := a.ask(Request{Kind: SetCap, Watts: 500_000}, "")
	a = restoredFrom(t, Genesis{Epoch: 2, Backup: backup, NewTokens: true, Accounts: []Account{{Name: "admin", Role: AdminRole}}})
	a.wantLost(lowering)
	if len(a.Accounts) != 1 || a.Accounts[0].Name != "admin" || !a.Accounts[0].InDoubt || a.AccountsTrusting(a.Accounts[0].Hash)[0].InDoubt {
		t.Errorf("the accounts are %+v", a.Accounts)
	}
}

// A leader that was alone wrote the last two entries. Its successor may have saved others in their places.
func TestAnAcceptedLossCallsNoUnsavedRevisionEnforced(t *testing.T) {
	for _, named := range []power.Watts{0, power.Max} { // the second is above the feed
		a := newAsked(t)
		saved := a.ask(Request{Kind: EndJob, Name: "1"}, "")
		for index := saved + 1; index <= saved+2; index++ {
			a.Apply(index, Command{Saved: saved, Request: &Request{Kind: EndJob, Name: "2"}})
		}
		a.Apply(saved+3, Command{Genesis: &Genesis{Epoch: 2, Recover: true, Cap: named}})
		a.wantLost(saved + 1)
		a.wantLost(saved + 2)
		if !a.Enforced(saved) {
			t.Errorf("the saved change is %+v", a.Outcome(saved))
		}
	}
}

func TestAnOlderBackupReusesNoRevisionOfANewerOnesRestore(t *testing.T) {
	a := newAsked(t)
	older := a.Snapshot()
	a.Apply(3*revisionsPerSecond, Command{Update: &Update{}})
	first := restoredFrom(t, Genesis{Epoch: 100, Backup: a.Snapshot(), Cap: power.Megawatt})
	lowering := first.ask(Request{Kind: SetCap, Watts: 500_000}, "")
	restoredFrom(t, Genesis{Epoch: 101, Backup: older}).wantLost(lowering)
}

func TestACreationInThePlaceOfAnotherClusterIsARecovery(t *testing.T) {
	a := restoredFrom(t, Genesis{Epoch: 9, Limits: Limits{Min: 100, Max: 300}, Cap: 9000, Nodes: "n[01-64]", Again: true, NamedCap: 8000})
	if a.Cap != 8000 || a.Floors() != 64*300 || !a.Recovering || !a.Doubts.Has(DoubtKeys) {
		t.Errorf("the floors are %v in %+v", a.Floors(), a.Machine)
	}
	a.wantLost(1)
}

// confirmed returns the cluster once operators have confirmed all that its recovery has kept.
func (a asked) confirmed() asked {
	for _, kind := range []Kind{ConfirmTokens, ConfirmCircuits, ConfirmLimits} {
		a.ask(Request{Kind: kind}, "")
	}
	return a
}

func TestANodeThatMayHaveBeenRefittedCountsAtTheHighestSettingOfAny(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: AddNodes, Nodes: "cpu[1-2]", Min: 30, Max: 90}, "")
	a.ask(Request{Kind: NodesOff, Nodes: "cpu2"}, "")
	a.release("cpu2")
	if floors := a.recovered(power.Megawatt).Floors(); floors != 514*300 {
		t.Fatalf("the floors are %v", floors)
	}
}

func TestTheFirstCapAfterARecoveryRampsFromTheFloors(t *testing.T) {
	a := newAsked(t).recovered(0).confirmed()
	raise := Request{Kind: SetCap, Watts: power.Megawatt, Ramp: 600, Now: calendar.Period{From: 100, Until: 101}}
	a.ask(raise, Conflict)
	a.hear(machine("n001", 1, 1, 100))
	a.tell(Update{Quiet: a.LastFound})
	floors := a.LowestCap()
	if a.ask(raise, ""); a.Cap != power.Megawatt || a.Ceiling() < floors || a.Ceiling() > floors+600 {
		t.Fatalf("the ceiling is %v over floors of %v, under a cap of %v", a.Ceiling(), floors, a.Cap)
	}
}

func TestARemovedNodesKeyCanBeRevokedBeforeItIsUsed(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: NodesOff, Nodes: "n001"}, "")
	a.release("n001")
	a.ask(Request{Kind: RemoveNodes, Nodes: "n001"}, "")
	a = a.restored()
	a.ask(Request{Kind: RevokeKeys, Nodes: "n001"}, "")
	if a.hear(machine("n001", 1, 1, 100)); a.HasFloor("n001") {
		t.Fatal("the key has claimed a floor")
	}
}

func TestAKeyCanBeRevokedThoughAnOlderFormatRemovedItsNode(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: NodesOff, Nodes: "n001"}, "")
	a.release("n001")
	a.Apply(a.Revision+1, Command{Request: &Request{Kind: RemoveNodes, Nodes: "n001"}, Format: Format2})
	a = a.restored()
	slip, revocation := Request{Kind: RevokeKeys, Nodes: "n001,m001"}, Request{Kind: RevokeKeys, Nodes: "n[001-002]"}
	a.FindRemovals(&slip)
	a.ask(slip, NotFound)
	a.FindRemovals(&revocation)
	a.ask(revocation, "")
	if a.hear(machine("n001", 1, 1, 100)); a.HasFloor("n001") {
		t.Fatal("the key has claimed a floor")
	}
}

func TestTwoRestoresDifferThoughTheClockIsBehindTheBackup(t *testing.T) {
	backup := restoredFrom(t, Genesis{Epoch: 3600, Limits: Limits{Min: 100, Max: 300}, Cap: 9000, Nodes: "n[01-64]"}).Snapshot()
	first := restoredFrom(t, Genesis{Epoch: 10, Backup: backup, Cap: 9000})
	lowering := first.ask(Request{Kind: SetCap, Watts: 8000}, "")
	second := restoredFrom(t, Genesis{Epoch: 40, Backup: backup})
	if second.wantLost(lowering); first.Epoch <= 3600 || second.Epoch <= first.Epoch {
		t.Errorf("the epochs are %d and %d", first.Epoch, second.Epoch)
	}
}

// An epoch that lies ahead is taken for one of a wrong clock, and outranks the recoveries that follow it.
func TestARecoveryInTheSecondOfTheLastEpochIsNotDatedAhead(t *testing.T) {
	const noon = 1_800_014_400
	a := restoredFrom(t, Genesis{Epoch: noon, Limits: Limits{Min: 100, Max: 300}, Cap: 9000, Nodes: "n[01-64]", Again: true})
	if a.Epoch != noon+1 {
		t.Errorf("created again at %d, it has the epoch %d", noon, a.Epoch)
	}
}

// A loss that is accepted again and again, faster than once a second, takes the epoch past the clock.
func TestARecoveryJustBeforeTheLastEpochIsNotDatedAhead(t *testing.T) {
	const noon = 1_800_014_400
	backup := restoredFrom(t, Genesis{Epoch: noon, Limits: Limits{Min: 100, Max: 300}, Cap: 9000, Nodes: "n[01-64]"}).Snapshot()
	for _, clock := range []uint64{noon - 1, noon - 2} {
		if a := restoredFrom(t, Genesis{Epoch: clock, Backup: backup}); a.Epoch != noon+1 {
			t.Errorf("restored at %d, it has the epoch %d", clock, a.Epoch)
		}
	}
}

func TestTheOnlyAdminThatWorksAfterARecoveryCannotRevokeItself(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: AddToken, Account: &Account{Name: "doubted", Role: AdminRole, Hash: [32]byte{1}}}, "")
	a = a.recovered(power.Megawatt)
	revocation := Request{Kind: RevokeToken, Name: "first", Actor: "first"}
	a.ask(revocation, Conflict)
	a.ask(Request{Kind: AddToken, Account: &Account{Name: "new", Role: AdminRole, Hash: [32]byte{2}}}, "")
	a.ask(revocation, "")
}

func TestAGuessBeyondANodesRangeEndsWhenItGoesOff(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: AddNodes, Nodes: "cpu1", Min: 30, Max: 90}, "")
	a = a.recovered(power.Megawatt)
	a.ask(Request{Kind: NodesOff, Nodes: "cpu1"}, "")
	if a.release("cpu1"); a.OffNode("cpu1").Dormant != 90 {
		t.Fatalf("it needs %v to be switched on", a.OffNode("cpu1").Dormant)
	}
}
