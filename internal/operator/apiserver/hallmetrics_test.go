package apiserver

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"wattlease/internal/operator/api"
)

// An alert uses this metric, which only a hall exports.
func TestAHallExportsWhetherItsSiteBinds(t *testing.T) {
	const name = "wattlease_site_binds"
	for binds, want := range map[bool]float64{false: 0, true: 1} {
		registry := prometheus.NewRegistry()
		registry.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
			collectHalls(metrics, api.Status{Site: &api.Site{Binds: binds}})
		}))
		families, err := registry.Gather()
		if err != nil {
			t.Fatal(err)
		}
		values := map[string]float64{}
		for _, family := range families {
			values[family.GetName()] = family.GetMetric()[0].GetGauge().GetValue()
		}
		if got, found := values[name]; !found || got != want {
			t.Errorf("want %s to be %v, in %v", name, want, values)
		}
	}
}
