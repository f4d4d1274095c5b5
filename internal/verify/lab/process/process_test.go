package process

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
)

func start(t *testing.T, died func(error), args ...string) *Process {
	p := New(Spec{Name: "child", Args: args, Log: filepath.Join(t.TempDir(), "log")}, died)
	t.Cleanup(p.Kill)
	if err := p.Revive(); err != nil {
		t.Fatal(err)
	}
	return p
}

func state(t *testing.T, p *Process) string {
	if p.run == nil {
		return "dead"
	}
	proc, err := procfs.NewProc(p.run.cmd.Process.Pid)
	if err != nil {
		t.Fatal(err)
	}
	if stat, _ := proc.Stat(); stat.State == "T" {
		return "stopped"
	}
	return "running"
}

func TestOverlappingKillsAndPauses(t *testing.T) {
	p := start(t, func(err error) { t.Error(err) }, "sleep", "60")
	pause, kill := func() error { p.Pause(); return nil }, func() error { p.Kill(); return nil }
	for i, step := range []struct {
		do   func() error
		want string
	}{
		{pause, "stopped"}, {pause, "stopped"}, {p.Resume, "stopped"}, {p.Resume, "running"},
		{pause, "stopped"}, {kill, "dead"}, {kill, "dead"}, {p.Revive, "dead"}, {p.Revive, "dead"}, {p.Resume, "running"},
		{kill, "dead"}, {pause, "dead"}, {p.Resume, "dead"}, {p.Revive, "running"},
	} {
		if err := step.do(); err != nil || state(t, p) != step.want {
			t.Fatalf("step %d: %s, want %s (%v)", i, state(t, p), step.want, err)
		}
	}
	if u := p.Usage(); u.CPU <= 0 || u.PeakRSS == 0 {
		t.Errorf("three runs cost %+v", u)
	}
}

func TestUnaskedEndIsReportedWithTheLog(t *testing.T) {
	died := make(chan error, 1)
	start(t, func(err error) { died <- err }, "sh", "-c", "echo last words >&2; exit 3")
	if err := <-died; !strings.Contains(err.Error(), "last words") || !strings.Contains(err.Error(), "status 3") {
		t.Error(err)
	}
}
