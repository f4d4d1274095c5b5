package workload

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// year1990 is the least Unix time that is believed. Smaller numbers count from a run's start, or are dates that a spreadsheet turned into days.
const year1990 = 631152000

// noBreakSpaces mark thousands in French and other spreadsheets.
const noBreakSpaces = "\u00a0\u202f"

// parseNumber reads a plain decimal number.
func parseNumber(s string) (float64, error) {
	n, err := strconv.ParseFloat(s, 64)
	switch {
	case err == nil && math.Abs(n) < 1e19:
		return n, nil
	case strings.ContainsAny(s, noBreakSpaces):
		return parseNumber(strings.Join(strings.Fields(s), ""))
	case strings.Contains(s, ","):
		return 0, fmt.Errorf("%.40q has a comma, which may mark decimals or thousands; save numbers as 1234.5", s)
	default:
		return 0, fmt.Errorf("%.40q is not a number; write it as 1234.5", s)
	}
}

// pointUse tells whether the points in a column mark thousands, as they do in 950 and 1.200. Read as decimals, the
// highest readings would become the lowest.
type pointUse struct {
	line     int    // of the first number whose point could mark thousands
	number   string // that one
	hundreds bool   // some number has three digits and no point
	decimals bool   // some number's point cannot mark thousands
}

func (p *pointUse) see(cell string, line int) {
	number := strings.TrimRightFunc(cell, func(r rune) bool { return r < '0' || r > '9' })
	whole, fraction, hasPoint := strings.Cut(number, ".")
	switch {
	case !hasPoint:
		p.hundreds = p.hundreds || len(whole) == 3
	case len(whole) > 2 || len(fraction) != 3, whole == "0", strings.ContainsAny(cell, "kK"):
		p.decimals = true
	case p.line == 0:
		p.line, p.number = line, number
	}
}

func (p *pointUse) check() error {
	if p.line == 0 || !p.hundreds || p.decimals {
		return nil
	}
	return fmt.Errorf("line %d: the point in %q seems to mark thousands, since other readings have three digits and none; save numbers as 1234.5", p.line, p.number)
}

// dateLayouts are those in which day and month cannot be confused, the commonest first. With points, the day is always first.
var dateLayouts = func() (layouts []string) {
	for _, day := range []string{"2006-1-2T", "2006-1-2 ", "2006/1/2 ", "2006/1/2T", "20060102 ", "2.1.2006 ", "2 Jan 2006 ", "2-Jan-2006 ", "Jan 2, 2006 ", "Jan 2 2006 "} {
		for _, clock := range []string{"15:04:05", "15:04", "3:04:05 PM", "3:04 PM"} {
			for _, zone := range []string{"", "Z07:00", " Z07:00", "Z0700", " Z0700", "Z07", " UTC", " GMT", " Z0700 UTC"} {
				layouts = append(layouts, day+clock+zone)
			}
		}
		layouts = append(layouts, day[:len(day)-1])
	}
	return append(layouts, time.ANSIC, "Mon Jan _2 15:04:05 UTC 2006")
}()

// dateReader remembers the last layout that fitted, as a file's dates mostly share one.
type dateReader struct{ layout string }

// parse reads a date with an optional time and zone. Without a zone of its own it is in the one given.
func (r *dateReader) parse(s string, zone *time.Location) (time.Time, error) {
	if strings.Contains(s, "UTC") || strings.Contains(s, "GMT") {
		zone = time.UTC
	}
	if t, err := time.ParseInLocation(r.layout, s, zone); err == nil && s != "" {
		return t, nil
	}
	for _, layout := range dateLayouts {
		if t, err := time.ParseInLocation(layout, s, zone); err == nil {
			r.layout = layout
			return t, nil
		}
	}
	if dayOrMonthFirst.MatchString(s) {
		return time.Time{}, fmt.Errorf("%.40q does not tell day from month; save dates like 2024-03-01T14:45:53", s)
	}
	return time.Time{}, fmt.Errorf("%.40q is not a date like 2024-03-01T14:45:53, with UTC or an offset such as +01:00 if it has a zone", s)
}

var dayOrMonthFirst = regexp.MustCompile(`^\d\d?[-/.]\d\d?[-/.]\d`)

func unixSeconds(t time.Time) float64 { return float64(t.UnixMicro()) / 1e6 }

// parseClock reads [days-]hours:minutes:seconds, as seconds.
func parseClock(s string) (seconds float64, ok bool) {
	days, clock, hasDays := strings.Cut(s, "-")
	if !hasDays {
		days, clock = "0", s
	}
	hours, rest, _ := strings.Cut(clock, ":")
	minutes, rest, _ := strings.Cut(rest, ":")
	if len(minutes) != 2 || len(rest) < 2 {
		return 0, false
	}
	units := [...]float64{24 * 3600, 3600, 60, 1}
	for i, part := range [...]string{days, hours, minutes, rest} {
		if strings.Trim(part, "0123456789.") != "" {
			return 0, false
		}
		n, err := strconv.ParseFloat(part, 64)
		if err != nil {
			return 0, false
		}
		seconds += n * units[i]
	}
	return seconds, true
}
