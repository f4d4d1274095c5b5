package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"wattlease/internal/verify/report"
)

func TestRunLeavesAReportThatItsRecordGivesAgain(t *testing.T) {
	t.Parallel()
	lab, out := startLab(t, "2s", "{at: 1s, do: set_cap, cap: 300kW}")
	lab.finish(0)
	path := filepath.Join(out, report.File)
	first := must(os.ReadFile(path))
	if !bytes.Contains(first, []byte("set the cap to 300kW")) {
		t.Error("the report lacks the request")
	}
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	start(t, "lab", "report", out).finish(0)
	if !bytes.Equal(first, must(os.ReadFile(path))) {
		t.Error("the same record gave another report")
	}
	start(t, "lab", "report", t.TempDir()).finish(exitBadInput)
}
