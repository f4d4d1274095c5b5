package main

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

func TestPlanSaysWhatACapCostsAndWhatItAssumes(t *testing.T) {
	t.Parallel()
	log := filepath.Join(t.TempDir(), "jobs.swf")
	must(0, os.WriteFile(log, []byte("; MaxNodes: 10\n; MaxProcs: 10\n1 0 0 3600 10 -1 -1 10 -1 -1 1 -1 -1 -1 -1 1 -1 -1\n2 0 3600 3600 10 -1 -1 10 -1 -1 1 -1 -1 -1 -1 2 -1 -1\n"), 0o600))
	plan := func(code int, want string, flags ...string) {
		t.Helper()
		if out := start(t, append(words("plan", log, "--idle", "1kW", "--power", "3kW"), flags...)...).finish(code); !regexp.MustCompile(want).MatchString(out) {
			t.Errorf("%v printed nothing like %q:\n%s", flags, want, out)
		}
	}
	plan(0, `(?s)10 +20kW +50.0% .* \+100.0% .*HIGH PRIORITY.*This is a model`, "--cap", "20kW,30kW", "--priority", "2=high", "--page", log+".html")
	plan(0, `\n20,40000,all,2,(99\.9|100\.[01])\d*,0\.0000,`, "--cap", "40kW", "--nodes", "20", "--csv")
	plan(2, "take 10kW with no job", "--cap", "10kW")
	plan(2, "has no unit", "--cap", "20")
	plan(2, "--curve must be", "--curve", "2")
	plan(2, "ends in .html", "--page", log)
}
