package version

import (
	"runtime/debug"
	"testing"
)

func TestABuildFromACloneNamesItsCommit(t *testing.T) {
	commit := debug.BuildSetting{Key: "vcs.revision", Value: "1a2b3c4d5e6f"}
	for want, settings := range map[string][]debug.BuildSetting{
		"development":               nil,
		"development+1a2b3c4":       {commit, {Key: "vcs.modified", Value: "false"}},
		"development+1a2b3c4-dirty": {commit, {Key: "vcs.modified", Value: "true"}},
	} {
		if got := ofClone(settings); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
