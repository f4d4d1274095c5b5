package warning

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v4"

	"wattlease/internal/testutil/installed"
)

var update = flag.Bool("update", false, "rewrite the manual's table of warnings and the alert rules' lists of codes")

const (
	manualFile = "../../../docs/monitoring.md"
	rulesFile  = "../../../packaging/prometheus/alerts.yml"
)

// generalRules alert of the warnings that have no rule of their own.
var generalRules = map[Severity]string{Page: "WattleaseUrgentWarning", Ticket: "WattleaseNodesNeedAttention"}

func read(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func write(t *testing.T, path, content string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(content), 0o644); err != nil {
		t.Fatal(err)
	}
}

// wantPart compares what the pattern's one group matches in a file, or with -update replaces it.
func wantPart(t *testing.T, path, pattern, want string) {
	t.Helper()
	content := read(t, path)
	at := regexp.MustCompile(pattern).FindStringSubmatchIndex(content)
	switch {
	case at == nil:
		t.Errorf("nothing in %s matches %s", path, pattern)
	case *update:
		write(t, path, content[:at[2]]+want+content[at[3]:])
	case content[at[2]:at[3]] != want:
		t.Errorf("%s lacks the following, so run this test with -update:\n%s", path, want)
	}
}

func TestTheManualListsEveryWarning(t *testing.T) {
	var table strings.Builder
	table.WriteString("| code | severity | meaning |\n|---|---|---|\n")
	for _, k := range slices.SortedFunc(slices.Values(kinds), gravestFirst) {
		meaning, lead := k.meaning, ". It can follow from "
		for _, cause := range k.causes {
			meaning, lead = meaning+lead+"`"+cause.code+"`", ", "
		}
		fmt.Fprintf(&table, "| `%s` | %v | %s |\n", k.code, k.severity, meaning)
	}
	wantPart(t, manualFile, `(?m)^(\| code \|.*\n(?:\|.*\n)+)`, table.String())
}

type rule struct {
	Alert, Expr string
	Labels      struct{ Severity string }
}

func readRules(t *testing.T) []rule {
	var file struct{ Groups []struct{ Rules []rule } }
	if err := yaml.Unmarshal([]byte(read(t, rulesFile)), &file); err != nil {
		t.Fatal(err)
	}
	return file.Groups[0].Rules
}

// codes returns the warnings that the rule names.
func (r rule) codes() []string {
	if found := regexp.MustCompile(`code=~"(.+?)"[,}]`).FindStringSubmatch(r.Expr); found != nil {
		return strings.Split(found[1], "|")
	}
	return nil
}

func TestTheRulesNameEveryWarningAndNoOther(t *testing.T) {
	rules := readRules(t)
	for severity, general := range generalRules {
		var codes []string
		for _, k := range kinds {
			hasOwnRule := slices.ContainsFunc(rules, func(r rule) bool {
				return r.Alert != general && r.Labels.Severity == k.severity.String() && (r.Alert == k.alert || slices.Contains(r.codes(), k.code))
			})
			if k.severity == severity && !hasOwnRule {
				codes = append(codes, k.code)
			}
		}
		wantPart(t, rulesFile, `alert: `+general+`\n.*code=~"(.*?)"`, strings.Join(codes, "|"))
	}
	var known []string
	for _, k := range kinds {
		known = append(known, k.code)
	}
	wantPart(t, rulesFile, `alert: WattleaseUnknownWarning\n.*code!~"(.*?)"`, strings.Join(known, "|"))
	for _, r := range readRules(t) {
		for _, code := range r.codes() {
			if !slices.ContainsFunc(kinds, func(k *Kind) bool { return k.code == code }) {
				t.Errorf("%s names %s, which is no warning", r.Alert, code)
			}
		}
	}
}

func TestEachWarningRaisesOneAlertOfItsSeverity(t *testing.T) {
	const test = `
  - name: %q
    interval: 1m
    input_series: [{series: wattlease_root_leading, values: 1x70}, {series: 'wattlease_warnings{%s}', values: 1x70}]
    promql_expr_test: [{expr: 'count by (severity) (ALERTS{alertstate="firing"})', eval_time: 65m, exp_samples: [%s]}]`
	rules, err := filepath.Abs(rulesFile)
	if err != nil {
		t.Fatal(err)
	}
	var tests strings.Builder
	fmt.Fprintf(&tests, "rule_files: [%q]\ntests:", rules)
	ofAnotherVersion := &Kind{code: "cap_unnamed", severity: Page}
	for _, k := range append(slices.Clone(kinds), ofAnotherVersion) {
		alerts := fmt.Sprintf(`{labels: '{severity="%v"}', value: 1}`, k.severity)
		if k.alert != "" {
			alerts = ""
		}
		fmt.Fprintf(&tests, test, k.code, fmt.Sprintf("code=%q", k.code), alerts)
		for _, cause := range k.causes {
			fmt.Fprintf(&tests, test, k.code+" from "+cause.code, fmt.Sprintf("code=%q, cause=%q", k.code, cause.code), "")
		}
	}
	path := filepath.Join(t.TempDir(), "tests.yml")
	write(t, path, tests.String())
	if out, err := exec.Command(installed.Program(t, "promtool"), "test", "rules", path).CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestNoWarningHidesAGraverOneOrSharesItsCode(t *testing.T) {
	seen := map[string]bool{}
	for _, k := range kinds {
		if seen[k.code] {
			t.Errorf("%s is declared twice", k.code)
		}
		seen[k.code] = true
		for _, cause := range k.causes {
			if cause.severity > k.severity {
				t.Errorf("%s, a %v, would hide %s, a %v", cause.code, cause.severity, k.code, k.severity)
			}
		}
	}
}

func TestTheGravestIsFirstAndEffectsNameTheirCause(t *testing.T) {
	var list List
	for _, k := range []*Kind{ChangeOverdue, RootMissing, CapOverdue, EnclavesUnserved, FloorsOverLimit} {
		list.Add(k, "", "")
	}
	var got []string
	for _, w := range list.Describe() {
		got = append(got, strings.TrimSpace(w.Severity+" "+w.Code+" "+w.Cause))
	}
	want := []string{"page floors_over_limit", "page enclaves_unserved", "page cap_overdue enclaves_unserved", "ticket root_missing", "ticket change_overdue enclaves_unserved"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}
