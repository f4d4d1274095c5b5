package billing

import "wattlease/internal/base/ranges"

// UndateShared makes a gap of an ended run from when another first had any of its nodes after a date.
func (b *Book) UndateShared(r *Run, since int64) {
	if r.Ended == 0 {
		return
	}
	p, from := Period{max(b.timeOf(since), r.From), r.Until}, r.Until
	neighbours, _ := b.index.near(Region{r.lastNodes(), p})
	for _, other := range neighbours {
		if other != r {
			from = min(from, max(other.From, p.From))
		}
	}
	if doubted := r.Undated.covering(Period{from, r.Until}); from < r.Until {
		b.SetUndated(r, b.DateOf(doubted.From), b.DateOf(doubted.Until))
	}
}

// succeeds reports whether a run began while nobody knows if another still ran. The other pays for none of that time, so it does not take the nodes whole.
func (b *Book) succeeds(r, other *Run) bool {
	return b.Format5 && other.Undated.From < r.From && r.From < other.Undated.Until
}

// disturbSuccessors has those that a run outranks counted again. Call it before and after Undated changes.
func (b *Book) disturbSuccessors(r *Run) {
	for _, doubted := range r.stayed(r.Undated) {
		neighbours, _ := b.index.near(doubted)
		for _, next := range neighbours {
			if !b.succeeds(next, r) || !r.everOutranks(next) {
				continue
			}
			for _, s := range next.Stays {
				if shared := s.common(doubted); !shared.empty() {
					r.disturb(shared)
				}
			}
		}
	}
}

// DateUnsure replaces Run.Unsure between two dates with some nodes, which may be none.
func (b *Book) DateUnsure(r *Run, nodes ranges.Set, from, until int64) {
	p := Period{b.timeOf(from), b.timeOf(until)}.within(r.Period)
	unsure, old := Region{nodes.Common(r.allNodes()), p}, r.Unsure.during(p)
	if p.Length() == 0 || old.covers(unsure) && len(old.without(unsure)) == 0 {
		return
	}
	changed := Region{unsure.Nodes.Union(old.hull().Nodes), p}
	if len(changed.Nodes) == 0 {
		return
	}
	defer b.spare(r, changed.Nodes, p)()
	if r.Unsure = r.Unsure.without(changed).with(unsure); len(r.Unsure) > maxStays {
		r.Unsure = regions{r.Unsure.hull()}
	}
	r.recount(p)
	r.disturb(changed)
	b.note(r)
}

// doubtsOf returns where a run cannot know its fraction of a node, since nobody knows what another held.
func (b *Book) doubtsOf(r, other *Run) (doubts []Count) {
	if !r.mayShareWith(other) {
		return nil
	}
	// After a restore, a doubt reaches back to the backup. A job that began since then has most likely followed the other; see succeeds.
	if since := other.Unsure.hull().From; since >= b.LastLost.Until || since >= r.began() {
		for _, region := range other.Unsure.during(other.Period) {
			doubts = append(doubts, Count{Region: region})
		}
	}
	return doubts
}

// AddUnplaced adds a run that lay somewhere between the date in its key and another, on nodes that nobody knows. All of it is a gap.
func (b *Book) AddUnplaced(label Label, nodes int, ended int64) {
	p := Period{b.timeOf(label.Started), b.timeOf(ended)}
	if b.Find(label.Key) != nil || p.Length() == 0 {
		return
	}
	b.LastRun++
	r := &Run{Label: label, Serial: b.LastRun, Period: p, Ended: ended, Closed: b.Now, MostNodes: nodes}
	r.Stays = []Stay{{Region: Region{Period: p}, Folded: int64(nodes) * p.Length()}}
	b.insert(r)
	b.note(r)
	b.redated = append(b.redated, r.ID)
}

// IsUnplaced reports whether AddUnplaced made the record's run.
func (r *Record) IsUnplaced() bool {
	return r.Number != 0 && r.Members == "" && r.Measured == 0 && r.Sums.Joules == 0 && r.Sums.Gap > 0
}
