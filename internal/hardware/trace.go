package hardware

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"sort"
	"strings"
	"time"
	"unicode"

	"wattlease/internal/power"
	"wattlease/internal/text"
)

const (
	maxTraceRows = 1_000_000
	maxTraceSpan = 365 * 24 * time.Hour
)

// Trace is a node's demand as steps, in time order and from 0.
type Trace []Step

// Step is the demand from one time until the next step's.
type Step struct {
	At     time.Duration
	Demand power.Watts
}

// At returns the demand at a time since the start. The trace repeats, and its
// last step lasts as long as the one before it.
func (t Trace) At(since time.Duration) power.Watts {
	last := len(t) - 1
	if last > 0 {
		since = max(0, since) % (2*t[last].At - t[last-1].At)
	}
	return t[sort.Search(last, func(i int) bool { return t[i+1].At > since })].Demand
}

// LoadTrace reads rows of a time and a demand, such as "1.5s, 3.1kW". Bare numbers
// are seconds and watts, and times count from the first row's.
func LoadTrace(path string) (Trace, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var p traceParser
	scanner := bufio.NewScanner(text.Reader(file))
	for line := 1; scanner.Scan(); line++ {
		if err := p.row(scanner.Text()); err != nil {
			return nil, fmt.Errorf("%s: line %d: %w", path, line, err)
		}
	}
	if err = scanner.Err(); err == nil && len(p.trace) == 0 {
		err = errors.New("no row has a time and a demand, such as 1.5s,3.1kW")
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return p.trace, nil
}

type traceParser struct {
	trace Trace
	first time.Duration
}

func (p *traceParser) row(line string) error {
	fields := splitRow(line)
	if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
		return nil
	}
	if len(p.trace) == 0 && !strings.ContainsAny(line, "0123456789") {
		return checkHeader(fields)
	}
	if len(fields) != 2 {
		return fmt.Errorf("want a time and a demand, such as 1.5s,3.1kW, not %.60q", line)
	}
	at, err := time.ParseDuration(fields[0])
	if err != nil && !strings.ContainsFunc(fields[0], unicode.IsLetter) {
		at, err = time.ParseDuration(fields[0] + "s")
	}
	if err != nil || at < 0 {
		return fmt.Errorf("%.40q is not a time; write 1.5s, 200ms or a number of seconds", fields[0])
	}
	demand, err := power.ParseBare(fields[1])
	switch {
	case err != nil:
		return err
	case len(p.trace) == 0:
		p.first = at
	case at-p.first <= p.trace[len(p.trace)-1].At:
		return fmt.Errorf("%.40q is not later than the row before", fields[0])
	case len(p.trace) == maxTraceRows || at-p.first > maxTraceSpan:
		return fmt.Errorf("a trace has at most %d rows and spans at most a year", maxTraceRows)
	}
	p.trace = append(p.trace, Step{at - p.first, demand})
	return nil
}

// checkHeader refuses any header but the documented one, since another may name
// other units or another order.
func checkHeader(fields []string) error {
	if !strings.EqualFold(strings.Join(fields, ","), "time,demand") {
		return fmt.Errorf("the header, if any, must be time,demand, not %.60q", strings.Join(fields, ","))
	}
	return nil
}

// splitRow splits at the first kind of separator that the line has, and drops
// quotes and empty cells at the end.
func splitRow(line string) []string {
	fields := strings.Fields(line)
	for _, separator := range []string{";", "\t", "|", ","} {
		if strings.Contains(line, separator) {
			fields = strings.Split(line, separator)
			break
		}
	}
	for i := range fields {
		fields[i] = strings.Trim(strings.TrimSpace(fields[i]), `"`)
	}
	for len(fields) > 0 && fields[len(fields)-1] == "" {
		fields = fields[:len(fields)-1]
	}
	return fields
}
