package overview

import (
	"wattlease/internal/operator/api"
	"wattlease/internal/root/feedlog"
)

// demandWindow is how far back `status` looks for the highest quarter hour, in milliseconds.
const demandWindow = 30 * 24 * 60 * feedlog.Minute

func describeAtMeter(span feedlog.Span, millis int64) *api.AtMeter {
	if span.Millis == 0 {
		return nil
	}
	return &api.AtMeter{MeanW: int64(span.Mean()), PeakW: int64(span.Peak), UnreadS: seconds(max(millis-span.Millis, 0))}
}

func highestQuarter(log *feedlog.Log, from, until int64) *api.Quarter {
	return describeQuarter(log, log.Highest(from, until))
}

func describeQuarter(log *feedlog.Log, span feedlog.Span) *api.Quarter {
	if span.Millis == 0 {
		return nil
	}
	end := span.From + feedlog.Quarter
	if span.From == log.Quarters.Open.From {
		end = min(end, log.Until)
	}
	return &api.Quarter{Period: api.Period{From: fromMillis(span.From), Until: fromMillis(end)}, AtMeter: *describeAtMeter(span, end-span.From)}
}

// AddMeterToPower gives a report what the feed's meter has read in its steps.
func (s Stamp) AddMeterToPower(report *api.PowerReport) {
	if report.Total == nil {
		return
	}
	var edges []int64
	for _, step := range report.Steps {
		edges = append(edges, step.From.UnixMilli()/feedlog.Minute*feedlog.Minute) // the record may begin within one
	}
	first, last := report.Total.From.UnixMilli(), report.Total.Until.UnixMilli()
	var total feedlog.Span
	for i, span := range s.FeedLog.Sum(append(edges, (last+feedlog.Minute-1)/feedlog.Minute*feedlog.Minute)...) {
		step := &report.Steps[i]
		step.Meter = describeAtMeter(span, step.Until.Sub(step.From).Milliseconds())
		total.Add(span)
	}
	report.Total.Meter, report.HighestQuarter = describeAtMeter(total, last-first), highestQuarter(&s.FeedLog, first, last)
}

// addMeterToPeriod takes the whole minutes of a limit's period, up to the date at which the record ends.
func (s Stamp) addMeterToPeriod(p *api.LimitPeriod, end int64) {
	from, until := p.From.UnixMilli(), end
	if p.State == api.LimitEnded {
		until = p.Until.UnixMilli() / feedlog.Minute * feedlog.Minute
	}
	if first := (from + feedlog.Minute - 1) / feedlog.Minute * feedlog.Minute; p.Circuit == "" && first < until {
		p.Meter = describeAtMeter(s.FeedLog.Inside(first, until), until-first)
	}
	// A quarter hour that began before the limit, or ended after it, says nothing of the limit.
	if p.State == api.LimitEnded {
		until = until / feedlog.Quarter * feedlog.Quarter
	}
	if first := (from + feedlog.Quarter - 1) / feedlog.Quarter * feedlog.Quarter; p.Circuit == "" && first < until {
		p.HighestQuarter = describeQuarter(&s.FeedLog, s.FeedLog.HighestInside(first, until))
	}
}
