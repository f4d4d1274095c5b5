package state

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
)

// former returns Change.Was: what a request is about to replace, in words, or "".
func (s *State) former(r *Request) string {
	switch r.Kind {
	case SetCap:
		return wattsIfAny(s.Cap)
	case SetFeed:
		return wattsIfAny(s.Feed)
	case SetBase, RemoveHall:
		return s.Enclave(r.Name).Hall.Base.String()
	case SetRamp:
		if s.Schedule.Ramp != 0 {
			return s.Schedule.Ramp.Beyond(s.Schedule.Band)
		}
	case AddLimit, ChangeLimit, RemoveLimit:
		limit, _ := s.Schedule.Limit(r.Name)
		return wattsIfAny(limit.Watts)
	case SetLoad, RemoveLoad:
		load, _ := s.Schedule.Load(r.Name)
		if r.newTerms && load.TTL != 0 {
			return fmt.Sprintf("%v, falling back to %v after %v", load.Watts, load.WhenSilent(), time.Duration(load.TTL)*time.Second)
		}
		return wattsIfAny(load.Watts)
	case SetLimit, RemoveCircuit:
		if c := s.Circuit(r.Name); c != nil {
			return c.Limit.String()
		}
	case ImportCircuits:
		return s.formerLimits(r.Circuits)
	case SetJobPriority:
		return s.jobsCalled(r.Name)[0].Priority.String()
	case SetFloor:
		return formerOfNodes(s, r.Nodes, func(n *Node) power.Watts { return n.Floor })
	case MoveNodes, CreateEnclave:
		return formerOfNodes(s, r.Nodes, func(n *Node) string { return n.Target })
	case SetHardware:
		return formerOfNodes(s, r.Nodes, func(n *Node) wordedSheet { return wordedSheet(*n.Sheet) })
	}
	return ""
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
