package overview

import (
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

func TestASilentNodeThatIgnoredItsGrantsCountsAtItsHighestSetting(t *testing.T) {
	d := machine(1, 10)
	for i := range d.members {
		d.members[i].reserved = 1200
		d.sent[0].Nodes[i] = wire.Reading{Setting: 1200, Draw: 1000, Answering: true}
	}
	silent := d.members[0].name
	d.Stamp.Floors, d.asides = 12_000, map[string]power.Watts{silent: 1900, d.members[1].name: 1900}
	d.sent[0].Nodes[0] = wire.Reading{Setting: 1200}
	d.Finish(nil)
	const most = 9*1000 + 3100
	if got := d.describeCircuit(&branch{circuit: &circuit{original: &state.Circuit{}, limit: 12_000, floors: 12_000}, members: d.all}); got.DrawW != most || got.MarginW != -100 {
		t.Errorf("a circuit: %+v", got)
	}
	if got := d.Jobs().Jobs[0]; got.DrawW != most {
		t.Errorf("a job: %+v", got)
	}
	totals := wire.Totals{Unmeasured: 1200}
	d.addDepartures(&state.Enclave{Members: []*state.Node{{Name: silent, Sheet: &datasheet.Sheet{}, Published: 1200, Overdraw: 2500}}}, root.Readings{}, &totals)
	if totals.Unmeasured != 3100 {
		t.Errorf("an enclave whose manager sends only totals: %+v", totals)
	}
}

func TestAnOverdrawnNodeThatFallsSilentCountsAtItsHighestSettingOnce(t *testing.T) {
	hardware := &datasheet.Hardware{Sheet: datasheet.Sheet{Range: datasheet.Range{Min: 1200, Max: 3100}}}
	e := &state.Enclave{Members: []*state.Node{{Name: "n1", Sheet: &hardware.Sheet, Published: 1200, Reserved: 1200, Overdraw: 2500, Hardware: hardware}}}
	for name, c := range map[string]struct {
		unmeasured power.Watts
		readings   root.Readings
	}{
		"its last lease is still held":          {unmeasured: 2500},
		"its reading is older than its silence": {1200, root.Readings{Names: []string{"n1"}, Nodes: []wire.Reading{{Setting: 1200, Draw: 2500, Answering: true}}}},
	} {
		s, totals := &Summary{asides: map[string]power.Watts{"n1": 1900}}, wire.Totals{Unmeasured: c.unmeasured}
		if s.addDepartures(e, c.readings, &totals); totals.Unmeasured != 3100 {
			t.Errorf("%s: it counts for %v", name, totals.Unmeasured)
		}
	}
}
