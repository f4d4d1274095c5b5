package manager

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

const (
	// progressGap spaces reports of progress. More delays moves and floors, and less sends more messages for the same steps.
	progressGap = 5 * time.Millisecond
	// Steps are repeated after repeatPerStep for each of them. When all of a large machine gets a new
	// floor, quicker repeats would bury the leader, and the renewals with it.
	repeatPerStep = time.Millisecond
	// An enclave with more than freeParts in shared circuits tells of its parts only once in restPerPart for each further one.
	// Ten times a second, the wants of 30,000 parts are more than the leader can read, and renewals would be lost among them.
	freeParts, restPerPart = 64, 500 * time.Microsecond
)

// summarize renews the enclave's lease, at once if there is news for the root.
func (e *enclave) summarize(now clock.Time) {
	m, last := e.manager, &e.summary
	// Without the roster, a new part would seem to hold nothing.
	limits := e.limits
	if !e.wired() || e.partsRest(now) {
		limits = limits[:1]
	}
	partsDue := len(limits) > 1 && e.partsRested != 0 // a rest has ended
	due := e.urgent || partsDue || now.Sub(last.Renewal.Sent) >= lease.RootRenewal || e.roster.version != last.Roster
	slack := e.whole().pool.Slack()
	if !due && !slices.ContainsFunc(limits, func(l *limit) bool { return l.hasNews(slack) }) {
		return
	}
	// A full summary has every part, which repairs those that were lost, and totals, which take a walk over all members.
	full, totals := due || now.Sub(e.lastFull) >= lease.RootRenewal, last.Totals
	if full {
		totals, e.lastFull = e.totals(now), now
		e.gatherEvidence(now)
	}
	uses := last.Uses[:0]
	for _, l := range limits {
		if full || l == e.whole() || l.hasNews(l.pool.Slack()) {
			uses = append(uses, l.report())
		}
	}
	if full && len(limits) > 1 {
		e.restParts(now)
	}
	m.renewals++
	*last = wire.Summary{
		Tenure: e.tenure, Renewal: wire.Renewal{Number: m.renewals, Sent: now}, Urgent: e.urgent, Lossy: e.lossShare > lossyShare,
		Leader: e.leader, Seen: e.seen, Roster: e.roster.version, Totals: totals, Unproven: e.unproven,
	}
	e.reportRamp(now, last)
	for _, last.Uses = range wire.Pages(uses) {
		m.out.Send(m.root, last)
	}
	last.Uses, e.urgent = uses, false
}

// restParts begins the time in which summaries leave out the parts, if those are many.
func (e *enclave) restParts(now clock.Time) {
	excess := -freeParts
	for _, l := range e.limits[1:] {
		if l.pool.Shared() {
			excess++
		}
	}
	e.partsRested = 0
	if excess > 0 {
		e.partsRested = now.Add(time.Duration(excess) * restPerPart)
	}
}

// partsRest reports whether that time lasts. It ends early if the leader may lack some part's wants
// altogether, since it would take the enclave to want little.
func (e *enclave) partsRest(now clock.Time) bool {
	sameLeader := e.summary.Leader == e.manager.welcome.Leader
	return now < e.partsRested && sameLeader && !slices.ContainsFunc(e.limits, (*limit).sharingChanged)
}

// sharingChanged reports whether the limit's wants have moved into or out of those of the limit around it since its last report.
func (l *limit) sharingChanged() bool { return l.pool.Shared() != (l.reported.Wants != nil) }

func (l *limit) holding() power.Watts { return max(l.ledger.Held(), l.ledger.Limit()) }

// hasNews reports whether the root could free or move watts if it knew more of the limit.
func (l *limit) hasNews(slack power.Watts) bool {
	if l.holding() < l.counted || l.sharingChanged() {
		return true
	}
	if !l.pool.Shared() {
		return false
	}
	if l.version == l.pool.Version() && l.outOfReach() == l.reported.Stuck {
		return false
	}
	wants, last, level := l.pool.Curve(), l.reported.Wants, l.pool.Level()
	moved := l.outOfReach() + wants.At(level) - l.reported.Stuck - last.At(level)
	return max(moved, -moved) > slack/2 || wants.Distance(last) > 16*slack
}

func (l *limit) report() wire.Use {
	l.counted, l.version = l.holding(), l.pool.Version()
	l.reported = wire.Use{Part: l.part, Holding: l.counted, Stuck: l.outOfReach(), Level: l.pool.Binds()}
	if l.pool.Shared() {
		l.wants, l.reported.Wants = *l.pool.Curve(), &l.wants
	}
	return l.reported
}

func (e *enclave) totals(now clock.Time) (t wire.Totals) {
	unclaimed := e.whole().takeover.reserve.Held()
	for _, n := range e.members {
		r := n.reading(now)
		if n.unclaimed() { // any of these nodes may have the reserve, but together they have it only once
			above := min(r.Setting-n.Floor, unclaimed)
			r.Setting, unclaimed = n.Floor+above, unclaimed-above
		}
		t.Add(r)
		t.Floors += n.Floor
	}
	return t
}

func (n *member) reading(now clock.Time) wire.Reading {
	r := wire.Reading{Setting: n.Floor + n.account.Held(), Swing: n.trough.swing.reading(now)}
	switch reserve := n.enclave.whole().takeover.reserve.Held(); {
	case n.unclaimed() && n.FloorPending: // its range may have been wider, and only the root knows its hardware's
		r.Setting += reserve
	case n.unclaimed():
		r.Setting += min(n.most(), reserve)
	}
	if n.run != 0 {
		r.Want = min(n.want(), n.Range.Max)
	}
	r.OneWay = n.heardLately(now) && !n.served(now)
	if n.served(now) {
		r.Setting, r.Draw, r.Answering = n.Floor+n.sent.headroom, n.draw, true
	}
	if n.heardLately(now) { // its sensor counts even if its grants do not arrive
		r.Departing, r.Excused, r.Within = n.departing, n.excused, n.within
	}
	r.Throttled = wire.Throttled(r.Want-r.Setting, n.Range.Span())
	return r
}

func (e *enclave) sendReadings(now clock.Time) {
	readings := make([]wire.Reading, len(e.members))
	for i, n := range e.members {
		readings[i] = n.reading(now)
		if !readings[i].Answering { // totals leave this out, as the root adds the floors that are still reserved
			readings[i].Setting += max(n.formerFloor-n.Floor, 0)
		}
	}
	for first, page := range wire.Pages(readings) {
		e.manager.out.Send(e.manager.root, &wire.Readings{
			Tenure: e.tenure, Page: wire.Page{Version: e.roster.version, First: first, Total: uint32(len(readings))}, Nodes: page,
		})
	}
}

// inProgress reports whether the root waits for a step of the node's.
func (n *member) inProgress() bool { return n.Leaving != 0 || n.FloorPending }

func (e *enclave) reportProgress(now clock.Time) {
	var all, unsent []*member
	for _, n := range e.awake {
		if !n.inProgress() {
			continue
		}
		step := wire.Step{Node: n.Node}
		if n.release(now) {
			step.Released, step.Answering = n.Leaving, n.heardLately(now)
		}
		if n.FloorPending && n.floorAcked == n.FloorVersion && !n.aboveRange(now) {
			step.Floor = n.FloorVersion
		}
		if step.Released != 0 || step.Floor != 0 {
			all = append(all, n)
			if step != n.step {
				n.step, n.stepSent = step, false
			}
			if !n.stepSent {
				unsent = append(unsent, n)
			}
		}
	}
	if now.Sub(e.repeated) >= time.Duration(len(all))*repeatPerStep {
		unsent = all
	}
	if len(unsent) == 0 {
		return
	}
	if next := e.progressed.Add(progressGap); now < next {
		e.due = min(e.due, next)
		return
	}
	e.progressed = now
	if len(unsent) == len(all) {
		e.repeated = now
	}
	steps := make([]wire.Step, len(unsent))
	for i, n := range unsent {
		steps[i], n.stepSent = n.step, true
	}
	for _, page := range wire.Pages(steps) {
		e.manager.out.Send(e.manager.root, &wire.Progress{Tenure: e.tenure, Steps: page})
	}
}
