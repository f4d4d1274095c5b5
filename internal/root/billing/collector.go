package billing

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/base/ranges"
	"wattlease/internal/protocol/cause"
	"wattlease/internal/protocol/wire"
)

const (
	// Tick is how often the collector takes a turn.
	Tick = 100 * time.Millisecond

	// Patience is for how long an ended run waits for its last counts. Its record is then saved with a gap, and corrected if they come.
	Patience = 3 * time.Second

	// A turn stops after this much work, which takes about 2 ms. Its unit is a look at one run that may share a node.
	turnWork, visitWork = 40_000, 300

	// By a stopwatch, a turn stops after turnTime, and the next waits restPerTurn times as long as it took, up to longestRest.
	turnTime, restPerTurn, longestRest = 2 * time.Millisecond, 2, 500 * time.Millisecond

	// A question is repeated after an eighth of the time since it was first asked, within these bounds.
	leastRepeat, mostRepeat = 500 * time.Millisecond, 30 * time.Second

	// gathering is for how long answers wait for the others to the same question, so that they share one count and one peak.
	gathering = 800 * time.Millisecond
)

// Collector is the leader's side of the book: it asks for what is owed, and makes entries of the answers. It
// holds nothing that matters, so a new leader begins with an empty one and asks again.
type Collector struct {
	// Stopwatch, if set, also bounds a turn. Units of work miss that a visit to a scattered job can cost a hundred times as much.
	Stopwatch clock.Clock

	// MostDraw is the most that any node can draw, or 0 if that is not known.
	MostDraw power.Watts

	book *Book
	ask  func(wire.Question) // may be given any number of nodes

	accounts   map[uint64]*account // by Run.Serial, for the runs that need anything
	rota       rota
	cells      cells
	inherited  []Inheritance
	kept       map[Key]*Inheritance // the records from before a recovery that stand in the place of their runs' own
	yielding   []Recount
	unrecorded int64      // for the entry that has the last inheritance
	unsaved    []staleRun // in the order in which they became so

	offeredNews, filesRead bool // since the last UnrecordedAfter, and for the entry with unrecorded

	unseenUntil int64 // no run has any unseenTime after it

	// These belong to the present turn.
	now   clock.Time
	time  int64 // the book's
	work  int
	took  time.Duration
	entry Entry

	visited map[uint64]int64 // by Run.Serial, up to when the entry has its counts
}

type staleRun struct {
	*Run
	since int64 // its Stale when it was listed
}

// account is what the collector is doing for one run.
type account struct {
	run       *Run
	questions []*question
	survey    survey
	inquiries []*inquiry
	due       clock.Time
	listed    int64 // the run's Stale when it was last put among the unsaved
	place     int   // in the rota

	crumbs float64 // the joules that its counts have rounded away, which the next one gets
}

// question is for one region that is owed.
type question struct {
	wire.Span
	missing regions    // not answered yet
	answers []answer   // not in an entry yet; one for each period
	began   clock.Time // when it was first asked
	repeat  clock.Time
	heard   clock.Time // when the first of answers came

	attested Period // the run's, when it was first asked

	portions []portion // nil unless the run shares some of it
	crumbs   *float64  // the account's, if it has portions and is to be counted
}

type answer struct {
	Region
	tally wire.Tally
	known []Hold // as HoldsOf takes them

	shared, doubted int64 // as in Measurement
}

// NewCollector returns one for a root that has begun to lead.
func NewCollector(book *Book, ask func(wire.Question)) *Collector {
	c := &Collector{book: book, ask: ask, accounts: map[uint64]*account{}, kept: map[Key]*Inheritance{}}
	for _, r := range book.runs() {
		c.wake(r)
		c.outline(r)
		c.extendSurvey(r, r.Unsurveyed)
	}
	return c
}

// Applied must be called after each entry of the log.
func (c *Collector) Applied() {
	for _, r := range c.book.changed {
		c.wake(r)
		c.outline(r)
		if kept := c.kept[r.Key]; kept != nil && r.Ended != 0 && r.Stale == 0 {
			c.offerKept(kept)
		}
	}
	for _, r := range c.book.forgotten {
		delete(c.kept, r.Key)
		if a := c.accounts[r.Serial]; a != nil {
			c.drop(a)
		}
	}
}

func (c *Collector) wake(r *Run) {
	a := c.accounts[r.Serial]
	if a == nil {
		a = &account{run: r, due: c.now}
		c.accounts[r.Serial] = a
		heap.Push(&c.rota, a)
	}
	if r.Stale != 0 && r.Stale != a.listed {
		c.unsaved = append(c.unsaved, staleRun{r, r.Stale})
	}
	a.due, a.listed = min(a.due, c.now), r.Stale
	heap.Fix(&c.rota, a.place)
}

func (c *Collector) drop(a *account) {
	heap.Remove(&c.rota, a.place)
	delete(c.accounts, a.run.Serial)
}

// Inherit has the next entries carry those of these that the book still lacks. numbersOf reads a hostlist.
func (c *Collector) Inherit(all []Inheritance, numbersOf func(string) ranges.Set) {
	c.inherited = c.book.Lacked(all)
	c.offeredNews = c.offeredNews || len(c.inherited) > 0
	for at, i := range c.inherited {
		if len(i.On) > 0 { // the lost log may have given some numbers to other nodes
			c.inherited[at].On = i.On.Common(numbersOf(WholePart(i.AllNodes())))
		}
	}
	slices.SortFunc(c.inherited, func(a, b Inheritance) int {
		return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.Started, b.Started), cmp.Compare(a.Measured, b.Measured))
	})
}

// Hear takes in a manager's answer, with the circuits that it names. It ignores one for any node or time that is no longer missing.
func (c *Collector) Hear(now clock.Time, said *wire.Answer, circuits []Hold) {
	a, region := c.accounts[said.Run], Region{said.Nodes, Period{said.From, said.Until}}
	if !wire.IsAskable(said.Nodes) || region.empty() {
		return
	}
	if key, isCell := cellOf(&wire.Question{Nodes: said.Nodes, Span: said.Span}); isCell {
		c.cells.put(now, key, heardCell{said: new(*said), circuits: circuits})
	}
	if a == nil {
		return
	}
	taken := false
	for _, q := range a.allQuestions() {
		if (!taken || q.portions != nil) && c.offer(now, q, said, circuits) { // two may have asked about one cell
			taken = true
		}
	}
	if !taken {
		return
	}
	for _, other := range a.questions { // nodes that have been away may be back
		other.repeat = min(other.repeat, now.Add(leastRepeat))
	}
	c.wake(a.run)
}

func (a *account) allQuestions() []*question {
	all := append(slices.Clip(a.questions), a.survey.pieces...)
	for _, q := range a.inquiries {
		all = append(all, q.pieces...)
	}
	return all
}

// offer reports whether a question lacked any of an answer.
func (c *Collector) offer(now clock.Time, q *question, said *wire.Answer, circuits []Hold) (taken bool) {
	own, paying, lacked := q.partOf(Region{said.Nodes, Period{said.From, said.Until}})
	if taken = lacked && q.Job == said.Job; taken {
		var paid payment
		paid.add(c.book, said, circuits, own, paying)
		q.take(now, &paid)
	}
	return taken
}

// take gives a question a part of what it lacks.
func (q *question) take(now clock.Time, paid *payment) {
	if q.missing = q.missing.without(paid.Region); len(q.answers) == 0 {
		q.heard = now
	}
	i := slices.IndexFunc(q.answers, func(other answer) bool { return other.Period == paid.Period })
	if i < 0 {
		i, q.answers = len(q.answers), append(q.answers, answer{Region: paid.Region})
	}
	sum, tally := &q.answers[i], paid.rounded(cmp.Or(q.crumbs, new(float64)))
	sum.join(&paid.answer, &tally)
	q.joinPortions()
}

// join adds another answer, with a tally in place of its own.
func (a *answer) join(other *answer, tally *wire.Tally) {
	a.Nodes, a.known = a.Nodes.Union(other.Nodes), append(a.known, other.known...)
	a.shared, a.doubted = a.shared+other.shared, a.doubted+other.doubted
	a.tally.Join(tally)
}

// NextTurn returns when the next turn is due. That is sooner if the last one left work undone, as when thousands of jobs have ended together.
func (c *Collector) NextTurn() clock.Time {
	if c.work >= turnWork {
		return c.now.Add(max(Tick/25, min(c.took+restPerTurn*c.took, longestRest)))
	}
	return c.now.Add(Tick)
}

// Turn asks the questions that are due, at one of the book's times. If it returns an entry, that must be applied before the next turn.
func (c *Collector) Turn(now clock.Time, at int64) *Entry {
	const inheritedPerEntry, yieldsPerEntry = 500, 100
	c.now, c.time, c.work, c.visited = now, at, 0, map[uint64]int64{}
	first := min(len(c.inherited), inheritedPerEntry)
	c.entry, c.inherited = Entry{Inherited: c.inherited[:first]}, c.inherited[first:]
	first = min(len(c.yielding), yieldsPerEntry)
	c.entry.Recounts, c.yielding = slices.Clip(c.yielding[:first]), c.yielding[first:]
	if len(c.inherited) == 0 {
		c.entry.Unrecorded, c.unrecorded = c.unrecorded, 0
		c.entry.FilesRead, c.filesRead = c.filesRead, false
	}
	c.visitDue()
	e := &c.entry
	// A run may have been visited before the neighbour whose change voids its answers.
	recounts := map[uint64]Period{}
	for _, r := range e.Recounts {
		recounts[r.Run] = recounts[r.Run].covering(r.Period)
	}
	e.Counts = slices.DeleteFunc(e.Counts, func(count Count) bool { return count.Overlaps(recounts[count.Run]) })
	e.Save = slices.DeleteFunc(e.Save, func(serial uint64) bool { return recounts[serial].Length() > 0 })
	c.saveOverdue()
	if len(e.Recounts)+len(e.Settled)+len(e.Counts)+len(e.Peaks)+len(e.Surveyed)+len(e.Inherited)+len(e.Salvaged)+len(e.Save) == 0 && e.Unrecorded == 0 && !e.FilesRead {
		return nil
	}
	return e
}

// visitDue visits runs until none is due, or the turn is over.
func (c *Collector) visitDue() {
	for began := c.stopwatch(); len(c.rota) > 0 && c.rota[0].due <= c.now && c.work < turnWork; {
		a := c.rota[0]
		c.work, c.visited[a.run.Serial] = c.work+visitWork, 0
		a.due = max(c.visit(a), c.now+1)
		if c.outline(a.run); a.due == clock.Never {
			c.drop(a)
		} else {
			heap.Fix(&c.rota, a.place)
		}
		if c.took = c.stopwatch().Sub(began); c.took >= turnTime {
			c.work = turnWork
		}
	}
}

func (c *Collector) stopwatch() clock.Time {
	if c.Stopwatch == nil {
		return 0
	}
	return c.Stopwatch.Now()
}

// saveOverdue saves the records that have waited long enough for their counts, however much other work there is.
func (c *Collector) saveOverdue() {
	const perTurn = 1000
	for saved := 0; len(c.unsaved) > 0 && c.time-c.unsaved[0].since >= Patience.Milliseconds(); c.unsaved = c.unsaved[1:] {
		if saved == perTurn {
			c.work = turnWork
			return
		}
		if r := c.unsaved[0]; r.Stale == r.since {
			c.entry.Save, saved = append(c.entry.Save, r.Serial), saved+1
		}
	}
}

// visit does what a run needs, and returns when it will next need anything.
func (c *Collector) visit(a *account) clock.Time {
	r, due := a.run, min(c.pursuePeak(a), c.pursueSalvage(a))
	owed := r.Owed // as it will be after this entry
	settled := r.Disturbed.empty()
	if !settled {
		c.settle(a)
	}
	a.questions = slices.DeleteFunc(a.questions, func(q *question) bool { return !q.isOwed(r) })
	for _, q := range a.questions {
		if c.takeKeptCells(q); len(q.answers) > 0 && (len(q.missing) == 0 || c.now.Sub(q.heard) >= gathering) {
			owed = c.count(r, q, owed)
		}
	}
	a.questions = slices.DeleteFunc(a.questions, func(q *question) bool { return len(q.missing)+len(q.answers) == 0 })
	owed = c.plan(a, owed)
	for _, q := range a.questions {
		due = min(due, c.pursue(r, q))
	}
	if len(a.questions) == 0 && a.survey.left.Length() > 0 {
		due = min(due, c.now.Add(Tick))
	}
	switch {
	case r.Ended == 0:
		due = min(due, c.now.Add(time.Duration(c.nextCheckpoint(r)-c.time)*time.Millisecond))
	case r.Stale != 0 && len(owed)+len(a.inquiries) == 0:
		c.entry.Save = append(c.entry.Save, r.Serial)
	}
	return due
}

// isOwed reports whether the question is still about time that the run has yet to be charged for.
func (q *question) isOwed(r *Run) bool {
	spans := func(kept Slice) bool { return q.From < kept.Until && kept.Until < q.Until } // it is asked again in two parts
	return q.attested == r.attested() && !spans(r.Copy) && !spans(r.Listed) && !r.Undated.Overlaps(Period{q.From, q.Until}) &&
		!slices.ContainsFunc(q.missing, func(m Region) bool { return !r.owes(m) }) &&
		!slices.ContainsFunc(q.answers, func(a answer) bool { return !r.owes(a.Region) })
}

// count puts a question's answers into the entry, and returns what is then still owed.
func (c *Collector) count(r *Run, q *question, owed regions) regions {
	for _, a := range q.answers {
		t := &a.tally
		if q.Job != r.Tag { // it is of the run's front
			t.Witness = wire.Witness{}
		}
		holds := HoldsOf(t.Throttled, a.known, func(circuit string) cause.Bounds { return c.book.boundsAt(a.From, circuit) })
		count := Count{Run: r.Serial, Edits: r.Edits, Region: a.Region, Witness: t.Witness, Measurement: Measurement{t.Millis, t.Joules, t.Withheld, slices.Max(t.Draws[:]), holds, a.shared, a.doubted}}
		if !q.isCrowded() { // or the run's fraction is only known by the cell, and so is its peak
			c.doubtPeak(r, &count)
		}
		c.enter(count)
		owed = owed.without(a.Region)
	}
	q.answers, q.began, q.repeat = nil, c.now, c.now
	return owed
}

// enter puts a count into the entry.
func (c *Collector) enter(count Count) {
	c.entry.Counts, c.visited[count.Run] = append(c.entry.Counts, count), max(c.visited[count.Run], count.Until)
}

// pursue asks a question if that is due, and returns when it next needs a visit.
func (c *Collector) pursue(r *Run, q *question) clock.Time {
	if c.now >= q.repeat {
		if c.takeKeptCells(q) && len(q.missing) == 0 {
			return c.now // to be counted
		}
		for _, asked := range q.toAsk() {
			asked.Run = r.Serial
			c.askOnce(asked)
		}
		q.repeat = c.now.Add(min(max(c.now.Sub(q.began)/8, leastRepeat), mostRepeat))
	}
	if len(q.answers) > 0 {
		return min(q.repeat, q.heard.Add(gathering))
	}
	return q.repeat
}

// rota is a heap of accounts, with the one that is due first on top.
type rota []*account

func (r rota) Len() int { return len(r) }

func (r rota) Less(i, j int) bool {
	return r[i].due < r[j].due || r[i].due == r[j].due && r[i].run.Serial < r[j].run.Serial
}

func (r rota) Swap(i, j int) {
	r[i], r[j] = r[j], r[i]
	r[i].place, r[j].place = i, j
}

func (r *rota) Push(a any) {
	a.(*account).place = len(*r)
	*r = append(*r, a.(*account))
}

func (r *rota) Pop() any {
	last := (*r)[len(*r)-1]
	*r = slices.Delete(*r, len(*r)-1, len(*r))
	return last
}
