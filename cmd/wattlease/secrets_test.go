package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"wattlease/internal/config/cluster"
)

func TestNoErrorQuotesATokenThatWasGivenInTheWrongPlace(t *testing.T) {
	t.Parallel()
	token, _ := cluster.NewToken()
	file := filepath.Join(t.TempDir(), "ana.token")
	must(0, os.WriteFile(file, []byte(token+"\n"), 0o600))
	for _, args := range [][]string{
		{token}, {"status", "--token", token}, {"status", "--json", "--cluster", token}, {"cap", "set", token},
		{"manager", "--id", token}, {"site", "join", token}, {"circuit", "import", file}, {"lab", "run", file, "--out", file + ".out"},
	} {
		command := start(t, args...)
		if code := command.exitCode(); code == 0 || strings.Contains(command.String(), token[3:]) {
			t.Errorf("%s exits %d with: %s", args, code, command)
		}
	}
}
