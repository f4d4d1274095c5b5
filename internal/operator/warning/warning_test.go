package warning

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"wattlease/internal/testutil/installed"
)

// byMetric has the warnings that need no rule, each with the metric whose rule covers it.
var byMetric = map[*Kind]string{
	FloorsOverCap: "wattlease_cap_enforced_watts", NodesSilent: "wattlease_nodes_answering", RootDiskStalled: "wattlease_root_disk_stalled",
	RootMissing: "wattlease_root_trusted", RootRecovering: "wattlease_root_trusted",
	RootForeign: "wattlease_root_trusted", RootOtherVersion: "wattlease_root_trusted",
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestEveryWarningHasItsOwnCodeAndAMeaning(t *testing.T) {
	seen := map[string]bool{}
	for _, w := range All() {
		if seen[w.Code] || w.Text == "" {
			t.Errorf("%s is declared twice, or has no meaning", w.Code)
		}
		seen[w.Code] = true
	}
}

func TestEveryWarningRaisesOneAlertUnlessItIsPartOfAnother(t *testing.T) {
	const test = `
rule_files: [%q]
tests:
- interval: 1m
  input_series: [%s]
  promql_expr_test: [{expr: 'count by (cluster, severity) (ALERTS{alertstate="firing"})', eval_time: 65m, exp_samples: [%s]}]`
	// Each case is a cluster of its own.
	const cluster = `{series: 'wattlease_root_leading{cluster=%[1]q}', values: 1x70}, {series: 'wattlease_warnings{cluster=%[1]q,code=%q,part_of=%q}', values: 1x70}, `
	promtool, rules := installed.Program(t, "promtool"), must(filepath.Abs("../../../packaging/prometheus/alerts.yml"))
	var series, alerts strings.Builder
	for _, k := range kinds {
		if metric, covered := byMetric[k]; covered {
			if !strings.Contains(string(must(os.ReadFile(rules))), metric) {
				t.Errorf("no rule uses %s, so none covers %s", metric, k.code)
			}
			continue
		}
		fmt.Fprintf(&series, cluster, k.code, k.code, "")
		fmt.Fprintf(&alerts, `{labels: '{cluster=%q,severity=%q}', value: 1}, `, k.code, k.severity)
		if len(k.partOf) > 0 {
			fmt.Fprintf(&series, cluster, k.code+" as a part", k.code, k.partOf[0].code)
		}
	}
	file := filepath.Join(t.TempDir(), "cases.yml")
	err := os.WriteFile(file, fmt.Appendf(nil, test, rules, &series, &alerts), 0o600)
	out, failure := exec.CommandContext(t.Context(), promtool, "test", "rules", file).CombinedOutput()
	if err := cmp.Or(err, failure); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}

// Go initializes a warning after those that it is part of, so this also finds a page that a ticket would silence.
func TestEveryPageComesBeforeEveryTicket(t *testing.T) {
	for i, k := range kinds[1:] {
		if k.severity == page && kinds[i].severity == ticket {
			t.Errorf("%s comes before %s", kinds[i].code, k.code)
		}
	}
}

func summarize(l *List) (got []string) {
	for _, w := range l.Describe() {
		got = append(got, strings.TrimSpace(w.Severity+" "+w.Code+" "+w.PartOf))
	}
	return got
}

func TestTheGravestIsFirstAndOneCauseHeadsItsEffects(t *testing.T) {
	var list List
	for _, k := range []*Kind{CapAboveHardware, RecordsUnwritten, RootMissing, RootDiskStalled, CapOverdue, CannotSave, NoManagers} {
		list.Add(k, "text")
	}
	want := []string{
		"page no_managers", "page cannot_save", "page cap_overdue no_managers",
		"ticket root_missing", "ticket root_disk_stalled cannot_save", "ticket records_unwritten cannot_save", "ticket cap_above_hardware",
	}
	if got := summarize(&list); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestOneRevokedKeyDoesNotAccountForManySilentNodes(t *testing.T) {
	for silent, want := range map[int]string{1: "ticket nodes_silent key_revoked", 2: "ticket nodes_silent"} {
		var list List
		list.About([]string{"n1"}, KeyRevoked, "text")
		list.AboutUnnamed(silent, NodesSilent, "text")
		if got := summarize(&list); got[1] != want {
			t.Errorf("with %d silent, got %q", silent, got)
		}
	}
}
