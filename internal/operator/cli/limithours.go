package cli

import (
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/operator/api"
)

// readHours comes after readTimes. On a limit that repeats, a bare time of day or a length under a day speaks of
// each day's hours, as in --days mon-fri --from 14:00 --for 2h. Any other time says when the repeating begins or ends.
func (f *limitFlags) readHours(r *api.ChangeLimit, old api.NamedLimit, now time.Time) {
	if r.Daily != "" || f.Days+old.Daily+old.Days == "" {
		return
	}
	bareFrom := calendar.IsTimeOfDay(f.From)
	hours, wasOnce := hoursOf(old, now)
	hadHours := wasOnce || old.Daily != ""
	hours.Start = f.startOfHours(r, old, hours.Start, hadHours || old.From.After(now))
	length, _ := calendar.ParseLength(f.For)
	switch withinADay := length > 0 && length < calendar.Day; {
	case calendar.IsTimeOfDay(f.Until):
		hours.End, r.Until = calendar.SecondOfDay(r.Until), time.Time{}
	case withinADay && f.lengthens(old) && hadHours:
		hours.End, r.Until = hours.End+int64(length.Seconds()), time.Time{}
	case withinADay && r.ForS != 0:
		hours.End, r.ForS = hours.Start+r.ForS, 0
	case wasOnce && f.From == "", bareFrom && hadHours: // the hours end as they did
	case bareFrom && hours.Start != 0:
		hours.End = 0
	default:
		return
	}
	r.Daily = hours.String()
	r.Forever = r.Forever || wasOnce && r.Until.IsZero() && r.ForS == 0
	if bareFrom && old.Daily+old.Days != "" {
		r.From = time.Time{} // new hours neither move the first day, nor lift the period that began last night
	}
}

// startOfHours returns the second of the day at which a limit's hours are to start, which was so far start.
func (f *limitFlags) startOfHours(r *api.ChangeLimit, old api.NamedLimit, start int64, hadStart bool) int64 {
	switch {
	case calendar.IsTimeOfDay(f.From) || f.From != "" && old.Daily == "":
		return calendar.SecondOfDay(r.From)
	case f.From == "" && !hadStart && calendar.IsTimeOfDay(f.Until):
		return 0
	}
	return start
}

// fillsTheDay reports whether daily hours would reach their own start if they were that much longer.
func fillsTheDay(daily string, more time.Duration) bool {
	hours, _ := calendar.ParseHours(daily)
	return (time.Duration(hours.End-hours.Start)*time.Second+calendar.Day)%calendar.Day+more >= calendar.Day
}

// hoursOf returns the hours that a limit has, or only their start. A limit of one period under a day has hours once.
func hoursOf(l api.NamedLimit, now time.Time) (hours calendar.Hours, once bool) {
	if hours, err := calendar.ParseHours(l.Daily); err == nil || l.Days != "" { // whole days start at midnight
		return hours, false
	}
	if l.From.IsZero() {
		return calendar.Hours{Start: calendar.SecondOfDay(now)}, false
	}
	hours = calendar.Hours{Start: calendar.SecondOfDay(l.From.In(now.Location())), End: calendar.SecondOfDay(l.Until.In(now.Location()))}
	return hours, !l.Until.IsZero() && l.Until.Sub(l.From) < calendar.Day
}
