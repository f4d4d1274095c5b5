package joblog

import (
	"cmp"
	"maps"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// maxLimits is how many one job's record names. The rest are summed under an empty name.
const maxLimits = 8

var codes = [wire.Causes]string{wire.CatchingUp: "catching_up", wire.ByCap: "cap", wire.ByCircuit: "circuit", wire.ByRamp: "ramp", wire.NoLease: "no_lease"}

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

// blame gives a named limit the time throttled that a tally adds to its word of an earlier time. If this root has seen
// another limit or the cap since then, or has no such word, the limit gets no more than two words usually differ by.
func (r *run) blame(now, earlier int64, limit string, millis int64) {
	if limit != r.Limit {
		r.Limit, r.LimitSince = limit, now
	}
	if limit == "" || millis <= 0 {
		return
	}
	if earlier < r.LimitSince {
		millis = min(millis, 2*tallyAge)
	}
	if _, known := r.Limits[limit]; !known && len(r.Limits) >= maxLimits {
		limit = ""
	}
	if r.Limits == nil {
		r.Limits = map[string]int64{}
	}
	r.Limits[limit] += millis
}

// holds names the limits and circuits among the causes of a job's time throttled.
func (r *run) holds(throttled [wire.Causes]int64) (holds []Hold) {
	for _, name := range slices.Sorted(maps.Keys(r.Limits)) {
		part := min(r.Limits[name], throttled[wire.ByCap])
		holds = append(holds, Hold{Code: "limit", Name: name, NodeMillis: part})
		throttled[wire.ByCap] -= part
	}
	holds, throttled[wire.ByCircuit] = append(holds, r.circuitHolds(throttled[wire.ByCircuit])...), 0
	for cause, span := range throttled {
		holds = append(holds, Hold{Code: codes[cause], NodeMillis: span})
	}
	slices.SortStableFunc(holds, func(a, b Hold) int { return cmp.Compare(b.NodeMillis, a.NodeMillis) })
	return slices.DeleteFunc(holds, func(h Hold) bool { return h.NodeMillis == 0 })
}
