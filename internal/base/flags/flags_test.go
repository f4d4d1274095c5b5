package flags

import (
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func TestOnlyListsAndSwitchesMayBeRepeated(t *testing.T) {
	t.Setenv("REASON", "from the environment")
	for line, refused := range map[string]string{
		"add --daily a -m b --roots c --roots d -n --dry-run": "",
		"add --daily a --daily b":                             "--daily",
		"add --daily=a --roots c --daily b":                   "--daily",
		"-m a add --reason b":                                 "--reason",
		"--daily a --daily b":                                 "--daily",
		"add -n --dry-run=false":                              "--dry-run",
	} {
		var grammar struct {
			Reason string `short:"m" env:"REASON"`
			Add    struct {
				Daily  string
				Roots  []string
				DryRun bool `short:"n"`
			} `cmd:"" default:"withargs"`
		}
		_, err := kong.Must(&grammar, Once()).Parse(strings.Fields(line))
		if (err == nil) != (refused == "") || err != nil && !strings.Contains(err.Error(), refused+" is given twice") {
			t.Errorf("%s: %v", line, err)
		}
	}
}
