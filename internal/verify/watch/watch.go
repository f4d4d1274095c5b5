// Package watch checks a running cluster's devices from outside. It samples, so
// unlike an audit of a record it can miss a short excess; but what it reports
// did happen.
package watch

import (
	"context"
	"fmt"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/hardware"
	"wattlease/internal/operator/api"
	"wattlease/internal/verify/audit"
)

// boundsWithin is how long the bounds may take to follow a lowering. The promise adds the
// cluster's longest settle, which may be that of a device on another machine.
const boundsWithin = audit.LowerWithin + datasheet.MaxSettle

// Watcher takes one look after another at a set of devices.
type Watcher struct {
	Devices func() ([]hardware.State, error)
	Cap     func(context.Context) (api.Cap, error)
	Now     func() time.Time

	cap   api.Cap   // as last heard
	since time.Time // when that cap was first heard
}

// Look is what one look showed.
type Look struct {
	Time     time.Time   `json:"time"`
	Nodes    int         `json:"nodes"`
	AtFloor  int         `json:"at_floor"`
	Settings power.Watts `json:"settings_w"`
	Bounds   power.Watts `json:"bounds_w"`
	Cap      power.Watts `json:"cap_w"` // as last heard
	// Unjudged says why the settings could not be compared with the cap.
	Unjudged   string      `json:"unjudged,omitempty"`
	Violations []Violation `json:"violations,omitempty"`
}

// Violation is a promise that a look found broken.
type Violation struct {
	Promise audit.Key `json:"promise"`
	What    string    `json:"what"`
}

// Look reads every device twice, between two readings of the cap.
func (w *Watcher) Look(ctx context.Context) (Look, error) {
	before, errBefore := w.hear(ctx)
	start := w.Now()
	// limit is the cap in force, for a sum that has some time to follow a lowering.
	age := start.Sub(w.since)
	limit := func(within time.Duration) power.Watts {
		if age > within {
			return power.Watts(before.CapW) // whatever the roots say is enforced
		}
		return power.Watts(max(before.CapW, before.EnforcedW))
	}
	first, err := w.Devices()
	if err != nil {
		return Look{}, err
	}
	second, err := w.Devices()
	if err != nil {
		return Look{}, err
	}
	look := Look{Time: start, Nodes: len(second)}
	settings, bounds := leastSums(first, second, w.Now().Sub(start))
	look.checkDevices(second)
	after, err := before, errBefore
	if err == nil {
		after, err = w.hear(ctx)
	}
	look.Cap = power.Watts(w.cap.CapW)
	switch {
	case err != nil:
		look.Unjudged = "the cap is not known: " + err.Error()
	case after.Revision != before.Revision:
		look.Unjudged = "a change was saved during the look"
	case settings > limit(audit.LowerWithin):
		look.broke(audit.Cap, "the settings sum to at least %v, over the cap in force of %v", settings, limit(audit.LowerWithin))
	case bounds > limit(boundsWithin):
		look.broke(audit.Cap, "the bounds sum to at least %v, over the cap in force of %v", bounds, limit(boundsWithin))
	}
	return look, nil
}

func (w *Watcher) hear(ctx context.Context) (api.Cap, error) {
	heard, err := w.Cap(ctx)
	if err == nil {
		// A higher enforced cap means a raise and a lowering that were not seen.
		if heard.CapW != w.cap.CapW || heard.EnforcedW > w.cap.EnforcedW {
			w.since = w.Now()
		}
		w.cap = heard
	}
	return heard, err
}

// leastSums are sums that the settings and the bounds are sure to have reached between
// two passes. One pass could count the same watts on a node before they left it and
// on another after they arrived.
func leastSums(first, second []hardware.State, took time.Duration) (settings, bounds power.Watts) {
	earlier := make(map[string]hardware.State, len(first))
	for _, s := range first {
		earlier[s.Node] = s
	}
	for _, now := range second {
		was := earlier[now.Node]
		least := min(was.Floor, now.Floor) // unseen, it may have been at its floor
		if now.Serial-was.Serial <= 1 && was.LeftUS > took.Microseconds() {
			least = min(was.Setting, now.Setting)
		}
		settings += least
		if was.BoundLeftUS > took.Microseconds() {
			least = max(least, was.Bound)
		}
		bounds += least
	}
	return settings, bounds
}

func (l *Look) checkDevices(states []hardware.State) {
	for _, s := range states {
		l.Settings, l.Bounds = l.Settings+s.Setting, l.Bounds+s.Bound
		switch left := time.Duration(s.LeftUS) * time.Microsecond; {
		case s.Setting == s.Floor:
			l.AtFloor++
		case s.Setting < s.Floor:
			l.broke(audit.CapChange, "%s is set to %v, under its floor of %v", s.Node, s.Setting, s.Floor)
		case left > audit.FloorWithin:
			l.broke(audit.FloorOnCutoff, "%s would stay above its floor for %v", s.Node, left)
		}
	}
}

func (l *Look) broke(promise audit.Key, format string, args ...any) {
	l.Violations = append(l.Violations, Violation{promise, fmt.Sprintf(format, args...)})
}
