package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/alecthomas/kong"

	"wattlease/internal/verify/audit"
)

func TestExitStatus(t *testing.T) {
	missing := (&scoreCommand{Scenarios: []string{filepath.Join(t.TempDir(), "missing.yaml")}}).Run()
	broken := verdict([]error{errors.New("unreadable"), nil, &audit.BrokenError{Keys: []string{"cap"}}})
	for want, err := range map[int]error{1: broken, 2: missing} {
		var status kong.ExitCoder
		if !errors.As(err, &status) || status.ExitCode() != want {
			t.Errorf("%v does not exit %d", err, want)
		}
	}
}

func TestCompareRanksSynchronousJobsByWork(t *testing.T) {
	path := filepath.Join(t.TempDir(), "half-ideal-1.yaml")
	const text = "duration: 10s\nmachine: {nodes: 64, cap: 128kW}\njobs: [{id: a, nodes: 'n[0001-0032]', power: 2800, sync: 1s}]"
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	got, err := (&compareCommand{Cache: t.TempDir()}).try(path)
	if err != nil {
		t.Fatal(err)
	}
	// An equal split feeds the job half of its demand above idle. The others use the idle nodes' watts.
	if got.key != "work_lost_pct" || got.mix != "half" || got.rivals.Equal < 49 || got.rivals.Best > 10 || got.loss > 10 {
		t.Errorf("got %+v", got)
	}
}
