package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"wattlease/internal/root/state"
)

// FirstCopySeed and the seeds after it, up to FirstOddSeed, all draw a copied machine.
const FirstCopySeed = 500_000_000_000

// drawsCopy has a random stream of its own, so the other seeds keep their stories.
func drawsCopy(seed uint64) bool { return rand.New(rand.NewPCG(seed, 47)).IntN(4) == 0 }

func isCopySeed(seed uint64) bool { return FirstCopySeed <= seed && seed < FirstOddSeed }

var (
	// detours leave a way from the leader to a machine, through some manager.
	detours = []fault{(*storm).cutFromRoots, (*storm).cutFromRoots, (*storm).restartManager}
	// silencings may leave none.
	silencings = []fault{(*storm).isolateNode, (*storm).pauseAgent, (*storm).stopAgent, (*storm).restartAgent}
	copyFaults = slices.Concat(detours, silencings, silencings, []fault{
		(*storm).crash, (*storm).crashManager, (*storm).deposeManager, (*storm).deposeLeader, (*storm).echo, (*storm).degrade,
	})
	copyActs = []act{(*storm).setFloor, (*storm).setFloor, (*storm).flipFloor, (*storm).lowerCap, (*storm).move, (*storm).shiftDemand}
)

// copyMachine powers the spare machine up with all that another has: its name, key, ID and floor.
func (s *storm) copyMachine(original *node) (twin *node) {
	s.rearranged, twin = true, s.spare()
	s.note("%s at %v is copied to %v", original, original.addr, twin.addr)
	twin.name, twin.key, twin.id = original.name, original.key, original.id
	twin.copied, original.copied = true, true
	s.reinstall(twin, original.sheet, original.setting.Floor)
	twin.unpowered = false
	twin.start()
	return twin
}

func (s *storm) bothCounted(original, twin *node) bool {
	return s.watched(original.self()).counted && s.watched(twin.self()).counted
}

// runStormWithCopy copies a machine, and then aims faults and changes at the two for long enough that the lease can pass back and forth.
func (s *storm) runStormWithCopy() {
	s.await(reuseLimit, s.serving)
	original, silenced := s.anyNode(), s.chance(0.4)
	for range s.rng.IntN(3) {
		pick(s.world, detours...)(s, original)
	}
	twin := s.copyMachine(original)
	if silenced {
		pick(s.world, silencings...)(s, original)
	} else if !s.await(reuseLimit, func() bool { return s.bothCounted(original, twin) }) {
		s.fail("cap", "the copy of %s is not counted, though both can be heard", original)
	}
	length := pick(s.world, 10*time.Second, 25*time.Second, 45*time.Second)
	if s.chance(0.5) {
		s.cut(forGood, []*process{pick(s.world, original, twin).self()}, processesOf(s.roots))
	}
	for range 2 + s.rng.IntN(10) {
		s.soon(s.span(0, length), func() { pick(s.world, copyFaults...)(s, pick(s.world, original, twin)) })
		s.soon(s.span(0, length), func() { pick(s.world, copyActs...)(s, original) })
	}
	s.run(length)
	if s.chance(0.3) {
		s.disobeyOutOfReach(pick(s.world, original, twin))
	}
}

// disobeyOutOfReach ends the faults. A machine that is cut off from the roots then ignores its grants, perhaps
// after a takeover. The others must make room for it, whether or not it has the lease.
func (s *storm) disobeyOutOfReach(n *node) {
	s.heal()
	s.run(2 * time.Second) // in which a restarted agent says where it is
	if s.holding {
		s.freeHeldWatts()
	}
	s.demandMachinesFound(nil)
	s.demandOrder()
	reconnect := s.impose(&rule{match: s.between([]*process{n.self()}, processesOf(s.roots), false), loss: 1})
	if s.chance(0.5) {
		s.managerFor(n).down()()
	}
	obey := s.disobey(n)
	s.await(s.roomLimit(), func() bool { s.followExposures(); return false })
	s.demandRoomForDisobedient(time.Second)
	obey()
	forgiven := func() bool {
		s.clearMended()
		return s.log.state.Overdraws() == state.Overdraws{}
	}
	if !s.await(2*s.delays()+forgivingLimit, forgiven) {
		s.fail("reuse", "a device that obeys again is still on record")
	}
	reconnect()
}

// longDuration draws the length of a fault that may last until a lease has passed to another machine.
func (s *storm) longDuration() time.Duration { return s.duration() + s.millis(0, 0, 8000, 14000) }

func (s *storm) cutFromRoots(n *node) {
	s.cut(s.longDuration(), []*process{n.self()}, processesOf(s.roots))
}

func (s *storm) restartManager(n *node) { s.takeDown(s.managerFor(n), s.span(0, 2*time.Second)) }
func (s *storm) pauseAgent(n *node)     { s.lasting(s.longDuration(), n.pause()) }
func (s *storm) stopAgent(n *node)      { s.takeDown(n.self(), s.longDuration()) }
