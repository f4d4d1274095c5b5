package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestDeviceCheckIsTheGuardsCheck(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("PATH", dir)
	if out := start(t, "device", "check").finish(exitBadInput); !strings.Contains(out, "wattlease-guard is neither") {
		t.Errorf("with no guard it printed %q", out)
	}
	if err := os.WriteFile(filepath.Join(dir, "wattlease-guard"), []byte("#!/bin/sh\nprintf '%s|' \"$@\"\nexit 7\n"), 0o755); err != nil {
		t.Fatal(err)
	}
	if out := start(t, "device", "check", "--json", "--rest", "1 kW").finish(7); out != "check|--json|--rest|1 kW|" {
		t.Errorf("the guard was given %q", out)
	}
}
