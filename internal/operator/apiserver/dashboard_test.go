package apiserver_test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/clustertest"
	"wattlease/internal/testutil/installed"
)

type dashboard struct {
	Panels []struct {
		Targets []struct{ Expr, LegendFormat string }
	}
}

// Prometheus's own engine runs each query on a real scrape.
func TestEveryQueryOfTheDashboardFindsSeriesWithTheLabelsOfItsLegend(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		promtool := installed.Program(t, "promtool")
		r, ctx := start(t), t.Context()
		must(r.Admin.AddCircuit(ctx, api.AddCircuit{ListedCircuit: api.ListedCircuit{Name: "rack1", Nodes: "n[001-064]", LimitW: 150_000}}))
		must(r.Admin.AddLimit(ctx, api.AddLimit{Name: "dr", LimitTerms: api.LimitTerms{LimitW: 450_000}}))
		must(r.Admin.SetLoad(ctx, api.SetLoad{Name: "pumps", LoadW: 1000}))
		r.awaitMetric(`warnings\{.*`) // no manager runs

		var test strings.Builder
		test.WriteString("tests:\n- interval: 1m\n  input_series:\n")
		scrape := r.want(r.leader(), r.AdminToken, "/metrics", "", http.StatusOK, "")
		for _, series := range regexp.MustCompile(`(?m)^(wattlease_\w+)(?:\{(.*)\})? (\S+)$`).FindAllStringSubmatch(scrape, -1) {
			fmt.Fprintf(&test, "  - {series: '%s{job=\"halcyon\",%s}', values: %[3]s %[3]s %[3]s}\n", series[1], series[2], series[3])
		}
		test.WriteString("  promql_expr_test:\n")
		variables, queries := strings.NewReplacer("$job", "halcyon", "$__range", "5m"), 0
		for _, panel := range parse[dashboard](string(must(os.ReadFile("../../../packaging/grafana/dashboard.json")))).Panels {
			for _, target := range panel.Targets {
				query := variables.Replace(target.Expr)
				for _, label := range regexp.MustCompile(`{{(\w+)}}`).FindAllStringSubmatch(target.LegendFormat, -1) {
					query = fmt.Sprintf("(%s) unless on (%s) vector(0)", query, label[1]) // which drops the series that lack it
				}
				fmt.Fprintf(&test, "  - {expr: 'group(%s)', eval_time: 2m, exp_samples: [{labels: '{}', value: 1}]}\n", query)
				queries++
			}
		}
		file := filepath.Join(t.TempDir(), "test.yml")
		must(0, os.WriteFile(file, []byte(test.String()), 0o600))
		if out, err := exec.Command(promtool, "test", "rules", file).CombinedOutput(); err != nil || queries == 0 {
			t.Errorf("promtool ran %d queries: %v\n%s", queries, err, out)
		}
	})
}
