package process

import (
	"cmp"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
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

func TestOnlyAChildThatAsksIsKeptToFewCores(t *testing.T) {
	for _, cores := range slices.Repeat([]int{1, 0}, runtime.NumCPU()) { // every spawning thread gets its turn
		p := New(Spec{Args: []string{"sleep", "60"}, Cores: cores, Log: filepath.Join(t.TempDir(), "log")}, func(err error) { t.Error(err) })
		if err := p.Revive(); err != nil {
			t.Fatal(err)
		}
		var set unix.CPUSet
		err := unix.SchedGetaffinity(p.run.cmd.Process.Pid, &set)
		if p.Kill(); err != nil || set.Count() != cmp.Or(cores, runtime.NumCPU()) {
			t.Fatalf("with Cores at %d it had %d: %v", cores, set.Count(), err)
		}
	}
}
