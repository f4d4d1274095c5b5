package overview

import (
	"net/netip"
	"strings"
	"testing"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/warning"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

func TestWhyNamesWhatAnOperatorCouldChange(t *testing.T) {
	for _, c := range []struct {
		name, want, unwanted string
		change               func(d *Detail, throttled *member)
	}{
		{"only the cap", "limited by the cap of 20kW", "floors of", func(*Detail, *member) {}},
		{"idle floors", "floors of n000000 reserve 800W that they do not use", "n000001", func(d *Detail, _ *member) {
			d.members[9].floor, d.members[9].Want, d.members[8].floor = 2000, 1200, 2000
		}},
		{"other loads", "or lower the other loads", "floors of", func(d *Detail, _ *member) { d.Schedule.Loaded = 1000 }},
		{"the hardware", "hardware's highest setting, 3.1kW", "node set", func(_ *Detail, m *member) { m.Setting = 3100 }},
		{"a registered maximum", "2kW, though the hardware allows 3.1kW", "hardware's highest", func(_ *Detail, m *member) { m.limits.Max = 2000 }},
		{"a limit's ramp", "limit dr of 15kW, whose ramp is at 16kW", "floors of", func(d *Detail, _ *member) {
			d.Schedule.Limits, d.Schedule.Binding, d.Schedule.Lowest = []state.NamedLimit{{Name: "dr", Watts: 15_000}}, "dr", 16_000
		}},
	} {
		d, hardware := machine(1, 10), datasheet.Range{Min: 1200, Max: 3100}
		d.Cap, d.view.Level = 20_000, water.TierNormal+0.4
		d.Finish(nil)
		for i := range d.members {
			m := &d.members[i]
			m.floor, m.limits, m.reported = 1200, hardware, &datasheet.Hardware{Sheet: datasheet.Sheet{Range: hardware}}
			m.Reading = wire.Reading{Setting: 2000, Draw: 2000, Want: 3100, Answering: true, Throttled: true}
		}
		c.change(d, &d.members[0])
		d.Lowest = d.Schedule.Loaded
		for _, m := range d.all {
			d.Lowest += m.floor
		}
		why, err := d.Why(d.members[0].name, "")
		if err != nil || !strings.Contains(why.Limits[0].Text, c.want) || strings.Contains(why.Limits[0].Text, c.unwanted) {
			t.Errorf("%s: got %+v, %v; want %q", c.name, why.Limits, err, c.want)
		}
	}
}

func TestALimitThatIsTooNearForItsRampSaysSo(t *testing.T) {
	s := state.New()
	s.Apply(1, state.Command{Genesis: &state.Genesis{Epoch: 1, Limits: state.Limits{Min: 100, Max: 400}, Cap: 20_000, Nodes: "n[01-64]"}})
	const now = 1_800_000_000
	for minutes, want := range map[int64]string{1: "falls at once from 20kW to 13.883kW", 7: "from 20kW to 19.883kW", 8: ""} {
		r := state.Request{
			Kind: state.AddLimit, Name: "dr", Watts: 13_000, Ramp: power.Rate(1000),
			Now: calendar.Period{From: now, Until: now}, Times: &state.Times{From: now + 60*minutes},
		}
		if got := Caution(s, &r); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("%d minutes ahead: got %q, want %q", minutes, got, want)
		}
	}
}

func TestTwoManagersWithOneIDAreBothListed(t *testing.T) {
	first, second := wire.Session{Manager: 1, Run: 1}, wire.Session{Manager: 1, Run: 2}
	s := &Summary{enclaves: []enclave{{manager: first}, {manager: second}, {manager: second}}}
	s.view.Managers = []root.ManagerView{{Session: first, Addr: "a", Up: true}, {Session: second, Addr: "b", Up: true}}
	if got := s.describeManagers(); len(got) != 2 || got[0].Enclaves != 1 || got[1].Enclaves != 2 {
		t.Errorf("got %+v", got)
	}
	for up, want := range map[bool]string{true: "to another manager 1", false: "after its restart"} {
		w := Watcher{managers: map[string]wire.Session{"e1": first}}
		s.view.Managers[0].Up, s.enclaves[1].Name = up, "e1"
		if got := w.takeovers(s); !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAMachineThatIsNotHeardIsNotSaidToRun(t *testing.T) {
	s, w := &Summary{}, warning.List{}
	s.strays = []state.Stray{{Node: "n1", Cause: state.StrayTwin, Heard: true, Floor: 1200}}
	s.twins = []twin{{node: "n1", served: netip.MustParseAddrPort("10.0.0.1:1"), other: netip.MustParseAddrPort("10.0.0.2:1")}}
	s.warnOfStrays(&w)
	if got := w.Describe()[0].Text; strings.Contains(got, "runs at") || strings.Contains(got, "Power") || !strings.Contains(got, "10.0.0.2:1") {
		t.Errorf("got %q", got)
	}
}
