package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

const allFloors = 4 * lowest

// second returns the wall time so many seconds into the run.
func second(n int64) int64 { return firstWallTime.Unix() + n }

func limitOf(name string, headroom power.Watts, from, until int64) state.Request {
	return state.Request{Kind: state.AddLimit, Name: name, Watts: allFloors + headroom, Times: &state.Times{From: second(from), Until: second(until)}}
}

func (s *script) seconds() float64 { return time.Duration(s.now).Seconds() }

// above reads the devices from outside, and returns what they are set to above their floors.
func (s *script) above() (sum power.Watts) {
	for _, n := range s.world.nodes[:4] {
		sum += n.limit()
	}
	return sum - allFloors
}

// watchUntil looks every 10 ms, up to so many seconds into the run.
func (s *script) watchUntil(end float64, look func()) {
	s.t.Helper()
	for s.seconds() < end {
		s.wait(10 * time.Millisecond)
		look()
	}
}

func (s *script) waitUntil(end float64) { s.watchUntil(end, func() {}) }

func (s *script) demandAbout(headroom power.Watts) {
	s.t.Helper()
	if got := s.above(); got > headroom || got < headroom-100 {
		s.t.Fatalf("at %.2f s the devices have %d W above their floors, want just under %d W", s.seconds(), got, headroom)
	}
}

// Berlin's clocks go from 02:00 to 03:00 at 60 s. The leader dies at 69 s, a second before a limit starts.
func TestLimitsHoldAcrossSummerTimeWithADeadLeaderAndAWrongClock(t *testing.T) {
	t.Parallel()
	allowed := func(at float64) power.Watts {
		limit := 6000.0
		for _, l := range []struct{ watts, from, until float64 }{{5000, 20, 50}, {4000, 35, 42}, {4500, 55, 90}, {2000, 70, 75}} {
			if l.from <= at && at < l.until {
				limit = min(limit, l.watts)
			}
		}
		limit = min(limit, 3000+100*max(130-at, at-135, 0))
		if at >= 170 {
			return power.Watts(limit) - 2500
		}
		return power.Watts(limit) - 500
	}
	berlin, _ := calendar.Location("Europe/Berlin")
	night, _ := calendar.ParseHours("01:59:55-03:00:30")
	for _, wrong := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
		for _, device := range []string{"ideal", "bmc"} {
			for offset := range 3 {
				t.Run(fmt.Sprint(wrong, " ", device, " leader+", offset), func(t *testing.T) {
					sheet, _ := datasheet.Parse(device)
					s := newScriptOn(t, sheet, 3, 6000)
					s.roots[(s.log.leader+offset)%3].clockError = wrong
					s.wait(200 * time.Millisecond)
					daily, ramped := limitOf("night", 4500, 0, 1e6), limitOf("gentle", 3000, 130, 135)
					daily.Times.Daily, daily.Times.Offsets, ramped.Ramp = &night, calendar.OffsetsOf(berlin), 6000
					for _, r := range []state.Request{limitOf("a", 5000, 20, 50), limitOf("b", 4000, 35, 42), limitOf("c", 2000, 70, 75), daily, ramped} {
						s.save(r)
					}
					s.enforce(loadOf(500, 30, 2500))
					for at := s.now.Add(time.Second); at < clock.Time(140*time.Second); at = at.Add(time.Second) {
						s.after(at.Sub(s.now), func() { s.ask(loadOf(500, 30, 2500)) })
					}
					look := func() {
						if got, limit := s.above(), allowed(s.seconds()); got > limit {
							t.Fatalf("at %.2f s the devices have %d W above their floors, and may have %d W", s.seconds(), got, limit)
						}
					}
					s.watchUntil(41, look)
					s.demandAbout(3500)
					s.watchUntil(69, look)
					s.leader().down()
					s.watchUntil(88, look)
					s.demandAbout(4000)
					s.watchUntil(97, look)
					if s.above() < 4500 {
						t.Fatalf("the daily limit has not ended: the devices have %d W above their floors", s.above())
					}
					s.watchUntil(180, look)
					s.demandAbout(3500)
				})
			}
		}
	}
}

func TestALimitIsEnforcedByItsStartWhoeverFailsJustBefore(t *testing.T) {
	faults := map[string]func(*script){
		"all roots die": func(s *script) {
			for _, r := range s.roots {
				r.down()
			}
		},
		"all disks stall": func(s *script) {
			for _, r := range s.roots {
				r.stalls++
			}
		},
		"a manager is cut off from the roots": func(s *script) {
			s.lose(s.between(processesOf(s.managers), processesOf(s.roots), false))
		},
	}
	for name, strike := range faults {
		for _, before := range []float64{0.1, 3, 6, 8, 12} {
			t.Run(fmt.Sprint(name, " ", before, " s before"), func(t *testing.T) {
				slow := datasheet.Ideal
				slow.Settle = 2 * time.Second
				s := newScriptOn(t, slow, 3, 6000)
				s.save(limitOf("event", 1000, 40, 100))
				s.waitUntil(40 - before)
				strike(s)
				s.waitUntil(45)
			})
		}
	}
}

func TestAFallbackIsEnforcedInTimeThoughNothingCanBeSaved(t *testing.T) {
	s := newScript(t, 3, 6000)
	s.save(loadOf(500, 30, 2500))
	for _, r := range s.roots {
		r.stalls++
	}
	s.wait(15 * time.Second)
	s.demandAbout(5500)
	s.wait(20 * time.Second)
}

func TestStalledDisksCostNoLeaseWhileNoLimitIsNear(t *testing.T) {
	s := newScript(t, 3, 6000)
	s.save(limitOf("event", 1000, 400, 500))
	for _, r := range s.roots {
		r.stalls++
	}
	s.wait(20 * time.Second)
	s.demandAbout(6000)
}

// With one root dead and one wrong from the start, nothing says which of the two is right.
func TestTwoClocksThatDisagreeKeepEveryLimitThatEitherSees(t *testing.T) {
	for _, wrong := range []time.Duration{time.Hour, -time.Hour} {
		for offset := range 2 {
			t.Run(fmt.Sprint(wrong, " leader+", offset), func(t *testing.T) {
				s := newScript(t, 3, 6000)
				s.save(limitOf("event", 1000, 30, 40))
				s.roots[(s.log.leader+2)%3].down()
				s.wait(5 * time.Second)
				s.roots[(s.log.leader+offset)%3].clockError = wrong
				s.waitUntil(39)
				s.demandAbout(1000)
				s.roots[(s.log.leader+offset)%3].clockError = 0
				s.waitUntil(45)
				s.demandAbout(6000)
			})
		}
	}
}

func TestARestoreWaitsForTheLimitsToBeConfirmed(t *testing.T) {
	s := newScript(t, 3, 6000)
	s.save(limitOf("past", 5000, 0, 5))
	s.until("it is over", func() bool { return len(s.log.state.Schedule.Limits) == 0 })
	backup := s.log.state.Snapshot()
	s.enforce(limitOf("lost", 1000, 0, 1000))
	s.restore(backup, allFloors+6000)
	s.confirm(state.ConfirmTokens, state.ConfirmCircuits)
	s.wait(30 * time.Second)
	s.demandAbout(0)
	s.save(state.Request{Kind: state.ConfirmLimits})
	s.wait(2 * time.Second)
	s.demandAbout(6000)
}

// demandRamp fails if the draw rises faster than 100 W a second, and then unless it reaches a headroom.
func (s *script) demandRamp(headroom power.Watts) {
	s.t.Helper()
	const perSecond, margins = 100 * (1 + maxDrift), 150
	inHand := margins + perSecond*(time.Second+s.slowest().Write+s.slowest().Settle).Seconds()
	// Watts that move between nodes are cut before they are raised, so a dip that brief is no fall.
	handover := 1 + int((200*time.Millisecond+2*(s.slowest().Write+s.slowest().Settle))/(10*time.Millisecond))
	allowed, last := 1e9, s.seconds()
	var draws []float64
	s.watchUntil(s.seconds()+80, func() {
		var draw float64
		for _, n := range s.world.nodes[:4] {
			draw += float64(n.draw())
		}
		draws = append(draws[max(len(draws)-handover, 0):], draw)
		allowed, last = min(allowed+perSecond*(s.seconds()-last), slices.Max(draws)+inHand), s.seconds()
		if draw > allowed {
			s.t.Fatalf("at %.2f s the draw has jumped to %.0f W, and the ramp allows %.0f W", last, draw, allowed)
		}
	})
	s.demandAbout(headroom)
}

func TestARampLetsWattsPassBetweenNodes(t *testing.T) {
	s := newScript(t, 3, 4000)
	s.save(state.Request{Kind: state.SetRamp, Ramp: 6000})
	s.after(20*time.Second, s.isolate(&s.node(1).process))
	s.demandRamp(4000)
}

func (s *script) demandEverywhere(demand power.Watts) {
	for _, n := range s.world.nodes[:4] {
		s.setDemand(n, demand)
	}
}

func TestARampBoundsEveryRise(t *testing.T) {
	t.Parallel()
	outage := func(length time.Duration, of func(*script) []*process) func(*script) {
		return func(s *script) {
			for _, p := range of(s) {
				s.after(length, p.down())
			}
		}
	}
	managers, roots := func(s *script) []*process { return processesOf(s.managers) }, func(s *script) []*process { return processesOf(s.roots) }
	causes := map[string]func(*script){
		"jobs start on an idle machine": func(s *script) {
			s.demandEverywhere(lowest)
			s.wait(30 * time.Second)
			s.after(time.Second, func() { s.demandEverywhere(highest) })
		},
		"the cap is raised": func(s *script) {
			s.enforce(capOf(500))
			s.after(time.Second, func() { s.ask(capOf(6000)) })
		},
		"managers wake after 3.3 s, and hear their nodes first": func(s *script) {
			for _, p := range managers(s) {
				s.after(3300*time.Millisecond, p.pause())
			}
			s.after(3600*time.Millisecond, s.lose(s.between(roots(s), managers(s), false)))
		},
		"managers come back after 3.5 s": outage(3500*time.Millisecond, managers),
		"managers come back after 10 s":  outage(10*time.Second, managers),
		"roots come back after 6 s":      outage(6*time.Second, roots),
		"both come back":                 outage(6*time.Second, func(s *script) []*process { return append(roots(s), managers(s)...) }),
	}
	for name, cause := range causes {
		for _, device := range []string{"ideal", "inband", "bmc"} {
			t.Run(name+" on "+device, func(t *testing.T) {
				sheet, _ := datasheet.Parse(device)
				s := newScriptOn(t, sheet, 3, 6000)
				s.wait(10 * time.Second)
				s.save(state.Request{Kind: state.SetRamp, Ramp: 6000})
				cause(s)
				s.demandRamp(6000)
			})
		}
	}
}

// Their watts are still held for them when they wake, or have only just been freed for others.
func TestARampBoundsTheRiseAfterSilentNodesHaveFallen(t *testing.T) {
	t.Parallel()
	for _, silent := range []int{1, 4} {
		for _, down := range []time.Duration{100 * time.Millisecond, 10 * time.Second} {
			t.Run(fmt.Sprint(silent, " for ", down), func(t *testing.T) {
				s := newScript(t, 3, 4000)
				s.save(state.Request{Kind: state.SetRamp, Ramp: 6000})
				s.wait(time.Second)
				left := s.node(1).setting.Until.Sub(s.node(1).now())
				for _, n := range s.world.nodes[:silent] {
					s.after(left+down, n.pause())
				}
				s.wait(left + time.Second)
				if kept := power.Watts(4-silent) * 1000; s.above() > kept+350 {
					t.Fatalf("a second later the nodes have %d W above their floors", s.above())
				}
				s.demandRamp(4000)
			})
		}
	}
}

func TestARampSlowsNoLoweringAndCostsNothingAtAFailover(t *testing.T) {
	s := newScript(t, 3, 6000)
	s.save(state.Request{Kind: state.SetRamp, Ramp: 60})
	s.leader().down()
	s.watchUntil(s.seconds()+3, func() { s.demandAbout(6000) })
	s.managerFor(s.node(1)).down()
	s.watchUntil(s.seconds()+6, func() { s.demandAbout(6000) })
	s.save(capOf(1000))
	s.wait(50 * time.Millisecond)
	s.demandAbout(1000)
}
