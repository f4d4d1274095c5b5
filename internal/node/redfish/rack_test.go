package redfish

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/redfish/mock"
)

func TestEachStyleIsCappedAndGivenBack(t *testing.T) {
	t.Parallel()
	for _, style := range []mock.Style{mock.Controls, mock.Power, mock.Metrics, mock.GPUs} {
		t.Run(string(style), func(t *testing.T) {
			b := newBench(t, func(c *mock.Config) { c.Style = style })
			b.setByHand("n2", 2800)
			b.start()
			b.expect(b.claim(0) == highest && b.claim(1) == 2800, "the nodes do not claim what they can draw")
			b.set(0, 2000)
			b.set(1, lowest)
			b.expect(b.truth(0).Limit == 2000 && b.truth(1).Limit == lowest, "a write landed before its limit")
			b.await("the sensor shows the cut", func() bool { return b.node(0).Sense().Draw < 2020 })
			b.rack.Close()
			b.rack.drivers.Wait()
			b.expect(b.truth(0).Limit == 2000 && b.truth(0).Uncaps == 0, "a node was uncapped")
			RestoreNow(t.Context(), b.file.State, must(b.file.Select(nil)), func(node string, err error) { b.expect(err == nil, fmt.Sprint(node, err)) })
			b.expect(b.truth(0).Limit == 0 && b.truth(1).Limit == 2800 && !HasWritten(b.file.State, "n1"), "the nodes lack their own limits")
		})
	}
}

func TestAWatchedNodeIsOnlyRead(t *testing.T) {
	b := newBench(t)
	b.mode = datasheet.Watch
	b.start().set(0, 2000)
	b.awaitSamples(0, 3)
	r := b.node(0).Sense()
	b.expect(r.Draw == 2000 && r.Draw+r.Withheld == r.Counted && r.Counted > 3000, fmt.Sprintf("the reading is %+v", r))
	b.expect(b.truth(0).Writes == 0, "it was written to")
}

func TestASettingThatIsInForceIsNotWrittenAgain(t *testing.T) {
	b := newBench(t).start()
	b.set(0, 2000)
	b.set(0, 2000)
	b.restart()
	b.expect(b.claim(0) == 2000 && b.node(0).Standing().Quiet <= b.rack.Now(), "the next run is unsure of the setting")
	b.set(0, 2000)
	b.awaitSamples(0, 5)
	b.expect(b.truth(0).Writes == 1 && b.truth(0).Logins == 1, "it wrote or logged in again")
}

// delayRaise has a raise get no answer, and wait in the BMC.
func (b *bench) delayRaise() {
	b.set(0, 1500)
	b.fault("n1", mock.Delay)
	b.write(0, 3000)
	b.await("the raise has arrived", func() bool { return b.truth(0).Writes == 2 })
}

// cutPastRaise fails if the cut is confirmed before the raise has landed and been undone.
func (b *bench) cutPastRaise() {
	b.set(0, 1300)
	b.expect(b.truth(0).Limit == 1300, "the cut was confirmed while the raise was in force")
	writes := b.truth(0).Writes
	b.awaitSamples(0, 50)
	b.expect(b.truth(0).Limit == 1300 && b.truth(0).Writes == writes, "the raise landed after the cut was confirmed")
}

func TestALateRaiseCannotUndoAConfirmedCut(t *testing.T) {
	b := newBench(t).start()
	b.delayRaise()
	b.cutPastRaise()
}

func TestAnUnansweredRaiseOutlivesItsAgent(t *testing.T) {
	b := newBench(t, func(c *mock.Config) { c.Late = 6 * time.Second }).start()
	b.delayRaise()
	atKill := must(os.ReadFile(statePath(b.file.State, "n1", ".record")))
	b.rack.Close()
	b.rack.drivers.Wait()
	must(0, os.WriteFile(statePath(b.file.State, "n1", ".record"), atKill, 0o600))
	b.start()
	b.expect(b.claim(0) == 3000, "the next run does not claim the raise")
	b.cutPastRaise()
}

func TestARaiseThatLandsUnconfirmedIsStillClaimed(t *testing.T) {
	b := newBench(t, func(c *mock.Config) { c.Late = time.Second }).start()
	b.delayRaise()
	b.fault("n1", mock.PowerOff) // so that the cut is never sent
	b.write(0, 1300)
	b.await("the raise has landed", func() bool { return b.truth(0).Limit == 3000 })
	b.awaitLog("do not take their settings")
	b.awaitSamples(0, 40)
	b.expect(!b.node(0).Sense().Ungoverned, "its own raise is taken for someone else's")
	b.restart()
	b.expect(b.claim(0) == 3000, "the next run claims less than is in force")
}

func TestACutThatDoesNotReadBackNeverLands(t *testing.T) {
	t.Parallel()
	for _, fault := range []mock.Fault{mock.Drop, mock.Lose} {
		t.Run(string(fault), func(t *testing.T) {
			b := newBench(t).start()
			b.set(0, 3000)
			b.fault("n1", fault)
			serial := b.write(0, 1500)
			b.await("it is tried again", func() bool { return b.truth(0).Writes >= 3 })
			b.expect(!b.landed(0, serial), "it has landed")
			b.fault("n1", mock.Sound)
			b.await("it lands", func() bool { return b.landed(0, serial) })
		})
	}
}

func TestALimitThatIsLostOrRaisedIsCountedAndMended(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*bench){
		"reboot":   func(b *bench) { b.fault("n1", mock.Reboot) },
		"raised":   func(b *bench) { b.setByHand("n1", 2500) },
		"disabled": func(b *bench) { b.setByHand("n1", 0) },
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, func(c *mock.Config) { c.Demand = 1000 }).start() // so that no sensor shows it
			b.set(0, 2000)
			spoil(b)
			b.await("it is counted", func() bool { return b.node(0).Sense().Ungoverned })
			b.await("it is mended", func() bool { return !b.node(0).Sense().Ungoverned })
			b.expect(b.truth(0).Limit == 2000, "it is no longer counted, and not mended")
		})
	}
}

func TestALostLimitIsStillCountedByTheNextRunIfItsBMCIsSilent(t *testing.T) {
	b := newBench(t).start()
	b.set(0, 2000)
	b.fault("n1", mock.Drop)
	b.setByHand("n1", 0)
	b.await("it is counted", func() bool { return b.node(0).Sense().Ungoverned })
	b.fault("n1", mock.Silent)
	b.rack.Close()
	b.rack.drivers.Wait()
	b.open()
	b.await("it is counted again", func() bool { return b.node(0).Sense().Ungoverned && !b.node(0).Standing().Absent })
	b.expect(b.claim(0) == 2000, "its setting is forgotten")
}

func TestOnlyAGrantRaisesALimit(t *testing.T) {
	b := newBench(t).start()
	b.set(0, 2000)
	b.restart()
	b.setByHand("n1", 1500)
	restarted := b.rack.Now()
	b.await("the agent may cut", func() bool { return b.rack.now.Sub(restarted) > verdictWait && b.rack.unchallenged(b.rack.now) })
	b.awaitSamples(0, 5)
	b.expect(b.truth(0).Limit == 1500, "it was raised with no grant")
	b.setByHand("n1", 0)
	b.await("it is cut with no grant", func() bool { return b.truth(0).Limit == 2000 })
}

func TestAnAgentThatIsACopyWritesNothing(t *testing.T) {
	b := newBench(t).start()
	b.set(0, 2000)
	b.restart()
	b.setByHand("n1", 2500) // by the agent on another machine
	b.awaitSamples(0, 5)
	b.node(0).Disown()
	b.awaitLog("device adopt")
	b.expect(b.truth(0).Limit == 2500 && b.node(0).Standing().Absent, "it has written, or still speaks for the node")
	b.restart()
	b.expect(b.node(0).Standing().Foreign, "the next run takes the node for its own")
}

func TestASuccessorWaitsOutItsPredecessorsWrites(t *testing.T) {
	b := newBench(t, func(c *mock.Config) { c.Late = time.Hour })
	b.setByHand("n1", 2000)
	b.start()
	b.expect(b.node(0).Standing().Quiet > b.rack.Now() && b.node(1).Standing().Quiet == 0, "only a BMC with no limit can have had no agent")
	_, err := Adopt(b.file.State, must(b.file.Select(nil)), func(*Target) bool { return false })
	b.expect(errors.Is(err, ErrServed), "nodes were adopted under a running agent")
	b.rack.Close()
	b.rack.drivers.Wait()
	must(Adopt(b.file.State, must(b.file.Select(nil)), func(*Target) bool { return false }))
	b.start()
	b.expect(b.node(1).Standing().Adopted && b.node(1).Standing().Quiet > b.rack.Now(), "an adopted node may free watts at once")
}

func TestALimitThatWouldSwitchTheNodeOffIsNeverWritten(t *testing.T) {
	b := newBench(t)
	b.fault("n1", mock.PowerOff)
	b.start().write(0, 1500)
	b.awaitLog("set that to NoAction")
	b.await("it counts as uncapped", func() bool { return b.node(0).Sense().Ungoverned })
	b.expect(b.truth(0).Writes == 0, "it was written to")
}

func TestNoSettingOutsideTheRangeIsWritten(t *testing.T) {
	b := newBench(t).start()
	for _, watts := range []power.Watts{0, -5, lowest - 1, highest + 1} {
		_, err := b.node(0).Write(device.Setting{Cap: watts, Floor: min(watts, lowest), Until: clock.Never})
		b.expect(err != nil, fmt.Sprint(watts, " was taken"))
	}
	b.awaitSamples(0, 3)
	b.expect(b.truth(0).Writes == 0, "it was written to")
}

func TestASilentBMCHoldsUpNoOtherAndIsNotSpokenFor(t *testing.T) {
	b := newBench(t)
	b.fault("n1", mock.Silent)
	b.open()
	b.await("the other has an agent", func() bool { return b.node(1).Sense().Counted > 0 })
	b.set(1, 2000)
	b.expect(b.node(0).Standing().Life == 0, "an agent speaks for a BMC that it has never read")
}

func TestAnUncappedNodeIsCountedIfItsBMCFallsSilentBeforeItsFirstCut(t *testing.T) {
	b := newBench(t).start()
	b.fault("n1", mock.Silent)
	b.write(0, 2000)
	b.await("it is counted", func() bool { return b.node(0).Sense().Ungoverned && !b.node(0).Standing().Absent })
}

func TestANodeFallsSilentWithItsBMC(t *testing.T) {
	b := newBench(t).start()
	b.set(0, 2000)
	b.fault("n1", mock.Silent)
	b.await("it is absent", func() bool { return b.node(0).Standing().Absent })
	b.fault("n1", mock.Sound)
	b.await("it is back", func() bool { return !b.node(0).Standing().Absent })
	b.expect(b.claim(0) == 2000 && b.truth(0).Writes == 1, "its setting has changed")
}

func TestANodeThatIsOffIsSilentAndBootsAtItsLowest(t *testing.T) {
	b := newBench(t).start()
	b.set(0, 2000)
	b.fault("n1", mock.Off)
	b.await("it is absent, at its lowest", func() bool { return b.node(0).Standing().Absent && b.truth(0).Limit == lowest })
	b.fault("n1", mock.Sound)
	b.await("it is back", func() bool { return !b.node(0).Standing().Absent && b.truth(0).Limit == 2000 })
}

func TestAFailedSensorIsNoReadingOfZero(t *testing.T) {
	b := newBench(t).start()
	b.set(0, 2000)
	b.fault("n1", mock.Blind)
	b.await("the reading is incomplete", func() bool { return b.node(0).Sense().Incomplete })
	r := b.node(0).Sense()
	b.expect(r.Draw >= highest && r.Draw-r.Guessed == 2000, fmt.Sprintf("the reading is %+v", r))
}

func sharedBMC(c *mock.Config) { c.Nodes, c.PerBMC = []string{"n1", "n2", "n3", "n4"}, 4 }

func TestNodesShareTwoConnectionsAndSessionsThatEnd(t *testing.T) {
	b := newBench(t, sharedBMC, func(c *mock.Config) { c.Session, c.Latency = 3*time.Second, 10*time.Millisecond }).start()
	b.await("two sessions have ended", func() bool { return b.truth(0).Logins >= 3 })
	for i := range 4 {
		b.set(i, 2000+power.Watts(i))
	}
	for i := range 4 {
		b.expect(b.truth(i).Limit == 2000+power.Watts(i), "a node has another's limit")
	}
	b.expect(b.truth(0).Connections <= 2 && b.truth(0).Refusals == 0, "it has too many connections")
}

func TestASessionThatEndedBetweenRunsIsNoWrongPassword(t *testing.T) {
	b := newBench(t).start()
	b.rack.Close()
	b.rack.drivers.Wait()
	b.fault("n1", mock.Reboot)
	b.start()
	b.expect(b.truth(0).Logins >= 2 && !strings.Contains(b.log.String(), "refused"), "it has not just logged in again")
}

func TestAWrongPasswordIsNotRetriedIntoALockout(t *testing.T) {
	t.Parallel()
	for _, basic := range []bool{false, true} {
		t.Run(fmt.Sprint("basic=", basic), func(t *testing.T) {
			b := newBench(t, sharedBMC)
			file := b.file.Targets[0].Access.PasswordFile
			right := must(os.ReadFile(file))
			must(0, os.WriteFile(file, []byte("wrong"), 0o600))
			for i := range b.file.Targets {
				b.file.Targets[i].Access.Basic = basic
			}
			for range 4 { // as under systemd
				b.log = lockedText{}
				b.open()
				b.awaitLog("was refused")
				b.rack.Close()
				b.rack.drivers.Wait()
			}
			b.expect(b.truth(0).Refusals == 1, "it was tried again within a minute")
			b.open()
			must(0, os.WriteFile(file, right, 0o600))
			b.await("the right one is tried", func() bool { return b.node(0).Sense().Draw > 0 })
		})
	}
}

func TestARetiringNodeKeepsItsLimitUntilTheClusterHasRoom(t *testing.T) {
	b := newBench(t).start()
	b.set(0, 2000)
	ended := make(chan error, 1)
	b.mode, b.retired = datasheet.Watch, func(_ string, err error) { ended <- err }
	b.restart()
	b.set(0, 1500)
	b.awaitSamples(0, 3)
	b.expect(b.node(0).Sense().Retiring && b.truth(0).Limit == 2000, "it has not just asked for room")
	must(b.node(0).Write(device.Setting{Cap: lowest, Floor: lowest, Counted: true}))
	b.await("it is retired", func() bool { return len(ended) > 0 })
	b.expect(<-ended == nil && b.truth(0).Limit == 0, "it still has a limit")
}

func TestAnAnswerProvesOnlyAWriteThatHasNoTwin(t *testing.T) {
	shows := func(setting power.Watts) bool { return setting == 2000 }
	for _, c := range []struct {
		before doubts
		left   int
	}{
		{doubts{{2000, 10, true}}, 0},
		{doubts{{2000, 10, false}}, 1},
		{doubts{{2500, 10, true}}, 1},
		{doubts{{2500, 5, false}}, 0},
		{doubts{{2000, 8, false}, {2000, 10, true}}, 2},
	} {
		if left := c.before.afterRead(5, shows); len(left) != c.left {
			t.Errorf("%v leaves %v", c.before, left)
		}
	}
}
