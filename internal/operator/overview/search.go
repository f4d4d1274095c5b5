package overview

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/joblog"
)

// unsavedDay stands in a search for the runs that had no record when its first page was read. They come first, by their starts, so one that ends meanwhile keeps its place.
const unsavedDay joblog.Day = math.MaxUint32

// Search gathers the runs that fit a query, a day at a time and the newest first.
type Search struct {
	query        api.RunQuery
	since, until int64    // dates
	texts        [][]byte // that a fitting record must have in it
	nodes        hostlist.Matcher

	after  place      // of the last run that has been given
	saved  uint64     // the number of the last record when the first page was read
	today  joblog.Day // the day of that reading
	answer api.FoundRuns
}

// place orders the runs of a search. It follows a run's billing.Listing, so a correction between two pages does not move it.
type place struct {
	day            joblog.Day
	ended, started int64
	id             string
}

type placedRun struct {
	place
	*billing.Record
}

func placeOf(day joblog.Day, r *billing.Record) place {
	listed := r.Listing()
	if day == unsavedDay {
		return place{day, math.MaxInt64, listed.Started, r.ID}
	}
	return place{day, listed.Ended, listed.Started, r.ID}
}

const placeFormat = "%d %d %d %q %d %d"

func (p place) compare(other place) int {
	return cmp.Or(cmp.Compare(other.day, p.day), cmp.Compare(other.ended, p.ended), cmp.Compare(other.started, p.started), strings.Compare(other.id, p.id))
}

// NewSearch returns what is wrong with a query. Its nodes must name no circuit. lastRecord is the number of the newest record.
func NewSearch(q api.RunQuery, lastRecord uint64, today joblog.Day) (_ *Search, err error) {
	s := &Search{
		query: q, since: q.Since.UnixMilli(), until: math.MaxInt64, texts: [][]byte{[]byte(q.Name), []byte(q.User), []byte(q.Account)},
		after: place{unsavedDay, math.MaxInt64, math.MaxInt64, ""}, saved: lastRecord, today: today, answer: api.FoundRuns{Runs: []api.JobRun{}},
	}
	if !q.Until.IsZero() {
		s.until = q.Until.UnixMilli()
	}
	if s.until <= s.since {
		return nil, fmt.Errorf("the start, %s, is not before the end, %s", calendar.Format(q.Since), calendar.Format(q.Until))
	}
	if _, err := fmt.Sscanf(q.After, placeFormat, &s.after.day, &s.after.ended, &s.after.started, &s.after.id, &s.saved, &s.today); err != nil && q.After != "" {
		return nil, fmt.Errorf("after must be the next of an earlier answer, not %.60q", q.After)
	}
	s.nodes, err = hostlist.NewMatcher(q.Nodes)
	return s, err
}

// wants reports whether a day may add anything.
func (s *Search) wants(day joblog.Day) bool {
	return s.answer.Next == "" && day <= s.after.day
}

// mayFit is a quick test of a record that has not been decoded.
func (s *Search) mayFit(started int64, encoded []byte) bool {
	return started < s.until && !slices.ContainsFunc(s.texts, func(text []byte) bool { return !bytes.Contains(encoded, text) }) &&
		(s.query.Nodes == "" || s.mayHaveNodes(cmp.Or(billing.NodesIn(encoded), billing.Cut)))
}

func (s *Search) mayHaveNodes(members string) bool {
	return strings.HasSuffix(members, billing.Cut) || s.nodes.Meets(members)
}

// fits reads only a record's label and its end.
func (s *Search) fits(r *billing.Record) bool {
	q := &s.query
	return r.Started < s.until && cmp.Or(r.Ended, math.MaxInt64) >= s.since && r.Ended != r.Started && strings.Contains(cmp.Or(r.Title, r.ID), q.Name) &&
		cmp.Or(q.User, r.Owner.User) == r.Owner.User && cmp.Or(q.Account, r.Owner.Account) == r.Owner.Account &&
		(q.Nodes == "" || s.mayHaveNodes(r.AllNodes()))
}

// Gather fills the page. unsaved has the runs that no record shows as they are, and moved
// those whose records are not under the day of their first end.
func (s *Search) Gather(unsaved, moved []billing.Record, days []joblog.Day, sift joblog.Sift) error {
	byDay, changed, read := map[joblog.Day]shortlist{}, map[billing.Key]bool{}, map[joblog.Day]bool{}
	file := func(day joblog.Day, r *billing.Record) {
		day = s.groupOf(day, r.Listing())
		byDay[day] = s.shortlisted(byDay[day], placedRun{placeOf(day, r), r})
	}
	for _, runs := range [][]billing.Record{unsaved, moved} { // not joined, since all searches share unsaved
		for _, r := range runs {
			outdated := changed[r.Key]
			switch changed[r.Key] = true; {
			case outdated || !s.fits(&r):
			case r.Listing().Number == 0 || r.FirstEnd() == 0: // a run that goes on after its record keeps that one's place
				file(unsavedDay, &r)
			default:
				file(joblog.DayOf(time.UnixMilli(r.FirstEnd())), &r)
			}
		}
	}
	groups := slices.AppendSeq(append(slices.Clone(days), unsavedDay), maps.Keys(byDay))
	slices.Sort(groups)
	for _, group := range slices.Backward(slices.Compact(groups)) {
		if !s.wants(group) {
			continue
		}
		for _, day := range days {
			mayHaveNew := group == unsavedDay && day+1 >= s.today && s.query.After != ""
			if read[day] || day != group && !mayHaveNew || day < joblog.DayOf(s.query.Since) {
				continue
			}
			mayPlace := func(l billing.Listing) bool {
				group := s.groupOf(day, l)
				if group == unsavedDay {
					return s.after.day == unsavedDay
				}
				return l.Ended >= byDay[group].oldest && (group < s.after.day || group == s.after.day && l.Ended <= s.after.ended)
			}
			err := sift(day, joblog.Sieve{MayPlace: mayPlace, MayFit: s.mayFit}, func(r *billing.Record) {
				if s.fits(r) && !changed[r.Key] {
					file(day, r)
				}
			})
			if read[day] = true; err != nil {
				return err
			}
		}
		s.add(byDay[group].runs)
		delete(byDay, group)
	}
	return nil
}

// HideLastRecord follows a first page, for a caller who may not know how many other jobs there are. The next page is told
// the number of the last record that fits, which parts the fitting ones just as the cluster's last does.
func (s *Search) HideLastRecord(unsaved, moved []billing.Record, days []joblog.Day, sift joblog.Sift) error {
	if s.answer.Next == "" || s.query.After != "" {
		return nil
	}
	var last uint64
	look := func(r *billing.Record) {
		if number := r.Listing().Number; number <= s.saved && s.fits(r) {
			last = max(last, number)
		}
	}
	for _, records := range [][]billing.Record{unsaved, moved} {
		for i := range records {
			look(&records[i])
		}
	}
	sieve := joblog.Sieve{MayPlace: func(l billing.Listing) bool { return last < l.Number && l.Number <= s.saved }, MayFit: s.mayFit}
	for _, day := range slices.Backward(days) {
		if day >= joblog.DayOf(s.query.Since) {
			if err := sift(day, sieve, look); err != nil {
				return err
			}
		}
	}
	s.saved = last
	s.answer.Next = s.next()
	return nil
}

func (s *Search) next() string {
	return fmt.Sprintf(placeFormat, s.after.day, s.after.ended, s.after.started, s.after.id, s.saved, s.today)
}

// groupOf returns the day under which a record of some day is listed.
func (s *Search) groupOf(day joblog.Day, l billing.Listing) joblog.Day {
	if l.Number > s.saved {
		return unsavedDay
	}
	return day
}

// shortlist has the runs of one day that the page may have.
type shortlist struct {
	runs   []placedRun
	oldest int64 // no run that ended before this is needed
}

// shortlisted adds a run. One more than fit shows that there is a next page.
func (s *Search) shortlisted(list shortlist, r placedRun) shortlist {
	if s.after.compare(r.place) >= 0 {
		return list
	}
	if needed := s.query.Limit + 1; len(list.runs) == 2*needed {
		list.runs = inOrder(list.runs)[:needed]
		list.oldest = list.runs[needed-1].ended
	}
	list.runs = append(list.runs, r)
	return list
}

func inOrder(runs []placedRun) []placedRun {
	slices.SortFunc(runs, func(a, b placedRun) int { return a.compare(b.place) })
	return runs
}

// add takes one day's shortlist.
func (s *Search) add(runs []placedRun) {
	for _, r := range inOrder(runs) {
		if len(s.answer.Runs) == s.query.Limit {
			s.answer.Next = s.next()
			return
		}
		s.answer.Runs, s.after = append(s.answer.Runs, describeRun(r.Record)), r.place
		if s.query.Nodes != "" && !s.nodes.Meets(billing.WholePart(r.AllNodes())) {
			s.answer.Unsure++
		}
	}
}

// Answer adds what the archive lacks of the time that was searched.
func (s *Search) Answer(extent joblog.Extent) api.FoundRuns {
	if kept := (extent.Sealed + 1).Time(); extent.Sealed != 0 && s.query.Since.Before(kept) && s.answer.Next == "" {
		s.answer.KeptSince = kept
	}
	for _, p := range slices.Concat(extent.Lost, extent.Unlisted) {
		if p.Until > s.since {
			s.answer.Lost = append(s.answer.Lost, describeLost(p))
		}
	}
	return s.answer
}
