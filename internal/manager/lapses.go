package manager

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

const (
	// lapseGap spaces the messages about lapses. Those that began within one such period are sent as one.
	lapseGap = 250 * time.Millisecond
	// lapseMemory is how long a node's lapses are passed on after its last report of them.
	lapseMemory = 10 * time.Second
)

// lapses passes on to the leader what the nodes say of leases that ran out. It is empty while all is well.
type lapses struct {
	byNode map[*member]*nodeLapses
	sent   clock.Time
}

type nodeLapses struct {
	heard    clock.Time
	unleased bool    // the last of the list has not ended
	list     []lapse // on the manager's clock
}

type lapse struct{ from, until clock.Time }

func (l *lapses) hear(now clock.Time, n *member, r *wire.Report) {
	known, unleased := l.byNode[n], r.Until != 0 && r.Until <= r.Clock
	if len(r.Lapses) == 0 && !unleased {
		if known != nil {
			known.unleased = false
		}
		return
	}
	if l.byNode == nil {
		l.byNode = map[*member]*nodeLapses{}
	}
	if known == nil {
		known = &nodeLapses{}
		l.byNode[n] = known
	}
	known.heard, known.unleased, known.list = now, unleased, known.list[:0]
	for _, ended := range r.Lapses {
		lasted, ago := ended.Times()
		known.list = append(known.list, lapse{now.Add(-ago - lasted), now.Add(-ago)})
	}
	if unleased {
		known.list = append(known.list, lapse{now.Add(r.Until.Sub(r.Clock)), now})
	}
}

func (e *enclave) reportLapses(now clock.Time) {
	l := &e.lapses
	if len(l.byNode) == 0 || now.Sub(l.sent) < lapseGap {
		return
	}
	l.sent = now
	maps.DeleteFunc(l.byNode, func(_ *member, known *nodeLapses) bool { return now.Sub(known.heard) > lapseMemory })
	message := &wire.Lapses{Tenure: e.tenure}
	var ended []lapse
	for n, known := range l.byNode {
		ended = append(ended, known.list...)
		if known.unleased {
			ended = ended[:len(ended)-1]
			if n.served(now) {
				message.Unleased++
			}
		}
	}
	message.Ended = groupLapses(now, ended)
	e.manager.out.Send(e.manager.root, message)
}

// groupLapses joins those that began at about the same time, and returns the largest groups. Each has the times of the last of it to end.
func groupLapses(now clock.Time, lapses []lapse) (groups []wire.Lapse) {
	period := func(l lapse) time.Duration { return now.Sub(l.from) / lapseGap }
	slices.SortFunc(lapses, func(a, b lapse) int {
		return cmp.Or(cmp.Compare(period(a), period(b)), cmp.Compare(b.until, a.until), cmp.Compare(a.from, b.from))
	})
	for i, l := range lapses {
		if i == 0 || period(l) != period(lapses[i-1]) {
			groups = append(groups, wire.Lapse{Lasted: l.until.Sub(l.from), Ago: now.Sub(l.until)})
		}
		groups[len(groups)-1].Nodes++
	}
	slices.SortStableFunc(groups, func(a, b wire.Lapse) int { return cmp.Compare(b.Nodes, a.Nodes) })
	return groups[:min(len(groups), wire.MaxLapses)]
}
