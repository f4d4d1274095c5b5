package redfish

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/redfish/bmc"
	"wattlease/internal/protocol/lease"
)

var (
	seeds     = flag.Uint64("seeds", 12, "how many storms to run")
	firstSeed = flag.Uint64("first-seed", 1, "the first of them")
)

// Package synctest simulates only the clock of package time.
func init() {
	now = func() clock.Time { return clock.Time(time.Since(time.Date(1999, 1, 1, 0, 0, 0, 0, time.UTC))) }
}

// simulation runs the real driver against a board, in simulated time. It plays the agent, and checks each thing that the agent is told.
type simulation struct {
	*testing.T
	*board
	target  *Target
	rack    *Rack
	node    device.Remote
	log     lockedText
	retired func(string, error) // as in Config
	sample  time.Duration       // if it is slower than usual

	life    int
	absent  clock.Time  // when the node last was
	changed clock.Time  // when the board last did
	grant   power.Watts // 0 for none
	serial  uint64      // of the last write
	counted power.Watts // the highest setting since one last landed
}

func simulate(t *testing.T, test func(*simulation)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := &board{limits: map[string]power.Watts{}, sessions: map[string]string{}, connected: make(chan net.Conn, 64)}
		server := &http.Server{Handler: b, ReadHeaderTimeout: time.Hour}
		go func() { _ = server.Serve(b) }() // until Close
		s := &simulation{T: t, board: b, target: &Target{Name: "n1", Rest: boardRest, Late: time.Minute}}
		s.target.Access = bmc.Access{URL: "http://board", User: "capper", PasswordFile: filepath.Join(t.TempDir(), "password"), Dial: b.dial}
		must(0, os.WriteFile(s.target.Access.PasswordFile, []byte("right"), 0o600))
		defer func() {
			s.stop()
			must(0, server.Close())
			time.Sleep(time.Hour) // for the calls that are under way
		}()
		test(s)
	})
}

func (s *simulation) dir() string { return filepath.Dir(s.target.Access.PasswordFile) }

func (s *simulation) stop() {
	if s.rack != nil {
		s.rack.Close()
		s.rack.drivers.Wait()
	}
}

func (s *simulation) start() {
	s.stop()
	sheet := datasheet.Sheet{Range: datasheet.Range{Min: boardMin, Max: boardMax}, Device: must(datasheet.Named("redfish")), Mode: datasheet.Enforce}
	if sheet.Sample = max(sheet.Sample, s.sample); s.retired != nil {
		sheet.Mode = datasheet.Watch
	}
	s.rack = must(Open(Config{Host: "192.0.2.7", Retired: s.retired, State: s.dir(), Nodes: []Node{{s.target, sheet}}, Log: slog.New(slog.NewTextHandler(&s.log, nil))}))
	s.node, s.life, s.absent, s.changed = s.rack.devices[0].(device.Remote), 0, now(), now()
}

func (s *simulation) alter(change func()) {
	s.change(change)
	s.changed = now()
}

func (s *simulation) fail(format string, args ...any) {
	s.Helper()
	setting, _ := s.node.Read()
	s.Fatalf("%s: it may draw %v under %+v, and its agent is told %+v, %+v, %+v and %+v\n%s",
		fmt.Sprintf(format, args...), s.allowed(), s.quirks, setting, s.node.Describe().Range, s.node.Standing(), *s.node.Sense(), &s.log)
}

func (s *simulation) present() bool { return s.node.Standing().Life > 0 && !s.node.Standing().Absent }

// step is one turn of the lease loop.
func (s *simulation) step() {
	s.Helper()
	time.Sleep(250 * time.Millisecond)
	synctest.Wait()
	must(s.rack.Advance(func(int, device.Change) {}))
	if !s.present() {
		s.absent = now()
		return
	}
	landed, serial := s.node.Read()
	isNew := s.life != s.node.Standing().Life
	if isNew || serial == s.serial {
		s.counted = landed.Cap
	}
	s.check()
	if s.life = s.node.Standing().Life; s.grant != 0 {
		takes := s.node.Describe().Range
		setting := device.Setting{Cap: min(max(s.grant, takes.Min), takes.Max), Floor: takes.Min, Until: clock.Never}
		s.node.Granted(setting.Cap, now().Add(lease.NodeTerm))
		if isNew || s.node.(*remote).asked.wanted.Setting != setting {
			s.serial, s.counted = must(s.node.Write(setting)), max(s.counted, setting.Cap)
		}
	}
}

// check holds for as long as an agent speaks for the node.
func (s *simulation) check() {
	s.Helper()
	r, steadyFor := s.node.Sense(), now().Sub(s.changed)
	unreadable := s.silent || s.status != 0 || s.password != "" && len(s.sessions) == 0 || s.full && len(s.sessions) == 0
	// After a 403, a session is renewed only once a minute. A refused password waits as long.
	const patience = 80 * time.Second
	switch {
	case r.Ungoverned:
	case r.At < s.absent.Add(-10*time.Second):
		s.fail("the reading is from before an absence")
	case steadyFor < patience:
	case s.off, unreadable:
		s.fail("a node that cannot be read is spoken for")
	case s.allowed() > s.counted:
		s.fail("only %v is counted", s.counted)
	}
}

func (s *simulation) run(lasts time.Duration) {
	s.Helper()
	for end := now().Add(lasts); now() < end; {
		s.step()
	}
}

func (s *simulation) await(within time.Duration, what string, holds func() bool) {
	s.Helper()
	for end := now().Add(within); !holds(); s.step() {
		if now() > end {
			s.fail("after %v, it is not yet so that %s", within, what)
		}
	}
}

// cap returns once the whole node is at that setting, and its agent knows so.
func (s *simulation) cap(setting power.Watts, within time.Duration) {
	s.Helper()
	s.grant = setting
	s.await(within, "it is capped", func() bool {
		landed, _ := s.node.Read()
		return s.present() && landed.Cap == setting && landed.Floor == boardMin && s.allowed() <= setting && !s.node.Sense().Ungoverned
	})
}

// storms are what can befall a board. Each lasts until the quirks are reset.
var storms = map[string]func(*board){
	"is off":                    func(b *board) { b.off = true },
	"is off, and hides GPUs":    func(b *board) { b.off, b.hidesGPUs = true, true },
	"boots, and hides GPUs":     func(b *board) { b.hidesGPUs = true; clear(b.limits) },
	"loses its power":           func(b *board) { b.off, b.silent = true, true; b.reboot() },
	"is silent":                 func(b *board) { b.silent = true },
	"is pulled":                 func(b *board) { b.status = http.StatusNotFound },
	"is unavailable":            func(b *board) { b.status = http.StatusServiceUnavailable; clear(b.limits) },
	"reboots":                   (*board).reboot,
	"cuts a 401 short":          func(b *board) { b.cutsErrorsShort = true; b.reboot() },
	"answers a dead token, 403": func(b *board) { b.deadStatus = http.StatusForbidden; b.reboot() },
	"has no session to spare":   func(b *board) { b.full = true; b.reboot() },
	"is slow over its system":   func(b *board) { b.systemTakes, b.off = 5*time.Second, true },
	"makes tasks of writes":     func(b *board) { b.writeStatus, b.writeTakes = http.StatusAccepted, time.Second },
}

func TestANodeIsCountedThroughEachStormAndCappedAfterIt(t *testing.T) {
	t.Parallel()
	for name, storm := range storms {
		for _, first := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, first=%v", name, first), func(t *testing.T) {
				simulate(t, func(s *simulation) {
					if !first {
						s.start()
						s.cap(1500, 10*time.Second)
					}
					s.alter(func() { storm(s.board) })
					if s.grant = 1500; first {
						s.start()
					}
					s.run(100 * time.Second)
					s.alter(func() { s.quirks = quirks{} })
					s.cap(1200, 2*time.Minute)
				})
			})
		}
	}
}

func TestSeeds(t *testing.T) {
	t.Parallel()
	names := slices.Sorted(maps.Keys(storms))
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simulate(t, func(s *simulation) {
				draw := rand.New(rand.NewPCG(seed, 0))
				s.start()
				for range 8 {
					name := names[draw.IntN(len(names))]
					s.Log(now().Sub(0)%time.Hour, name)
					if draw.IntN(3) > 0 {
						s.alter(func() { s.quirks = quirks{} })
					}
					if s.alter(func() { storms[name](s.board) }); draw.IntN(5) == 0 {
						s.start()
					}
					s.grant = boardMin + power.Watts(draw.Int64N(int64(boardMax-boardMin)))
					s.run(time.Second << draw.IntN(8))
				}
				s.alter(func() { s.quirks = quirks{} })
				s.cap(1200, 6*time.Minute)
			})
		})
	}
}

func TestADeadSessionIsReplacedHoweverTheBMCSaysSo(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"reboots", "cuts a 401 short", "answers a dead token, 403"} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(s *simulation) {
				s.start()
				s.cap(1500, 10*time.Second)
				s.alter(func() { storms[name](s.board) })
				s.await(5*time.Second, "its limits are back", func() bool { return s.allowed() <= 1500 })
			})
		})
	}
}

func TestANewAccountGetsANewSession(t *testing.T) {
	simulate(t, func(s *simulation) {
		s.target.Access.User = "reader"
		s.start()
		s.run(10 * time.Second)
		s.target.Access.User = "capper"
		s.start()
		if s.run(5 * time.Second); len(s.sessions) != 1 || s.sessions["token2"] != "capper" {
			t.Errorf("the sessions are %v", s.sessions)
		}
	})
}

func TestARestartSpendsNoTryOfAPassword(t *testing.T) {
	simulate(t, func(s *simulation) {
		s.password = "another"
		for tried := range 2 {
			for range 4 {
				s.start()
				s.run(14 * time.Second)
			}
			if s.refusals != tried+1 {
				t.Errorf("%d passwords were refused in %d minutes", s.refusals, tried+1)
			}
			s.run(10 * time.Second)
		}
		if s.run(5 * time.Minute); s.refusals != 2 {
			t.Errorf("%d passwords were refused", s.refusals)
		}
	})
}

func TestASessionThatEndsUnusedIsNoWrongPassword(t *testing.T) {
	simulate(t, func(s *simulation) {
		s.status = http.StatusServiceUnavailable
		s.start()
		for range 3 {
			s.run(2 * time.Minute)
			s.alter(s.reboot)
		}
		s.alter(func() { s.quirks = quirks{} })
		s.cap(1500, 2*time.Minute)
	})
}

func TestAWriteThatBecomesATaskLandsOnceItReadsBack(t *testing.T) {
	simulate(t, func(s *simulation) {
		storms["makes tasks of writes"](s.board)
		s.start()
		s.cap(1800, 10*time.Second)
		s.cap(1200, 5*time.Second)
	})
}

func TestLimitsAtTheirHighestShowNoEarlierAgent(t *testing.T) {
	simulate(t, func(s *simulation) {
		for part, r := range partRanges {
			s.limits[part] = r[1]
		}
		s.start()
		if s.await(5*time.Second, "it has an agent", s.present); s.node.Standing().Quiet > now() {
			s.fail("it waits")
		}
	})
}

func TestAnInterruptedTimingWaitsForItsCutBeforeItUndoesIt(t *testing.T) {
	simulate(t, func(s *simulation) {
		s.writeTakes = 2 * time.Second
		for part, r := range partRanges {
			s.limits[part] = r[1]
		}
		ctx, cancel := context.WithTimeout(s.Context(), time.Second+timingGap/2)
		defer cancel()
		found := Check(ctx, []*Target{s.target}, s.dir())
		if time.Sleep(time.Minute); s.allowed() != boardMax || !strings.Contains(found[0].Refusal, "interrupted") {
			t.Errorf("it is left at %v, after %+v", s.allowed(), found)
		}
	})
}

func TestRetiringANodeThatIsOffSaysSo(t *testing.T) {
	simulate(t, func(s *simulation) {
		ended := make(chan error, 1)
		s.off, s.retired = true, func(_ string, err error) { ended <- err }
		s.start()
		s.await(5*time.Second, "it has ended", func() bool { return len(ended) > 0 })
		if err := <-ended; err == nil || !strings.Contains(err.Error(), "it is off") {
			t.Errorf("it ends with %v", err)
		}
	})
}

func TestWaitingCallsDoNotSendARefusedPassword(t *testing.T) {
	simulate(t, func(s *simulation) {
		s.target.Access.Basic = true
		client := bmc.NewClient(s.target.Access, "")
		defer client.CloseIdle()
		read := func() { _, _ = client.Get(s.Context(), "/redfish/v1/Systems/Node", new(struct{})) }
		read()
		s.change(func() { s.password, s.systemTakes = "another", time.Second })
		var calls sync.WaitGroup
		for range 8 {
			calls.Go(read)
		}
		if calls.Wait(); s.refusals > 2 {
			t.Errorf("%d wrong passwords were sent", s.refusals)
		}
	})
}

func TestASlowSensorIsNoAbsence(t *testing.T) {
	simulate(t, func(s *simulation) {
		s.sample = time.Minute
		s.start()
		s.cap(1500, 10*time.Second)
		for range 8 { // A grant wakes the driver between two samples.
			s.run(40 * time.Second)
			s.node.(*remote).ring()
		}
		if s.life != 1 {
			s.fail("it has had %d agents", s.life)
		}
	})
}

func TestANodesRecordHasTheHostOfItsLastAgent(t *testing.T) {
	simulate(t, func(s *simulation) {
		s.start()
		if s.stop(); LastHost(s.dir(), "n1") != "192.0.2.7" {
			t.Errorf("it has %q", LastHost(s.dir(), "n1"))
		}
	})
}

func TestAnAdoptedNodeThatWasWatchedKeepsItsOwnLimits(t *testing.T) {
	dir := t.TempDir()
	lacking := must(Adopt(dir, []*Target{{Name: "watched"}, {Name: "capped"}}, func(t *Target) bool { return t.Name == "watched" }))
	if HasWritten(dir, "watched") || !HasWritten(dir, "capped") || !slices.Equal(lacking, []string{"capped"}) {
		t.Errorf("%v lack their originals", lacking)
	}
}
