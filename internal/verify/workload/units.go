package workload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"wattlease/internal/base/table"
)

// wattsIn gives the size of a unit of power, or 0 if the word is none.
func wattsIn(unit string) float64 {
	if unit == "MW" { // Only the case tells it from mW.
		return 1e6
	}
	switch strings.ToLower(unit) {
	case "uw", "µw", "microwatt", "microwatts":
		return 1e-6
	case "mw", "milliwatt", "milliwatts":
		return 1e-3
	case "w", "watt", "watts":
		return 1
	case "kw", "kilowatt", "kilowatts":
		return 1e3
	}
	return 0
}

// wattsInColumn gives the size of the last unit of power in a column's name, or 0 if it has none.
func wattsInColumn(name string) (watts float64) {
	for word := range strings.FieldsFuncSeq(name, func(r rune) bool { return !unicode.IsLetter(r) }) {
		watts = cmp.Or(wattsIn(word), watts)
	}
	return watts
}

// parseReading reads a number, and gives the size of its unit of power, or 0 if it has none.
func parseReading(s string) (number, unit float64, err error) {
	digits := strings.TrimRightFunc(s, unicode.IsLetter)
	if unit = wattsIn(s[len(digits):]); unit != 0 {
		s = strings.TrimSpace(digits)
	}
	number, err = parseNumber(s)
	return number, unit, err
}

// unitUse compares the readings whose unit is known with those that are only taken to be in watts.
// A bare 2.0 beside "800 W" is probably in kilowatts.
type unitUse struct{ highestKnown, highestBare reading }

func (u *unitUse) see(r reading, known bool) {
	highest := &u.highestBare
	if known {
		highest = &u.highestKnown
	}
	if r.watts > highest.watts {
		*highest = r
	}
}

func (u *unitUse) check() error {
	const unlike = 30 // about halfway, by ratio, from one unit to the next
	lower, higher := min(u.highestKnown.watts, u.highestBare.watts), max(u.highestKnown.watts, u.highestBare.watts)
	if lower == 0 || higher < unlike*lower {
		return nil
	}
	return fmt.Errorf("line %d: %g has no unit, and as watts it is far from the %g W on line %d; name its unit in the header, as in power_kW",
		u.highestBare.line, u.highestBare.watts, u.highestKnown.watts, u.highestKnown.line)
}

// secondsIn gives the length of a unit of time.
var secondsIn = map[string]float64{
	"ns": 1e-9, "nsec": 1e-9, "nanoseconds": 1e-9,
	"us": 1e-6, "µs": 1e-6, "usec": 1e-6, "microseconds": 1e-6,
	"ms": 1e-3, "msec": 1e-3, "millis": 1e-3, "milliseconds": 1e-3,
	"s": 1, "sec": 1, "secs": 1, "seconds": 1,
	"min": 60, "mins": 60, "minutes": 60,
	"h": 3600, "hr": 3600, "hrs": 3600, "hours": 3600,
	"d": day, "days": day,
}

const day = 24 * 3600

// unixUnit returns the unit in which a number is a time between 1990 and about 2070, or "".
func unixUnit(n float64) string {
	for _, unit := range []string{"s", "ms", "us", "ns"} {
		if seconds := n * secondsIn[unit]; seconds > year1990 && seconds < 5*year1990 {
			return unit
		}
	}
	return ""
}

// toSeconds converts times that are bare numbers, by the unit asked for, the one in the column's name, or their size.
func toSeconds(sensors [][]reading, column, asked string, n *notes) (err error) {
	unit := cmp.Or(asked, lastWord(table.Key(column)))
	if secondsIn[unit] == 0 && len(sensors) > 0 {
		if unit, err = timeUnitBySize(sensors); err != nil {
			return fmt.Errorf("the column %.40q %w", column, err)
		}
		n.note("the column %.40q does not name its unit, and by its numbers is taken to be in %s (--time-unit sets another)", column, unit)
	}
	for _, readings := range sensors {
		for i := range readings {
			readings[i].at *= secondsIn[unit]
		}
	}
	return nil
}

// timeUnitBySize returns the unit of bare times if only one is likely.
func timeUnitBySize(sensors [][]reading) (string, error) {
	const (
		// Readings are seldom a few milliseconds apart, so steps this small are seconds. Larger ones could be either.
		longestStep = 10
		// A spreadsheet keeps a date as the days since 1900, and a time of day as a fraction of one.
		sheet1990, sheet2070 = 32874, 62094
	)
	first, step := sensors[0][0].at, usualStep(sensors)
	if unit := unixUnit(first); unit != "" {
		return unit, nil
	}
	written := strconv.FormatFloat(first, 'f', -1, 64)
	_, notPacked := time.Parse("20060102150405", written)
	fractions := !slices.ContainsFunc(sensors[0], func(r reading) bool { return r.at > 1 })
	switch {
	case step > 0 && step < 1 && (fractions || first > sheet1990 && first < sheet2070):
		return "", fmt.Errorf("does not name its unit, and %s may be a spreadsheet's count of days; give --time-unit days or --time-unit s", written)
	case notPacked == nil:
		return "", fmt.Errorf("has %s, which may be a date; save dates like 2024-03-01T14:45:53, or give --time-unit", written)
	case step > longestStep:
		return "", errors.New("does not name its unit; give --time-unit, or call it time_s, time_ms or time_us")
	}
	return "s", nil
}

// passMidnights counts times of day on into the next day, so that 00:00:01 comes just after 23:59:59 and starts no other run.
func passMidnights(sensors [][]reading) {
	const almostADay = day - 2*3600
	for _, readings := range sensors {
		passed := 0.0
		for i := 1; i < len(readings); i++ {
			if back := readings[i-1].at - (readings[i].at + passed); back > almostADay && back < day {
				passed += day
			}
			readings[i].at += passed
		}
	}
}
