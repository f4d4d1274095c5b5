package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"wattlease/internal/testutil/clustertest"
	"wattlease/internal/testutil/poll"
	"wattlease/internal/testutil/punctual"
)

// TestOperating runs each script against a cluster of its own. Besides the usual
// commands, a script has:
//
//	wattlease ARG...     run the program, which must succeed; see succeed
//	exits CODE ARG...    the same, but it must exit with CODE
//	await REGEXP ARG...  run it until its output matches
//	soon OUTPUT REGEXP   like stdout or stderr, but the command is given again, as a stall may have spoilt its answer
//	start-nodes          start the manager and the nodes
//	stop-root N, start-root N
func TestOperating(t *testing.T) {
	t.Parallel()
	for _, script := range must(filepath.Glob("testdata/operate/*.txtar")) {
		t.Run(filepath.Base(script), func(t *testing.T) {
			t.Parallel()
			var c *clustertest.Cluster
			nodesRun := false
			var again func() // gives the last command
			root := func(do func(*clustertest.Cluster, int)) func(*testscript.TestScript, bool, []string) {
				return func(_ *testscript.TestScript, _ bool, args []string) { do(c, must(strconv.Atoi(args[0]))) }
			}
			testscript.Run(t, testscript.Params{
				Files: []string{script},
				Setup: func(env *testscript.Env) error {
					c = clustertest.Start(env.T().(testing.TB)) // no sooner, or all would run while their scripts wait for a turn
					env.Vars = append(env.Vars, programEnv...)
					env.Vars = append(env.Vars, "WATTLEASE_CLUSTER="+c.Config.Dir, "PROGRAM="+must(os.Executable()), "DATA1="+c.Roots[1].DataDir, "DATA3="+c.Roots[3].DataDir, "NASTY=<b>\x1b[2J\u009b\nforged\u202e")
					return nil
				},
				Cmds: map[string]func(*testscript.TestScript, bool, []string){
					"wattlease": func(ts *testscript.TestScript, _ bool, args []string) {
						again = func() { succeed(ts, nodesRun, args) }
						again()
					},
					"soon": func(ts *testscript.TestScript, _ bool, args []string) { soon(ts, args[0], args[1], again) },
					"exits": func(ts *testscript.TestScript, _ bool, args []string) {
						again = func() { exits(ts, must(strconv.Atoi(args[0])), args[1:]) }
						again()
					},
					"await":       func(ts *testscript.TestScript, _ bool, args []string) { awaitOutput(ts, args[0], args[1:]) },
					"start-nodes": func(*testscript.TestScript, bool, []string) { c.StartNodes(); nodesRun = true },
					"stop-root":   root((*clustertest.Cluster).StopRoot),
					"start-root":  root((*clustertest.Cluster).StartRoot),
				},
			})
		})
	}
}

// succeed lets the script judge the first answer for which the running manager was heard.
func succeed(ts *testscript.TestScript, nodesRun bool, args []string) {
	poll.Until(func() bool {
		exits(ts, 0, args)
		return !nodesRun || !wentUnanswered(args, ts.ReadFile("stdout")+ts.ReadFile("stderr"))
	})
}

func exits(ts *testscript.TestScript, want int, args []string) {
	var got int
	poll.Until(func() bool {
		got = exitCodeOf(ts, args)
		return !refusalInDoubt(want, got)
	})
	if got != want {
		ts.Fatalf("exit code %d, want %d", got, want)
	}
}

func exitCodeOf(ts *testscript.TestScript, args []string) int {
	err := ts.Exec(must(os.Executable()), args...)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return exit.ExitCode()
	}
	ts.Check(err)
	return 0
}

func soon(ts *testscript.TestScript, output, pattern string, again func()) {
	matches := func() bool { return regexp.MustCompile("(?m)" + pattern).MatchString(ts.ReadFile(output)) }
	if !matches() && (punctual.Host() || !poll.Until(func() bool { again(); return matches() })) {
		ts.Fatalf("no match for %s", pattern)
	}
}

func awaitOutput(ts *testscript.TestScript, pattern string, args []string) {
	matches := func() bool {
		exits(ts, 0, args)
		return regexp.MustCompile(pattern).MatchString(ts.ReadFile("stdout"))
	}
	if !poll.Until(matches) {
		ts.Fatalf("gave up waiting for %s", pattern)
	}
}
