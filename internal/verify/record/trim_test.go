package record

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTrimKeepsWholeLinesOnly(t *testing.T) {
	long := strings.Repeat("x", 5000)
	for _, c := range []struct{ whole, torn string }{
		{"", ""}, {"", "half"}, {"", long}, {"a\n", ""}, {"a\n" + long + "\n", long}, {"a\nb\n", long[:1024]},
	} {
		path := filepath.Join(t.TempDir(), RequestsFile)
		if err := os.WriteFile(path, []byte(c.whole+c.torn), 0o600); err != nil {
			t.Fatal(err)
		}
		err := Trim(filepath.Dir(path))
		if left, _ := os.ReadFile(path); err != nil || string(left) != c.whole {
			t.Errorf("%d whole and %d torn bytes left %d (%v)", len(c.whole), len(c.torn), len(left), err)
		}
	}
}
