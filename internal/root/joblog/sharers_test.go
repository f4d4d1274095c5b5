package joblog

import (
	"testing"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// share starts job 8 on n1 at 5,000 ms, and returns the tags of both jobs.
func (d *desk) share() (first, second uint32) {
	d.now = 5000
	d.ask(state.Request{Kind: state.StartJob, Name: "8", Nodes: "n1"})
	return d.tag(), wire.JobTag(d.state.Job("8").Key())
}

func TestAJobDoesNotPayForOneThatItsNodeNeverHeardOf(t *testing.T) {
	for heard, gap := range map[bool]int64{false: 4000, true: 2000} {
		d := newDesk()
		first, second := d.share()
		d.tellAt(7000, counted(first, "n1", 1000, 7000, 2000))
		if heard {
			d.tell(counted(second, "n1", 5000, 7000, 1000))
		}
		d.end(9000)
		d.tell(closed(counted(first, "n2", 1000, 9000, 2000)))
		d.now += lastTallies
		if got := d.record().Sums; got.Gap != gap || got.Joules != 2*(16_000-gap) {
			t.Errorf("heard: %v, and the record has %+v", heard, got)
		}
		d.tell(closed(counted(first, "n1", 1000, 9000, 1500))) // it was only cut off
		if got := d.record().Sums; got.Gap != 0 || got.Joules != 28_000 {
			t.Errorf("heard: %v, and in the end the record has %+v", heard, got)
		}
	}
}

func TestAKilledAgentsTallyStaysCutOnceTheOtherJobIsForgotten(t *testing.T) {
	d := newDesk()
	first, second := d.share()
	d.tellAt(7000, counted(first, "n1", 1000, 7000, 2000))
	anew := func(t wire.Tally) wire.Tally {
		t.ID++
		return t
	}
	d.now = 8000
	d.ask(state.Request{Kind: state.EndJob, Name: "8"})
	d.tell(anew(counted(first, "n1", 7000, 8000, 1000)), anew(closed(counted(second, "n1", 7000, 8000, 1000))))
	if d.Ended(d.now + 2*linger); len(d.Runs) != 1 {
		t.Fatalf("the book has %d runs", len(d.Runs))
	}
	d.end(101_000)
	d.tell(anew(closed(counted(first, "n1", 7000, 101_000, 2000))), closed(counted(first, "n2", 1000, 101_000, 2000)))
	if got := d.Ended(d.now); len(got) != 1 || got[0].Sums.Gap != 2000 {
		t.Errorf("the records are %+v", got)
	}
}
