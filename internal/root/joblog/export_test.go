package joblog

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"wattlease/internal/root/billing"
)

func TestAnExportBringsBackJobsAndOldTotalsAndIsCheckedToItsEnd(t *testing.T) {
	old, a := newKeeper(t)
	const days, perDay = JobDays + 5, 400
	for day := Day(1); day <= days; day++ {
		var records []billing.Record
		for i := range perDay {
			records = append(records, ended(fmt.Sprint(day, "-", i), day, "ana", 1))
		}
		must(a.save(news{records: records}, 0))
	}
	var batches [][]byte
	var cursor Cursor
	for more := true; more; {
		var data func() []byte
		var err error
		if data, more, err = old.Export(&cursor); err != nil {
			t.Fatal(err)
		}
		batches = append(batches, data())
	}
	whole := slices.Concat(batches...)
	if runs := must(CountExported(bytes.NewReader(whole))); runs != JobDays*perDay || len(batches) < 2 {
		t.Fatalf("%d batches have %d runs", len(batches), runs)
	}
	if _, err := CountExported(bytes.NewReader(batches[0])); err == nil {
		t.Error("the first batch passes for a whole export")
	}

	restored, _ := newKeeper(t)
	for range 2 { // a restore may be done again
		must(0, restored.Import(bytes.NewReader(whole)))
		if got, want := must(restored.Usage(ByUser, 0, days)), must(old.Usage(ByUser, 0, days)); !reflect.DeepEqual(got, want) {
			t.Errorf("the usage is %+v, and was %+v", got, want)
		}
	}
	if runs := must(restored.Runs(fmt.Sprint(days, "-7"))); len(runs) != 1 {
		t.Errorf("a job has the runs %+v", runs)
	}
}

func TestARootThatIsKilledJustAfterARestoreKnowsHowFarItsBackupReached(t *testing.T) {
	old, a := newKeeper(t)
	must(a.save(news{position: position{Last: firstNumber + 5}}, 0))
	batch, _, err := old.Export(new(Cursor))
	restored, _ := newKeeper(t)
	must(0, restored.Import(bytes.NewReader(must(batch, err)())))
	if h := must(restored.head()); h.Last != firstNumber+5 || h.Seen == 0 {
		t.Errorf("its file has got to %+v", h.position)
	}
}
