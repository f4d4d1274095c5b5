package watch

import (
	"context"
	"fmt"
	"slices"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/verify/audit"
)

// boundsWithin is how long the bounds may take to follow a lowering. The promise adds the
// cluster's longest settle, which may be that of a device on another machine.
const boundsWithin = audit.LowerWithin + datasheet.MaxSettle

// limit is the cap or a circuit's limit, as last heard.
type limit struct {
	saved, enforced power.Watts
	revision        uint64
	formers         []former // those of the last boundsWithin
}

// former is a limit that was saved, or may have been, until it was heard to have changed.
// Each has its own time to be enforced, which later changes do not lengthen.
type former struct {
	most  power.Watts
	until time.Time
	seen  bool // otherwise most is only a bound
}

func (l *limit) hear(savedW, enforcedW int64, revision uint64, now time.Time) {
	saved, enforced := power.Watts(savedW), power.Watts(enforcedW)
	// The list is copied, since a look keeps the limit as it was at its start.
	l.formers = slices.DeleteFunc(slices.Clone(l.formers), func(f former) bool { return now.Sub(f.until) > boundsWithin })
	if saved != l.saved {
		l.formers = append(l.formers, former{l.saved, now, true})
	}
	// Anything may have been saved before the first look. Later, a higher enforced limit may mean
	// a raise and a lowering that were not seen, but only if something was saved.
	if l.saved == 0 || enforced > l.enforced && revision != l.revision {
		l.formers = append(l.formers, former{enforced, now, false})
	}
	l.saved, l.enforced, l.revision = saved, enforced, revision
}

// inForce returns the limit for a sum that has some time to follow a lowering. It has none once the roots call that enforced.
func (l *limit) inForce(at time.Time, within time.Duration) power.Watts {
	most := l.saved
	for _, f := range l.formers {
		if at.Sub(f.until) <= within {
			most = max(most, min(f.most, l.enforced))
		}
	}
	return most
}

// highestSeen returns the highest limit that the watch has lately seen saved.
func (l *limit) highestSeen() power.Watts {
	most := l.saved
	for _, f := range l.formers {
		if f.seen {
			most = max(most, f.most)
		}
	}
	return most
}

// judge compares the least that some nodes came to with their limit.
func (l *Look) judge(heard *limit, name string, least sums) {
	settings, bounds := heard.inForce(l.Time, audit.LowerWithin), heard.inForce(l.Time, boundsWithin)
	switch {
	case least.settings > settings:
		l.broke(audit.Cap, "the settings sum to at least %v, over %s in force of %v", least.settings, name, settings)
	case least.bounds > bounds:
		l.broke(audit.Cap, "the bounds sum to at least %v, over %s in force of %v", least.bounds, name, bounds)
	case least.bounds > heard.highestSeen():
		// The roots' enforced figure includes any excess, so it is no proof of a lowering.
		l.cannotJudge(fmt.Sprintf("the nodes are over %s of %v, which may just have been lowered", name, heard.saved))
	}
}

// circuit is one as last heard.
type circuit struct {
	name, members string
	nodes         []string
	limit
}

// hearCircuits asks only if they may have changed, since the answer costs a reading of every
// node. A circuit that has other nodes than before is a new one, and has its time to be enforced.
func (w *Watcher) hearCircuits(ctx context.Context, now version) error {
	waiting := slices.ContainsFunc(w.circuits, func(c circuit) bool { return c.enforced > c.saved })
	if w.wiredAt != nil && *w.wiredAt == now && !waiting {
		return nil
	}
	heard, err := w.Circuits(ctx, "")
	if err != nil {
		return err
	}
	known := make(map[string]circuit, len(w.circuits))
	for _, c := range w.circuits {
		known[c.name] = c
	}
	circuits := make([]circuit, len(heard.Circuits))
	for i, listed := range heard.Circuits {
		c := known[listed.Name]
		if c.members != listed.Members {
			c = circuit{name: listed.Name, members: listed.Members}
			if c.nodes, err = hostlist.Expand(listed.Members); err != nil {
				return fmt.Errorf("circuit %s: %w", listed.Name, err)
			}
		}
		c.hear(listed.LimitW, listed.EnforcedW, now.revision, w.Now())
		circuits[i] = c
	}
	w.circuits, w.wiredAt = circuits, &now
	return nil
}

// judgeCircuits counts, of each circuit, the devices that are on this machine.
func (l *Look) judgeCircuits(circuits []circuit, least map[string]sums) {
	for _, c := range circuits {
		var total sums
		for _, node := range c.nodes {
			total.add(least[node])
		}
		l.judge(&c.limit, "circuit "+c.name+"'s limit", total)
	}
}
