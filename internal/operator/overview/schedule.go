package overview

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/warning"
	"wattlease/internal/root/state"
)

// neededFloors returns what the ceiling must leave for floors.
func (s Stamp) neededFloors() power.Watts { return s.Lowest - s.Schedule.Loaded }

// describeCeiling says what the machine is held under, as in "limit dr-4711 of 18MW less other loads of 3.1MW".
func (s Stamp) describeCeiling() string {
	described := fmt.Sprintf("the cap of %v", s.Cap)
	if name := s.BindingLimit(); name == state.CapRamp {
		described = fmt.Sprintf("the cap's ramp, which is at %v", s.Gross())
	} else if l, found := s.Schedule.Limit(name); found && l.Watts != s.Gross() {
		described = fmt.Sprintf("limit %s of %v, whose ramp is at %v", name, l.Watts, s.Gross())
	} else if name != "" {
		described = fmt.Sprintf("limit %s of %v", name, s.Gross())
	}
	if s.Schedule.Loaded != 0 {
		described += fmt.Sprintf(" less other loads of %v", s.Schedule.Loaded)
	}
	return described
}

// approaching reports whether the limit that sets the ceiling has yet to start, and the floors fit it.
func (s Stamp) approaching() bool {
	l, binds := s.Schedule.Limit(s.BindingLimit())
	next, found := l.Next(s.Schedule.Now.From)
	return binds && found && next.From >= s.Schedule.Now.Until && s.Floors <= s.Ceiling()
}

func (s Stamp) grossNoun() string {
	if name := s.BindingLimit(); name != "" && name != state.CapRamp {
		return "the limit"
	}
	return "the cap"
}

// DescribeSchedule gives the limits' states by the roots' agreed time, and their watts as the log has applied them.
func (s *Summary) DescribeSchedule() api.Schedule {
	sc := &s.Schedule
	described := api.Schedule{Limits: []api.NamedLimit{}, Loads: []api.Load{}, RampWPerMin: int64(sc.Ramp), BandW: int64(sc.Band), Ramping: s.view.Ramping}
	now := s.present().Until * 1000
	described.HighestQuarter = highestQuarter(&s.FeedLog, now-demandWindow, now)
	for _, l := range sc.Limits {
		described.Limits = append(described.Limits, s.describeLimit(l))
	}
	slices.SortStableFunc(described.Limits, func(a, b api.NamedLimit) int { return a.From.Compare(b.From) })
	for _, l := range sc.Loads {
		takes, behind := l.Most(sc.Window), sc.BehindMeter(&l)
		if behind {
			takes = 0
		}
		described.Loads = append(described.Loads, api.Load{
			Name: l.Name, LoadW: int64(takes), BehindMeter: behind, ReadingW: int64(l.Watts), Read: time.Unix(l.Read, 0).UTC(),
			TTLS: l.TTL, FallbackW: int64(l.Fallback), Silent: l.Silent(sc.Window), Impossible: s.CannotDeliver(l.Watts),
			Circuits: len(l.Table), Meter: api.Metered{ByReader: l.Meter.ByReader, IncludesNodes: l.Meter.IncludesNodes, ReadingW: int64(l.Meter.Watts), OtherW: int64(l.Meter.Other), StandsMS: l.Meter.Stands},
		})
	}
	return described
}

// present returns the roots' agreed time.
func (s *Summary) present() calendar.Period {
	if s.now.Until > s.Schedule.Now.Until { // the log lags, as when the disks stall
		return s.Schedule.After(s.now)
	}
	return s.Schedule.Now
}

func (s *Summary) describeLimit(l state.NamedLimit) api.NamedLimit {
	sc, at := &s.Schedule, s.present()
	own := cmp.Or(s.ownLimits[l.Circuit], s.Cap)
	lowest, watts := sc.LowestOn(l.Circuit)
	d := api.NamedLimit{
		Name: l.Name, LimitW: int64(l.Watts), Binds: l.Name == lowest && watts < own, Zone: cmp.Or(l.Zone, "UTC"), Circuit: l.Circuit, Share: l.Share,
		RampWPerMin: int64(l.Ramp), Actor: l.Actor, Reason: l.Reason, When: "over",
	}
	times := l.Simplified() // days that follow without a break are worked out for only two weeks
	next, found := times.Next(at.From)
	if found {
		d.From, d.When = inZone(next.From, l.Zone), describePeriod(next, l.Zone)
	}
	if found && next.Until != calendar.Forever {
		d.Until = inZone(next.Until, l.Zone)
	}
	if l.Daily != nil {
		d.Days, d.Daily = daysAndHours(l.Daily)
		d.When += "; " + describeHours(&l.Times) + describeEnd(&l.Times)
	}
	now := l.Lowest(sc.Window)
	ahead := state.NamedLimit{Watts: l.Watts, Ramp: l.Ramp, Times: state.Times{From: next.From, Until: next.Until}}
	switch {
	case found && next.From < at.Until:
		d.State, now = api.LimitInEffect, min(now, l.Watts)
	case found && now >= own:
		d.State, now = api.LimitComing, 0
	case found && ahead.Lowest(sc.Window) == now:
		d.State = api.LimitApproaching
	default:
		d.State, now = api.LimitLeaving, min(now, s.Feed)
	}
	d.NowW = int64(now)
	return d
}

// daysAndHours gives "" for every day, and for the whole day.
func daysAndHours(h *calendar.Hours) (days, hours string) {
	if h != nil && h.Days != 0 {
		days = h.Days.String()
	}
	if h != nil && !h.AllDay() {
		hours = h.String()
	}
	return days, hours
}

// describeHours gives "daily 22:00-06:00 UTC" or "mon-fri UTC".
func describeHours(t *state.Times) string {
	days, hours := daysAndHours(t.Daily)
	return strings.TrimSpace(cmp.Or(days, "daily")+" "+hours) + " " + t.Zone
}

// describeEnd says when a limit stops repeating, which its next period does not show.
func describeEnd(t *state.Times) string {
	if t.Until == calendar.Forever {
		return ", with no end"
	}
	return ", ending " + calendar.Format(inZone(t.Until, t.Zone))
}

// locations saves reading a zone's file for each status. Only names of zones that exist get into it.
var locations sync.Map

func inZone(t int64, zone string) time.Time {
	location, known := locations.Load(zone)
	if !known {
		loaded, err := calendar.Location(zone)
		if err != nil { // only the root that took the request had it
			return time.Unix(t, 0).UTC()
		}
		location, _ = locations.LoadOrStore(zone, loaded)
	}
	return time.Unix(t, 0).In(location.(*time.Location))
}

func describePeriod(p calendar.Period, zone string) string {
	from := "from " + calendar.Format(inZone(p.From, zone))
	if p.Until == calendar.Forever {
		return from + " on"
	}
	return from + " until " + calendar.Format(inZone(p.Until, zone))
}

func (s *Summary) warnOfSchedule(w *warning.List) {
	sc, clocks := &s.Schedule, s.view.Clocks
	if s.Doubts.Has(state.DoubtLimits) {
		w.Add(warning.LimitsInDoubt, "the roots were recovered and may have lost a limit or a load, so all nodes stay at their floors "+
			"until you have checked `wattlease limit list` and `wattlease load list`, and said `wattlease confirm`")
	}
	if s.Doubts.Has(state.DoubtDisks) {
		w.Add(warning.DisksInDoubt, "a manager or an agent knows of later roots, or none that remembers the cluster has been heard since all roots rebooted, so nodes stay at their floors. Unless some nodes have holds, managers are turned away, and no energy is measured for bills. "+
			"If that lasts, check with `wattlease root list` that these are today's roots, and say `wattlease confirm`")
	}
	if !sc.Active() {
		return
	}
	if s.stalled {
		w.Add(warning.LeasesStopped, "a limit or a load's fallback is due, and the roots cannot write it to their log, so they renew no lease and all nodes fall to their floors: check the roots' disks")
	}
	worst, floors := s.CapRoom(state.Worst), max(s.Floors, s.neededFloors())
	fitsNow := floors <= s.Ceiling()
	if over := -worst.Beside(floors); over > 0 && fitsNow && !s.Recovering {
		w.Add(warning.FloorsOverComingLimit, "the floors, %v, and other loads of up to %v would pass %s, of %v, by %v: lower some floors, or power nodes down",
			floors, worst.Loads, cmp.Or(worst.Name, "the cap"), worst.Limit, over)
	}
	for _, l := range sc.Loads {
		switch {
		case len(l.Table) > 0:
			s.warnOfTable(w, &l)
		case s.CannotDeliver(l.Watts):
			w.Add(warning.LoadSilent, "the meter of %s reads %v, which the feed cannot deliver, so that load is unmeasured and all nodes are at their floors: "+
				"mend the meter, or give a reading with `wattlease load set`", l.Name, l.Watts.Round())
		case l.Silent(sc.Window) && l.Meter.ByReader:
			w.Add(warning.LoadSilent, "no reader has had a reading of %s that it believes since %s, so that load counts for %v: check that one runs, and its log",
				l.Name, calendar.Format(inZone(l.Read, "")), l.WhenSilent())
		case l.Silent(sc.Window):
			w.Add(warning.LoadSilent, "the meter of %s has sent nothing since %s, so that load counts for %v", l.Name, calendar.Format(inZone(l.Read, "")), l.WhenSilent())
		}
	}
	for _, id := range clocks.Outvoted {
		w.Add(warning.RootClockWrong, "the clock of root %d is wrong, so limits follow the other roots' clocks: set it, and check its time service", id)
	}
	const wide = 5 * time.Second
	if apart := clocks.Latest.Sub(clocks.Earliest); apart > wide {
		w.Add(warning.ClocksDisagree, "the roots' clocks are %v apart and no majority agrees, so every limit holds that is in effect at any time between them: "+
			"set the clocks, or start the missing root", apart.Round(time.Second))
	}
}
