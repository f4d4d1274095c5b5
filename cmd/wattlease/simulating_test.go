package main

import (
	"path/filepath"
	"testing"

	"wattlease/internal/config/cluster"
)

func TestAnAgentSimulatesOnlyWhereNoGuardIsFoundOrExpected(t *testing.T) {
	present := t.TempDir()
	absent := filepath.Join(present, "none")
	for name, c := range map[string]struct {
		command        nodeAgentCommand
		packaged, want string
		refused        bool
	}{
		"by hand":              {packaged: absent},
		"beside a guard":       {packaged: present, want: present},
		"told, beside a guard": {command: nodeAgentCommand{Demand: 2500}, packaged: present, refused: true},
		"packaged":             {command: nodeAgentCommand{ExpectGuard: true}, packaged: absent, want: absent},
		"packaged, and told":   {command: nodeAgentCommand{ExpectGuard: true, Simulate: true}, packaged: absent},
	} {
		if got, err := c.command.guardSocket(new(cluster.Config), []string{"n1"}, c.packaged); got != c.want || (err != nil) != c.refused {
			t.Errorf("%s: the socket is %q, and the error %v", name, got, err)
		}
	}
}
