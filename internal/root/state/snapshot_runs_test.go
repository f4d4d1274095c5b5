package state

import (
	"bytes"
	"fmt"
	"testing"
)

func TestASnapshotCompressesTheRunsOfAFloodedBook(t *testing.T) {
	a := newAsked(t)
	for round := range int64(3) {
		list := Request{Kind: ReconcileJobs, At: datesBegin + 1000*round}
		for i := range 6000 * min(2-round, 1) {
			list.Jobs = append(list.Jobs, ListedJob{Name: fmt.Sprint(round, "-", i), Nodes: fmt.Sprintf("n%03d", 1+i%100)})
		}
		a.ask(list, "")
	}
	plain, snapshot := encode(a.Book().Image()), a.Snapshot()
	if !a.Book().IsFlooded() || len(snapshot) > len(plain)/3 {
		t.Errorf("the snapshot has %d bytes, and its book alone has %d", len(snapshot), len(plain))
	}
	if restored := must(Restore(snapshot)); !bytes.Equal(encode(restored.Book().Image()), plain) || !bytes.Equal(restored.Snapshot(), snapshot) {
		t.Error("the book has changed")
	}
	if _, err := unpackRuns([][]byte{[]byte("damaged")}); err == nil {
		t.Error("damaged runs were read")
	}
}
