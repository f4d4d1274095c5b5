package joblog

import (
	"testing"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// skip has the cluster apply some requests, and gives the book only the snapshot after them.
func (d *desk) skip(requests ...state.Request) {
	for _, r := range requests {
		d.state.Apply(d.state.Revision+1, state.Command{Request: &r})
	}
	d.state = must(state.Restore(d.state.Snapshot()))
	d.follow()
}

func TestATallyIsNotCarriedBackOverAGuestThatTheRootSkipped(t *testing.T) {
	d := newDesk()
	const guest = 12345 // the book never learns its tag
	host := d.tag()
	d.tellAt(17_000, wire.Tally{Job: host, ID: 3, Run: 9, Previous: guest, Age: 1000, Millis: 1000})
	d.skip(state.Request{Kind: state.StartJob, Name: "guest", Nodes: "n1", At: 11_000}, state.Request{Kind: state.EndJob, Name: "guest", At: 16_000})
	d.end(21_000)
	after := closed(host, 3, 5000, 1000)
	after.Run, after.Previous = 9, guest
	if d.tell(after); d.record().Sums.Joules != 5000 {
		t.Errorf("%+v", d.record())
	}
}

// The last entry that the root saw is dated after a step of the clocks that it has missed.
func TestASkippedEndIsNotGuessedToLieAhead(t *testing.T) {
	const hour = 3_600_000
	d := newDesk()
	d.now = 5000
	d.state.Apply(d.state.Revision+1, state.Command{Request: &state.Request{Kind: state.StartJob, Name: "8", Nodes: "n3", At: d.now + hour}})
	d.follow()
	d.now = 9000
	d.skip(state.Request{Kind: state.EndJob, Name: "7", At: 8000 + hour})
	if got := d.record(); !got.EndGuessed || got.Ended > d.now {
		t.Errorf("%+v", got)
	}
}

func TestARootThatLearnsOfAStartLateAsksTheOthersForItsPast(t *testing.T) {
	for late, asks := range map[int64]bool{100: false, 60_000: true} {
		d := newDesk()
		before := d.lapses
		d.state.Apply(d.state.Revision+1, state.Command{Request: &state.Request{Kind: state.StartJob, Name: "8", Nodes: "n3", At: d.now}})
		d.now += late
		if d.follow(); (d.lapses != before) != asks {
			t.Errorf("%d ms late, it counts %d lapses more", late, d.lapses-before)
		}
	}
}

func TestAGuestFromBeforeARestoreIsNotTakenOffTheRunAfterIt(t *testing.T) {
	d := newDesk()
	tag, restored := d.tag(), state.New()
	restored.Apply(1, state.Command{Genesis: &state.Genesis{Epoch: 40, Backup: d.state.Snapshot()}})
	d.now = 11_000
	d.ask(state.Request{Kind: state.StartJob, Name: "guest", Nodes: "n1"})
	d.now = 21_000
	d.ask(state.Request{Kind: state.EndJob, Name: "guest"})
	d.state, d.now = restored, 40_000
	d.follow()
	d.end(61_000)
	d.tell(closed(tag, 1, 21_000, 1000), closed(tag, 2, 21_000, 1000))
	if got := d.record().Afterwards; got == nil || got.Sums.Joules != 42_000 {
		t.Errorf("%+v", got)
	}
}
