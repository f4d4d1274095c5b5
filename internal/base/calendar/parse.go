package calendar

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"
)

// LocalZone returns the IANA name of this machine's zone.
func LocalZone() (string, error) {
	name, set := os.LookupEnv("TZ")
	if !set {
		name, _ = os.Readlink("/etc/localtime") // a copy has no name
	}
	if _, inside, found := strings.Cut(name, "zoneinfo/"); found {
		name = inside
	}
	name = cmp.Or(strings.TrimPrefix(name, ":"), "UTC")
	location, err := Location(name)
	if err != nil || !SameOffset(time.Now(), location) || !SameOffset(time.Now().AddDate(0, 6, 0), location) {
		return "", errors.New("this machine's time zone has no known name; give one, as in --zone Europe/Berlin")
	}
	return name, nil
}

// ParseHours reads 22:00-06:00.
func ParseHours(s string) (Hours, error) {
	from, until, _ := strings.Cut(s, "-")
	start, startOK := timeOfDay(from)
	end, endOK := timeOfDay(until)
	switch {
	case !startOK || !endOK || start == day:
		return Hours{}, fmt.Errorf("hours %.40q are not two times of day: write them like 22:00-06:00", s)
	case start == end%day:
		return Hours{}, fmt.Errorf("hours %.40q end when they start; a limit that always holds needs none", s)
	}
	return Hours{Start: start, End: end % day}, nil
}

func timeOfDay(s string) (seconds int64, ok bool) {
	s = strings.ToLower(strings.TrimSpace(s))
	if s == "24:00" {
		return day, true
	}
	for _, layout := range []string{"15:04", time.TimeOnly, "3pm", "3:04pm"} {
		if t, err := time.Parse(layout, s); err == nil {
			return SecondOfDay(t), true
		}
	}
	return 0, false
}

// IsTimeOfDay reports whether a time is one such as 14:00, with no day.
func IsTimeOfDay(s string) bool {
	_, ok := timeOfDay(s)
	return ok
}

// IsDay reports whether a time is a whole day, such as tomorrow or 2027-01-06.
func IsDay(s string) bool {
	_, _, ok := wholeDay(s, time.Unix(First, 0).UTC())
	return ok
}

// SecondOfDay returns what the clocks of a time's zone show, in seconds from midnight.
func SecondOfDay(t time.Time) int64 { return int64(t.Hour()*3600 + t.Minute()*60 + t.Second()) }

// ParseStart reads a time in now's zone: now, +10m (from now), 14:00 (which is today's), 'tomorrow 14:00',
// '2027-01-06 14:00', a day such as tomorrow or 2027-01-06, or a time with an offset, such as 2027-01-06T14:00+01:00.
func ParseStart(s string, now time.Time) (time.Time, error) {
	if from, _, isDay := wholeDay(s, now); isDay {
		return from, nil
	}
	return parse(s, now, now, false)
}

// ParseEnd is ParseStart, except that a bare time of day is the next after start, and that a day is included.
func ParseEnd(s string, now, start time.Time) (time.Time, error) {
	if _, until, isDay := wholeDay(s, now); isDay {
		return until, nil
	}
	return parse(s, now, start.In(now.Location()), true)
}

func wholeDay(s string, now time.Time) (from, until time.Time, ok bool) {
	s = strings.TrimSpace(s)
	reading, ok := midnightOf(s, now, now)
	zone := OffsetsOf(now.Location())
	start, _ := zone.resolve(reading)
	_, end := zone.resolve(reading + day)
	return time.Unix(start, 0).In(now.Location()), time.Unix(end, 0).In(now.Location()), ok && s != ""
}

// ParseWithOffset reads a time that has its own offset from UTC, and keeps that offset.
func ParseWithOffset(s string) (_ time.Time, ok bool) {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", "2006-01-02 15:04Z07:00", "2006-01-02 15:04:05Z07:00"} {
		if t, err := time.Parse(layout, strings.TrimSpace(s)); err == nil {
			return t, true
		}
	}
	return time.Time{}, false
}

// SameOffset reports whether a zone has a time's own offset at that time.
func SameOffset(t time.Time, location *time.Location) bool {
	_, own := t.Zone()
	_, other := t.In(location).Zone()
	return own == other
}

func parse(s string, now, base time.Time, afterBase bool) (time.Time, error) {
	s = strings.TrimSpace(s)
	if strings.EqualFold(s, "now") {
		return now, nil
	}
	if ahead, err := time.ParseDuration(s); err == nil && strings.HasPrefix(s, "+") {
		return now.Add(ahead), nil
	}
	if t, ok := ParseWithOffset(s); ok {
		return t.In(now.Location()), nil
	}
	date, clock := "", s
	if i := strings.LastIndexAny(s, " T"); i >= 0 {
		date, clock = strings.TrimSpace(s[:i]), s[i+1:]
	}
	seconds, clockOK := timeOfDay(clock)
	midnight, dateOK := midnightOf(date, now, base)
	if !clockOK || !dateOK {
		return time.Time{}, fmt.Errorf("time %.40q is not understood: write it like +10m, 14:00, 'tomorrow 14:00', '2027-01-06 14:00' or 2027-01-06T14:00+01:00", s)
	}
	zone, reading := OffsetsOf(now.Location()), midnight+seconds
	if date == "" && afterBase && reading <= base.Unix()+zone.at(base.Unix()) {
		reading += day
	}
	early, late := zone.resolve(reading)
	first, second := time.Unix(early, 0).In(now.Location()), time.Unix(late, 0).In(now.Location())
	if early == late {
		return first, nil
	}
	problem := "does not exist"
	if zone.shows(early, reading) {
		problem = "occurs twice"
	}
	return time.Time{}, fmt.Errorf("time %.40q %s in %s, as summer time changes then: write %s or %s",
		s, problem, now.Location(), first.Format(time.RFC3339), second.Format(time.RFC3339))
}

// midnightOf returns the clocks' reading at the start of a day, as if it were UTC. An empty date is base's.
func midnightOf(date string, now, base time.Time) (reading int64, ok bool) {
	switch strings.ToLower(date) {
	case "":
		date = base.Format(time.DateOnly)
	case "today":
		date = now.Format(time.DateOnly)
	case "tomorrow":
		reading, ok = midnightOf("today", now, base)
		return reading + day, ok
	case "yesterday":
		reading, ok = midnightOf("today", now, base)
		return reading - day, ok
	}
	t, err := time.Parse(time.DateOnly, date)
	return t.Unix(), err == nil
}

// ParsePast reads what ParseStart does, and also how long ago, such as 12h, 7d or '2 hours ago'.
func ParsePast(s string, now time.Time) (time.Time, error) {
	if strings.HasPrefix(strings.TrimSpace(s), "+") {
		return ParseFuture(s, now)
	}
	return parseRelative(strings.TrimSuffix(s, " ago"), now, -1)
}

// ParsePeriod reads the two ends of a past period, of which either may be empty. A day as the end is included.
// A bare time of day as the start is the last that has passed, so that 22:00 to 06:00 is last night.
// As the end, it is the next after the start, unless the start says how long ago: then it is today's.
func ParsePeriod(sinceText, untilText string, now time.Time) (since, until time.Time, err error) {
	bare := IsTimeOfDay(sinceText)
	if sinceText != "" {
		since, err = ParsePast(sinceText, now)
	}
	if bare && since.After(now) {
		since, err = ParseStart("yesterday "+sinceText, now)
	}
	switch _, notNamed := ParseStart(sinceText, now); {
	case untilText == "" || err != nil:
	case IsDay(untilText) || notNamed == nil && IsTimeOfDay(untilText):
		until, err = ParseEnd(untilText, now, since)
	default:
		until, err = ParsePast(untilText, now)
	}
	return since, until, err
}

// ParseFuture is ParsePast, except that 12h or 7d counts forward.
func ParseFuture(s string, now time.Time) (time.Time, error) { return parseRelative(s, now, 1) }

func parseRelative(s string, now time.Time, direction int) (time.Time, error) {
	if length, err := ParseLength(s); err == nil {
		if strings.ContainsAny(s, "dw") { // days keep the time of day when summer time changes
			now, length = now.AddDate(0, 0, direction*int(length/Day)), length%Day
		}
		return now.Add(time.Duration(direction) * length), nil
	}
	if t, err := ParseStart(s, now); err == nil {
		return t, nil
	}
	return time.Time{}, fmt.Errorf("time %.40q is not understood, or summer time changes then: write it like 12h, 7d, 'yesterday 22:00', 'tomorrow 14:00', 2026-12-01 or 2026-12-01T14:00+01:00", s)
}
