package calendar

import (
	"fmt"
	"strings"
	"time"
)

// Days is a set of weekdays, with a bit for each time.Weekday. Zero stands for every day.
type Days uint8

// EveryDay names all seven.
const EveryDay Days = 1<<7 - 1

func (d Days) has(weekday time.Weekday) bool { return d == 0 || d&(1<<(weekday%7)) != 0 }

// ParseDays reads mon-fri, sat,sun, fri-mon, weekdays or weekends. A day may be spelt out.
func ParseDays(s string) (days Days, _ error) {
	words := strings.NewReplacer("weekdays", "mon-fri", "weekends", "sat-sun", "weekend", "sat-sun")
	for item := range strings.SplitSeq(words.Replace(strings.ToLower(s)), ",") {
		from, until, isRange := strings.Cut(item, "-")
		if !isRange {
			until = from
		}
		first, firstOK := weekdayNamed(from)
		last, lastOK := weekdayNamed(until)
		if !firstOK || !lastOK {
			return 0, fmt.Errorf("days %.40q are not understood: write them like mon-fri or sat,sun", s)
		}
		for days |= 1 << last; first != last; first = (first + 1) % 7 {
			days |= 1 << first
		}
	}
	return days, nil
}

func weekdayNamed(name string) (_ time.Weekday, ok bool) {
	name = strings.ToLower(strings.TrimSpace(name))
	for weekday := range time.Weekday(7) {
		if len(name) >= 3 && strings.HasPrefix(strings.ToLower(weekday.String()), name) {
			return weekday, true
		}
	}
	return 0, false
}

// String writes what ParseDays reads. The week begins on Monday.
func (d Days) String() string {
	const sunday = time.Saturday + 1
	name := func(weekday time.Weekday) string { return strings.ToLower((weekday % 7).String()[:3]) }
	var runs []string
	for first := time.Monday; first <= sunday; first++ {
		if !d.has(first) {
			continue
		}
		run, last := name(first), first
		for last < sunday && d.has(last+1) {
			last++
		}
		if last != first {
			run += "-" + name(last)
		}
		runs, first = append(runs, run), last
	}
	return strings.Join(runs, ",")
}
