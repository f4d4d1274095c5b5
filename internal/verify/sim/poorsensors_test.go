package sim

import (
	"fmt"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// Four nodes have sensors that err by 2%, and each watt that the lighter ones leave unused is lacked by another.
// Whether reuse holds depends on the sensors' errors, so each case is begun at many instants.
func TestFourNodesWithPoorSensorsLeaveFewWattsUnused(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		device   string
		headroom power.Watts
		demands  [4]power.Watts
	}{
		"long window": {"write=150ms,settle=450ms,sample=20ms,window=1s,error=0.02,bias=0.01,flag=false", 4144, [4]power.Watts{1326, 2954, 1567, 3100}},
		"slow writes": {"write=500ms,settle=30ms,sample=1s,window=1s,error=0.02,bias=0.002,flag=false", 2436, [4]power.Watts{2285, 3100, 1200, 1200}},
	} {
		device, err := datasheet.Parse(c.device)
		if err != nil {
			t.Fatal(err)
		}
		for i := range 40 {
			delay := time.Duration(i) * 137 * time.Millisecond
			t.Run(fmt.Sprint(name, " after ", delay), func(t *testing.T) {
				s := newScriptOn(t, device, 3, c.headroom)
				s.wait(delay)
				for node, demand := range c.demands {
					s.setDemand(s.node(node+1), demand)
				}
				s.demandRecovery()
				s.verdict()
			})
		}
	}
}

func TestReuseHoldsOnSlowSensorsWithFlags(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ device, job string }{
		"idle nodes rise":      {"write: 500ms, window: 1s, error: 0.02, bias: 0.01", `nodes: "n[0033-0064]", power: 3.1kW, start: 13s, announce: false`},
		"light nodes are flat": {"write: 5ms, settle: 30ms, window: 1s, bias: 0.002", `nodes: "n[0033-0064]", power: 1233, announce: false`},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, parse(t, fmt.Sprintf(`
duration: 50s
machine: {nodes: 64, cap: 120kW, enclave_size: 64, nodes_per_process: 8, device: {sample: 1s, %s}}
jobs: [{id: a, nodes: "n[0001-0032]", power: 3.1kW}, {id: b, %s}]`, c.device, c.job)))
		})
	}
}
