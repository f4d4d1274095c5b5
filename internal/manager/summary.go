package manager

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
)

const (
	// renewal is the longest time between two summaries.
	renewal = 100 * time.Millisecond
	// progressGap spaces reports of progress until the roster shows them.
	progressGap = 5 * time.Millisecond
	// A node counts as throttled if it lacks more than one part in throttledPart of its range.
	// Less is within the steps that shares move in.
	throttledPart = 50
)

// summarize renews the enclave's lease, at once if there is news for the root.
func (e *enclave) summarize(now clock.Time) {
	m, last := e.manager, &e.summary
	var wants water.Curve
	e.pool.Curve(&wants)
	holding := max(e.ledger.Held(), e.ledger.Limit())
	slack := e.pool.Slack()
	moved := e.stuck + wants.At(e.level) - last.Stuck - last.Wants.At(e.level)
	news := max(moved, -moved) > slack/2 || wants.Distance(&last.Wants) > 16*slack ||
		holding < e.counted || e.roster.version != last.Roster
	if !news && !e.urgent && now.Sub(last.Renewal.Sent) < renewal {
		return
	}
	m.renewals++
	*last = wire.Summary{
		Tenure: e.tenure, Renewal: wire.Renewal{Number: m.renewals, Sent: now}, Urgent: e.urgent,
		Leader: e.leader, Seen: e.seen, Holding: holding, Roster: e.roster.version,
		Stuck: e.stuck, Wants: wants, Totals: e.totals(now),
	}
	e.urgent, e.counted = false, holding
	m.out.Send(m.root, last)
}

func (e *enclave) totals(now clock.Time) (t wire.Totals) {
	for _, n := range e.members {
		t.Add(n.reading(now))
	}
	return t
}

func (n *member) reading(now clock.Time) wire.Reading {
	r := wire.Reading{Setting: n.Floor + n.account.Held()}
	if n.run != 0 {
		r.Want = min(n.want(), n.Range.Max)
	}
	if n.heardLately(now) {
		r.Setting, r.Draw, r.Answering = n.Floor+n.sent.headroom, n.draw, true
		r.Departing, r.Within = n.departing, n.within
	}
	r.Throttled = r.Want-r.Setting > n.Range.Span()/throttledPart
	return r
}

func (e *enclave) sendReadings(now clock.Time) {
	readings := make([]wire.Reading, len(e.members))
	for i, n := range e.members {
		readings[i] = n.reading(now)
	}
	for first, page := range wire.Pages(readings) {
		e.manager.out.Send(e.manager.root, &wire.Readings{
			Tenure: e.tenure, Page: wire.Page{Version: e.roster.version, First: first, Total: uint32(len(readings))}, Nodes: page,
		})
	}
}

func (e *enclave) reportProgress(now clock.Time) {
	var steps []wire.Step
	for _, n := range e.members {
		if n.Leaving == 0 && !n.FloorPending {
			continue
		}
		step := wire.Step{Node: n.Node}
		if n.release() {
			step.Released, step.Answering = n.Leaving, n.heardLately(now)
		}
		if n.FloorPending && n.floorAcked == n.FloorVersion {
			step.Floor = n.FloorVersion
		}
		if step.Released != 0 || step.Floor != 0 {
			steps = append(steps, step)
		}
	}
	if len(steps) == 0 {
		return
	}
	if next := e.progressed.Add(progressGap); now < next {
		e.due = min(e.due, next)
		return
	}
	e.progressed = now
	for _, page := range wire.Pages(steps) {
		e.manager.out.Send(e.manager.root, &wire.Progress{Tenure: e.tenure, Steps: page})
	}
}
