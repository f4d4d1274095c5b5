// Package calendar holds wall-clock times: periods, time zones and daily hours. Times are
// Unix seconds. Leases never depend on it; only limits that come and go by themselves do.
package calendar

import (
	"fmt"
	"sort"
	"time"
	_ "time/tzdata" // for machines that have no zoneinfo
)

const day = 24 * 60 * 60

// First and Last bound the times that may be given, and Forever is the end of what has none.
const (
	First   int64 = 1_704_067_200 // 2024
	Last    int64 = 4_102_444_800 // 2100
	Forever int64 = 1 << 40
)

// Period is the time from From to Until.
type Period struct {
	_           struct{} `cbor:",toarray"`
	From, Until int64
}

// Gap returns the seconds between two periods, or 0 if they touch.
func (p Period) Gap(q Period) int64 { return max(p.From-q.Until, q.From-p.Until, 0) }

// Format prints a time with its zone: Tue 2027-01-05 14:00 CET (+01:00).
func Format(t time.Time) string {
	layout := "Mon 2006-01-02 15:04"
	if t.Second() != 0 {
		layout += ":05"
	}
	switch name, offset := t.Zone(); {
	case name == "UTC" || name == "" && offset == 0:
		return t.Format(layout) + " UTC"
	case name == "" || name[0] == '+' || name[0] == '-':
		return t.Format(layout + " -07:00")
	}
	return t.Format(layout + " MST (-07:00)")
}

// Location returns the zone with an IANA name. "" is UTC.
func Location(name string) (*time.Location, error) {
	location, err := time.LoadLocation(name)
	if err != nil || name == "Local" { // which would differ from one machine to the next
		return nil, fmt.Errorf("there is no time zone %.60q; name one such as Europe/Berlin, America/Chicago or UTC", name)
	}
	return location, nil
}

// Offsets are a zone's offsets from UTC between First and Last, in order. They are copied out of the
// time package so that roots whose machines have different zoneinfo still work out the same times.
type Offsets []Offset

// Offset is one that holds from a time on.
type Offset struct {
	_              struct{} `cbor:",toarray"`
	Since, Seconds int64
}

// OffsetsOf returns at least one.
func OffsetsOf(location *time.Location) (offsets Offsets) {
	for t := time.Unix(First, 0).In(location); t.Unix() < Last; {
		_, seconds := t.Zone()
		if len(offsets) == 0 || offsets[len(offsets)-1].Seconds != int64(seconds) {
			offsets = append(offsets, Offset{Since: t.Unix(), Seconds: int64(seconds)})
		}
		_, end := t.ZoneBounds()
		if end.IsZero() {
			break
		}
		if !end.After(t) { // the time package ends a leap year a day early
			end = t.Add(day * time.Second)
		}
		t = end
	}
	return offsets
}

func (o Offsets) index(t int64) int {
	return max(sort.Search(len(o), func(i int) bool { return o[i].Since > t })-1, 0)
}

func (o Offsets) at(t int64) int64 { return o[o.index(t)].Seconds }

// midnight returns the reading of the zone's clocks at the start of the day of t, as if it were UTC.
func (o Offsets) midnight(t int64) int64 { return (t + o.at(t)) / day * day }

// During returns only the offsets that daily hours within a period depend on.
func (o Offsets) During(p Period) Offsets {
	if o == nil {
		return nil
	}
	return o[o.index(p.From-2*day) : o.index(p.Until+2*day)+1]
}

// resolve returns the time at which the zone's clocks show a reading, which is given as if it were UTC.
// For a reading that they skip or show twice, it returns the two times that it could mean.
func (o Offsets) resolve(reading int64) (early, late int64) {
	before, after := reading-o.at(reading-day), reading-o.at(reading+day)
	switch fitsBefore, fitsAfter := o.shows(before, reading), o.shows(after, reading); {
	case fitsBefore == fitsAfter:
		return min(before, after), max(before, after)
	case fitsBefore:
		return before, before
	}
	return after, after
}

func (o Offsets) shows(t, reading int64) bool { return t+o.at(t) == reading }

// Hours are a part of each day, in seconds from midnight. An End that is not after Start is on the next day.
type Hours struct {
	Start, End int64
	Days       Days `cbor:",omitzero" format:"4"` // on which the hours begin
}

// AllDay reports whether the hours are from midnight to midnight.
func (h Hours) AllDay() bool { return h.Start == h.End }

// EndOfNight returns when the hours that run through a midnight end, or that midnight if they do not.
func (h Hours) EndOfNight(midnight time.Time) time.Time {
	if h.End == 0 || h.End >= h.Start {
		return midnight
	}
	zone := OffsetsOf(midnight.Location())
	_, end := zone.resolve(zone.midnight(midnight.Unix()) + h.End)
	return time.Unix(end, 0).In(midnight.Location())
}

// StartOn returns when the hours start on the day of t.
func (h Hours) StartOn(t int64, zone Offsets) int64 {
	start, _ := zone.resolve(zone.midnight(t) + h.Start)
	return start
}

// String leaves out the days.
func (h Hours) String() string {
	return time.Unix(h.Start, 0).UTC().Format(layoutFor(h.Start)) + "-" + time.Unix(h.End, 0).UTC().Format(layoutFor(h.End))
}

func layoutFor(seconds int64) string {
	if seconds%60 != 0 {
		return time.TimeOnly
	}
	return "15:04"
}

// Around returns, in order, at least the period that holds t and the nearest on each side of t. Where a change
// of summer time skips or repeats a start or an end, it takes the longer period. Whole days in a row are one period.
func (h Hours) Around(t int64, zone Offsets) (periods []Period) {
	end, reach := h.End, int64(2*day)
	if end <= h.Start {
		end += day
	}
	if h.Days != 0 {
		reach = 14 * day
	}
	today := zone.midnight(t)
	for midnight := today - reach; midnight <= today+reach; midnight += day {
		if !h.Days.has(time.Unix(midnight, 0).UTC().Weekday()) {
			continue
		}
		from, _ := zone.resolve(midnight + h.Start)
		_, until := zone.resolve(midnight + end)
		if last := len(periods) - 1; last >= 0 && h.AllDay() && periods[last].Until >= from {
			periods[last].Until = until
		} else {
			periods = append(periods, Period{From: from, Until: until})
		}
	}
	return periods
}
