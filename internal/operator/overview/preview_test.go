package overview

import (
	"strings"
	"testing"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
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

func TestALimitIsPreviewedAmongTheLimitsOfItsTime(t *testing.T) {
	const now = 1_800_000_000
	between := func(from, until int64) *state.Times { return &state.Times{From: now + from, Until: now + until} }
	add := func(from, until int64) state.Request {
		return state.Request{Kind: state.AddLimit, Name: "new", Watts: 48_000, Times: between(from, until)}
	}
	for name, c := range map[string]struct {
		request           state.Request
		at, without, with int64
	}{
		"after another has ended":  {add(200, 300), 200, 60_000, 48_000},
		"just as another ends":     {add(100, 300), 100, 60_000, 48_000},
		"outlasting a lower one":   {add(0, 300), 100, 60_000, 48_000},
		"wholly under a lower one": {add(0, 50), 0, 45_000, 45_000},
		"during one still to come": {add(1100, 1200), 1100, 54_000, 48_000},
		"extended":                 {state.Request{Kind: state.ChangeLimit, Name: "early", Times: &state.Times{Until: now + 300}}, 100, 60_000, 45_000},
		"postponed":                {state.Request{Kind: state.ChangeLimit, Name: "early", Times: &state.Times{From: now + 50}}, 0, 45_000, 60_000},
		"later and deeper":         {state.Request{Kind: state.ChangeLimit, Name: "late", Watts: 48_000, Times: &state.Times{From: now + 1100}}, 1100, 54_000, 48_000},
		"shortened":                {state.Request{Kind: state.ChangeLimit, Name: "early", Times: &state.Times{Until: now + 50}}, 50, 45_000, 60_000},
		"removed before its start": {state.Request{Kind: state.RemoveLimit, Name: "late"}, 1000, 54_000, 60_000},
		"removed while in effect":  {state.Request{Kind: state.RemoveLimit, Name: "early"}, 0, 45_000, 60_000},
	} {
		d := crowded("1", "2", "3")
		c.request.Now = calendar.Period{From: now, Until: now}
		d.Schedule.Limits = []state.NamedLimit{{Name: "early", Watts: 45_000, Times: *between(-100, 100)}, {Name: "late", Watts: 54_000, Times: *between(1000, 2000)}}
		d.Schedule = d.Schedule.During(c.request.Now)
		p := d.Preview(&c.request, nil)
		near := func(got, want int64) bool { return max(got-want, want-got) <= 100 }
		if max(p.At.Unix()-now, 0) != c.at || !near(p.DrawBeforeW, c.without) || !near(p.DrawAfterW, c.with) || (len(p.Effects) == 0) != (c.with == c.without) {
			t.Errorf("%s: got %+v", name, p)
		}
	}
}

// swinging is crowded with room for all, and a job that dips by 16 kW.
func swinging() *Detail {
	d := crowded("1", "2", "swings")
	d.Cap = 90_000
	for i := 20; i < 30; i++ {
		d.members[i].Swing = wire.Swing{From: 3000, To: 1400, SecondsAgo: 5}
	}
	return d
}

func TestAPreviewStartsFromWhereTheRampHoldsJobsThatSwing(t *testing.T) {
	d := swinging()
	d.Schedule.Ramp, d.view.Ramping = 12_000, true
	if p := d.Preview(&state.Request{Kind: state.SetCap, Watts: 85_000}, nil); p.DrawBeforeW != 80_000 || len(p.Effects) != 0 {
		t.Errorf("got %+v", p)
	}
}

func TestARampsCostComesWithABandThatFits(t *testing.T) {
	d := swinging()
	if note := d.CostOfRamp(12_000, 2000); !strings.Contains(note, "near 77.2kW, where it would reach 90kW; a band of 17kW") {
		t.Errorf("got %q", note)
	}
	if note := d.CostOfRamp(12_000, 17_000) + d.CostOfRamp(12_000_000, 0); note != "" {
		t.Errorf("a ramp that costs nothing got %q", note)
	}
}

func TestAPreviewNamesAJobThatIsForemostOnNoNode(t *testing.T) {
	d := crowded("a", "b", "c")
	older := &state.Job{Name: "older"}
	for i := range 10 {
		d.members[i].sharing = []*state.Job{older, d.members[i].job}
	}
	request := state.Request{Kind: state.SetCap, Watts: 45_000}
	expectAfter(t, d, request, map[string]int64{"a": 15_000, "b": 15_000, "c": 15_000, "older": 15_000})
	if p := d.Preview(&request, nil); p.DrawBeforeW > 60_000 {
		t.Errorf("the draw before is %d W", p.DrawBeforeW)
	}
}

func TestAPreviewOfAStartNamesTheJobThatHadTheNodesAlone(t *testing.T) {
	d := crowded("host", "b", "c")
	var names []string
	for _, m := range d.members[:10] {
		names = append(names, m.name)
	}
	nodes := map[string]int{}
	for _, e := range d.Preview(&state.Request{Kind: state.StartJob, Name: "guest", Priority: power.High}, names).Effects {
		nodes[e.Job] = e.Nodes
	}
	if nodes["guest"] != 10 || nodes["host"] != 10 {
		t.Errorf("the jobs are listed with these nodes: %v", nodes)
	}
}

func TestAPreviewInADipSaysWhatTheChangeWouldCostAfterIt(t *testing.T) {
	d := crowded("1", "2", "3")
	d.Cap = 90_000
	for i := range d.members {
		d.members[i].Swing, d.members[i].Want = wire.Swing{From: 3000, To: 1400}, 1400
	}
	cut := state.Request{Kind: state.SetCap, Watts: 60_000}
	expectAfter(t, d, cut, nil)
	if note := d.NoteOfDips(&cut, nil, d.Preview(&cut, nil)); !strings.Contains(note, "30 nodes are in a dip") || !strings.Contains(note, "about 30.0") {
		t.Errorf("a cut has the note %q", note)
	}
	if note := d.NoteOfDips(&state.Request{Kind: state.SetCap, Watts: 91_000}, nil, &api.Preview{}); note != "" {
		t.Errorf("a raise has the note %q", note)
	}
}
