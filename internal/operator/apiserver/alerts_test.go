package apiserver_test

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"wattlease/internal/testutil/installed"
)

// paging are the warnings that must wake somebody. Any other must make a ticket, unless it is in byMetric.
var paging = []string{
	"cap_overdue", "floors_over_limit", "limit_overdue", "cannot_save", "leases_stopped", "no_managers", "enclaves_unserved",
	"cap_unnamed", "hold_off", "circuits_in_doubt", "limits_in_doubt", "tokens_in_doubt",
}

// byMetric has the warnings that need no rule, each with the metric whose rule covers it.
var byMetric = map[string]string{
	"floors_over_cap": "wattlease_cap_enforced_watts", "nodes_silent": "wattlease_nodes_answering", "root_disk_stalled": "wattlease_root_disk_stalled",
	"root_missing": "wattlease_root_trusted", "root_recovering": "wattlease_root_trusted",
	"root_foreign": "wattlease_root_trusted", "root_other_version": "wattlease_root_trusted",
}

// documentedWarnings returns the codes in the first column of the manual's table.
func documentedWarnings() (codes []string) {
	_, section, _ := strings.Cut(string(must(os.ReadFile("../../../docs/monitoring.md"))), "\n## Warnings")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, cell := range regexp.MustCompile(`(?m)^\|[^|]*`).FindAllString(section, -1) {
		for _, match := range regexp.MustCompile("`(\\w+)`").FindAllStringSubmatch(cell, -1) {
			codes = append(codes, match[1])
		}
	}
	return codes
}

func TestTheManualListsEveryWarning(t *testing.T) {
	listed, given := documentedWarnings(), regexp.MustCompile(`w\.(?:add\(|about\([^"\n]*)"(\w+)"`)
	for _, path := range must(filepath.Glob("../overview/*.go")) {
		for _, match := range given.FindAllStringSubmatch(string(must(os.ReadFile(path))), -1) {
			if !slices.Contains(listed, match[1]) {
				t.Errorf("%s gives the warning %s, which the manual lacks", path, match[1])
			}
		}
	}
}

func TestEveryWarningRaisesOneAlert(t *testing.T) {
	promtool, path := installed.Program(t, "promtool"), must(filepath.Abs(rules+"alerts.yml"))
	codes := documentedWarnings()
	for _, code := range paging {
		if !slices.Contains(codes, code) {
			t.Errorf("there is no warning %s", code)
		}
	}
	var cases strings.Builder
	fmt.Fprintf(&cases, "rule_files: [%q]\ntests:\n", path)
	for _, code := range codes {
		if metric, covered := byMetric[code]; covered {
			if !strings.Contains(string(must(os.ReadFile(path))), metric) {
				t.Errorf("no rule uses %s, so none covers %s", metric, code)
			}
			continue
		}
		severity := "ticket"
		if slices.Contains(paging, code) {
			severity = "page"
		}
		fmt.Fprintf(&cases, `
- interval: 1m
  input_series: [{series: wattlease_root_leading, values: 1x70}, {series: 'wattlease_warnings{code="%[1]s"}', values: 1x70}]
  promql_expr_test:
  - {expr: 'count by (code, severity) (ALERTS{alertstate="firing"})', eval_time: 65m, exp_samples: [{labels: '{code="%[1]s",severity="%[2]s"}', value: 1}]}
`, code, severity)
	}
	file := filepath.Join(t.TempDir(), "cases.yml")
	err := os.WriteFile(file, []byte(cases.String()), 0o600)
	out, failure := exec.CommandContext(t.Context(), promtool, "test", "rules", file).CombinedOutput()
	if err := cmp.Or(err, failure); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}
