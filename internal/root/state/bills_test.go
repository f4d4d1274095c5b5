package state

import (
	"bytes"
	"slices"
	"testing"
)

func TestCorrectionsReachTheBookAndOutlastASnapshot(t *testing.T) {
	const noon = 1_800_000_000_000
	s := New()
	s.Apply(1, Command{Genesis: &Genesis{Limits: Limits{Min: 1200, Max: 3100}, Cap: 200_000, Nodes: "n[1-64]"}})
	ask := func(r Request, second int64) {
		r.At = noon + 1000*second
		s.Apply(s.Revision+1, Command{Request: &r})
	}
	ana := Owner{User: "ana"}
	ask(Request{Kind: StartJob, Name: "7", Nodes: "n[1-4]", Owner: ana}, 0)
	s.redateEnd("7", noon, noon+10_000)
	s.addListed(ListedJob{Name: "7"}, noon+20_000, noon+30_000, true)
	s.setUndated("7", noon+20_000, noon+25_000, noon+30_000)
	s.addListed(ListedJob{Name: "8", Nodes: "elsewhere"}, noon, noon+1000, false)
	ask(Request{Kind: EndJob, Name: "7"}, 30)

	want := []KnownRun{
		{Started: noon, Ended: noon + 10_000, Owner: ana},
		{Started: noon + 20_000, Ended: noon + 30_000, UndatedFrom: noon + 25_000, UndatedUntil: noon + 30_000, Owner: ana, Resumed: true},
	}
	restored := must(Restore(s.Snapshot()))
	if got := restored.RunsOf("7"); !slices.Equal(got, want) || s.RunsOf("8") != nil || !bytes.Equal(restored.Snapshot(), s.Snapshot()) {
		t.Errorf("the runs are %+v and %+v, want %+v", got, s.RunsOf("8"), want)
	}
	ask(Request{Kind: EndJob, Name: "9"}, 30+3600)
	if s.RunsOf("7") != nil || s.RunsKnownSince() != noon+30_000 {
		t.Errorf("an hour later the book has %+v, and all runs since %d", s.RunsOf("7"), s.RunsKnownSince())
	}
}

func (s *State) addListed(line ListedJob, from, until int64, resumed bool) {
	s.timelineOf(line).addRun(stretch{Interval: between(from, until), resumed: resumed, line: &line})
}
