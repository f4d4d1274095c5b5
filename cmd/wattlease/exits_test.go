package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"wattlease/internal/testutil/clustertest"
)

func TestASavedChangeWhoseOutputIsLostDoesNotExitAsIfNothingChanged(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t)
	full := must(os.OpenFile("/dev/full", os.O_WRONLY, 0))
	defer full.Close()
	for line, want := range map[string]int{
		"cap set 590kW --no-wait --json": 9,
		"node rotate-key n005":           9,
		"token create ana --role viewer": 9,
		"cap set 580kW --dry-run":        2,
		"cap set 1kW --json":             1,
	} {
		command := exec.CommandContext(t.Context(), must(os.Executable()), strings.Fields(line)...)
		command.Env, command.Stdout = append([]string{"WATTLEASE_CLUSTER=" + c.Config.Dir}, programEnv...), full
		if err := command.Run(); command.ProcessState.ExitCode() != want {
			t.Errorf("%s: %v, want exit code %d", line, err, want)
		}
	}
}
