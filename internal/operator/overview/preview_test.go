package overview

import (
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// crowded has three jobs of ten nodes. Each node wants 3 kW, and the cap leaves it 2.
func crowded(jobs ...string) *Detail {
	d := machine(1, 30)
	d.Cap, d.Lowest = 60_000, 30_000
	for i := range d.members {
		m := &d.members[i]
		m.floor, m.limits, m.job.Name = 1000, datasheet.Range{Min: 1000, Max: 3000}, jobs[i/10]
		d.sent[0].Nodes[i] = wire.Reading{Setting: 2000, Draw: 2000, Want: 3000, Answering: true, Throttled: true}
	}
	d.Finish(nil)
	return d
}

func expectAfter(t *testing.T, d *Detail, r state.Request, want map[string]int64) {
	t.Helper()
	effects := d.Preview(&r, nil).Effects
	for _, e := range effects {
		if off := e.AfterW - want[e.Job]; max(off, -off) > 100 {
			t.Errorf("job %s would get %d W, want %d", e.Job, e.AfterW, want[e.Job])
		}
	}
	if len(effects) != len(want) {
		t.Errorf("got %+v, want %v", effects, want)
	}
}

func TestAHeterogeneousJobsIDCoversItsParts(t *testing.T) {
	d := crowded("50+0", "50+1", "7")
	expectAfter(t, d, state.Request{Kind: state.SetJobPriority, Name: "50", Priority: power.High}, map[string]int64{"50+0": 25_000, "50+1": 25_000, "7": 10_000})
	if why, err := d.Why("50", ""); err != nil || why.Nodes != 20 {
		t.Errorf("got %+v, %v", why, err)
	}
}

func TestAPreviewLeavesRoomForDevicesThatIgnoreTheirGrants(t *testing.T) {
	d := crowded("1", "2", "held")
	d.overdraws, d.asides = state.Overdraws{Machines: 10, SetAside: 20_000}, map[string]power.Watts{}
	for i := 20; i < 30; i++ {
		d.members[i].Departing, d.members[i].Draw, d.asides[d.members[i].name] = true, 3000, 2000
	}
	expectAfter(t, d, state.Request{Kind: state.SetCap, Watts: 56_000}, map[string]int64{"1": 13_000, "2": 13_000})
	expectAfter(t, d, state.Request{Kind: state.AddCircuit, Name: "rack", Nodes: "n[000000-000019]", Watts: 42_000}, map[string]int64{"1": 18_000, "2": 12_000})
}

func TestARampsPreviewHoldsAJobThatDipsNearItsDips(t *testing.T) {
	d := crowded("steady", "between dips", "in a dip")
	d.Cap = 90_000
	for i := 10; i < 20; i++ {
		d.members[i].Swing = wire.Swing{From: 3000, To: 1400, SecondsAgo: 5}
		d.members[i+10].Swing, d.members[i+10].Want = wire.Swing{From: 3000, To: 1400}, 1400
	}
	expectAfter(t, d, state.Request{Kind: state.SetRamp, Ramp: 12_000}, map[string]int64{"between dips": 14_600, "in a dip": 14_100})
	expectAfter(t, d, state.Request{Kind: state.SetRamp, Ramp: 12_000_000}, nil)
	d.Schedule.Ramp = 12_000
	expectAfter(t, d, state.Request{Kind: state.SetRamp}, map[string]int64{"between dips": 30_000, "in a dip": 30_000})
}

func TestACircuitsPreviewLeavesRoomForWhatSilentNodesHold(t *testing.T) {
	d := crowded("1", "2", "silent")
	for i := 20; i < 30; i++ {
		d.members[i].Answering, d.members[i].hold = false, datasheet.NeverReclaim
	}
	expectAfter(t, d, state.Request{Kind: state.AddCircuit, Name: "rack", Nodes: "n[000000-000019]", Watts: 35_000}, map[string]int64{"1": 25_000, "2": 15_000})
}

func TestAPreviewHoldsAJobInLockstepToItsSlowestCircuit(t *testing.T) {
	d := crowded("1", "2", "paced")
	d.members[20].job.Range.Lockstep = true
	expectAfter(t, d, state.Request{Kind: state.AddCircuit, Name: "rack", Nodes: "n000000", Watts: 1200}, map[string]int64{"1": 23_900, "2": 23_900, "paced": 12_200})
}

func TestWhyNamesTheCircuitThatPacesAJobInLockstep(t *testing.T) {
	d, rack := crowded("1", "2", "paced"), &state.Circuit{}
	rack.Name = "rack"
	d.view.Level, d.members[20].job.Range.Lockstep, d.node("n000000").circuit = water.Top, true, rack
	d.circuitCopies = []circuit{{original: rack, binder: rack, limit: 2000, level: water.TierNormal + 0.5}}
	why, err := d.Why("n000001", "")
	if err != nil || why.Limits[0].Code != "circuit" || why.Limits[0].Circuits != "rack" {
		t.Errorf("got %+v, %v", why.Limits, err)
	}
}
