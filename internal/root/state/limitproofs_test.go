package state

import (
	"testing"

	"wattlease/internal/base/calendar"
	"wattlease/internal/root/drawlog"
)

// measure logs a limit's tally from its start until some second.
func (a asked) measure(name string, from, until int64) []LimitProof {
	t := drawlog.Tally{Name: name, From: 1000 * (calendar.First + from), Until: 1000 * (calendar.First + until), Span: drawlog.Span{Millis: 1000 * (until - from)}}
	a.Book().Draw.Apply(&drawlog.Entry{Tallies: []drawlog.Tally{t}, Until: t.Until}, nil)
	var proofs []LimitProof
	a.Follow(func(b *Booked) { proofs = b.RecentProofs() })
	return proofs
}

func TestProofsCorrectTheLimitsOfABackup(t *testing.T) {
	a, restored := newAsked(t), newAsked(t)
	for _, both := range []asked{a, restored} {
		both.ask(limitFor("dr", 500_000, 10, 1000), "")
		both.ask(limitFor("steady", 900_000, 10, 1000), "")
	}
	restored.measure("dr", 10, 20)
	a.ask(changeOf("dr", 100, 600_000, nil), "")
	proofs := a.measure("dr", 10, 100)
	a.ask(Request{Kind: RemoveLimit, Name: "dr", Now: secondsIn(200)}, "")
	a.measure("dr", 100, 200)
	proofs = append(proofs, a.measure("steady", 10, 200)...)

	restored.head.lostAt = 1000 * (calendar.First + 300)
	for range 2 {
		restored.Apply(restored.Revision+1, Command{Proofs: proofs})
		restored.wantSpells("dr", [3]int64{500, 10, 100}, [3]int64{600, 100, 200}, [3]int64{500, 300, 1000})
		restored.wantSpells("steady", [3]int64{900, 10, 1000})
		if tallies := restored.Book().Draw.Tallies; len(tallies) != 3 || tallies[0].Span.Millis != 90_000 {
			t.Errorf("the tallies are %+v", tallies)
		}
	}
}

func TestALimitThatWasInEffectWhenTheRootsStoppedLastsThroughTheOutage(t *testing.T) {
	for resumed, until := range map[int64]int64{30: 30, 300: 40} {
		a, restored := newAsked(t), newAsked(t)
		a.ask(limitFor("dr", 500_000, 10, 40), "")
		restored.head.lostAt = 1000 * (calendar.First + resumed)
		restored.Apply(restored.Revision+1, Command{Proofs: a.measure("dr", 10, 20)})
		restored.wantSpells("dr", [3]int64{500, 10, until})
	}
}

func TestALostLimitEndsAtTheFirstOfTwoRecoveries(t *testing.T) {
	a, restored := newAsked(t), newAsked(t)
	a.ask(limitFor("dr", 500_000, 10, 400), "")
	proofs := a.measure("dr", 10, 20)
	proofs[0].Resumed, restored.Book().LastLost.Until = calendar.First+30, 1000*(calendar.First+300)
	restored.Apply(restored.Revision+1, Command{Proofs: proofs})
	restored.wantSpells("dr", [3]int64{500, 10, 30})
}
