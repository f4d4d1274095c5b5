package bookkeeping_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// A story is what a scheduler's jobs truly did on a few nodes, and what befell the roots meanwhile. Its times are milliseconds since its start.
type story struct {
	seed     uint64
	stints   []stint // in the order of their starts
	lists    []int64
	backup   int64
	restores []restore

	monthsEnd int64 // or 0
	strict    bool  // no gap excuses a bill that was right before a restore

	datedLists   bool // its lists have the ends and starts that notices missed
	bareNotices  bool // its notices have no shares
	datesOnce    bool // it dates only the time since the roots' bookmark
	wholeSeconds bool // its dates are cut to those, as Slurm's are
	datesLate    bool // it dates nothing until its jobs are over
}

// stint is a time in which a job had the same nodes and the same share.
type stint struct {
	id          string
	nodes       []uint32
	gpus        int64 // 0 if it has its nodes to itself
	from, until int64

	goesOn             bool // from its job's stint before, by a resize or a move
	startLost, endLost bool // their notices are
}

// restore ends an outage that began with a crash of all roots.
type restore struct {
	crash, at int64
	filesRead int64 // the leader offers what the files have from then on

	stopped       bool // the roots wrote their files first
	filesLost     bool
	agentsRestart bool
}

const (
	storyNodes           = 8
	storyDay, storyEnd   = 60_000, 110_000
	leastStint, listsGap = 2000, 10_000
)

// Earlier seeds have exact dates, so those that have found bugs still play the same.
const firstOfWholeSeconds = 200_000

func drawStory(seed uint64) story {
	rng := rand.New(rand.NewPCG(seed, 0))
	span := func(from, until int64) int64 { return from + rng.Int64N(until-from) }
	oneIn := func(n int) bool { return rng.IntN(n) == 0 }
	s := story{seed: seed, backup: span(2000, storyDay/2), datedLists: oneIn(2), bareNotices: oneIn(4), datesOnce: oneIn(2), datesLate: oneIn(4)}
	if s.wholeSeconds = seed >= firstOfWholeSeconds && seed%2 == 0; oneIn(2) {
		s.monthsEnd = span(1000, storyDay)
	}
	at := s.backup
	for range []int{1, 1, 1, 2, 3}[rng.IntN(5)] {
		r := restore{crash: at + span(1000, 20_000), stopped: oneIn(2), filesLost: oneIn(5), agentsRestart: oneIn(6)}
		r.at = r.crash + span(200, 4000)
		r.filesRead, at = r.at+span(0, 2000), r.at
		s.restores = append(s.restores, r)
	}
	for at := span(0, listsGap); at < storyEnd-listsGap; at += span(listsGap/2, listsGap+2000) {
		s.lists = append(s.lists, at)
	}
	s.drawJobs(rng, []float64{0, 0.2, 0.5}[rng.IntN(3)])
	return s
}

// drawJobs has jobs start, move, shrink, and run again. The first half of the nodes is never shared.
func (s *story) drawJobs(rng *rand.Rand, loss float64) {
	for at := int64(1); at < storyDay-2*leastStint; at += 1 + rng.Int64N(1600) {
		node := 1 + rng.Uint32N(storyNodes)
		next := stint{id: fmt.Sprint("j", len(s.stints)), nodes: []uint32{node}, from: at, startLost: rng.Float64() < loss, endLost: rng.Float64() < loss}
		if next.until = min(at+leastStint+rng.Int64N(1+rng.Int64N(45_000)), storyDay); node%2 == 1 && rng.IntN(3) == 0 {
			next.nodes = append(next.nodes, node+1)
		}
		if node > storyNodes/2 {
			next.gpus = 1 + rng.Int64N(4)
		}
		var before *stint
		if len(s.stints) > 0 && rng.IntN(2) == 0 {
			before = s.lastOf(s.stints[rng.IntN(len(s.stints))].id)
			next.id, next.goesOn = before.id, before.until > at
		}
		switch {
		case !s.hasRoomFor(next):
		case before == nil || before.until+leastStint < at:
			s.stints = append(s.stints, next)
		case next.goesOn && before.from+leastStint < at && (before.gpus == 0) == (next.gpus == 0) && !slices.Equal(before.nodes, next.nodes):
			before.until = at
			s.stints = append(s.stints, next)
		}
	}
}

func (s *story) lastOf(id string) *stint {
	for i := range slices.Backward(s.stints) {
		if s.stints[i].id == id {
			return &s.stints[i]
		}
	}
	return nil
}

func (s *story) hasRoomFor(next stint) bool {
	others := 0
	for _, other := range s.stints {
		if other.id != next.id && other.until > next.from && other.meets(next) {
			others++
		}
	}
	return others == 0 || next.gpus > 0 && others < 3
}

func (s stint) meets(other stint) bool {
	return slices.ContainsFunc(s.nodes, func(n uint32) bool { return slices.Contains(other.nodes, n) })
}

func (s stint) runsAt(at int64) bool { return s.from <= at && at < s.until }

func (s stint) hostlist() string {
	var names []string
	for _, n := range s.nodes {
		names = append(names, fmt.Sprint("n", n))
	}
	return strings.Join(names, ",")
}

func (s *story) ids() (ids []string) {
	for _, st := range s.stints {
		if !slices.Contains(ids, st.id) {
			ids = append(ids, st.id)
		}
	}
	return ids
}

func (s *story) stintsOf(id string) []stint {
	return slices.DeleteFunc(slices.Clone(s.stints), func(st stint) bool { return st.id != id })
}

// endsJob reports whether nothing goes on from a stint.
func (s *story) endsJob(st stint) bool {
	return !slices.ContainsFunc(s.stints, func(next stint) bool { return next.id == st.id && next.goesOn && next.from == st.until })
}

// dateOf returns the date of one of the story's times.
func (s *story) dateOf(at int64) int64 {
	april := time.Date(2027, time.April, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
	return april - 1 - cmp.Or(s.monthsEnd, 1_000_000) + at
}

// simpler yields each story that lacks one thing of this one.
func (s *story) simpler(yield func(story) bool) {
	var edits []func(*story)
	for _, id := range s.ids() {
		edits = append(edits, func(s *story) { s.stints = slices.DeleteFunc(s.stints, func(st stint) bool { return st.id == id }) })
	}
	for i := range s.restores {
		edits = append(edits, func(s *story) { s.restores = slices.Delete(s.restores, i, i+1) },
			func(s *story) { s.restores[i].agentsRestart = false }, func(s *story) { s.restores[i].filesLost = false },
			func(s *story) { s.restores[i].stopped = true }, func(s *story) { s.restores[i].filesRead = s.restores[i].at })
	}
	for i := range s.stints {
		edits = append(edits, func(s *story) { s.stints = slices.Delete(s.stints, i, i+1) },
			func(s *story) { s.stints[i].startLost = false }, func(s *story) { s.stints[i].endLost = false })
	}
	edits = append(edits, func(s *story) { s.monthsEnd = 0 }, func(s *story) { s.datedLists = false },
		func(s *story) { s.bareNotices = false }, func(s *story) { s.datesOnce = false }, func(s *story) { s.datesLate = false },
		func(s *story) { s.wholeSeconds = false })
	for i := range s.lists {
		if s.lists[i] < storyDay {
			edits = append(edits, func(s *story) { s.lists = slices.Delete(s.lists, i, i+1) })
		}
	}
	whole := s.String()
	for _, edit := range edits {
		less := *s
		less.stints, less.restores, less.lists = slices.Clone(s.stints), slices.Clone(s.restores), slices.Clone(s.lists)
		if edit(&less); less.String() != whole && !yield(less) {
			return
		}
	}
}

func (s *story) String() string {
	text := fmt.Sprintf("backup %d, month's end %d, datedLists %v, bareNotices %v, datesOnce %v, datesLate %v, wholeSeconds %v, lists %v",
		s.backup, s.monthsEnd, s.datedLists, s.bareNotices, s.datesOnce, s.datesLate, s.wholeSeconds, s.lists)
	for _, r := range s.restores {
		text += fmt.Sprintf("\n%+v", r)
	}
	for _, st := range s.stints {
		text += fmt.Sprintf("\n%+v", st)
	}
	return text
}
