package consensus

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/clock"
)

func TestAStepOfTheOwnClockIsNeverTakenForADisagreement(t *testing.T) {
	right := time.Unix(2e9, 0)
	own := right
	r := &Replica{config: Config{ID: 1, Replicas: 3, Wall: func() time.Time { return own }}, members: members{view: founding(firstIDs(3)), voters: []*peer{{id: 2}, {id: 3}}}}
	r.now = 1e9
	hear := func(p *peer) {
		r.now = r.now.Add(time.Millisecond)
		r.hearWall(p, Message{clock: r.now, hello: &hello{Wall: right.UnixMilli(), Echo: r.now}})
	}
	hear(r.voters[0])
	hear(r.voters[1])
	own = own.Add(time.Hour)

	hear(r.voters[0])
	if now, known := r.Time(); known && now.Latest.Sub(right) > ClockError {
		t.Errorf("with one peer heard since the step, it may be %v", now.Latest)
	}
	hear(r.voters[1])
	if now, known := r.Time(); !known || now.Latest.Sub(right) > ClockError || !slices.Equal(now.Outvoted, []int{1}) {
		t.Errorf("with both heard, the time is %+v, known %t", now, known)
	}
}

// Root 1 is an hour fast and has been outvoted. Root 3 goes down, and the other two restart in turn.
func TestAClockStaysOutvotedThroughRestartsUnlessTheOneThatRunsOnIsSet(t *testing.T) {
	for _, steps := range []time.Duration{0, 1, 8} { // in which root 2's clock is set back by 4 s; 0 to leave it
		isSet := steps > 0
		now, off := clock.Time(1e9), map[int]time.Duration{1: time.Hour}
		start := func(id int) *Replica {
			wall := func() time.Time { return time.Unix(2e9, 0).Add(now.Sub(0) + off[id]) }
			others := []*peer{{id: id%3 + 1}, {id: (id+1)%3 + 1}}
			return &Replica{config: Config{ID: id, Replicas: 3, Wall: wall}, members: members{view: founding(firstIDs(3)), everyone: others, voters: others}}
		}
		talk := func(running ...*Replica) {
			for range 50 {
				now = now.Add(100 * time.Millisecond)
				for _, r := range running {
					r.readClocks(now)
					r.Time()
				}
				for _, from := range running {
					for _, to := range running {
						if to != from {
							to.hearWall(to.peer(from.config.ID), Message{clock: now, hello: &hello{Wall: from.wall().UnixMilli(), Echo: now, Outvoted: setOf(from.outvoted)}})
						}
					}
				}
			}
		}
		one, two := start(1), start(2)
		talk(one, two, start(3))
		talk(one)
		two = start(2)
		talk(one, two)
		talk(two)
		if one = start(1); isSet {
			off[1] = 0
		}
		for range steps {
			off[2] -= 4 * time.Second / steps
			talk(two)
		}
		talk(one, two)
		for _, r := range []*Replica{one, two} {
			if got, known := r.Time(); !known || slices.Equal(got.Outvoted, []int{1}) == isSet {
				t.Errorf("with the clock set in %d steps, root %d has %+v", steps, r.config.ID, got)
			}
		}
	}
}

// A leader that wakes reads its socket, and asks for the time, before its replica's next step.
func TestAPauseIsNotTakenForASettingOfTheOwnClock(t *testing.T) {
	for pause := time.Second / 2; pause < 6*time.Second; pause += time.Second / 2 {
		now, fast := clock.Time(1e9), &peer{id: 2}
		wall := func() time.Time { return time.Unix(2e9, 0).Add(now.Sub(0)) }
		r := &Replica{config: Config{ID: 1, Replicas: 3, Wall: wall}, members: members{view: founding(firstIDs(3)), voters: []*peer{fast, {id: 3}}}}
		hear := func() {
			r.hearWall(fast, Message{clock: now, hello: &hello{Wall: wall().Add(time.Hour).UnixMilli(), Echo: now}})
		}
		r.outvoted = []int{2}
		r.readClocks(now)
		hear()
		r.Time()
		now = now.Add(pause)
		r.Time()
		r.readClocks(now)
		r.Time()
		hear()
		if got, known := r.Time(); !known || !got.Latest.Equal(wall()) {
			t.Errorf("after a pause of %v, the time is %+v", pause, got)
		}
	}
}

func TestAPauseAsAStepBeginsIsNotTakenForASettingOfTheOwnClock(t *testing.T) {
	now := clock.Time(1e9)
	config := Config{ID: 1, Replicas: 3, Wall: func() time.Time { return time.Unix(2e9, 0).Add(now.Sub(0)) }, Steady: func() clock.Time { return now }}
	r := &Replica{config: config, members: members{view: founding(firstIDs(3)), voters: []*peer{{id: 2}, {id: 3}}}}
	r.outvoted = []int{2}
	for _, pause := range []time.Duration{0, 4 * time.Second, 0} {
		began := now
		now = now.Add(pause)
		r.readClocks(began)
		if r.Time(); len(r.outvoted) == 0 {
			t.Fatalf("after a pause of %v, the verdict is forgotten", pause)
		}
	}
}

// Root 1 has heard all of five. Each case gives the clocks that are an hour fast, and the roots that then no longer vote.
func TestAVerdictOnClocksFollowsTheVoters(t *testing.T) {
	for _, c := range []struct{ fast, gone, outvoted []int }{
		{fast: []int{4, 5}, gone: []int{5}, outvoted: []int{4}},
		{fast: []int{4, 5}, gone: []int{3}},
		{fast: []int{1, 5}, gone: []int{1, 2}, outvoted: []int{5}},
		{fast: []int{5}, gone: []int{1, 2, 3, 4, 5}},
	} {
		right := time.Unix(2e9, 0)
		wall := func(id int) time.Time {
			if slices.Contains(c.fast, id) {
				return right.Add(time.Hour)
			}
			return right
		}
		r := &Replica{config: Config{ID: 1, Wall: func() time.Time { return wall(1) }}, members: members{view: founding(firstIDs(5))}}
		r.now = 1e9
		for id := 2; id <= 5; id++ {
			r.voters = append(r.voters, &peer{id: id})
			r.hearWall(r.voters[id-2], Message{clock: r.now, hello: &hello{Wall: wall(id).UnixMilli(), Echo: r.now}})
		}
		r.Time()
		r.view = founding(firstIDs(5) &^ setOf(c.gone))
		r.voters = slices.DeleteFunc(r.voters, func(p *peer) bool { return slices.Contains(c.gone, p.id) })
		got, known := r.Time()
		if !slices.Equal(got.Outvoted, c.outvoted) || known != (len(c.gone) < 5) || known && !got.Earliest.Equal(right) {
			t.Errorf("%+v: the time is %+v, known %t", c, got, known)
		}
	}
}
