package overview

import (
	"strings"
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

func TestStatusNamesARemovedMachinesTrialAndItsWatts(t *testing.T) {
	var hardware datasheet.Hardware
	hardware.Max = 3100
	d := crowded("1", "2", "3")
	d.trials = captureTrials(state.New(), []state.Stray{{Node: "n7", Hardware: &hardware, Floor: 1200, OnTrial: true}, {Node: "n8", Hardware: &hardware}})
	warnings := d.warnings(api.Status{}, Surroundings{})
	for _, w := range warnings {
		if w.Code == "devices_on_trial" && strings.HasPrefix(w.Text, "n7: ") && strings.Contains(w.Text, "1.9kW") {
			return
		}
	}
	t.Errorf("got %+v", warnings)
}

func TestWhyBlamesATrialAndNoPriority(t *testing.T) {
	d := crowded("1", "2", "3")
	tried := &d.members[0]
	d.asides, d.untested, tried.Throttled = map[string]power.Watts{}, map[string]power.Watts{tried.name: 30_000}, false
	d.view.Level, d.trials = 0, trials{[]string{tried.name}, 30_000}
	for node, want := range map[string]string{tried.name: "drew more than it was granted", d.members[1].name: "reserved for devices"} {
		if why, err := d.Why(node, ""); err != nil || !strings.Contains(why.Limits[0].Text, want) {
			t.Errorf("%s: got %+v, %v", node, why, err)
		}
	}
}

func TestAJobCheckBlamesAQuarantineAndNoLimit(t *testing.T) {
	d := crowded("1", "2", "3")
	tried := d.members[0].name
	d.asides, d.untested = map[string]power.Watts{}, map[string]power.Watts{tried: 2000}
	check, err := d.CheckJob([]string{tried}, 2500, power.High, 3600)
	if binds := check.Now.Binds; err != nil || !strings.Contains(binds, tried+", which are quarantined") || strings.Contains(binds, "the cap") {
		t.Errorf("got %q, %v", binds, err)
	}
	if check.Fits || check.PowerShort { // a partition that closed would start no job to test the device
		t.Errorf("got %+v", check)
	}
}

func TestNodesAreNotCalledSilentBeforeTheirManagerIsHeard(t *testing.T) {
	s := &Summary{enclaves: []enclave{{nodes: 64}, {nodes: 10}}}
	s.enclaves[1].Answering, s.enclaves[1].Totals.Answering = true, 8
	if got := s.Untested(); got != (api.Untested{Silent: 2, Unheard: 64, NotHeldBack: 8}) {
		t.Errorf("got %+v", got)
	}
}

func TestReadingsNameTheNodesInQuarantine(t *testing.T) {
	d := crowded("1", "2", "3")
	tried := d.members[3].name
	d.untested = map[string]power.Watts{tried: 2000}
	if got := d.Readings().Enclaves[0].Quarantined; got != tried {
		t.Errorf("got %q", got)
	}
}
