package slurm

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// standIns puts shell scripts in the place of Slurm's programs. Those that it is not given print nothing.
func standIns(t testing.TB, scripts map[string]string) {
	t.Helper()
	dir := t.TempDir()
	for _, program := range []string{"sacct", "sacctmgr", "scontrol", "sdiag", "sinfo", "squeue"} {
		if err := os.WriteFile(filepath.Join(dir, program), []byte("#!/bin/sh\n"+scripts[program]+"\n"), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	t.Setenv("PATH", dir+":"+os.Getenv("PATH"))
}

// standInQueue has squeue list some jobs. Each is given as the letters of squeue's format that differ from a plain running job, as in "A=7 T=PENDING".
func standInQueue(t testing.TB, jobs ...string) {
	t.Helper()
	var script strings.Builder
	script.WriteString("s=${SQUEUE_FORMAT##*%V}\n")
	for _, j := range jobs {
		values := map[string]string{"K": "N/A", "T": "RUNNING", "Q": "9", "N": "n1"}
		for pair := range strings.SplitSeq(j, " ") {
			letter, value, _ := strings.Cut(pair, "=")
			values[letter] = value
		}
		for _, field := range squeueFields {
			fmt.Fprintf(&script, "printf %%s '%s'\"$s\"\n", values[field[1:]])
		}
		script.WriteString("echo\n")
	}
	standIns(t, map[string]string{"squeue": script.String()})
}
