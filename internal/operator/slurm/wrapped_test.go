package slurm

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// The wrapper's child keeps the output open until the test ends, so a run that waits for it never returns.
func TestAWrappersChildDoesNotOutlastTheDeadline(t *testing.T) {
	pipe := filepath.Join(t.TempDir(), "pipe")
	if err := unix.Mkfifo(pipe, 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		if child, err := os.OpenFile(pipe, os.O_WRONLY, 0); err == nil { // it opens once the child runs
			t.Cleanup(func() { child.Close() })
		}
		cancel()
	}()
	if err := (command{args: []string{"sh", "-c", `cat "$0"; true`, pipe}}).read(ctx, func(string) error { return nil }); err == nil {
		t.Error("a listing that was cut off is taken for whole")
	}
}
