package joblog

import (
	"errors"
	"log/slog"
	"reflect"
	"testing"
	"time"

	"wattlease/internal/root/state"
)

// survivor is a root that has followed the log for a minute, until cutAt.
type survivor struct {
	*Keeper
	state *state.State
	now   time.Time
	cutAt int64
}

func newSurvivor(t *testing.T) *survivor {
	s := &survivor{state: newDesk().state, now: time.Now().Add(time.Hour)} // so that Open's own clock finds no long stop
	s.Keeper, _ = newKeeper(t)
	s.Now = func() time.Time { return s.now }
	s.Applied(s.state)
	s.pass(time.Minute, true)
	s.cutAt = s.now.UnixMilli()
	return s
}

func (s *survivor) pass(length time.Duration, inTouch bool) {
	for range length / readGap {
		s.now = s.now.Add(readGap)
		s.InTouch(inTouch)
	}
}

func (s *survivor) restart(t *testing.T) {
	s.Keeper = reopen(t, s.Keeper, s.now)
	s.Now = func() time.Time { return s.now }
	s.InTouch(false)
	s.Applied(s.state)
}

// emptyPeer returns a root that starts now, on a new disk.
func (s *survivor) emptyPeer(t *testing.T) *Keeper {
	k := Open(t.TempDir(), slog.New(slog.DiscardHandler))
	t.Cleanup(func() { k.Close() })
	k.Now, k.Others = s.Now, 1
	k.file.archive.miss(unexplained, s.now.UnixMilli()) // Open went by the real clock
	return k
}

func TestARecoveryIsNamedAsLostFromWhenTheSurvivorWasLastInTouch(t *testing.T) {
	for name, away := range map[string]func(*testing.T, *survivor){
		"killed":  func(t *testing.T, s *survivor) { s.restart(t); s.pass(20*time.Second, false) },
		"cut off": func(_ *testing.T, s *survivor) { s.pass(90*time.Second, false) },
		"cut off, and then killed": func(t *testing.T, s *survivor) {
			s.pass(20*time.Second, false)
			s.restart(t)
		},
		"paused": func(_ *testing.T, s *survivor) {
			s.now = s.now.Add(90 * time.Second)
			s.pass(3*readGap, true) // until its replica notices
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSurvivor(t)
			away(t, s)
			empty := s.emptyPeer(t)
			must(0, empty.Copy(1, s.Feed))
			if _, err := empty.Lost(); !errors.Is(err, ErrCopying) {
				t.Errorf("a root that has read only the survivor got the error %v", err)
			}

			s.state.Apply(3, state.Command{Genesis: &state.Genesis{Epoch: 40, Recover: true}})
			s.Applied(s.state)
			recovered := s.now.UnixMilli()
			s.pass(10*time.Second, true)
			must(0, s.Copy(2, empty.Feed))
			must(0, empty.Copy(1, s.Feed))
			for _, k := range []*Keeper{s.Keeper, empty} {
				if lost := must(k.Lost()); len(lost) != 1 || lost[0].From > s.cutAt || lost[0].From < s.cutAt-2*lastTallies || lost[0].Until != recovered {
					t.Errorf("it lacks %v, and the survivor was away from %d until %d", lost, s.cutAt, recovered)
				}
			}

			before := must(s.Lost())
			s.pass(time.Second, true)
			s.Applied(s.state)
			if after := must(s.Lost()); !reflect.DeepEqual(before, after) {
				t.Errorf("a later entry has made it lack %v", after)
			}
		})
	}
}

func TestARootThatCatchesUpFromTheLogLacksNothing(t *testing.T) {
	s := newSurvivor(t)
	s.pass(90*time.Second, false)
	s.Applied(s.state)
	s.pass(time.Second, true)
	empty := s.emptyPeer(t)
	must(0, empty.Copy(1, s.Feed))
	if lost := must(empty.Lost()); len(lost) > 0 {
		t.Errorf("it lacks %v", lost)
	}
}
