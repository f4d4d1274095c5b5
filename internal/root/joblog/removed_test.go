package joblog

import (
	"os"
	"reflect"
	"testing"
)

func TestAFileRemovedWhileOpenIsWrittenAgain(t *testing.T) {
	k := keeperOf(t, sealedArchive(t))
	want := must(heldBy(k))
	must(0, os.Remove(k.file.path))
	if err := k.file.check(); err != nil {
		t.Fatal(err)
	}
	must(0, k.Close())
	if got := must(heldBy(keeperOf(t, must(os.ReadFile(k.file.path))))); !reflect.DeepEqual(got, want) {
		t.Errorf("the new file has %d records, want the same %d as before", len(got.records), len(want.records))
	}
}
