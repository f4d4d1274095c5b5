package hardware

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"sort"
	"strconv"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/base/table"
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

// Check refuses a trace that lies far under a node's range, as one does whose bare numbers are kilowatts or fractions.
func (t Trace) Check(lowest power.Watts) error {
	peak := slices.MaxFunc(t, func(a, b Step) int { return cmp.Compare(a.Demand, b.Demand) }).Demand
	if peak < lowest/10 {
		return fmt.Errorf("its highest demand is %v, and the node's range starts at %v; bare numbers are watts, so write kilowatts as 3kW", peak, lowest)
	}
	return nil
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
func LoadTrace(path string) (Trace, error) { return table.ReadFile(path, readTrace) }

func readTrace(r io.Reader) (Trace, error) {
	// Other names may stand for other units.
	isHeader := func(h table.Header) bool {
		return h.Column("time", "time_s") >= 0 && h.Column("demand", "demand_w") >= 0
	}
	t, err := table.Open(r, isHeader, "time", "demand")
	if err != nil {
		return nil, err
	}
	when, demand := t.Column("time", "time_s"), t.Column("demand", "demand_w")
	var p traceParser
	err = t.Rows(func(cells []string) error { return p.step(cells[when], cells[demand]) })
	switch {
	case err != nil && t.Assumed && len(p.trace) == 0:
		return nil, fmt.Errorf("%w; the header, if any, must name the columns time and demand", err)
	case err == nil && len(p.trace) == 0:
		return nil, errors.New("no row has a time and a demand, such as 1.5s,3.1kW")
	}
	return p.trace, err
}

var groupedWatts = regexp.MustCompile(`^[1-9]\d?\.\d{3}$`)

var spacedUnit = regexp.MustCompile(` (\pL+)$`)

type traceParser struct {
	trace Trace
	first time.Duration
}

func (p *traceParser) step(when, watts string) error {
	at, err := time.ParseDuration(spacedUnit.ReplaceAllString(when, "$1"))
	if seconds, notBare := strconv.ParseFloat(when, 64); notBare == nil {
		at, err = time.ParseDuration(fmt.Sprintf("%.9fs", seconds))
	}
	if err != nil || at < 0 {
		return fmt.Errorf("%.40q is not a time; write 1.5s, 200ms or a number of seconds", when)
	}
	if groupedWatts.MatchString(watts) {
		return fmt.Errorf("%q may be watts with a thousands mark, or kilowatts; write it like 2400 or 2.4kW", watts)
	}
	demand, err := power.ParseMeasured(watts)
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
