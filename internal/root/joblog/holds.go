package joblog

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// maxLimits is how many one job's record names.
const maxLimits = 8

var codes = [wire.Causes]string{wire.CatchingUp: "catching_up", wire.ByCap: "cap", wire.ByCircuit: "circuit", wire.ByRamp: "ramp", wire.NoLease: "no_lease"}

// ceiling is what the whole machine is held under.
type ceiling struct {
	watts power.Watts
	// limit is "" for the cap, and the name of a named limit. For anything else it is a Hold's code, a space and any name.
	limit string
}

// ceilingOf blames a recovery, or else whichever takes more from the cap, the lowest limit or the loads.
func ceilingOf(m *state.Machine) ceiling {
	sc := &m.Schedule
	switch {
	case m.HeldOff():
		return ceiling{0, "hold_off "}
	case sc.Loaded > m.Cap-m.Gross():
		largest := slices.MaxFunc(sc.Loads, func(a, b state.Load) int { return cmp.Compare(a.Most(sc.Window), b.Most(sc.Window)) })
		return ceiling{m.Ceiling(), "load " + largest.Name}
	}
	return ceiling{m.Ceiling(), m.BindingLimit()}
}

// ceilings are those that a new tally may have been counted under, the oldest first. Agents cannot tell one from another.
type ceilings []datedCeiling

type datedCeiling struct {
	ceiling
	until int64 // never, for the last
}

// note takes in the present ceiling.
func (c *ceilings) note(now int64, present ceiling) {
	if len(*c) > 0 {
		last := &(*c)[len(*c)-1]
		if last.ceiling == present {
			return
		}
		last.until = now
	}
	*c = slices.DeleteFunc(*c, func(d datedCeiling) bool { return d.until < now-tallyAge })
	*c = append(*c, datedCeiling{present, never})
}

// tightestLimit names the lowest in the time that a new tally may cover.
func (c *ceilings) tightestLimit(now int64) string {
	tightest := ceiling{watts: power.Max}
	for _, d := range *c {
		if d.until >= now-tallyAge && d.watts <= tightest.watts {
			tightest = d.ceiling
		}
	}
	return tightest.limit
}

// blame gives a ceiling's limit some time throttled, which may be no more than one tally adds to the one before.
func (r *run) blame(limit string, millis int64) {
	_, known := r.Limits[limit]
	if limit == "" || millis <= 0 {
		return
	}
	if r.Limits == nil {
		r.Limits = map[string]int64{}
	}
	if known || len(r.Limits) < maxLimits {
		r.Limits[limit] += min(millis, 2*tallyAge)
	}
}

// holds names the limits, loads and circuits among the causes of a job's time throttled.
func (r *run) holds(throttled [wire.Causes]int64) (holds []Hold) {
	for _, limit := range slices.Sorted(maps.Keys(r.Limits)) {
		code, name, found := strings.Cut(limit, " ")
		if !found {
			code, name = "limit", limit
		}
		part := min(r.Limits[limit], throttled[wire.ByCap])
		holds = append(holds, Hold{Code: code, Name: name, NodeMillis: part})
		throttled[wire.ByCap] -= part
	}
	holds, throttled[wire.ByCircuit] = append(holds, r.circuitHolds(throttled[wire.ByCircuit])...), 0
	for cause, span := range throttled {
		holds = append(holds, Hold{Code: codes[cause], NodeMillis: span})
	}
	slices.SortStableFunc(holds, func(a, b Hold) int { return cmp.Compare(b.NodeMillis, a.NodeMillis) })
	return slices.DeleteFunc(holds, func(h Hold) bool { return h.NodeMillis == 0 })
}
