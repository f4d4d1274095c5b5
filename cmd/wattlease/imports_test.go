package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// layers are the folders of internal/, lowest first. A package may import its own
// layer and those below it.
var layers = [][]string{
	{"base"}, {"protocol"}, {"policy", "config"}, {"node", "manager", "root"}, {"operator"}, {"verify", "testutil"},
}

// The folders and packages that decide where watts go.
var controller = []string{"protocol/", "policy/", "node/agent", "manager", "root", "root/offers", "root/presence", "root/state", "root/consensus"}

// Each rule forbids imports, direct or not, that the layers would allow. Names are
// relative to internal/, and one that ends in a slash stands for a whole folder.
var importRules = []struct {
	packages, forbidden []string
	reason              string
}{
	{[]string{"verify/audit"}, controller, "a judge that shared the protocol's code would share its mistakes"},
	{controller, []string{"node/hardware"}, "it knows demand; a controller sees only readings"},
	{[]string{"node/agentd", "node/device"}, []string{"node/hardware"}, "an agent must run on any driver"},
	{[]string{"wattlease/cmd/wattlease", "verify/", "node/agentd"}, []string{"node/parts/", "github.com/NVIDIA/"}, "only wattlease-guard touches hardware, and only it is built with cgo"},
	{[]string{"wattlease/cmd/wattlease", "wattlease/cmd/wattlease-guard"}, []string{"k8s.io/"}, "only wattlease-kube needs client-go, which is large"},
	{[]string{"verify/baseline"}, controller, "a model that borrowed from wattlease would not be something to compare it with"},
	{[]string{"manager/grants", "root/offers"}, []string{"policy/", "root/presence"}, "the cap must hold whatever the policy does"},
	{[]string{"policy/"}, []string{"protocol/ledger"}, "a bad policy may waste watts, but must have no way to over-grant them"},
	{[]string{"wattlease/cmd/wattlease"}, []string{"verify/baseline", "verify/sim", "testutil/"}, "models, the simulator and tests' helpers are no part of a release"},
}

// dependencies returns all that each of the module's packages imports, directly or not.
func dependencies() map[string][]string {
	listing := must(exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Deps " "}}`, "wattlease/...").Output())
	all := map[string][]string{}
	for line := range strings.Lines(strings.ReplaceAll(string(listing), "wattlease/internal/", "")) {
		names := strings.Fields(line)
		all[names[0]] = names[1:]
	}
	return all
}

func among(patterns []string, name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		return name == pattern || strings.HasSuffix(pattern, "/") && strings.HasPrefix(name, pattern)
	})
}

func TestForbiddenImports(t *testing.T) {
	all := dependencies()
	for _, rule := range importRules {
		checked := 0
		for name, imports := range all {
			if !among(rule.packages, name) {
				continue
			}
			checked++
			for _, imported := range imports {
				if among(rule.forbidden, imported) {
					t.Errorf("%s imports %s: %s", name, imported, rule.reason)
				}
			}
		}
		if checked < len(rule.packages) {
			t.Errorf("some of %v do not exist", rule.packages)
		}
	}
}

// gofish keeps a client for tests among its own code. Nothing else in a release may import that package.
func TestOnlyGofishBringsTestingIntoARelease(t *testing.T) {
	listing := must(exec.Command("go", "list", "-deps", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "wattlease/cmd/wattlease").Output())
	for line := range strings.Lines(string(listing)) {
		if names := strings.Fields(line); slices.Contains(names[1:], "testing") && names[0] != "github.com/stmcginnis/gofish/schemas" {
			t.Errorf("%s imports testing", names[0])
		}
	}
}

// Whoever else could change a ledger would be part of the argument that the cap holds.
func TestOnlyTheLeaseKernelsAndTheStateImportTheLedger(t *testing.T) {
	listing := must(exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "wattlease/...").Output())
	var importers []string
	for line := range strings.Lines(strings.ReplaceAll(string(listing), "wattlease/internal/", "")) {
		if names := strings.Fields(line); slices.Contains(names[1:], "protocol/ledger") {
			importers = append(importers, names[0])
		}
	}
	if !slices.Equal(importers, []string{"manager/grants", "root/offers", "root/state"}) {
		t.Errorf("the ledger is imported by %v", importers)
	}
}

func layerOf(name string) int {
	folder, _, _ := strings.Cut(name, "/")
	return slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, folder) })
}

func TestImportsFollowTheFolders(t *testing.T) {
	all := dependencies()
	for name, imports := range all {
		if strings.HasPrefix(name, "wattlease/") {
			continue
		}
		if layerOf(name) < 0 {
			t.Errorf("%s is in no layer", name)
		}
		for _, imported := range imports {
			if all[imported] != nil && layerOf(imported) > layerOf(name) {
				t.Errorf("%s imports %s, which is above it", name, imported)
			}
		}
	}
}

func TestEveryTestThatDrawsCasesHasAFixedSeed(t *testing.T) {
	listing := must(exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .TestImports " "}} {{join .XTestImports " "}}`, "wattlease/...").Output())
	for line := range strings.Lines(string(listing)) {
		names := strings.Fields(line)
		if slices.Contains(names, "pgregory.net/rapid") && !slices.Contains(names[1:], "wattlease/internal/testutil/fixedseed") {
			t.Errorf("the tests of %s use rapid, and must import testutil/fixedseed", names[0])
		}
	}
}
