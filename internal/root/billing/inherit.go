package billing

import (
	"slices"

	"wattlease/internal/base/ranges"
)

// A root's file may know of jobs what the log does not. The leader takes that into the log, in three cases:
//
//   - After the switch to format 4, a run that goes on inherits what a root of format 3 had measured for it.
//   - After a recovery, a copy vouches for its run, and brings what it had measured. If the start was lost, the run is revived with a guessed end.
//   - After a recovery, a record that the log has lost is corrected if its gap has since been measured, its end was guessed from a copy, or a scheduler dates an earlier one.

// Inheritance describes a run as one root's file has it.
type Inheritance struct {
	Record
	Epoch uint64 `cbor:"50,keyasint,omitempty"` // of its log; 0 for format 3, and where the record's Number has it

	// These say whom to ask how the run went on. One that had ended has no tag, and before format 7 no nodes.
	Tag uint32     `cbor:"51,keyasint,omitempty"`
	On  ranges.Set `cbor:"52,keyasint,omitempty"`

	Listed Slice `cbor:"53,keyasint,omitzero" format:"5"` // what it had drawn by the scheduler's last list

	Stakes []Stake `cbor:"54,keyasint,omitempty" format:"6"` // the last that it had

	Uncounted int64 `cbor:"55,keyasint,omitempty" format:"7"` // so many of its last milliseconds had yet to be counted
}

func (i *Inheritance) measurement() Measurement {
	return Measurement{i.Measured, i.Sums.Joules, i.Sums.Withheld, i.Peak, i.Holds, i.Shared, i.Doubted}
}

// Inheriting reports whether the book takes any inheritance at present.
func (b *Book) Inheriting() bool {
	since := max(b.Converted, b.LastLost.Until)
	return since != 0 && b.Now-since-b.Paused < Memory.Milliseconds()
}

// notePause takes the time between two entries. Only a leader offers inheritances, so an outage does not use up the time for them.
func (b *Book) notePause(millis int64) {
	const outage = 300_000
	if b.Format5 && millis > outage && b.Inheriting() {
		b.Paused += millis
	}
}

// Bequest describes a run for a root's file. One that has ended is described as it was at its last moment.
func (b *Book) Bequest(r *Run) Inheritance {
	i := Inheritance{Record: r.record(Period{r.From, b.Now}), Epoch: b.LastRecord >> 32, Listed: b.untilLastList(r), Stakes: r.Stakes()}
	if b.InDoubt { // later copies spare this look at the neighbours, since the first dates follow the first list
		b.doubtShares(r, Period{r.From, b.Now}, &i.Record)
	}
	if i.Ended, i.EndGuessed = 0, false; r.Ended == 0 {
		i.Tag, i.On = r.Tag, r.lastNodes()
	}
	if b.Format7 {
		i.On, i.Uncounted = r.lastNodes(), Period{r.uncountedFrom(), min(r.Until, b.Now)}.Length()
	}
	return i
}

// uncountedFrom returns a time since which the run has had its last nodes for sure, and nothing has been counted.
func (r *Run) uncountedFrom() int64 {
	from := max(r.Stays[len(r.Stays)-1].From, r.Undated.Until, r.Unsure.hull().Until, r.UnknownBefore, r.Copy.Until, r.Listed.Until)
	if r.Revival != nil {
		from = max(from, r.Revival.Lost.Until)
	}
	if r.Share != nil {
		from = max(from, r.Share.Sum.Until)
	}
	for counted := range r.countedTimes {
		from = max(from, counted.Until)
	}
	return from
}

// Lacked returns those of some inheritances that are news.
func (b *Book) Lacked(all []Inheritance) []Inheritance {
	return slices.DeleteFunc(slices.Clone(all), func(i Inheritance) bool { return !b.lacks(&i) })
}

func (b *Book) lacks(i *Inheritance) bool {
	return b.gainsBy(i) || b.gainsListBy(i) || b.gainsFiledBy(i)
}

// gainsBy reports whether an inheritance is news. Each root has its own, and the one with the most time measured is kept.
func (b *Book) gainsBy(i *Inheritance) bool {
	switch r := b.Find(i.Key); {
	case r == nil && b.uncutFor(i) != nil:
		return b.uncutFor(i).Revival.Vouched < b.timeOf(i.Started)
	case r.wasGuessedIn(i):
		return r.Saved == nil || r.Saved.First() > i.First()
	case i.Number != 0:
		return b.gainsByRecord(r, i)
	case i.Epoch == 0 && r == nil: // if the book began with a restore, that has lost the job's start
		return b.Format5 && b.Converted != 0 && b.Converted == b.LastLost.Until && i.Measured > 0
	case i.Epoch == 0:
		return (r.CopiedAt == 0 || r.EndGuessed || !b.Format5) && r.From < b.Converted && r.Inherited.Millis < i.Measured
	case i.Epoch == b.LastRecord>>32 || b.LastLost.Until == 0 || i.Sums.Had == 0 && !b.Format5:
		return false
	case r == nil:
		return !b.ForgotRevived
	case r.CopiedAt != 0:
		return r.EndGuessed && r.Inherited.Millis < i.Measured
	default:
		return b.isVouchedFor(r, i) || b.gainsCopy(r, i)
	}
}

// gainsByRecord is for a kept record. Its run may be nil.
func (b *Book) gainsByRecord(r *Run, kept *Inheritance) bool {
	if r == nil {
		return b.mayReopen(kept) || b.doubleOf(kept) != nil
	}
	return b.fillsGap(r, &kept.Record) || b.shortens(r, &kept.Record) || b.freesShare(r, &kept.Record) || b.outdates(r, kept) || b.replacesCopy(r, &kept.Record) || b.overrules(r, &kept.Record)
}

// replacesCopy reports whether a run was made from an older copy than its kept record.
func (b *Book) replacesCopy(r *Run, kept *Record) bool {
	return b.Format7 && r.CopiedAt != 0 && (r.Saved == nil || r.Saved.First() > kept.First() && r.Saved.Afterwards == nil)
}

func (b *Book) isVouchedFor(r *Run, i *Inheritance) bool {
	return r.InDoubt() && (i.Epoch == r.Revival.Epoch || b.Format5 && i.Epoch > r.Revival.Epoch) && r.Revival.Vouched < min(r.From+i.Lasted, r.Revival.Lost.Until)
}

// shortens reports whether a scheduler has dated a run's end before that of its kept record, or has taken nodes from it. Before format 7,
// the kept record stands if the agents no longer know the rest, and more measured time would be lost than was wrongly charged.
func (b *Book) shortens(r *Run, kept *Record) bool {
	again := r.Saved
	if !b.Format5 || again == nil || r.Stale != 0 || again.EndGuessed || again.First() <= kept.First() || kept.Afterwards != nil && !b.Format7 {
		return false
	}
	wrong := kept.Sums.Had - again.Sums.Had
	lost := kept.Measured - wrong - again.Measured
	earlier, nodes := kept.Ended-again.Ended, int64(kept.Nodes)
	if wrong > nodes*(max(earlier, 0)+DateSlack) && r.Resized < b.LastLost.Until { // the book has only lost the run's growth
		return false
	}
	return (earlier > DateSlack || wrong > nodes*DateSlack) && (lost <= wrong || b.Format7)
}

// fillsGap reports whether a run has been recorded again, as a kept record has it but with more time measured. If it ran
// into the lost time, a gap there may be right for a reason that only the lost changes had, unless it is from an earlier recovery.
func (b *Book) fillsGap(r *Run, kept *Record) bool {
	again := r.Saved
	if again == nil || r.Stale != 0 || kept.Afterwards != nil || again.Afterwards != nil {
		return false
	}
	if lost := r.nodeMillis(Period{b.LastLost.From, r.Until}); r.Until > b.LastLost.From && (!b.Format7 || kept.Sums.Gap <= lost && kept.Unwitnessed.Within == 0) {
		return false
	}
	same := again.Ended == kept.Ended && again.EndGuessed == kept.EndGuessed && again.Sums.Had == kept.Sums.Had
	return same && again.First() > kept.First() && again.Measured > kept.Measured
}

// asMeasured gives a copy of format 3 a length. Such a file did not say up to when it had measured.
func (i *Inheritance) asMeasured() *Inheritance {
	timed, nodes := *i, int64(max(i.Nodes, 1))
	timed.Lasted = max(i.Lasted, (i.Measured+nodes-1)/nodes)
	timed.Sums.Had = timed.Lasted * nodes
	return &timed
}

func (b *Book) inherit(i *Inheritance) {
	if i.Number == 0 && i.Epoch == 0 {
		i = i.asMeasured()
	}
	switch r := b.Find(i.Key); {
	case r == nil && b.uncutFor(i) != nil:
		b.vouch(b.uncutFor(i), b.timeOf(i.Started))
	case r.wasGuessedIn(i):
		b.adopt(r, *i)
	case i.Number != 0:
		b.inheritRecord(r, i)
	case i.Epoch == 0 && r != nil && (r.CopiedAt == 0 || !b.Format5):
		r.Inherited = i.measurement()
		b.note(r)
	case r == nil:
		b.revive(b.addLost(i.Label), i)
	case r.CopiedAt != 0:
		b.revive(r, i)
	default:
		if b.gainsCopy(r, i) {
			b.takeCopy(r, i)
		}
		if b.isVouchedFor(r, i) {
			b.vouch(r, r.From+i.Lasted)
		}
	}
}

// inheritRecord takes a kept record. Its run may be nil.
func (b *Book) inheritRecord(r *Run, i *Inheritance) {
	switch {
	case r == nil && b.doubleOf(i) != nil:
		double := b.doubleOf(i)
		b.End(double, double.Started, Dated)
	case r == nil:
		if b.reopen(b.addLost(i.Label), i); !b.hasRoomToReopen() {
			b.giveUp(TooManyKept)
		}
	case r.EndGuessed && len(i.On) > 0 && b.replacesCopy(r, &i.Record):
		b.reopen(r, i)
	case b.freesShare(r, &i.Record):
		b.freeShare(r, &i.Record)
	default:
		if i.Sums.Gap == 0 && b.overrules(r, &i.Record) && r.Undated.Until <= r.Outdated.Dated.From+DateSlack { // the record speaks for the time before the dates
			b.SetUndated(r, 0, 0)
		}
		if b.Format7 && i.Ended == i.Started && r.Saved != nil { // no search has listed the kept record, so the run keeps its own place
			r.Succeeds = r.Saved.Listing()
		}
		b.withdrawPart(r, i.Ended)
		if r.Saved = new(i.Record); b.Format7 && (i.Measured >= r.Copy.Millis || !i.EndGuessed) && i.Sums.Had <= r.nodeMillis(r.Period)+int64(i.Nodes)*DateSlack {
			r.Copy = Slice{b.filed(i), i.measurement()}
		}
		b.keepSum(r, i)
		b.note(r)
		b.save(r)
	}
}

// addLost adds a run that has yet to be revived.
func (b *Book) addLost(label Label) *Run {
	b.LastRun++
	r := &Run{Label: label, Serial: b.LastRun, Revival: &Revival{}}
	r.Resumed = b.Format7 && label.Repeat && IsMonthsEnd(label.Started) // so an earlier end of its job ends it too
	b.insert(r)
	return r
}

// wasGuessedIn reports whether a record is an earlier recovery's guess at a run that the backup lacks: only a file had it, or a month's end has cut it off since. The run may be nil.
func (r *Run) wasGuessedIn(kept *Inheritance) bool {
	if r == nil || r.Ended == 0 || kept.Number == 0 || !kept.EndGuessed {
		return false
	}
	return r.CopiedAt != 0 || r.Revival != nil && r.Revival.Lost.From < r.From
}

// adopt has a run correct such a record from now on. The record serves as its copy, if it has more time measured.
func (b *Book) adopt(r *Run, kept Inheritance) {
	if own := r.record(r.Period); own.Measured < kept.Measured {
		kept.Epoch, kept.Tag, kept.On = r.Revival.Epoch, r.Tag, r.lastNodes()
		if b.revive(r, &kept); !own.EndGuessed {
			b.End(r, own.Ended, Dated)
		}
	}
	b.withdrawPart(r, kept.Ended)
	r.Saved = &kept.Record
	b.note(r)
}

// revive makes a run what a copy says. The time that the copy had counted is given no nodes, since it is never asked for again.
func (b *Book) revive(r *Run, i *Inheritance) {
	b.unlist(r)
	r.disturb(r.stayed(r.Period)...)
	r.From = b.timeOf(i.Started)
	r.Until = r.From + i.Lasted
	r.Tag, r.MostNodes, r.Highest, r.Succeeds = i.Tag, i.Nodes, i.Priority, i.Succeeds
	r.Ended, r.EndGuessed, r.Closed = b.DateOf(r.Until), true, b.Now
	rest := Region{i.On, Period{r.Until, r.Until}}
	if i.On.Size() == i.Nodes {
		rest.From -= i.Uncounted
	}
	copied := Period{r.From, rest.From}
	r.Inherited, r.CopiedAt, r.Slices, r.Owed = i.measurement(), copied.Until, nil, regions(nil).with(rest)
	if b.Format5 {
		r.Copy, b.redated = Slice{copied, r.Inherited}, append(b.redated, r.ID)
	}
	r.Revival = &Revival{
		Lost: Period{r.Until, b.LastLost.Until}, Date: b.DateOf(b.LastLost.Until), Epoch: i.Epoch, LastList: b.LastList,
		Cleared: r.Revival.Cleared, Unlisted: r.Revival.Unlisted, Taken: r.taken(),
		Doubted: b.Format6, Earlier: i.Unwitnessed.Within,
	}
	r.Stays, r.Folds = []Stay{{Region: Region{Period: copied}, Folded: i.Sums.Had - int64(i.Nodes)*rest.Length()}}, nil
	if len(i.Stakes) > 0 {
		r.Stakings = []staking{{Stakes: i.Stakes}}
		r.disturb(Region{i.On, Period{r.From, Forever}})
	}
	if len(i.On) > 0 {
		r.Stays = append(r.Stays, Stay{Region: rest, Priority: i.Priority})
		b.seekWitnesses(r)
	}
	if !rest.empty() {
		r.disturb(rest)
	}
	if early := (Region{i.On, r.common(Period{0, b.LastLost.From})}); b.Format7 && !early.empty() { // the backup's runs were counted without it
		r.disturb(early)
	}
	if b.list(r); !b.InDoubt { // a list has come before the copy
		b.Clear([]*Run{r}, Unlisted)
	}
	b.note(r)
}
