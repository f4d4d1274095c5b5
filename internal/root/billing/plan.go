package billing

import (
	"cmp"
	"slices"

	"wattlease/internal/protocol/wire"
)

// This file decides who pays for a node's time, and how that time is divided into questions. Its times are the book's.

const (
	// Running jobs are counted up to multiples of leastGap. With many jobs the gap grows, so that about jobsPerSecond are counted in a second.
	leastGap, jobsPerSecond = 2000, 1000

	// firstCheckpoint is how long after its start a run is first counted.
	firstCheckpoint = 400

	// A node's energy may be wrong at each end of a span by one in slackPart of the run's, or by leastSlack milliseconds of its draw.
	slackPart, leastSlack = 400, 12

	// looksPerWork is how many runs the index passes over in the time that one takes to compare.
	looksPerWork = 16

	// lateCount is the age at which a count must fit into one slice, or it would join all that it spans.
	lateCount = 60_000
)

// checkpointGap doubles, so that the checkpoints stay where they are when it changes.
func (b *Book) checkpointGap() int64 {
	gap := int64(leastGap)
	for gap*jobsPerSecond < int64(len(b.bySerial)-len(b.ended))*1000 {
		gap *= 2
	}
	return gap
}

// lastCheckpoint returns up to when a running run is to be counted by now.
func (c *Collector) lastCheckpoint(r *Run) int64 {
	if c.time < r.From+firstCheckpoint {
		return 0
	}
	gap := c.book.checkpointGap()
	return max(c.time/gap*gap, r.From+firstCheckpoint)
}

func (c *Collector) nextCheckpoint(r *Run) int64 {
	if c.time < r.From+firstCheckpoint {
		return r.From + firstCheckpoint
	}
	gap := c.book.checkpointGap()
	return (c.time/gap + 1) * gap
}

func sortedOnce(runs []*Run) []*Run {
	slices.SortFunc(runs, func(a, b *Run) int { return cmp.Compare(a.Serial, b.Serial) })
	return slices.Compact(runs)
}

// settle follows a change of a run's stays. The neighbours that it outranks or shares with have gained or lost that time, and are counted again.
func (c *Collector) settle(a *account) {
	r := a.run
	c.withdraw(r, r.Disturbed.Period)
	near := c.around(r, r.Disturbed)                              // if they are not known, this run is not charged
	if r.hasCounted(r.Disturbed.Period) && near.mayShareWith(r) { // by other stakes
		c.entry.Recounts = append(c.entry.Recounts, Recount{Run: r.Serial, Period: r.Disturbed.Period, Nodes: changedAmong(r, near.nodes().Common(r.Disturbed.Nodes))})
	}
	highest := r.rankAt(r.Highest)
	mayChange := func(t *lodger) bool {
		return t.about.reach > r.Disturbed.From && (t.about.staked || highest.isAbove(t.about.rank))
	}
	for _, other := range near.with(mayChange) {
		sameJob := other.ID == r.ID && !other.Outranked && !other.Overlaps(r.Period) // their time has only been divided anew
		if !sameJob && (r.everOutranks(other) || r.mayShareWith(other)) && c.mayHaveCounted(other, r.Disturbed.Period) {
			c.work += visitWork
			c.entry.Recounts = append(c.entry.Recounts, Recount{Run: other.Serial, Period: r.Disturbed.Period, Nodes: changedAmong(other, r.Disturbed.Nodes)})
			c.withdraw(other, r.Disturbed.Period)
		}
	}
	c.entry.Settled = append(c.entry.Settled, Settlement{Run: r.Serial, Edits: r.Edits})
}

// mayHaveCounted reports whether a Recount could change anything. With hundreds of jobs on a node, most could not.
func (c *Collector) mayHaveCounted(r *Run, p Period) bool {
	asks := func(q *question) bool { return p.Overlaps(Period{q.From, q.Until}) }
	if a := c.accounts[r.Serial]; a != nil && slices.ContainsFunc(a.questions, asks) {
		return true
	}
	return !r.Outranked || c.visited[r.Serial] > p.From || r.hasCounted(p)
}

// countedTimes yields the periods for which the run has sums, present or former.
func (r *Run) countedTimes(yield func(Period) bool) {
	for i := range r.Slices {
		if !yield(r.Slices[i].Period) {
			return
		}
	}
	for i := range r.Formers {
		if !yield(r.Formers[i].Sum.Period) {
			return
		}
	}
}

func (r *Run) hasCounted(p Period) bool {
	for counted := range r.countedTimes {
		if counted.Overlaps(p) {
			return true
		}
	}
	return false
}

// withdraw drops the questions about some of a run's time, with their answers.
func (c *Collector) withdraw(r *Run, p Period) {
	if a := c.accounts[r.Serial]; a != nil {
		a.questions = slices.DeleteFunc(a.questions, func(q *question) bool { return p.Overlaps(Period{q.From, q.Until}) })
	}
}

// plan opens questions for the time that is owed and past. Time that the run does not pay for is counted
// as unmeasured at once. It takes and returns what will be owed after this entry.
func (c *Collector) plan(a *account, owed regions) regions {
	r, waiting := a.run, backlogOf(a.questions)
	for _, region := range c.cutAtSeams(r, c.unasked(a, owed, &waiting)) {
		if region.Nodes = region.Nodes.Without(waiting.full()); region.empty() {
			continue
		}
		own := regions{region}
		for _, free := range c.notCharged(r, region) {
			if len(own) == 0 {
				break
			}
			for _, part := range own {
				if part = part.common(free.Region); !part.empty() {
					c.enter(Count{Run: r.Serial, Edits: r.Edits, Lent: free.Lent, GivenUp: free.GivenUp, Region: part})
					owed = owed.without(part)
				}
			}
			own, c.work = own.without(free.Region), c.work+len(own)*visitWork/10
		}
		for _, part := range c.divide(r, own) {
			if part.Nodes = part.Nodes.Without(waiting.full()); part.empty() {
				continue
			}
			waiting.add(part.Nodes)
			gap := c.book.checkpointGap()
			inner := region.From < part.From && part.Until < region.Until && part.From%gap == 0 && part.Until%gap == 0
			a.open(c.questionFor(r, part, inner))
		}
	}
	return owed
}

func (a *account) open(q *question) {
	if a.questions = append(a.questions, q); q.portions != nil {
		q.crumbs = &a.crumbs
	}
}

// questionFor opens one about a part of a run. An inner part has more of the run on both sides.
func (c *Collector) questionFor(r *Run, part Region, inner bool) *question {
	span := wire.Span{From: part.From, Until: part.Until, Slack: c.slackOf(r)}
	portions := c.portionsOf(r, part)
	if inner && portions == nil {
		span.Slack = max(span.Slack, leastGap) // what is misplaced goes to the run's next piece
	}
	if r.Revival != nil && part.Overlaps(r.Revival.Lost) && (part.Until > r.CopiedAt || r.Revival.Doubted || !c.book.Format7) { // grants may never have named a job for which a file and dates both speak
		c.vouch(r, part, &span)
	}
	return &question{Span: span, missing: regions{part}, portions: portions, attested: r.attested(), began: c.now, repeat: c.now}
}

func (c *Collector) slackOf(r *Run) uint32 {
	return uint32(max((min(r.Until, c.time)-r.From)/slackPart, leastSlack))
}

// unasked returns what is owed, is ready to be counted, and is in no question yet.
func (c *Collector) unasked(a *account, owed regions, waiting *backlog) (ready regions) {
	var lasting regions
	for _, region := range owed {
		if region.Until == Forever { // a node that has yet to answer is not asked about the next checkpoint
			lasting = lasting.with(Region{region.Nodes.Without(waiting.awaited()), region.Period})
		} else if region.Nodes = region.Nodes.Without(waiting.full()); !region.empty() {
			ready = append(ready, region)
		}
	}
	for _, q := range a.questions {
		for _, m := range q.missing {
			ready = ready.without(m)
		}
		for _, heard := range q.answers {
			ready, lasting = ready.without(heard.Region), lasting.without(heard.Region)
		}
	}
	ready = ready.with(lasting.during(Period{0, c.lastCheckpoint(a.run)})...)
	if a.run.InDoubt() && !c.book.Format5 { // an older root would charge that time; see aside.go
		return ready.during(Period{0, a.run.Revival.Lost.Until})
	}
	return ready
}

// notCharged returns the parts of a region that a run does not pay for. They may overlap.
func (c *Collector) notCharged(r *Run, region Region) []Count {
	near := c.around(r, region)
	unknown := Count{Region: Region{Nodes: region.Nodes}}
	switch {
	case !near.known:
		unknown.Until, unknown.GivenUp = region.Until, TooManyEnds
	case r.Outranked:
		unknown.Until = c.book.ForgottenUntil
	case len(r.Stakings) > 0:
		unknown.Until = c.book.Unsettled
	}
	free := []Count{{Region: Region{region.Nodes, r.Undated}}, unknown}
	for _, part := range append(r.unknownOn(region.Nodes), r.Unsure...) {
		free = append(free, Count{Region: part})
	}
	for _, taken := range append(c.keptByOthers(r, region), r.taken()...) {
		free = append(free, Count{Lent: true, Region: taken})
	}
	if r.Blurred != 0 { // which bears on every neighbour with a stake
		near = neighbourhood{others: near.with(func(*lodger) bool { return true })}
	}
	for _, other := range near.others {
		free = append(append(free, blurred(r, other)...), c.book.doubtsOf(r, other)...)
	}
	for _, own := range r.Stays {
		if own.Overlaps(region.Period) {
			for _, lent := range c.lentIn(r, own, region.Period, near) {
				free = append(free, Count{Lent: true, Region: lent})
			}
		}
	}
	return free
}

// lentIn returns where neighbours take nodes from one of a run's stays within a period: they outrank it, and one of the two has no stake.
func (c *Collector) lentIn(r *Run, own Stay, p Period, near neighbourhood) []Region {
	rank, p := r.rankAt(own.Priority), p.common(own.Period)
	lent := near.outranking(rank, p, false)
	_, even := r.evenStake()
	if !even {
		for _, region := range near.outranking(rank, p, true) {
			lent = append(lent, unlessShared(region, r)...)
		}
	}
	for _, other := range near.others {
		if other.ID == r.ID && other.From > r.From { // a recovery has brought this run back, and a file the job's next
			lent = append(lent, other.stayed(p)...)
		}
		if _, alsoEven := other.evenStake(); even && alsoEven {
			continue
		}
		for _, theirs := range other.places() {
			if region := (Region{theirs.Nodes, theirs.Period.common(p)}); region.Length() > 0 && other.rankAt(theirs.Priority).isAbove(rank) {
				if c.book.succeeds(r, other) {
					region.From = max(region.From, other.Undated.Until)
				}
				lent = append(lent, unlessShared(region, r, other)...)
			}
		}
	}
	return lent
}

// cutAtSeams cuts regions where no slice may span, not even an empty one: at a month's end, and around a former slice.
func (c *Collector) cutAtSeams(r *Run, list regions) regions {
	for _, at := range c.book.monthsEndsIn(Period{r.From, min(r.Until, c.time)}) {
		list = list.cutAt(at)
	}
	for _, f := range r.Formers {
		list = list.cutAt(f.Sum.From).cutAt(f.Sum.Until)
	}
	return list
}

// divide cuts regions wherever their time must be told apart: at a change of the bounds, around a recovery, and between old slices.
// Recent time is also cut at each checkpoint, since a count of any length has only four draws from which to take the peak.
func (c *Collector) divide(r *Run, list regions) regions {
	for _, b := range c.book.Bindings {
		list = list.cutAt(b.From)
	}
	for _, s := range c.book.Spells {
		list = list.cutAt(s.Period.From).cutAt(s.Period.Until)
	}
	if r.Revival != nil {
		list = list.cutAt(r.Revival.Lost.From).cutAt(r.Revival.Lost.Until).cutAt(r.Copy.Until).cutAt(r.Listed.Until)
	}
	for _, earlier := range r.Outlasted {
		list = list.cutAt(earlier.At)
	}
	for _, s := range r.Slices {
		if s.Until < c.time-lateCount {
			list = list.cutAt(s.Until)
		}
	}
	gap := c.book.checkpointGap()
	for at := c.time / gap * gap; at > c.time-lateCount && (r.Revival == nil || at > r.Revival.Lost.Until); at -= gap {
		if slices.ContainsFunc(list, func(part Region) bool { return part.From < at-gap/2 && at+gap/2 < part.Until }) {
			list = list.cutAt(at)
		}
	}
	if r.attested().Length() > 0 {
		return c.cutAtFronts(r, list)
	}
	return list
}
