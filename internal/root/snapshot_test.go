package root

import (
	"bytes"
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/root/state"
)

func TestLeasesAreRenewedWhileASnapshotIsTakenAndEntriesWait(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.renews()
	d.commit()
	want := d.state.Snapshot()
	d.Submit(longEntry, func(state.Result, error) {})
	release := d.holdWork()
	taken := d.Snapshot()
	d.commit()
	if d.step(); !d.renews() || d.Snapshot() != nil {
		t.Error("no lease was renewed, or a snapshot was taken of a state that is behind its log")
	}
	if release(); !bytes.Equal(taken(), want) || d.state.Node(longEntry.Nodes).Floor != longEntry.Watts {
		t.Error("the entry is in the snapshot, or is not in the state")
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
