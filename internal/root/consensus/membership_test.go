package consensus

import (
	"testing"

	"go.etcd.io/raft/v3"
)

// bareReplica returns replica 1 of three, with an empty log and nothing running.
func bareReplica() *Replica {
	r := &Replica{config: Config{ID: 1}, run: 7, lineage: 1, log: raft.NewMemoryStorage()}
	r.founders, r.stage, r.saved.soundness = firstIDs(3), Trusted, Whole
	for id := 2; id <= MaxReplicas; id++ {
		r.everyone = append(r.everyone, &peer{id: id, lineage: 1})
	}
	r.updateView()
	return r
}

func TestAReplicaThatIsDownStaysWhileTooFewOthersAreReady(t *testing.T) {
	four := firstIDs(4)
	if checkRemoval(5, four, four, firstIDs(2)) == nil || checkRemoval(5, four, four, firstIDs(3)) != nil {
		t.Error("three of the four that are left must be ready, and that must do")
	}
}

func TestALeaderIsNotReadyBeforeItsOwnDiskHasItsEntry(t *testing.T) {
	r := bareReplica()
	r.leadTerm, r.ledFrom = 2, 5
	for index, want := range map[uint64]bool{4: false, 5: true} {
		if r.saved.last = (Position{2, index}); r.ready().has(1) != want {
			t.Errorf("with %d entries saved, it is ready: %v", index, !want)
		}
	}
}

func TestOnlyMostVotersCanTellAReplicaThatItWasRemoved(t *testing.T) {
	r := bareReplica()
	without := founding(firstIDs(4) &^ firstIDs(1))
	for i, p := range r.everyone[:2] {
		p.membership, p.report.Last, p.report.Phase, p.report.Runs[0] = without, Position{1, 1}, Trusted, r.run
		if r.updateView(); r.wasRemoved() != (i == 1) {
			t.Errorf("on the word of %d voters of 3, it was removed: %v", i+1, r.wasRemoved())
		}
	}
}

func TestALongerLogOfAnotherLineageDoesNotSayWhoTheMembersAre(t *testing.T) {
	r := bareReplica()
	p := r.everyone[0]
	p.membership, p.report.Last = founding(firstIDs(5)), Position{1, 1}
	for _, p.lineage = range []uint64{2, 1} {
		if r.updateView(); (r.view == p.membership) != (p.lineage == r.lineage) {
			t.Errorf("beside a log of lineage %d, the voters are %v", p.lineage, r.view.voters().ids())
		}
	}
}

func TestOnlyALaterMembershipOfThisClusterShowsAMove(t *testing.T) {
	moved := founding(firstIDs(3))
	moved.Index, moved.Addresses[1] = 9, "new:1"
	m := Message{From: 2, lineage: 1, membership: &moved}
	if !m.ShowsMove(Status{Lineage: 1, ViewIndex: 8}, "new:1") {
		t.Error("a replica from an old image refuses today's member")
	}
	if m.ShowsMove(Status{Lineage: 1, ViewIndex: 12}, "new:1") || m.ShowsMove(Status{Lineage: 3}, "new:1") || m.ShowsMove(Status{Lineage: 1}, "old:1") {
		t.Error("a removed or foreign machine is let in")
	}
}

func TestAnOlderProgramsMarkIsOldOnceTheFormatHasSwitched(t *testing.T) {
	for format, want := range map[uint8]Soundness{4: Lost, 5: Whole} {
		var disk Stored
		disk.Label = Label{Soundness: Whole, Stamps: Stamps{Latest: 20, Previous: 10}, Format: format}
		if got := disk.soundness(1<<60 + 1); got != want || disk.soundness(30) != Lost {
			t.Errorf("a disk of format %d is %v", format, got)
		}
	}
}
