package hardware

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/base/text"
	"wattlease/internal/node/hardware/model"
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

// At returns the demand at a time since the start, and how much longer it lasts. The
// trace repeats, and its last step lasts as long as the one before it.
func (t Trace) At(since time.Duration) (demand power.Watts, lasts time.Duration) {
	last := len(t) - 1
	if last == 0 {
		return t[0].Demand, maxTraceSpan
	}
	end := 2*t[last].At - t[last-1].At
	since %= end
	i := sort.Search(last, func(i int) bool { return t[i+1].At > since })
	if i < last {
		end = t[i+1].At
	}
	return t[i].Demand, end - since
}

// From returns the demand of a node that starts the trace at a time.
func (t Trace) From(start clock.Time) model.Demand {
	return func(at clock.Time) (power.Watts, clock.Time) {
		demand, lasts := t.At(max(at, start).Sub(start))
		return demand, max(at, start).Add(lasts)
	}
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
		for row := range strings.SplitSeq(scanner.Text(), "\r") {
			if err := p.row(row); err != nil {
				return nil, fmt.Errorf("%s: line %d: %w", path, line, err)
			}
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
	header []string // nil if there is none
	trace  Trace
	first  time.Duration
}

func (p *traceParser) row(line string) error {
	fields := splitRow(line)
	if strings.Join(fields, "") == "" || strings.HasPrefix(line+" ", "# ") { // #DIV/0! is no comment
		return nil
	}
	if p.header == nil && len(p.trace) == 0 && !strings.ContainsAny(fields[0], "0123456789") {
		// Other names may stand for other units.
		p.header = splitRow(strings.ToLower(line))
		if !slices.Contains(p.header, "time") || !slices.Contains(p.header, "demand") {
			return fmt.Errorf("the header, if any, must name the columns time and demand, not %.60q", line)
		}
		return nil
	}
	header := p.header
	if header == nil {
		header = []string{"time", "demand"}
	}
	if len(fields) < len(header) || strings.Join(fields[len(header):], "") != "" {
		return fmt.Errorf("want the columns %.60q, not %.60q", strings.Join(header, ","), line)
	}
	return p.step(fields[slices.Index(header, "time")], fields[slices.Index(header, "demand")])
}

func (p *traceParser) step(when, watts string) error {
	at, err := time.ParseDuration(when)
	if seconds, notBare := strconv.ParseFloat(when, 64); notBare == nil {
		at, err = time.ParseDuration(fmt.Sprintf("%.9fs", seconds))
	}
	if err != nil || at < 0 {
		return fmt.Errorf("%.40q is not a time; write 1.5s, 200ms or a number of seconds", when)
	}
	demand, err := power.ParseBare(watts)
	switch {
	case err != nil:
		return err
	case len(p.trace) == 0:
		p.first = at
	case at-p.first <= p.trace[len(p.trace)-1].At:
		return fmt.Errorf("%.40q is not later than the row before", when)
	case len(p.trace) == maxTraceRows || at-p.first > maxTraceSpan:
		return fmt.Errorf("a trace has at most %d rows and spans at most a year", maxTraceRows)
	}
	p.trace = append(p.trace, Step{at - p.first, demand})
	return nil
}

// splitRow splits at the first kind of separator that the line has, and drops quotes.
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
	return fields
}
