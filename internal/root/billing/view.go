package billing

import (
	"iter"
	"maps"
	"slices"
)

// usualLag is how many milliseconds after a checkpoint its counts are in the book, at the most, while nothing fails for long.
const usualLag = 4000

// Unsaved describes a job's runs that no saved record shows as they are at one of the book's times: those that run, and those that have just changed.
// Number is that of the run's first record, or 0. Corrects is as it will be when the record is saved.
func (b *Book) Unsaved(id string, at int64) []Record {
	return b.unsavedAmong(slices.Values(b.RunsOf(id)), at)
}

// AllUnsaved is Unsaved for every job, in no fixed order.
func (b *Book) AllUnsaved(at int64) []Record { return b.unsavedAmong(maps.Values(b.bySerial), at) }

func (b *Book) unsavedAmong(runs iter.Seq[*Run], at int64) (records []Record) {
	for r := range runs {
		if r.Ended != 0 && r.Stale == 0 {
			continue
		}
		record := r.record(Period{r.From, min(max(at, b.Now), r.Until)})
		if r.Ended == 0 { // what is on its way is no gap
			coming := r.Owed.nodeMillis(Period{at - b.checkpointGap() - usualLag, max(at, b.Now)})
			record.Sums.Gap = max(record.Sums.Gap-coming, 0)
			record.Unwitnessed.Within = min(record.Unwitnessed.Within, record.Sums.Gap)
		}
		if r.Saved != nil {
			if record.keepFirstEnd(r.Saved); r.Saved.Corrects != 0 || !record.repeats(*r.Saved) {
				record.Corrects = r.Saved.First()
			}
			record.Number = r.Saved.First()
		}
		records = append(records, record)
	}
	return records
}

// Saving reports whether a record is about to be saved for a change that was made by one of the book's times. An empty id is any job's.
func (b *Book) Saving(id string, by int64) bool {
	runs := b.ended
	if id != "" {
		runs = b.byID[id]
	}
	return slices.ContainsFunc(runs, func(r *Run) bool { return r.Stale != 0 && r.Stale <= by })
}

// IDs yields those of all jobs in the book, in no fixed order.
func (b *Book) IDs(yield func(string) bool) {
	for id := range b.byID {
		if !yield(id) {
			return
		}
	}
}
