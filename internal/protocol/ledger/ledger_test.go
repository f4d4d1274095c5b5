package ledger

import (
	"testing"

	"pgregory.net/rapid"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	_ "wattlease/internal/testutil/fixedseed"
)

// plain is an account that remembers every lease.
type plain []step

func (p plain) most() (w power.Watts) {
	for _, s := range p {
		w = max(w, s.watts)
	}
	return w
}

func TestAccountAgainstAPlainList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var (
			l      Ledger
			model  plain
			seq    uint64
			now    clock.Time
			merged bool
		)
		l.SetLimit(100)
		a := l.Open()
		watts := rapid.Map(rapid.IntRange(0, 100), func(w int) power.Watts { return power.Watts(w) })
		t.Repeat(map[string]func(*rapid.T){
			"send": func(t *rapid.T) {
				w := watts.Draw(t, "watts")
				a.Lower(w)
				a.Raise(w)
				seq++
				now += 10
				merged = merged || len(a.steps) == maxSteps
				model = append(model, step{seq, a.Send(seq, w, now+100), now + 100})
			},
			"ack": func(t *rapid.T) {
				acked, holding := rapid.Uint64Range(0, seq).Draw(t, "seq"), watts.Draw(t, "holding")
				a.Ack(acked, holding)
				for i := range model {
					if model[i].seq <= acked {
						model[i].watts = min(model[i].watts, holding)
					}
				}
				// A lease that a later one hid is known only by the later one's number.
				merged = merged || acked < seq
			},
			"lapse": func(*rapid.T) {
				now += 30
				a.Lapse(now)
				for len(model) > 0 && model[0].expiry < now {
					model = model[1:]
				}
			},
			"": func(t *rapid.T) {
				want := max(model.most(), a.Offer())
				if a.Held() < want || !merged && a.Held() != want || l.Held() != a.Held() {
					t.Fatalf("held %d (ledger %d), but the child may have %d", a.Held(), l.Held(), want)
				}
			},
		})
	})
}

func twoChildren(limit, first, second power.Watts) (l *Ledger, a, b *Account) {
	l = &Ledger{}
	l.SetLimit(limit)
	a, b = l.Open(), l.Open()
	a.Raise(first)
	b.Raise(second)
	a.Send(1, first, 100)
	b.Send(1, second, 100)
	return l, a, b
}

func TestACutFreesNothingUntilAcknowledged(t *testing.T) {
	_, a, b := twoChildren(100, 60, 40)
	a.Lower(10)
	a.Send(2, 10, 200)
	a.Ack(1, 60)
	if b.Raise(90); b.Offer() != 40 {
		t.Fatalf("raised to %d before the cut was acknowledged", b.Offer())
	}
	a.Ack(2, 30)
	if b.Raise(90); b.Offer() != 70 {
		t.Fatalf("offer %d after a partial acknowledgement, want 70", b.Offer())
	}
	a.Lapse(101)
	if b.Raise(90); b.Offer() != 90 {
		t.Fatalf("offer %d after the higher lease lapsed, want 90", b.Offer())
	}
}

func TestAParentOverItsLimitOnlyLowers(t *testing.T) {
	l, a, b := twoChildren(100, 60, 40)
	l.SetLimit(50)
	l.Fit()
	if a.Offer() != 30 || b.Offer() != 20 || l.Held() != 100 {
		t.Fatalf("offers %d and %d, held %d; want 30, 20 and 100", a.Offer(), b.Offer(), l.Held())
	}
	a.Lower(0)
	if b.Raise(40); b.Offer() != 20 {
		t.Fatalf("raised to %d while over the limit", b.Offer())
	}
}

func TestALongRunOfCutsStaysBounded(t *testing.T) {
	_, a, _ := twoChildren(1000, 1000, 0)
	for seq := uint64(2); seq < 1000; seq++ {
		a.Lower(power.Watts(1000 - seq))
		a.Send(seq, 1000, clock.Time(100+seq))
	}
	if len(a.steps) > maxSteps || a.Held() != 1000 {
		t.Fatalf("%d steps, held %d", len(a.steps), a.Held())
	}
	if a.Ack(999, 1); a.Held() != 1 {
		t.Fatalf("held %d after the last cut was acknowledged", a.Held())
	}
}

func TestTheLargestRaisesGetRoomFirst(t *testing.T) {
	var l Ledger
	l.SetLimit(1000)
	small, large := l.Open(), l.Open()
	var raises Raises
	raises.Add(small, 50)
	raises.Add(large, 980)
	raises.Make()
	if large.Offer() != 980 || small.Offer() != 20 {
		t.Fatalf("offers of %v and %v", small.Offer(), large.Offer())
	}
}

func TestARaiseTakesTheLeastRoomOfItsLimits(t *testing.T) {
	_, a, b := twoChildren(100, 30, 20)
	var rack Ledger
	rack.SetLimit(40)
	a.Enter(&rack)
	a.Raise(90)
	b.Raise(90)
	if a.Offer() != 40 || b.Offer() != 60 {
		t.Fatalf("offers of %v and %v, want 40 W and 60 W", a.Offer(), b.Offer())
	}
	rack.SetLimit(10)
	if a.Sendable() || !b.Sendable() {
		t.Fatal("only the child in the rack should have to wait for the offers to fit")
	}
	a.Leave(&rack)
	if !a.Sendable() || rack.Held() != 0 {
		t.Fatalf("the rack still counts %v", rack.Held())
	}
}

func TestOffersAreFittedBesideWhatIsSetAside(t *testing.T) {
	var l Ledger
	l.SetLimit(3000)
	distrusted, sound, unclaimed := l.Open(), l.Open(), l.Open()
	distrusted.Raise(200)
	sound.Raise(2000)
	unclaimed.Raise(800)
	distrusted.SetAside(1900)
	if !l.FitBesideAside(unclaimed) || distrusted.Offer() != 200 || sound.Offer() != 1100 || unclaimed.Offer() != 800 || l.FitBesideAside(unclaimed) {
		t.Errorf("the offers are %v, %v and %v", distrusted.Offer(), sound.Offer(), unclaimed.Offer())
	}
}
