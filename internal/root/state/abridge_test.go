package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/base/ranges"
	"wattlease/internal/root/billing"
)

// describeJobs says which jobs each node has and in what order, and what the bills know of each job's time.
func describeJobs(s *State) (lines []string) {
	for n := range s.members {
		line := n.Name
		for _, j := range n.seat.Jobs() {
			line += fmt.Sprint(" ", j.Name, j.Priority, j.Range, j.Title, j.At, j.RanBefore)
		}
		lines = append(lines, line)
	}
	for _, id := range slices.Sorted(s.Book().IDs) {
		for _, r := range s.Book().RunsOf(id) {
			lines = append(lines, fmt.Sprint(r.Key, r.Period, r.Undated, r.Stays))
		}
	}
	for _, d := range s.Runs.Deferred {
		lines = append(lines, fmt.Sprint(d.Line, d.Range, d.Behind, d.Held != 0))
	}
	return lines
}

func randomList(r *rand.Rand, last []ListedJob, at int64) Request {
	list := Request{Kind: ReconcileJobs, At: at, Notes: ListNotes{Began: map[string]int64{}, Ended: map[string]int64{}}}
	for _, line := range last {
		if r.IntN(10) == 0 {
			line.Title += "x"
		}
		if r.IntN(4) > 0 {
			list.Jobs = append(list.Jobs, line)
		}
	}
	for range r.IntN(12) {
		first := 1 + r.IntN(120)
		line := ListedJob{Name: fmt.Sprint("j", r.IntN(150)), Nodes: fmt.Sprintf("n[%03d-%03d]", first, first+r.IntN(6)), Priority: power.Priority(r.IntN(3))}
		if list.Jobs = append(list.Jobs, line); r.IntN(2) == 0 {
			list.Notes.Began[line.Name] = at - 3000 - r.Int64N(5000)
		}
	}
	for _, line := range list.Jobs {
		if number := len(line.Title) + int(line.Name[len(line.Name)-1]); number%4 == 0 || r.IntN(50) == 0 {
			list.AddRange(line.Name, power.JobRange{Max: 2000})
		}
	}
	for i, line := range last {
		if i%2 == 0 && !slices.ContainsFunc(list.Jobs, func(kept ListedJob) bool { return kept.Name == line.Name }) {
			list.Notes.Ended[line.Name] = at - int64(i)*700%9000
		}
	}
	list.Notes.Held = min(r.IntN(4)/3, len(list.Jobs))
	return list
}

func TestAnAbridgedListDoesWhatTheWholeOneWould(t *testing.T) {
	parts, ended, logged, listed := 0, 0, 0, 0
	for seed := range uint64(40) {
		r, whole, abridged := rand.New(rand.NewPCG(seed, 0)), newAsked(t), newAsked(t)
		var list Request
		for round := range int64(15) {
			list = randomList(r, list.Jobs, 100_000+round*10_000)
			whole.ask(list, "")
			a := NewAbridger(list, MaxNodes, 0)
			for a.step = 40; !a.Done(); {
				if part := a.Step(abridged.State); part != nil {
					abridged.ask(*part, "")
					parts, ended = parts+1, ended+len(part.Notes.Abridged.Over)
				}
			}
			abridged.ask(a.Rest(), "")
			logged, listed = logged+len(a.Rest().Jobs), listed+len(list.Jobs)
			want, got := describeJobs(whole.State), describeJobs(abridged.State)
			for i := range max(len(want), len(got)) {
				if i >= min(len(want), len(got)) || want[i] != got[i] {
					t.Fatalf("seed %d, list %d: got %.200s\nwant %.200s", seed, round, strings.Join(got[i:], "; "), strings.Join(want[i:], "; "))
				}
			}
		}
	}
	if parts < 400 || ended < 400 || logged > listed/3 {
		t.Errorf("there were %d parts, which ended %d jobs, and %d lines of %d stayed", parts, ended, logged, listed)
	}
}

func TestNoticesBetweenThePartsOfAListWin(t *testing.T) {
	s := newAsked(t)
	s.ask(Request{Kind: StartJob, Name: "over", Nodes: "n009"}, "")
	s.ask(Request{Kind: StartJob, Name: "restarted", Nodes: "n010"}, "")
	a := NewAbridger(Request{Kind: ReconcileJobs, Jobs: []ListedJob{{Name: "a", Nodes: "n001"}, {Name: "b", Nodes: "n002"}, {Name: "c", Nodes: "n003"}}}, MaxNodes, 0)
	a.step = 1
	s.ask(*a.Step(s.State), "")
	ending := a.Step(s.State)
	s.ask(Request{Kind: StartJob, Name: "restarted", Nodes: "n010"}, "")
	s.ask(*ending, "")
	s.ask(*a.Step(s.State), "")
	s.ask(Request{Kind: EndJob, Name: "c"}, "")
	s.ask(Request{Kind: EndJob, Name: "b"}, "")
	s.ask(Request{Kind: StartJob, Name: "late", Nodes: "n001"}, "")
	for !a.Done() {
		s.ask(*a.Step(s.State), "")
	}
	s.ask(a.Rest(), "")
	if got := slices.Sorted(maps.Keys(s.jobs)); !slices.Equal(got, []string{"a", "late", "restarted"}) || s.Node("n001").Job().Name != "late" {
		t.Errorf("%v run, and n001 counts for %s", got, s.Node("n001").Job().Name)
	}
}

func TestAnOlderListStartsNoJobThatAPartHasEnded(t *testing.T) {
	s, line := newAsked(t), ListedJob{Name: "over", Nodes: "n009"}
	s.ask(listOf(line), "")
	older := Request{Kind: ReconcileJobs, At: 1000, AsOf: s.Revision, Jobs: []ListedJob{line}}
	a := NewAbridger(Request{Kind: ReconcileJobs, At: 2000}, 0, MaxNodes)
	a.step = 1
	s.ask(*a.Step(s.State), "")
	if s.ask(older, ""); s.JobCount() != 0 {
		t.Errorf("%d jobs run", s.JobCount())
	}
}

func TestAnotherClustersListEndsNoJobInAPart(t *testing.T) {
	s := newAsked(t)
	s.ask(listOf(ListedJob{Name: "ours", Nodes: "n009"}), "")
	a := NewAbridger(listOf(ListedJob{Name: "theirs", Nodes: "elsewhere1"}), 0, MaxNodes)
	if a.step = 1; a.Step(s.State) != nil || !a.Done() {
		t.Fatal("it has a part")
	}
	s.ask(a.Rest(), Conflict)
}

func TestNoPartOfAListWithABadLineIsSaved(t *testing.T) {
	s, list := newAsked(t), listOf(ListedJob{Name: "bad"}, ListedJob{Name: "good", Nodes: "n001"})
	if a := NewAbridger(list, MaxNodes, 0); a != nil {
		s.ask(*a.Step(s.State), "")
		list = a.Rest()
	}
	if s.ask(list, Invalid); s.JobCount() != 0 {
		t.Errorf("%d jobs run", s.JobCount())
	}
}

// inParts saves a list as the leader saves a long one.
func (d *dated) inParts(second float64, list Request) {
	list.At = atSecond(second)
	a := NewAbridger(list, MaxNodes, 0)
	for !a.Done() {
		if part := a.Step(d.State); part != nil {
			d.do(second, *part)
		}
	}
	d.do(second, a.Rest())
}

func TestAPartDatesAJobThatOnlyAFileHadFromTheRestore(t *testing.T) {
	d := newDated(t)
	d.restoreAt(60)
	copied := billing.Record{Label: billing.Label{Key: billing.Key{ID: "7", Started: atSecond(10)}}, Nodes: 4, Lasted: 20_000, Sums: billing.Sums{Had: 80_000}}
	d.Apply(d.Revision-d.Base+1, Command{Bills: &billing.Entry{Inherited: []billing.Inheritance{{Record: copied, Epoch: 1, On: ranges.Of(1, 2, 3, 4)}}}})
	list := listOf(seven)
	list.Notes.Began = map[string]int64{"7": atSecond(10)}
	d.inParts(90, list)
	d.want("10-30 60-")
}

func TestALongListDoubtsTheRunBeforeARequeue(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.do(20, Request{Kind: StartJob, Name: "guest", Nodes: seven.Nodes})
	d.end(30)
	list := listOf(seven)
	list.Notes.Requeued = []Requeue{{Line: seven, At: atSecond(30), Nodes: 4}}
	d.inParts(40, list)
	d.want("10-30[20-30] 40-")
}

func TestAListThatIsRepeatedIsNotOvertakenByItsOwnParts(t *testing.T) {
	s := newAsked(t)
	s.ask(listOf(ListedJob{Name: "over", Nodes: "n009"}), "")
	list := Request{Kind: ReconcileJobs, ID: "one", At: 1000, AsOf: s.Revision, Jobs: []ListedJob{{Name: "new", Nodes: "n001"}}}
	a := NewAbridger(list, 0, MaxNodes)
	a.step = 1
	s.ask(*a.Step(s.State), "")
	other := list
	other.ID, other.At, list.At = "other", 1500, 2000
	if s.ask(other, ""); s.JobCount() != 0 {
		t.Errorf("another list has started %d jobs", s.JobCount())
	}
	if s.ask(list, ""); s.Job("new") == nil {
		t.Error("the repeat has started no job")
	}
}

// After a restore a node vouches only for the job that it served, so the book must know which that was.
func TestTheBookRanksTheJobsOfALongListAsTheirNodesDo(t *testing.T) {
	d := newDated(t)
	list := listOf()
	for i := range 30 {
		list.Jobs = append(list.Jobs, ListedJob{Name: fmt.Sprint("j", i), Nodes: seven.Nodes})
	}
	list.At = atSecond(10)
	a := NewAbridger(list, MaxNodes, 0)
	for a.step = 1; !a.Done(); {
		if part := a.Step(d.State); part != nil {
			d.do(10, *part)
		}
	}
	d.do(10, a.Rest())
	jobs := d.Node("n001").seat.Jobs()
	for i, j := range jobs[1:] {
		if older, newer := d.Book().RunsOf(jobs[i].Name)[0], d.Book().RunsOf(j.Name)[0]; older.Order >= newer.Order {
			t.Fatalf("%s has the order %d, and %s, which is newer, %d", older.ID, older.Order, newer.ID, newer.Order)
		}
	}
}
