package root

import (
	"bytes"
	"testing"

	"wattlease/internal/root/state"
	"wattlease/internal/testutil/allocated"
)

func TestTakingASnapshotCopiesNoNode(t *testing.T) {
	d := newRosterDesk()
	if copied := allocated.By(func() { d.Snapshot() }); copied > rosterDeskNodes {
		t.Fatalf("allocated %d bytes for %d nodes", copied, rosterDeskNodes)
	}
}

func TestASnapshotIsOfTheStateWhenItWasTaken(t *testing.T) {
	d := newRosterDesk()
	var taken []func() []byte
	var want [][]byte
	for _, job := range []string{"a", "b", "restored", "c"} {
		if job == "restored" {
			if err := d.Restore(want[0]); err != nil {
				t.Fatal(err)
			}
		}
		d.Submit(state.Request{Kind: state.StartJob, Name: job, Nodes: "n[1-750]"}, func(state.Result, error) {})
		d.commit()
		taken, want = append(taken, d.Snapshot()), append(want, d.state.Snapshot())
	}
	for _, i := range []int{1, 0, 3, 2} { // a backup may overtake the replica's own
		if !bytes.Equal(taken[i](), want[i]) {
			t.Errorf("snapshot %d differs from the state", i)
		}
	}
}
