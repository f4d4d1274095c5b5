package overview

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/base/text"
	"wattlease/internal/root/state"
)

// cautionOfRamp says where a change is not as gentle as a ramp suggests.
func cautionOfRamp(s *state.State, r *state.Request) string {
	sc := &s.Schedule
	switch {
	case r.Kind == state.SetRamp && r.Ramp != 0:
		return describeEscapes(s)
	case r.Kind == state.SetCap:
		return cautionOfCapRamp(s, r)
	case JumpOf(s, r) != 0:
		allowed, seconds := s.FirstStep(r)
		return fmt.Sprintf("a ramp of %v cannot be kept: it takes %v from %v to %v, and has %v, so the ceiling falls by %v at once", r.Ramp,
			time.Duration(r.Ramp.Seconds(s.Gross()-r.Watts))*time.Second, s.Gross(), r.Watts, time.Duration(seconds)*time.Second, s.Gross()-allowed)
	case r.Kind == state.RemoveLimit && r.Name == s.BindingLimit():
		if l, _ := sc.Limit(r.Name); l.Ramp != 0 && l.Ended(sc.Window) {
			return fmt.Sprintf("this ends the ramp of %v by which limit %s is being left, so the ceiling rises by %v at once", l.Ramp, l.Name, s.CeilingAfter(r)-s.Ceiling())
		}
	}
	return ""
}

// JumpOf returns the figure to which a new limit has to jump because its ramp has too little time, or 0.
func JumpOf(s *state.State, r *state.Request) power.Watts {
	if r.Kind != state.AddLimit || r.Ramp == 0 {
		return 0
	}
	if allowed, _ := s.FirstStep(r); allowed < s.Gross() {
		return allowed
	}
	return 0
}

// DescribeJump returns what a preview adds to the caution of a jump, which knows no draws.
func (d *Detail) DescribeJump(to power.Watts) string {
	if to == 0 {
		return ""
	}
	before, after := d.model(), d.model()
	after.ceiling = to - d.Schedule.Loaded
	var fall power.Watts
	old := before.draws()
	for i, draw := range after.draws() {
		fall += old[i] - draw
	}
	return fmt.Sprintf(", and the draw by about %v", max(fall, 0).Round())
}

// cautionOfCapRamp says what a new cap does to the ramp of an earlier one.
func cautionOfCapRamp(s *state.State, r *state.Request) string {
	ramp, running := s.Schedule.Limit(state.CapRamp)
	if !running {
		return ""
	}
	target, present := s.Cap, min(s.Cap, ramp.Lowest(s.Schedule.Window))
	if ramp.FallsToCap() {
		target = ramp.Watts
	}
	cancels := fmt.Sprintf("this cancels the ramp that %s began, which is taking the cap to %v at %v", ramp.Actor, target, ramp.Ramp)
	goesOn := r.Ramp != 0 || present < r.Watts && r.Watts < target
	if goesOn {
		return fmt.Sprintf("%s: it ramps from %v to %v instead", cancels, present, r.Watts)
	}
	return fmt.Sprintf("%s: it goes from %v to %v at once", cancels, present, r.Watts)
}

// describeEscapes says which dips are over before a cut can follow them, so that the draw comes back at once.
func describeEscapes(s *state.State) string {
	type group struct {
		nodes  int
		ranges power.Watts
	}
	groups := map[time.Duration]group{}
	for _, e := range s.Enclaves {
		for _, n := range e.Members {
			t := n.Timing()
			delays := t.Window + t.Sample + t.Write + t.Settle
			groups[delays] = group{groups[delays].nodes + 1, groups[delays].ranges + n.Range().Max - n.TargetFloor()}
		}
	}
	const shown = 4
	var dips []string
	for _, delays := range slices.Backward(slices.Sorted(maps.Keys(groups))) {
		g := groups[delays]
		dips = append(dips, fmt.Sprintf("under %v on %s (up to %v)", delays, text.Count(g.nodes, "node", "nodes"), min(g.ranges, max(s.Cap-s.Floors(), 0))))
	}
	if len(dips) > shown {
		dips = append(dips[:shown], "shorter ones on the rest")
	}
	return "a ramp bounds the sum of the settings, not the draw, which comes back at once from a dip that is over before a cut can follow it: here, one of " + strings.Join(dips, ", or ")
}
