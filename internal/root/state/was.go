package state

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
)

// former returns Change.Was: what a request is about to replace, in words, or "". The functions below fill the column was.
func (s *State) former(r *Request) string {
	if was := kinds[r.Kind].was; was != nil {
		return was(s, r)
	}
	return ""
}

func wasCap(s *State, _ *Request) string { return wattsIfAny(s.Cap) }

func wasFeed(s *State, _ *Request) string { return wattsIfAny(s.Feed) }

func wasBase(s *State, r *Request) string { return s.Enclave(r.Name).Hall.Base.String() }

func wasMinimum(s *State, r *Request) string { return s.Enclave(r.Name).Hall.Minimum.String() }

func wasRamp(s *State, _ *Request) string {
	if s.Schedule.Ramp == 0 {
		return ""
	}
	return s.Schedule.Ramp.Beyond(s.Schedule.Band)
}

func wasNamedLimit(s *State, r *Request) string {
	limit, _ := s.Schedule.Limit(r.Name)
	if r.Kind != ChangeLimit || s.Format() < Format7 {
		return wattsIfAny(limit.Watts)
	}
	return formerTerms(&limit, r)
}

// formerTerms lists those of a limit's terms that a request names. Times are in UTC, since roots' tables of zones may differ.
func formerTerms(l *NamedLimit, r *Request) string {
	t, hours := cmp.Or(r.Times, &Times{}), cmp.Or(l.Daily, &calendar.Hours{})
	date := func(seconds int64) string { return calendar.Format(time.Unix(seconds, 0).UTC()) }
	var terms []string
	add := func(named bool, words string) {
		if named {
			terms = append(terms, words)
		}
	}
	add(r.Watts != 0, wattsIfAny(l.Watts))
	add(t.From != 0, "from "+date(l.From))
	add((t.Until != 0 || t.For != 0) && l.Until == calendar.Forever, "with no end")
	add((t.Until != 0 || t.For != 0) && l.Until != calendar.Forever, "until "+date(l.Until))
	add(t.Daily != nil, hours.Days.String())
	add(t.Daily != nil && hours.AllDay(), "all day")
	add(t.Daily != nil && !hours.AllDay(), hours.String())
	add(t.Zone != "" && l.Zone != "" && t.Zone != l.Zone, "in the zone "+l.Zone)
	add(r.Ramp != 0 && l.Ramp == 0, "with no ramp")
	add(r.Ramp != 0 && l.Ramp != 0, fmt.Sprintf("with a ramp of %v", l.Ramp))
	return strings.Join(terms, ", ")
}

func wasLoad(s *State, r *Request) string {
	load, _ := s.Schedule.Load(r.Name)
	if r.newTerms && load.TTL != 0 {
		return fmt.Sprintf("%v, falling back to %v after %v", load.Watts, load.WhenSilent(), time.Duration(load.TTL)*time.Second)
	}
	return wattsIfAny(load.Watts)
}

func wasCircuit(s *State, r *Request) string {
	if c := s.Circuit(r.Name); c != nil {
		return c.Limit.String()
	}
	return ""
}

func wasCircuits(s *State, r *Request) string { return s.formerLimits(r.Circuits) }

func wasPriority(s *State, r *Request) string { return s.jobsCalled(r.Name)[0].Priority.String() }

func wasFloor(s *State, r *Request) string {
	return formerOfNodes(s, r.Nodes, func(n *Node) power.Watts { return n.Floor })
}

func wasEnclave(s *State, r *Request) string {
	return formerOfNodes(s, r.Nodes, func(n *Node) string { return n.Target })
}

func wasHardware(s *State, r *Request) string {
	return formerOfNodes(s, r.Nodes, func(n *Node) wordedSheet { return wordedSheet(*n.Sheet) })
}

type wordedSheet datasheet.Sheet

func (w wordedSheet) String() string {
	words := fmt.Sprintf("%v-%v %v", w.Min, w.Max, datasheet.Spec(w.Device))
	if w.Mode != datasheet.Simulate {
		words += fmt.Sprintf(" (mode: %v)", w.Mode)
	}
	if w.Hold != 0 {
		words += fmt.Sprintf(" (%v)", w.Hold)
	}
	return words
}

func wattsIfAny(w power.Watts) string {
	if w == 0 {
		return ""
	}
	return w.String()
}

// formerLimits covers the circuits that the history names.
func (s *State) formerLimits(listed []ListedCircuit) string {
	var limits []string
	for _, line := range listed[:min(len(listed), RecordedCircuits)] {
		if c := s.Circuit(line.Name); c != nil {
			limits = append(limits, fmt.Sprintf("%s at %v", c.Name, c.Limit))
		}
	}
	return strings.Join(limits, ", ")
}

// formerOfNodes names the first few values that some nodes have.
func formerOfNodes[T comparable](s *State, nodes string, value func(*Node) T) string {
	const named = 3
	var values []T
	find := finder{state: s}
	_ = hostlist.Each(nodes, func(name []byte) { // the request has been checked
		n := cmp.Or(find.member(string(name)), s.off[string(name)])
		if len(values) <= named && !slices.Contains(values, value(n)) {
			values = append(values, value(n))
		}
	})
	words := make([]string, len(values))
	for i, v := range values {
		words[i] = fmt.Sprint(v)
	}
	if len(words) > named {
		words[named] = "others"
	}
	return strings.Join(words, ", ")
}
