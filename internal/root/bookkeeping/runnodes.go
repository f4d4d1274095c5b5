package bookkeeping

import (
	"cmp"
	"slices"
	"sync"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/ranges"
	"wattlease/internal/root/billing"
)

// This file decides on which nodes the runs of a timeline are booked.

// addRun adds an ended run that no notice announced.
func (t *timeline) addRun(run stretch) {
	book := t.Book
	var p billing.Placement
	var stays []billing.Stay // of the run that it was cut from, before this entry shortens that
	if whole := book.Find(billing.Key{ID: t.line.Name, Started: run.key}); whole != nil && t.Format5 {
		p = billing.Placement{Label: whole.Label, Hostlist: func() string { return whole.Members }, Stakes: whole.Stakes()}
		stays = book.StaysBetween(whole, run.From, run.Until)
		if last := whole.Stays[len(whole.Stays)-1]; len(stays) == 0 && len(last.Nodes) > 0 && t.Format6 { // only a root's file had that time
			stays = []billing.Stay{last}
		}
	}
	line := cmp.Or(run.line, &Line{})
	var named func() namedNodes
	if len(stays) == 0 {
		named = t.nodesIn(line.Nodes)
	}
	var stakes []billing.Stake
	if len(stays) == 0 && t.Format7 {
		stakes = StakesOf(t.shares, t.Cluster.NumbersOf)
	}
	t.correct(func() {
		if len(stays) == 0 {
			if p = t.placementOf(line, named()); len(stakes) > 0 {
				p.Stakes = stakes
			}
		} else {
			p.Nodes, p.Priority, stays = stays[0].Nodes, stays[0].Priority, stays[1:]
		}
		p.Started, p.Repeat = run.From, run.resumed
		if len(p.Nodes) == 0 || book.Find(p.Key) != nil {
			return
		}
		added := book.Place(p, run.From)
		for _, stay := range stays {
			p.Nodes, p.Priority = stay.Nodes, stay.Priority
			book.Place(p, book.DateOf(stay.From))
		}
		book.End(added, run.Until, billing.Dated)
	})
}

// placementOf takes a line that names no nodes for the job's newest run.
func (t *timeline) placementOf(line *Line, named namedNodes) billing.Placement {
	if line.Nodes == "" {
		if runs := t.Book.RunsOf(t.line.Name); len(runs) > 0 {
			p := runs[len(runs)-1].Placement()
			p.Tag, p.Order = 0, 0
			return p
		}
	}
	label := billing.Label{Key: billing.Key{ID: t.line.Name}, Title: line.Title, Owner: line.Owner, Priority: line.Priority}
	return billing.Placement{Label: label, Nodes: named.numbers, Hostlist: func() string { return named.hostlist }}
}

// namedNodes are the registered nodes of a hostlist.
type namedNodes struct {
	numbers  ranges.Set
	hostlist string
}

// nodesIn reads a hostlist for a correction. It does so once, however many runs have it.
func (t *timeline) nodesIn(list string) func() namedNodes {
	if t.named == nil {
		t.named = map[string]func() namedNodes{}
	}
	if t.named[list] == nil {
		t.named[list] = forCorrection(t.Dater, sync.OnceValue(func() namedNodes { return namedNodes{t.numbersOf(list), t.registeredIn(list)} }))
	}
	return t.named[list]
}

// registeredIn takes other halls' nodes out of a hostlist. In a record they would pass for nodes that have been removed.
func (t *timeline) registeredIn(list string) string {
	if named, _ := hostlist.Count(list); !t.Format5 || named == t.numbersOf(list).Size() {
		return list
	}
	names, _ := hostlist.Expand(list) // a list that cannot be read names no node
	return hostlist.Compress(slices.DeleteFunc(names, func(name string) bool { return !t.Cluster.Registered(name) }))
}

// numbersOf reads each hostlist once, however many runs have it.
func (t *timeline) numbersOf(list string) ranges.Set {
	if known, found := t.numbers[list]; found {
		return known
	}
	if t.numbers == nil {
		t.numbers = map[string]ranges.Set{}
	}
	t.numbers[list] = t.Cluster.Number(list)
	return t.numbers[list]
}

// resizesIn reports for each run, and for one past the last, whether it goes on from the one before with other nodes or shares.
// After one resize, the next may have changed only other halls' nodes, which the API leaves out.
func (d *Dater) resizesIn(lines []Line, dates *Dates) []bool {
	resizes, runs, shares := make([]bool, len(lines)+1), dates.Runs, dates.Shares // only format 6 has shares
	for i := 1; i < len(lines); i++ {
		before, after := lines[i-1], lines[i]
		differs := before.Nodes != after.Nodes || !slices.Equal(shares[i-1], shares[i]) || d.Format7 && resizes[i-1]
		resizes[i] = before.Name == after.Name && differs && runs[i-1].Ended == runs[i].Started
	}
	return resizes
}

// allocation is the nodes that a job had before or after a resize.
type allocation struct {
	Interval
	nodes  string
	goesOn bool // they are the job's until a list or a notice names others
}

// saveAllocations comes after the timeline's other corrections.
func (t *timeline) saveAllocations() {
	if len(t.allocations) == 0 {
		return
	}
	named := make([]func() namedNodes, len(t.allocations))
	for i, a := range t.allocations {
		named[i] = t.nodesIn(a.nodes)
	}
	t.correct(func() {
		runs := t.Book.RunsOf(t.line.Name)
		for i, a := range t.allocations {
			if a.goesOn {
				a.Until = billing.Forever
			}
			t.Book.Resize(runs, a.From, a.Until, named[i]().numbers, named[i]().hostlist)
		}
	})
}

// makeRoomForAllocations comes before the timeline's other corrections.
func (t *timeline) makeRoomForAllocations() {
	for _, p := range joined(t.allocations) {
		for _, run := range t.runs {
			if t.Format7 && t.isBooked(run) && p.From <= run.From+dateSlack && min(run.Until, t.At) <= p.Until+dateSlack {
				t.correctRun(t.line.Name, run.key, t.Book.Unfold)
			}
		}
	}
}

// joined returns the times in which allocations follow each other.
func joined(allocations []allocation) (all []Interval) {
	for _, a := range allocations {
		if last := len(all) - 1; last >= 0 && a.From <= all[last].Until+dateSlack {
			all[last].Until = a.Until
		} else {
			all = append(all, a.Interval)
		}
	}
	return all
}

// wasResizedAt reports whether earlier dates have given a run the nodes of t.line from a date on. They could say so only up to their own end.
func (t *timeline) wasResizedAt(date int64) bool {
	return slices.ContainsFunc(t.Book.RunsOf(t.line.Name), func(run *billing.Run) bool {
		return run.Resized != 0 && slices.ContainsFunc(run.Stays[1:], func(s billing.Stay) bool {
			since := t.Book.DateOf(s.From)
			return max(since-date, date-since) <= dateSlack && slices.Equal(s.Nodes, t.numbersOf(t.line.Nodes))
		})
	})
}

// mayHaveOtherNodes reports whether the book's nodes for one of a scheduler's runs are worth less than its word, though that shows no resize.
func (t *timeline) mayHaveOtherNodes(run DatedRun, period Interval) bool {
	if !t.Format7 || isFromSqueue(period) {
		return false
	}
	return run.Started < period.From && t.wasResizedAt(run.Started) || t.isHidden(between(run.Started, cmp.Or(run.Ended, stillRuns)))
}

// followElsewhere is follow for a run that has no registered node, as when a job has shrunk out of this hall. One on nodes that have since been removed stands as it is.
func (t *timeline) followElsewhere(run DatedRun, period Interval, restart int64, resized bool) {
	names, _ := hostlist.Expand(t.line.Nodes) // a list that cannot be read names no node
	slices.Sort(names)
	for _, booked := range t.Book.RunsOf(t.line.Name) {
		members, _ := hostlist.Expand(billing.WholePart(booked.Members))
		for _, name := range members {
			if _, found := slices.BinarySearch(names, name); found {
				return
			}
		}
	}
	from, end := max(run.Started, period.From), t.asEnd(min(cmp.Or(run.Ended, stillRuns), period.Until))
	if run.Ended != 0 {
		t.end(end, restart)
	}
	beganHere := func(booked stretch) bool {
		return !booked.resumed && t.asStart(from) <= booked.From && booked.From < end
	}
	if resized || !isFromSqueue(period) && !slices.ContainsFunc(t.booked, beganHere) {
		t.cut(between(t.asEnd(from), end))
	}
}

// isFromSqueue reports whether a period's rows give a job's last nodes with its first start, and so say nothing of when it left others. Only squeue's come for over a year at once.
func isFromSqueue(period Interval) bool { return period.length() > 365*24*60*60*1000 }

// doubtUnseenResize is for a job that has ended on the nodes of t.line. If its run has more, it gave them up at some time since the last list that had it.
func (t *timeline) doubtUnseenResize(ended int64) {
	book, end := t.Book, t.asEnd(ended)
	for _, run := range book.RunsOf(t.line.Name) {
		for _, last := range book.StaysBetween(run, end-1, end) {
			freed := last.Nodes.Without(t.numbersOf(t.line.Nodes))
			if len(freed) > 0 && len(freed.Common(t.numbersOf(billing.WholePart(run.Members)))) > 0 { // or they have only been removed
				t.undate(between(book.DateOf(max(run.LastListed, last.From)), end))
			}
		}
	}
}

// mayBeElsewhere reports whether nothing says where a job has run since it began anew. Its earlier nodes may be another job's by now.
func (t *timeline) mayBeElsewhere(began int64) bool {
	seenSince := slices.ContainsFunc(t.runs, func(run stretch) bool { return run.Until > began })
	return t.Format5 && began != 0 && t.line.Nodes == "" && len(t.runs) > 0 && !seenSince
}

// shrankUnseen reports whether a resize only gave nodes up, and the run that ended at a date had them all until then. A list's word on its nodes would be the surer.
func (t *timeline) shrankUnseen(before, after string, ended int64) bool {
	book, had := t.Book, t.numbersOf(before)
	keptAll := func(run *billing.Run) bool {
		stays := book.StaysBetween(run, ended-1, ended)
		return len(stays) == 1 && slices.Equal(stays[0].Nodes, had)
	}
	return len(t.numbersOf(after).Without(had)) == 0 && slices.ContainsFunc(book.RunsOf(t.line.Name), keptAll)
}
