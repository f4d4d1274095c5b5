package main

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"wattlease/internal/base/clock"
	"wattlease/internal/node/device"
	"wattlease/internal/node/guard/link"
	"wattlease/internal/testutil/fakesys"
	"wattlease/internal/testutil/poll"
)

func TestAGuardInShadowOpensNoLimitOrWatchdogForWriting(t *testing.T) {
	tree := packageAndGPU(t)
	tree.Put("class/watchdog/watchdog0", fakesys.Files{"identity": "i6300ESB timer", "nowayout": 0})
	tree.Put("../dev", fakesys.Files{"watchdog": ""})
	machine := tree
	machine.Root = filepath.Dir(tree.Root)
	written := machine.Watch()

	dir, err := os.MkdirTemp("", "guard") //nolint:usetesting // the path of t.TempDir can be too long for a socket
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(dir)
	var line commands
	args := []string{"shadow", "--sysfs", tree.Root, "--socket", filepath.Join(dir, "guard.sock"), "--rest", "200W"}
	if _, err := kong.Must(&line, kong.Vars{"version": ""}).Parse(args); err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	ended := make(chan error, 1)
	go func() { ended <- line.Shadow.Run(ctx) }()

	var agent *link.Driver
	if !poll.Until(func() bool { agent, err = link.Dial(ctx, line.Shadow.Socket); return err == nil }) {
		t.Fatal(err)
	}
	grant := device.Setting{Cap: 900, Floor: 600, Until: clock.Uptime{}.Now().Add(time.Second), Enclave: "e001"}
	if err := agent.Write(ctx, 1, grant); err != nil || !agent.Describe().Shadow {
		t.Errorf("a grant to %+v gave %v", agent.Describe(), err)
	}
	stop()
	if err := <-ended; err != nil || written() {
		t.Errorf("it opened a file for writing, or failed: %v", err)
	}
}
