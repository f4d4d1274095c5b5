package state

import (
	"cmp"
	"errors"
	"slices"

	"wattlease/internal/base/power"
)

// revisionsPerSecond is far more entries than roots can commit.
const revisionsPerSecond = 100_000

// Gap is a run of revisions that a recovery skipped. Any that were used have been lost.
type Gap struct {
	_        struct{} `cbor:",toarray"`
	After    uint64   // the last that was kept
	Recovery uint64   // the recovery's own
}

// CapUnnamed reports whether all nodes stay at their floors until an operator sets a cap, after a recovery or a creation that named none.
func (s *State) CapUnnamed() bool { return s.Cap == 0 && s.FormerCap != 0 }

// LostEverything reports whether the last recovery began from the cluster file alone.
func (s *State) LostEverything() bool { return len(s.Gaps) > 0 && s.Gaps[len(s.Gaps)-1].After == 0 }

// Unheard reports whether the node's agent has yet to say what floor it has, as after a
// recovery. No floor is published for it, so its device is left as it is.
func (n *Node) Unheard() bool { return n.Published == 0 }

func (g *Genesis) restore(index uint64) (*State, error) {
	s, err := Restore(g.Backup)
	if err != nil {
		return nil, err
	}
	if !s.Created() {
		return nil, errors.New("the backup holds no cluster")
	}
	s.raiseFormat(cmp.Or(g.format, Newest))
	s.Rehearsal = g.Rehearsal
	return s, s.recover(g, index)
}

// recover goes on from a state that may have lost its last changes. Those may have lowered
// the cap or the feed, changed floors or circuits, or brought in nodes, so none of these is trusted:
//
//   - The cap is the one that an operator names. Without one, no floor rises and nothing is leased.
//   - The same holds until the circuits, the limits, and the tokens and keys have each been confirmed.
//   - That cap is the feed too, unless an admin sets one first.
//   - Each machine that it knows counts at the highest setting of any node, which covers any lease or floor
//     from before, until it has taken a floor under the new epoch.
//   - Nothing is leased until the machines that it does not know have had time to be heard.
func (s *State) recover(g *Genesis, index uint64) error {
	feed := cmp.Or(s.Feed, max(s.Cap, g.Feed))
	if g.Cap > feed {
		return errors.New(aboveFeed(g.Cap, feed).Message)
	}
	if floors, loads := s.floors.lasting(), s.loadsInRecovery(); g.Cap != 0 && g.Cap < floors+loads {
		return errors.New(s.underFloors("", g.Cap, floors, loads).Message)
	}
	s.Feed, s.Doubts = feed, s.Doubts|DoubtFeed
	s.beginEpoch(g.Epoch, index, s.lastKnownSaved(g))
	s.Recovering, s.LastFound, s.FormerCap = true, 0, cmp.Or(s.Cap, s.FormerCap)
	s.CreatedAgain = g.Again && !g.Recover && s.Format() >= Format5
	s.doubtWhatWasKept()
	s.forgetClearings()
	s.Tie = s.Tie.doubted()
	s.rankAfterRecovery()
	s.dropFallingRamp(g.Cap)
	s.touchAllCircuits()
	s.setCap(Restored, g.Cap)
	request := Request{Kind: Restored, Watts: g.Cap, At: int64(g.Epoch) * 1000}
	s.Runs.RecoveredAt = request.At
	if g.NewTokens {
		s.Accounts, request.Reason = g.Accounts, "every earlier token was dropped"
		s.setAccountsInDoubt(s.Format() >= Format5) // the file may be older than its token's revocation
	}
	s.remember(&request, Result{Revision: s.Revision})
	s.distrustMachines(s.widestSetting())
	return nil
}

// loadsInRecovery returns what a recovery's cap must leave for the loads, by the rules of the log's format.
func (s *State) loadsInRecovery() power.Watts {
	switch {
	case s.Format() >= Format7:
		return s.loadsWithinLastCap(Lasting)
	case s.Format() >= Format6:
		return s.loadsWithinLastCap(Now)
	}
	return s.Schedule.Loaded
}

// loadsWithinLastCap leaves out what had passed the last cap. A reading says nothing of today, so that cap can always
// be named again. Nothing is leased until the loads are confirmed.
func (s *State) loadsWithinLastCap(when Outlook) power.Watts {
	return min(s.CapRoom(when).Loads, max(cmp.Or(s.Cap, s.FormerCap)-s.floors.lasting(), 0))
}

// LowestRestoredCap returns the lowest cap that a recovery from this state may name.
func (s *State) LowestRestoredCap() power.Watts {
	return s.floors.lasting() + s.loadsWithinLastCap(Lasting)
}

// distrustMachines ends all leases, and counts each machine at its highest setting, or at widest if that is more.
func (s *State) distrustMachines(widest power.Watts) {
	for name, key := range s.keys {
		if key.Serial != 0 { // the roots may have a new secret
			s.unusedKeys[name] = true
		}
	}
	s.distrustStrays(widest)
	for _, e := range s.Enclaves {
		holder := e.Manager.Manager
		*e = Enclave{Name: e.Name, Members: e.Members, Size: e.Size, Parts: e.Parts, LastPart: e.LastPart, LongestSettle: e.LongestSettle, LongestWrite: e.LongestWrite, Hall: e.Hall}
		if e.Hall != nil {
			s.doubtHall(e, holder)
		}
		for _, p := range e.Parts {
			p.set(0, 0)
		}
		for _, n := range e.Members {
			n.Published, n.Down = 0, false
			n.Guessed = true
			s.reserve(n, max(n.Reserved, s.highestSetting(n.asStray()), widest))
			s.awaitConfirmation(n)
		}
	}
}

// noteFound takes and returns the FoundIn of a machine that is heard. Only its first announcement in a
// recovery begins the wait anew: a machine announces itself again whenever it gains or loses a node's lease.
func (s *State) noteFound(foundIn uint64) uint64 {
	if s.Recovering && foundIn != s.Epoch {
		s.LastFound = s.Revision
	}
	if s.Recovering || !s.MayCall(foundIn) {
		return s.Epoch
	}
	return foundIn
}

// QuietSince returns the revision from which a recovery's wait is counted, or 0 if that cannot begin yet.
func (s *State) QuietSince() uint64 {
	if s.IsSite && slices.ContainsFunc(s.Enclaves, func(e *Enclave) bool { return e.Hall.Doubted }) {
		return 0
	}
	if s.Recovering && s.LastFound == 0 && s.Floors() == 0 {
		return s.Gaps[len(s.Gaps)-1].Recovery
	}
	return s.LastFound
}

// MayCall takes a machine's FoundIn, and reports whether it has announced itself to this cluster. An address
// from before a recovery is not used until then, or a restore that is only rehearsed would take over every node.
func (s *State) MayCall(foundIn uint64) bool { return s.RecoveredIn == 0 || foundIn == s.RecoveredIn }

// CapGoal returns the cap, or the lower one that it is ramping down to.
func (m *Machine) CapGoal() power.Watts {
	if ramp, found := m.Schedule.Limit(CapRamp); found && ramp.fallsToCap() {
		return ramp.Watts
	}
	return m.Cap
}

// dropFallingRamp comes before the recovery's cap ends a lowering that was still on its ramp. The
// operator must be told of the cap that the machine was going to, and not of the one that it was leaving.
func (s *State) dropFallingRamp(named power.Watts) {
	if goal := s.CapGoal(); goal < s.Cap {
		s.FormerCap = goal
		s.markReplaced(func(p Pending) bool { return p.Limit == CapRamp && (named == 0 || named > p.Cap) })
	}
}

// lastKnownSaved returns the last revision that is sure to mean here what it meant before the recovery. A backup
// holds only saved entries. But a log may end in some that were never saved, whose revisions a later leader used again.
func (s *State) lastKnownSaved(g *Genesis) uint64 {
	switch {
	case g.Again:
		return 0
	case g.Recover && s.Saved != 0:
		return s.Saved
	}
	return s.Revision
}

// beginEpoch outranks every fence from before, and skips every revision that the old epoch
// can have reached. A client that waits for a lost change is thus never told of another.
//
// The first revision follows from the epoch alone. Counted from the state's last, it could be one that
// the restore of a newer backup has used a moment before.
func (s *State) beginEpoch(clock, index, kept uint64) {
	epoch := epochAfter(max(s.Epoch, s.Revision/revisionsPerSecond), clock)
	s.Base, s.RecoveredIn, s.Saved = epoch*revisionsPerSecond, epoch, kept
	s.Gaps = append(slices.Clip(s.Gaps), Gap{After: kept, Recovery: s.Base + index})
	s.formerEpoch = s.Epoch
	s.Epoch, s.Revision = epoch, s.Base+index
}

// epochAfter returns the time, unless that is before the last epoch. It then still rises with the time, for a day at once:
// two restores of one backup must differ, or the second would meet the first one's fences and revisions as its own.
//
// A right clock can be a few seconds before the last epoch, since each recovery takes a second of its own.
func epochAfter(last, clock uint64) uint64 {
	const day, fewSeconds = 24 * 60 * 60, 10
	if clock+fewSeconds >= last {
		return max(clock, last+1)
	}
	return last + 1 + clock%day
}

// distrustStrays counts the machines that were off or outside as if they had come back.
func (s *State) distrustStrays(widest power.Watts) {
	for name := range s.off {
		if len(s.strays[name]) == 0 {
			s.addStray(Stray{Node: name})
		}
	}
	for name, strays := range s.strays {
		for i, stray := range strays {
			s.countFloors(s.CircuitOf(name), stray.sums().negated())
			stray.Heard = false
			strays[i] = s.assumeHighest(stray)
			strays[i].Floor = max(strays[i].Floor, widest)
			s.countFloors(s.CircuitOf(name), strays[i].sums())
		}
	}
}

// widestSetting returns the highest setting that any node is registered with. A lost change may have refitted any other with such hardware.
func (s *State) widestSetting() (widest power.Watts) {
	for _, nodes := range []map[string]*Node{s.nodes, s.off} {
		for _, n := range nodes {
			widest = max(widest, n.Sheet.Max)
		}
	}
	return widest
}

// highestSetting returns the most that a machine can have been set to.
func (s *State) highestSetting(machine Stray) power.Watts {
	if machine.Hardware != nil {
		return min(machine.Hardware.Max, s.credibleFloor(machine.Node))
	}
	if n := s.registered(machine.Node); n != nil {
		return max(n.Sheet.Max, n.Dormant)
	}
	return s.Max
}

// dormantFloor returns the Dormant of a node that goes off. A recovery's guess counts only as far as the node's own
// range: an operator who switches a node on vouches for that, and a guess beyond it might never fit the node's circuit.
func (s *State) dormantFloor(n *Node, machine Stray) power.Watts {
	if machine.Assumed {
		highest := n.Sheet.Max
		if n.Hardware != nil {
			highest = max(highest, n.Hardware.Max)
		}
		machine.Floor = min(machine.Floor, highest)
	}
	return max(machine.Floor, n.Dormant)
}
