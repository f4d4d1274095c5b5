// Package installed finds the outside programs that some tests drive.
package installed

import (
	"os"
	"os/exec"
	"testing"
)

// Program returns the path of the named program. Without it the test is skipped,
// so that Go alone is enough to work on the project; in CI it fails instead, so
// that a skip cannot hide a regression.
func Program(tb testing.TB, name string) string {
	tb.Helper()
	path, err := exec.LookPath(name)
	if err == nil {
		return path
	}
	if os.Getenv("CI") != "" {
		tb.Fatalf("%s is not on PATH: add its package to .ci/run", name)
	}
	tb.Skipf("%s is not on PATH: .ci/run names its Debian package", name)
	return ""
}
