package overview

import (
	"strings"
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/wire"
)

func TestANodeIsCalledFreeOnlyWhereItsReadingsCanShowIt(t *testing.T) {
	inband, _ := datasheet.Named("inband")
	flagged := inband
	flagged.Flag = true
	for name, c := range map[string]struct {
		device    datasheet.Device
		setting   power.Watts
		uncertain bool
	}{
		"a mean hides clipped peaks":       {inband, 1700, true},
		"instants miss the time between":   {datasheet.Ideal, 1700, true},
		"a flag covers all of the time":    {flagged, 1700, false},
		"the highest setting clips no one": {inband, 3100, false},
	} {
		d := machine(1, 10)
		d.enclaves[0].Answering = true
		m := &d.members[0]
		m.limits = datasheet.Range{Min: 1200, Max: 3100}
		m.reported = &datasheet.Hardware{Sheet: datasheet.Sheet{Range: m.limits, Device: c.device}}
		m.Reading = wire.Reading{Answering: true, Setting: c.setting, Want: 1700, Draw: 1650}
		l := d.limitOf(m)
		if text := d.explain(l); l.code != "none" || l.uncertain != c.uncertain || strings.HasPrefix(text, "cannot tell") != c.uncertain {
			t.Errorf("%s: %+v: %s", name, l, text)
		}
	}
}

func TestAnEndedJobIsCalledFreeOnlyIfNothingCanHaveBeenWithheld(t *testing.T) {
	for _, withheld := range []int64{0, 5000} {
		why := WhyEnded(api.JobReport{JobRun: api.JobRun{EnergyJ: new(int64(9000)), WithheldJ: &withheld, MeasuredS: 3}})
		if l := why.Limits[0]; l.Uncertain != (withheld > 0) || strings.HasPrefix(l.Text, "cannot tell") != l.Uncertain {
			t.Errorf("with up to %d J withheld: %+v", withheld, l)
		}
	}
}

func TestWhyCoversAllOfAnEndedJobsOwnRuns(t *testing.T) {
	run := func(user string, throttled float64) api.JobRun {
		r := api.JobRun{JobOwner: api.JobOwner{User: user}, EnergyJ: new(int64(9000)), WithheldJ: new(int64), MeasuredS: 10}
		if throttled > 0 {
			r.ThrottledBy = []api.Hold{{Code: "cap", Text: "the cap", Seconds: throttled}}
		}
		return r
	}
	why := WhyEnded(api.JobReport{JobRun: run("ana", 0), Earlier: []api.JobRun{run("ana", 3), run("ana", 5), run("bob", 9)}})
	if len(why.Limits) != 1 || why.Limits[0].Text != "throttled for 8s of its 30s in 3 runs by the cap" {
		t.Errorf("%+v", why.Limits)
	}
}
