package manager

import (
	"cmp"
	"math"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
)

const (
	// An enclave with more than freeParts in shared circuits tells of its parts only once in restPerPart for each further one.
	// Ten times a second, the wants of 30,000 parts are more than the leader can read, and renewals would be lost among them.
	freeParts, restPerPart = 64, 500 * time.Microsecond
	// A part is told of even then if its wants have moved by pressingSlacks times its slack, which is 8% of its nodes' ranges.
	pressingSlacks = 100
)

// summarize renews the enclave's lease, at once if there is news for the root.
func (e *enclave) summarize(now clock.Time) {
	m, last := e.manager, &e.summary
	// Without the roster, a new part would seem to hold nothing.
	limits, resting := e.limits, e.partsRest(now)
	if !e.grants.Wired() {
		limits = limits[:1]
	} else if resting {
		limits = e.pressingLimits()
	}
	partsDue := !resting && len(limits) > 1 && e.partsRested != 0 // a rest has ended
	due := e.urgent || partsDue || now.Sub(last.Renewal.Sent) >= lease.RootRenewal || e.grants.Roster() != last.Roster
	slack := e.whole().pool.Slack()
	if !due && !slices.ContainsFunc(limits, func(l *limit) bool { return l.hasNews(slack) }) {
		return
	}
	// A full summary has every part, which repairs those that were lost, and totals, which take a walk over all members.
	full, totals := due || now.Sub(e.lastFull) >= lease.RootRenewal, last.Totals
	if full {
		totals, e.lastFull = e.totals(now), now
		e.reportPaces()
		e.reportJobParts(now)
		e.gatherEvidence(now)
	}
	e.sumStuckWithin()
	uses := last.Uses[:0]
	for _, l := range limits {
		if full || l == e.whole() || l.hasNews(l.pool.Slack()) {
			uses = append(uses, l.report())
		}
	}
	if full && !resting && len(limits) > 1 {
		e.restParts(now)
	}
	*last = e.grants.Renew(now)
	last.Urgent, last.Lossy, last.Totals, last.Unproven = e.urgent, e.lossShare > lossyShare, totals, e.unproven
	last.Deaf, last.Within = e.congestion.deaf, true
	e.reportRamp(now, last)
	for _, last.Uses = range wire.Pages(uses) {
		m.out.Send(m.root, last)
	}
	last.Uses, e.urgent = uses, false
	e.reportLapses(now)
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

// pressingLimits returns the enclave's own limit, and the parts whose news cannot wait for the end of a rest:
// those that have made a cut, those that hold their nodes back, and those whose wants or stuck watts have moved far.
func (e *enclave) pressingLimits() []*limit {
	limits := e.limits[:1:1]
	for _, l := range e.limits[1:] {
		madeCut := l.counted > l.Offer() && l.Holding() < l.counted
		changed := l.pool.Shared() && l.version != l.pool.Version()
		stuckMoved, far := l.outOfReach()-l.reported.Stuck, pressingSlacks*l.pool.Slack()
		if madeCut || l.pool.Shared() && max(stuckMoved, -stuckMoved) > far || changed && (l.pool.Binds() < e.level || l.guessMove() > far) {
			limits = append(limits, l)
		}
	}
	return limits
}

// sharingChanged reports whether the limit's wants have moved into or out of those of the limit around it since its last report.
func (l *limit) sharingChanged() bool { return l.pool.Shared() != (l.reported.Wants != nil) }

// hasNews reports whether the root could free or move watts if it knew more of the limit.
func (l *limit) hasNews(slack power.Watts) bool {
	if l.Holding() < l.counted || l.sharingChanged() || l.ask.Distance(l.reported.Ask) > slack/2 {
		return true
	}
	if !l.pool.Shared() {
		return false
	}
	if l.version == l.pool.Version() && l.outOfReach() == l.reported.Stuck {
		return false
	}
	if !l.mayHaveMoved(slack) {
		return false
	}
	wants, last, level := l.pool.Curve(), l.reported.Wants, l.pool.Level()
	l.compared = comparison{level, wants.At(level) - last.At(level), wants.Distance(last), l.pool.Drift()}
	return isNews(l.outOfReach()-l.reported.Stuck+l.compared.moved, l.compared.distance, slack)
}

// isNews takes how far a limit's wants have moved at its level, and at any.
func isNews(moved, distance, slack power.Watts) bool {
	return max(moved, -moved) > slack/2 || distance > 16*slack
}

// comparison is how a limit's wants differed from the reported ones, when they were last worked out.
type comparison struct {
	level           water.Level
	moved, distance power.Watts
	drift           allocate.Drift // of its pool then
}

// mayHaveMoved reports whether the limit's wants are worth working out again. The next full summary mends a wrong guess.
func (l *limit) mayHaveMoved(slack power.Watts) bool {
	c, drift := &l.compared, l.pool.Drift()
	return math.Abs(float64(l.pool.Level()-c.level)) > 0.5/water.KnotsPerTier || isNews(l.guessMove(), c.distance+drift.Anywhere-c.drift.Anywhere, slack)
}

// guessMove returns about how far the limit's wants at its level are from the reported ones.
func (l *limit) guessMove() power.Watts {
	moved := l.outOfReach() - l.reported.Stuck + l.compared.moved + l.pool.Drift().AtLevel - l.compared.drift.AtLevel
	return max(moved, -moved)
}

func (l *limit) report() wire.Use {
	l.counted, l.version = l.Holding(), l.pool.Version()
	l.reported = wire.Use{Part: l.Part(), Holding: l.counted, Stuck: l.outOfReach(), Level: l.pool.Binds(), Ask: l.ask}
	if l.pool.Shared() {
		l.wants, l.reported.Wants = *l.pool.Curve(), &l.wants
		l.compared = comparison{level: l.pool.Level(), drift: l.pool.Drift()}
	}
	use := l.reported
	if use.Wants == nil {
		return use
	}
	use.StuckWithin = l.within.all
	if kept := use.Stuck - l.unshared() - l.within.kept; kept > 0 {
		use.Wants = wantsBeyond(use.Wants, kept) // the root adds the two up
	}
	return use
}

// stuckSums are the watts that are out of reach under some limits.
type stuckSums struct {
	all  power.Watts
	kept power.Watts // by nodes that take part in the sharing, and so have wants too
}

// sumStuckWithin counts each shared part's stuck watts for the nearest shared limit around it.
func (e *enclave) sumStuckWithin() {
	for _, l := range e.limits {
		l.within = stuckSums{}
	}
	for _, l := range e.limits[1:] {
		stuck := l.outOfReach()
		if stuck == 0 || !l.pool.Shared() {
			continue
		}
		around := l.outer
		for around != nil && !around.pool.Shared() {
			around = around.outer
		}
		if around != nil {
			around.within.all += stuck
			around.within.kept += stuck - l.unshared()
		}
	}
}

// wantsBeyond returns what is wanted at each level, beyond some watts.
func wantsBeyond(wants *water.Curve, watts power.Watts) *water.Curve {
	var rest allocate.Demand
	rest.Sum([]allocate.Claim{{Zones: []*allocate.Zone{{Wants: wants, Top: water.Top}}}}, watts, power.Max)
	return &rest.Wants
}

func (e *enclave) totals(now clock.Time) (t wire.Totals) {
	unclaimed := e.whole().Reserve()
	for place, r := range e.readings {
		if n := e.members[place]; !r.Answering { // its reading changes with the ledger
			if r = n.reading(now); n.lease.Unclaimed() { // any of these nodes may have the reserve, but together they have it only once
				above := min(r.Setting-n.Floor, unclaimed)
				r.Setting, unclaimed = n.Floor+above, unclaimed-above
			}
		}
		t.Add(r)
	}
	t.Floors = e.floors
	return t
}

func (n *member) reading(now clock.Time) wire.Reading {
	r := wire.Reading{Setting: n.heldSetting(), Swing: n.trough.swing.reading(now)}
	if n.lease.Run() != 0 {
		r.Want = min(n.want(), n.Range.Max)
	}
	r.OneWay = n.heardLately(now) && !n.served(now)
	if n.served(now) {
		r.Setting, r.Draw, r.Answering = n.Floor+n.sent.headroom, n.draw, true
		r.Withheld, r.SensorFailed = n.withheld, n.sensorFailed
	}
	if n.heardLately(now) { // its sensor counts even if its grants do not arrive
		r.Departing, r.Excused, r.Within, r.Peaking = n.departing || n.peaking, n.excused || n.peaking, n.within, n.peaking
	}
	r.OnTrial, r.Trusted, r.Passed, r.Partly = n.onTrial, !n.onTrial && n.heardLately(now), n.passed, n.partly
	r.Throttled = wire.Throttled(min(r.Want, cmp.Or(n.JobRange.Max, r.Want))-r.Setting, n.Range.Span())
	return r
}

// heldSetting returns the most that the node's lease, or an earlier manager's, lets it have.
func (n *member) heldSetting() power.Watts {
	setting := n.Floor + n.lease.Held()
	switch reserve := n.enclave.whole().Reserve(); {
	case n.lease.Unclaimed() && n.FloorPending: // its range may have been wider, and only the root knows its hardware's
		setting += reserve
	case n.lease.Unclaimed():
		setting += min(n.lease.Most(), reserve)
	}
	return setting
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
			Tenure: e.tenure, Page: wire.Page{Version: e.grants.Roster(), First: first, Total: uint32(len(readings))}, Nodes: page,
		})
	}
}
