package joblog

import (
	"testing"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

func TestAGuessAtTheDrawAfterAnEndLeavesAGap(t *testing.T) {
	d := newDesk()
	tag := d.tag()
	for id := range uint32(2) { // the agents are killed after 15 s of 1.2 kW, and 1.5 s of the next job's 3 kW
		d.tellAt(17_500, wire.Tally{Job: tag, ID: id, Age: 16_500, Millis: 16_500, Joules: 22_500})
	}
	d.ask(state.Request{Kind: state.ReconcileJobs, Notes: state.ListNotes{Ended: map[string]int64{"7": 16_000}}})
	if got := d.record().Sums; got.Gap == 0 || got.Joules > 37_000 {
		t.Errorf("%+v", got)
	}
}

func TestAPaceThatBeganLateIsNotCarriedBackPastTheStart(t *testing.T) {
	d := newDesk()
	tag := d.tag()
	d.tellAt(33_000, wire.Tally{Job: tag, ID: 1, Age: 32_000, Millis: 32_000, Joules: 32_000})
	d.end(38_250) // the node's clock has lost 5% since then, and its draw has fallen
	tally := closed(tag, 1, 37_000, 1000)
	tally.Edges.Closing[0].Watts = 100
	d.tell(tally)
	if got := d.record().Sums.Joules; got > 37_500 {
		t.Errorf("37,250 J are billed as %d", got)
	}
}

func TestATallyAfterAGuestThatTheBookLacksIsNotCarriedBackOverTheOneBefore(t *testing.T) {
	d := newDesk()
	before, after := closed(d.tag(), 1, 10_000, 1000), closed(d.tag(), 3, 5000, 1000)
	before.Run, after.Run, after.Previous = 9, 9, 12345
	d.tellAt(11_000, before)
	d.end(21_000)
	d.tell(after)
	if got := d.record().Sums.Joules; got != 15_000 {
		t.Errorf("15,000 J are billed as %d", got)
	}
}

func TestATallyThatOvertakesItsGuestsEntriesIsNotCarriedBack(t *testing.T) {
	d := newDesk()
	d.state.Apply(d.state.Revision+1, state.Command{Request: &state.Request{Kind: state.StartJob, Name: "guest", Nodes: "n1", At: 11_000}})
	host, guest := d.tag(), wire.JobTag(d.state.Job("guest").Key())
	d.tellAt(17_000, wire.Tally{Job: host, ID: 3, Run: 9, Previous: guest, Age: 1000, Millis: 1000})
	d.follow()
	d.state.Apply(d.state.Revision+1, state.Command{Request: &state.Request{Kind: state.EndJob, Name: "guest", At: 16_000}})
	d.follow()
	d.end(21_000)
	after := closed(host, 3, 5000, 1000)
	after.Run, after.Previous = 9, guest
	if d.tell(after); d.record().Sums.Joules != 5000 {
		t.Errorf("%+v", d.record())
	}
}

func TestASlowClockWhosePaceIsUnknownAddsNoEnergyOfTheTimeBefore(t *testing.T) {
	d := newDesk()
	tally := closed(d.tag(), 1, 9500, 3000)
	tally.Edges.Opening[0].Watts = 1200
	d.end(11_000)
	d.tell(tally)
	if got := d.record(); got.Sums.Joules != 3*got.Measured {
		t.Errorf("%+v", got)
	}
}

func TestANodeThatHearsLateOfAGuestCountsForItsHostOnlyUntilTheGuestsStart(t *testing.T) {
	d := newDesk()
	host := closed(d.tag(), 1, 14_000, 1000)
	d.now = 11_000
	d.ask(state.Request{Kind: state.StartJob, Name: "guest", Nodes: "n1"})
	guest := closed(wire.JobTag(d.state.Job("guest").Key()), 2, 5000, 1000)
	host.Run, guest.Run, guest.Previous = 9, 9, host.Job
	d.tellAt(15_000, wire.Tally{Job: guest.Job, ID: 2, Run: 9, Previous: host.Job}, host)
	d.now = 20_000
	d.ask(state.Request{Kind: state.EndJob, Name: "guest"})
	d.tellAt(20_000, wire.Tally{Job: host.Job, ID: 3, Run: 9, Previous: guest.Job}, guest)
	if got := d.record().Sums.Joules; got != 10_000 || d.Records(d.now, "guest")[0].Sums.Joules != 5000 {
		t.Errorf("the host has %d J, and the guest %+v", got, d.Records(d.now, "guest"))
	}
}

func TestAHostDoesNotPayForAGuestThatItsNodeNeverHeardOf(t *testing.T) {
	for _, guestEnds := range []bool{true, false} {
		d := newDesk()
		tag := d.tag()
		d.now = 11_000
		d.ask(state.Request{Kind: state.StartJob, Name: "guest", Nodes: "n1"})
		want := Sums{Jobs: 1, Joules: 40_000, Had: 60_000, Gap: 20_000}
		if d.now = 21_000; guestEnds {
			d.ask(state.Request{Kind: state.EndJob, Name: "guest"})
			want.Joules, want.Gap = 50_000, 10_000
		}
		d.end(31_000)
		d.tell(closed(tag, 1, 30_000, 1000), closed(tag, 2, 30_000, 1000))
		if got := d.record().Sums; got != want {
			t.Errorf("the host has %+v, want %+v", got, want)
		}
		unaware := d.record() // that of a root which skipped the guest's entries
		unaware.Measured, unaware.Excess, unaware.Doubt = 60_000, 0, unaware.Doubt+50
		wantBetter(t, d.record(), unaware)
	}
}

func TestLoansAddUpBeyondThoseThatAreKeptApart(t *testing.T) {
	var l loans
	for i := range int64(4 * maxLoans) {
		l.note(10*i, 3*(1-i%2))
	}
	if got := l.until(10*(4*maxLoans-2) + 5); got != 30*2*maxLoans-15 || len(l.Changes) > maxLoans {
		t.Errorf("%d were lent, in %d changes", got, len(l.Changes))
	}
}

func TestARootThatMissedAStepOfTheClocksLoses(t *testing.T) {
	const hour = 3_600_000
	recordOf := func(missed int64, replays bool) Record {
		d := newDesk()
		tag := d.tag()
		if replays {
			d.Runs[0].Opened = 15_000 + missed
		}
		for id := range uint32(2) {
			if !replays {
				d.tellAt(16_000, wire.Tally{Job: tag, ID: id, Age: 15_000, Millis: 15_000})
			}
		}
		d.end(21_000 + missed)
		d.tell(closed(tag, 0, 20_000, 1000), closed(tag, 1, 20_000, 1000))
		return d.record()
	}
	right := recordOf(0, false)
	right.Ended += hour
	for _, replays := range []bool{true, false} {
		wrong := recordOf(hour, replays)
		wrong.Peak++ // which would decide a tie
		wantBetter(t, right, wrong)
	}
}
