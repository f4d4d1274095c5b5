package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/drawlog"
)

const someMidnight = 20_000 * 24 * 60 * 60

// applyAt applies a request at some second, or with nil only the time.
func applyAt(s *State, second int64, r *Request) Result {
	now := calendar.Period{From: second, Until: second + 1}
	c := Command{Update: &Update{Now: now}, Clock: billing.Clock{Now: 1000 * second}}
	if r != nil {
		r.Now, c.Request, c.Update = now, r, nil
	}
	return s.Apply(s.Revision-s.Base+1, c)
}

func eachNight() *Times {
	return &Times{Daily: &calendar.Hours{Start: 1200, End: 1500}, Offsets: calendar.OffsetsOf(time.UTC)}
}

// drawnSchedule returns a state whose limits, ramps and fallback all come within an hour of someMidnight.
func drawnSchedule(t testing.TB, seed uint64) *State {
	s, random := New(), rand.New(rand.NewPCG(seed, 0))
	watts := func() power.Watts { return 2000 + power.Watts(random.IntN(8000)) }
	ramp := func() power.Rate { return power.Rate(random.IntN(3) * 700) }
	s.Apply(1, Command{Genesis: &Genesis{IsSite: true, Cap: 10_000}, Clock: billing.Clock{Now: 1000 * (someMidnight - 1)}})
	requests := []Request{
		{Kind: SetCap, Watts: watts()},
		{Kind: SetCap, Watts: watts(), Ramp: ramp()},
		{Kind: SetLoad, Name: "pumps", Watts: 100, Terms: LoadTerms{TTL: new(30 + random.Int64N(3000)), Fallback: new(power.Watts(900))}},
		{Kind: AddLimit, Name: "nights", Watts: watts(), Ramp: ramp(), Times: eachNight()},
	}
	for i := range 3 {
		times := &Times{From: someMidnight + random.Int64N(3000), For: 1 + random.Int64N(200)}
		requests = append(requests, Request{Kind: AddLimit, Name: fmt.Sprint("l", i), Watts: watts(), Ramp: ramp(), Times: times})
	}
	for _, r := range requests {
		if refusal := applyAt(s, someMidnight-1, &r).Refusal; refusal != nil {
			t.Fatal(refusal)
		}
	}
	return s
}

func TestAnOutageLeavesTheCeilingsThatALeaderWouldHaveHad(t *testing.T) {
	const hour = 60 * 60
	var edges []int64
	for minute := range int64(61) {
		edges = append(edges, 1000*someMidnight+minute*drawlog.Minute)
	}
	for seed := range uint64(100) {
		led, dark := drawnSchedule(t, seed), drawnSchedule(t, seed)
		want := make([]drawlog.Span, 60)
		for second := range int64(hour) {
			applyAt(led, someMidnight+second, nil)
			want[second/60].Add(drawlog.Span{LowestCeiling: led.Ceiling(), HighestCeiling: led.Ceiling()})
		}
		applyAt(dark, someMidnight+hour, nil)
		for name, s := range map[string]*State{"a leader": led, "an outage": must(Restore(dark.Snapshot()))} {
			got := drawlog.NewSteps(edges...)
			if got.AddCeilings(s.Book().Draw.Ceilings); !slices.Equal(got.Spans, want) {
				t.Fatalf("seed %d with %s has\n%v, want\n%v", seed, name, got.Spans, want)
			}
		}
	}
}

func BenchmarkTheFirstEntryAfterAYear(b *testing.B) {
	for b.Loop() {
		s := drawnSchedule(b, 1)
		applyAt(s, someMidnight, &Request{Kind: AddLimit, Name: "slow", Watts: 2000, Ramp: 1, Times: eachNight()})
		applyAt(s, someMidnight+365*24*60*60, nil)
	}
}

// Followers wait only 0.16 s for a heartbeat, and a week of a daily ramp takes longer than that to work through.
func TestTheFirstEntryAfterALongOutageIsLongWork(t *testing.T) {
	const week = 7 * 24 * 60 * 60
	s := drawnSchedule(t, 1)
	effortAt := func(second int64) time.Duration {
		return s.Effort(0, func() Command { return Command{Update: &Update{}, Clock: billing.Clock{Now: 1000 * second}} })
	}
	if soon, late := effortAt(someMidnight), effortAt(someMidnight+week); soon > 100*time.Microsecond || late < 160*time.Millisecond {
		t.Errorf("an entry is rated at %v after a second, and at %v after a week", soon, late)
	}
}
