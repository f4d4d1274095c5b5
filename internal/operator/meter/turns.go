package meter

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/operator/api"
)

// turns lets several readers serve one load. The one that set it last goes on, and the others wait for that one to stop.
// Their figures differ a little, so the ceiling would otherwise go back and forth between them.
type turns struct {
	own     uint64 // the revision of this reader's last load
	sent    clock.Time
	seen    uint64 // the load's revision
	changed clock.Time
}

// Saved takes the revision of a load that Next returned.
func (t *turns) Saved(revision uint64) { t.own = revision }

// watch returns a load as the roots have it, or a zero one.
func (t *turns) watch(now clock.Time, c *Cluster, name string) (saved api.LoadTerms) {
	if i := slices.IndexFunc(c.Loads, func(l api.LoadTerms) bool { return l.Name == name }); i >= 0 {
		saved = c.Loads[i]
	}
	if saved.Revision != t.seen {
		t.seen, t.changed = saved.Revision, now
	}
	return saved
}

// A load that lasts some time is sent six times in that, and a second reader waits for a third of it.

func (t *turns) isDue(now clock.Time, lasts time.Duration) bool {
	return now.Sub(t.sent) >= lasts/6-Turn/2
}

func (t *turns) isAnothers(now clock.Time, lasts time.Duration) bool {
	return t.seen > t.own && now.Sub(t.changed) < lasts/3
}
