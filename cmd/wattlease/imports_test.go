package main

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// The packages that decide where watts go.
var controller = []string{"agent", "manager", "root", "allocate", "ledger", "lease", "state", "regroup", "wire", "consensus"}

// The packages that serve a real cluster.
var service = []string{"agentd", "managerd", "rootd", "apiserver", "cli", "slurm"}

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
	{service, []string{"lab/fault"}, "only the lab may make faults"},
	{[]string{"wattlease/cmd/wattlease"}, []string{"baseline", "sim", "testing"}, "models, the simulator and tests' helpers are no part of a release"},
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

func TestForbiddenImports(t *testing.T) {
	all := dependencies()
	for _, rule := range importRules {
		for _, name := range rule.packages {
			if _, exists := all[name]; !exists {
				t.Errorf("there is no package %s", name)
			}
			for _, forbidden := range rule.forbidden {
				if slices.Contains(all[name], forbidden) {
					t.Errorf("%s imports %s: %s", name, forbidden, rule.reason)
				}
			}
		}
	}
}

// documentedRows returns each package's row in the table of docs/architecture.md.
func documentedRows() map[string]int {
	_, section, _ := strings.Cut(string(must(os.ReadFile("../../docs/architecture.md"))), "\n## Packages\n")
	section, _, _ = strings.Cut(section, "\n## ")
	rows := map[string]int{}
	for row, cell := range regexp.MustCompile("(?m)^\\| `[^|]*").FindAllString(section, -1) {
		for _, name := range regexp.MustCompile(`\w+`).FindAllString(cell, -1) {
			rows[name] = row
		}
	}
	return rows
}

func TestImportsFollowTheArchitecture(t *testing.T) {
	all, rows := dependencies(), documentedRows()
	for name := range rows {
		if _, exists := all[name]; !exists {
			t.Errorf("the table lists %s, which does not exist", name)
		}
	}
	row := func(name string) (int, bool) {
		top, _, _ := strings.Cut(name, "/")
		row, listed := rows[top]
		return row, listed
	}
	for name, imports := range all {
		own, listed := row(name)
		if !listed && !strings.HasPrefix(name, "wattlease/") {
			t.Errorf("the table lacks %s", name)
		}
		for _, imported := range imports {
			if other, _ := row(imported); all[imported] != nil && other < own {
				t.Errorf("%s imports %s, which is above it", name, imported)
			}
		}
	}
}
