package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// The packages that decide where watts go.
var controller = []string{"agent", "manager", "root", "allocate", "ledger", "lease", "state", "regroup", "wire", "consensus"}

// Each rule forbids imports, direct or not. Names are relative to internal/.
var importRules = []struct {
	packages, forbidden []string
	reason              string
}{
	{[]string{"audit"}, controller, "a judge that shared the protocol's code would share its mistakes"},
	{controller, []string{"scenario", "hardware"}, "they know demand and the future; a controller sees only draw and the throttled flag"},
	{controller, []string{"audit", "record"}, "a controller must not know how it is scored"},
	{[]string{"baseline"}, controller, "a model that borrowed from wattlease would not be something to compare it with"},
	{[]string{"allocate"}, []string{"ledger"}, "a bad policy may waste watts, but must have no way to over-grant them"},
	{[]string{"../cmd/wattlease"}, []string{"baseline"}, "the models are no part of a release"},
}

func TestImports(t *testing.T) {
	for _, rule := range importRules {
		for _, name := range rule.packages {
			out, err := exec.Command("go", "list", "-deps", "../../internal/"+name).Output()
			if err != nil {
				t.Fatalf("listing the imports of %s: %v", name, err)
			}
			for _, forbidden := range rule.forbidden {
				if slices.Contains(strings.Fields(string(out)), "wattlease/internal/"+forbidden) {
					t.Errorf("%s imports %s: %s", name, forbidden, rule.reason)
				}
			}
		}
	}
}
