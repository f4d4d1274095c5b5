package overview

import (
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/feedlog"
	"wattlease/internal/root/state"
)

func TestALimitsProofHasOnlyTheMetersTimeWithinIt(t *testing.T) {
	const noon, minute = 2_000_000 * feedlog.Quarter, feedlog.Minute
	var s Stamp
	from, until := int64(noon+10*minute+30_000), int64(noon+40*minute+30_000)
	for date := int64(noon); date <= noon+60*minute; date += 1000 {
		watts := power.Watts(24_000)
		if from < date && date <= until {
			watts = 18_000
		}
		s.FeedLog.Add(feedlog.Reading{Ended: date, Stands: 1000, Watts: watts})
	}
	p := api.LimitPeriod{State: api.LimitEnded, From: fromMillis(from), Until: fromMillis(until)}
	s.addMeterToPeriod(&p, noon+60*minute)
	if *p.Meter != (api.AtMeter{MeanW: 18_000, PeakW: 18_000}) || p.HighestQuarter.MeanW != 18_000 || p.HighestQuarter.From.UnixMilli() != noon+15*minute {
		t.Errorf("%+v and %+v", p.Meter, p.HighestQuarter)
	}

	step := func(first, last int64) api.PowerStep {
		return api.PowerStep{Period: api.Period{From: fromMillis(noon + first*minute), Until: fromMillis(noon + last*minute)}}
	}
	report := api.PowerReport{Steps: []api.PowerStep{step(15, 30), step(30, 45)}, Total: new(step(15, 45))}
	s.AddMeterToPower(&report)
	if report.Steps[0].Meter.MeanW != 18_000 || report.Steps[1].Meter.MeanW != 19_800 || report.Total.Meter.PeakW != 24_000 || report.HighestQuarter.MeanW != 19_800 {
		t.Errorf("%+v, %+v and %+v", report.Steps[0].Meter, report.Steps[1].Meter, report.HighestQuarter)
	}
}

func TestAJobDoesNotFitFloorsThatACircuitsMeterLeavesNoRoomFor(t *testing.T) {
	for fallback, fits := range map[power.Watts]bool{29_000: true, 29_001: false} {
		d, rack := crowded("1", "2", "3"), &state.Circuit{ListedCircuit: state.ListedCircuit{Name: "rack"}}
		d = &Detail{Summary: d.Summary, members: d.members, sent: d.sent}
		d.off = []member{{name: "off", floor: 1000, limits: d.members[0].limits, circuit: rack, outsider: &outsider{state: api.NodeOff}}}
		d.Cap, d.circuitCopies = 100_000, []circuit{{original: rack, own: 40_000, limit: 39_000, lowest: 10_000}}
		d.Schedule.Loads = []state.Load{{Name: "circuits", Table: []state.CircuitLoad{{Circuit: "rack", Watts: 1000, Fallback: fallback}}}}
		d.Finish(nil)
		if check, err := d.CheckJob([]string{"off"}, 2000, power.Normal, 3600); err != nil || check.Fits != fits {
			t.Errorf("beside other loads of up to %v: got %+v, %v", fallback, check, err)
		}
	}
}
