package redfish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/redfish/bmc"
)

// shape is a node as its BMC and the file describe it together.
type shape struct {
	*bmc.Node
	datasheet.Range // of its settings, which include rest
	rest            power.Watts
	unlisted        power.Watts // the part of rest that stands for parts which the BMC may not be listing
	assumed         []string
}

// newShape completes the ranges of the node's limits.
func newShape(t *Target, found *bmc.Node) (*shape, error) {
	s := &shape{Node: found, rest: t.Rest, Range: datasheet.Range{Min: t.Rest, Max: t.Rest}}
	whole := slices.ContainsFunc(found.Limits, func(l *bmc.Limit) bool { return l.Covers == bmc.WholeNode })
	switch {
	case whole && len(found.Limits) > 1:
		return s, errors.New("one of its limits covers the whole node, and so overlaps the others; name only that one, or only the others")
	case !whole && t.Rest == 0:
		return s, errors.New("no limit that can be used covers the whole node; give rest, the most that it draws outside the limits that were found")
	case !whole && t.Max != 0:
		return s, errors.New("max is only for a limit that covers the whole node; leave it out")
	}
	for _, l := range found.Limits {
		if t.Max != 0 {
			l.Highest, l.Range.Max = l.Range.Max, t.Max-t.Rest
		} else if l.SuppliesOnly {
			s.assumed = append(s.assumed, fmt.Sprintf("the node can draw %v, the size of its power supplies; a measured max frees watts", l.Range.Max))
		}
		if l.Range.Min == 0 && whole && t.Min > t.Rest {
			l.Range.Min = t.Min - t.Rest
			s.assumed = append(s.assumed, l.Path+" gives no lowest limit, so the file's min is believed; only `wattlease node test` under load shows that the node can keep near it")
		} else if l.Range.Min == 0 && l.Range.Max != 0 {
			l.Range.Min = l.Range.Max / 2
			s.assumed = append(s.assumed, l.Path+" gives no lowest limit, so half of the highest is taken; give a measured min")
		}
		l.Range.Min = (l.Range.Min + l.Step - 1) / l.Step * l.Step
		if l.Range.Max == 0 {
			return s, fmt.Errorf("%s gives no highest limit; give max, the most that the node can draw", l.Path)
		} else if l.Range.Check() != nil {
			return s, fmt.Errorf("%s would take %v to %v, which leaves nothing to set; check min and max", l.Path, l.Range.Min, l.Range.Max)
		}
		s.Min, s.Max = s.Min+l.Range.Min, s.Max+l.Range.Max
	}
	if t.Min >= s.Max {
		return s, fmt.Errorf("min is %v, and its highest setting only %v", t.Min, s.Max)
	}
	s.Min = max(s.Min, t.Min)
	return s, nil
}

// allowForUnlisted takes what the node is known to draw at most. If the limits of its parts cover less, the difference
// may be parts that its BMC does not list just now, and that nothing caps. A fiftieth is allowed for rounding.
func (s *shape) allowForUnlisted(most power.Watts) {
	if lacking := most - s.Max; lacking > most/50 && s.Limits[0].Covers != bmc.WholeNode {
		s.unlisted, s.rest, s.Min, s.Max = lacking, s.rest+lacking, s.Min+lacking, most
	}
}

// isLike reports whether two searches have found the same.
func (s *shape) isLike(o *shape) bool {
	return s.Range == o.Range && s.IsSystemOf(o.Node) && slices.EqualFunc(s.Limits, o.Limits, (*bmc.Limit).IsLike)
}

// share returns one limit's part of a setting. All move together, so no limit rises in a cut.
func (s *shape) share(l *bmc.Limit, setting power.Watts) power.Watts {
	least := s.rest
	for _, each := range s.Limits {
		least += each.Range.Min
	}
	above := min(max(setting, least), s.Max) - least
	watts := l.Range.Min + power.Watts(int64(l.Range.Span())*int64(above)/int64(s.Max-least))
	return min(watts, cmp.Or(l.Highest, watts)) / l.Step * l.Step
}

// view is one read of all of a node's limits.
type view []bmc.State

// read gives each limit that much time.
func (s *shape) read(ctx context.Context, timeout time.Duration) (view, error) {
	v := make(view, len(s.Limits))
	for i, l := range s.Limits {
		call, cancel := context.WithTimeout(ctx, timeout)
		state, err := l.Read(call)
		if cancel(); err != nil {
			return nil, err
		}
		v[i] = state
	}
	return v, nil
}

// unfit returns why the limits must not be set, or nil.
func (v view) unfit() error {
	for _, state := range v {
		if state.Unfit != nil {
			return state.Unfit
		}
	}
	return nil
}

// allows returns the most that one limit lets its part draw.
func allows(l *bmc.Limit, state bmc.State) power.Watts {
	return min(cmp.Or(state.Watts, l.Range.Max), l.Range.Max)
}

// allowed returns the most that the limits let the node draw.
func (s *shape) allowed(v view) power.Watts {
	sum := s.rest
	for i, l := range s.Limits {
		sum += allows(l, v[i])
	}
	return sum
}

// holds reports whether a limit is at a share. Some BMCs round down by a little.
func holds(state bmc.State, share power.Watts) bool {
	return state.Watts != 0 && state.Watts <= share && state.Watts >= share-share/100-1
}

func (s *shape) shows(v view, setting power.Watts) bool {
	for i, l := range s.Limits {
		if !holds(v[i], s.share(l, setting)) {
			return false
		}
	}
	return true
}
