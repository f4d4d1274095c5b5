package main

import (
	"errors"
	"regexp"
	"strings"
	"testing"
	"time"

	"wattlease/internal/verify/lab"
)

var printedCluster = regexp.MustCompile(`Live page: +http://127\.0\.0\.1:\S+\n.*WATTLEASE_CLUSTER=(\S+) `)

func TestDemo(t *testing.T) {
	t.Setenv("GOMAXPROCS", "2")
	demo := start(t, "demo", "--for", "3s")
	dir := demo.await(printedCluster.String())[1]
	output := demo.finish(0)
	for _, want := range []string{"job climate ends", "set the cap to 600kW: saved", "kill manager:", "kill root:", "misplaced"} {
		if !strings.Contains(output, want) {
			t.Errorf("no %q in:\n%s", want, output)
		}
	}
	if listing(dir) != "absent" {
		t.Errorf("the demo left %s", dir)
	}
}

// visitor reads a demo's output, and runs its commands as soon as the cluster is named. The demo's
// day waits for that, so neither its events nor its end can overtake a command, however slow the host is.
type visitor struct {
	t        *testing.T
	commands []string // that are still to be run
}

func (v *visitor) Write(text []byte) (int, error) {
	if match := printedCluster.FindSubmatch(text); match != nil {
		for _, command := range v.commands {
			start(v.t, append(strings.Fields(command), "--cluster", string(match[1]))...).finish(0)
		}
		v.commands = nil
	}
	return v.t.Output().Write(text)
}

// visitDemo plays the smallest demo with a visitor, and returns its verdict.
func visitDemo(t *testing.T, length time.Duration, commands ...string) error {
	for _, variable := range programEnv { // for the lab's children
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	t.Setenv("GOMAXPROCS", "2")
	v := &visitor{t, commands}
	verdict := (&demoCommand{For: length}).play(t.Context(), 2, v)
	if v.commands != nil {
		t.Fatalf("the demo named no cluster: %v", verdict)
	}
	return verdict
}

func TestACapSetByHandIsEnforcedAndPassesTheDemosAudit(t *testing.T) {
	if err := visitDemo(t, 3*time.Second, "cap set 790kW"); err != nil {
		t.Error(err)
	}
}

// A longer day would have jobs on the removed nodes alone.
func TestRemovingNodesThatStillRunKeepsTheCap(t *testing.T) {
	if err := visitDemo(t, 3*time.Second, "node remove n[0257-0320]"); err != nil {
		t.Error(err)
	}
}

// The record then has a floor for nodes that its scenario lacks.
func TestAddingNodesByHandLeavesTheDemoUnjudged(t *testing.T) {
	err := visitDemo(t, time.Second, "node add extra[001-064] --no-wait", "floor set extra[001-064] 1.3kW --no-wait")
	if _, hasOwnCode := errors.AsType[exitError](err); !errors.Is(err, lab.ErrChangedByHand) || hasOwnCode {
		t.Errorf("the verdict is %v", err)
	}
}
