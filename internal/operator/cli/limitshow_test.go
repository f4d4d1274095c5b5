package cli

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"wattlease/internal/operator/api"
)

func TestLimitShowExplainsItsPeaks(t *testing.T) {
	missed := api.LimitPeriod{Name: "missed", LimitW: 90_000, OverS: 1, Drawn: api.Drawn{MeanW: new(int64(120_000)), PeakW: new(int64(122_700))}}
	met := missed
	met.Met, met.PeakSinceMetW = time.Unix(1, 0), new(int64(90_420))
	for name, want := range map[string]string{"": ` no +120kW +- +1s`, "cdu3": `(?s)90.42kW once it was met.*up to 2% above it`} {
		report := api.LimitReport{Periods: []api.LimitPeriod{met}, TolerancePct: 2}
		if name == "" {
			report.Periods = append(report.Periods, missed)
		}
		var out strings.Builder
		p := newPrinter(&out)
		(&limitShowCmd{Name: name}).print(p, report)
		if _ = p.flush(); !regexp.MustCompile(want).MatchString(out.String()) {
			t.Errorf("no %s in:\n%s", want, &out)
		}
	}
}

func TestOnlyASmallExcessIsPutDownToTheSensors(t *testing.T) {
	for peak, want := range map[int64]string{90_400: "sensors' error", 107_000: "may have been passed"} {
		if got := describePeak(api.LimitPeriod{LimitW: 90_000, Drawn: api.Drawn{PeakW: &peak}}, 0.5); !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
