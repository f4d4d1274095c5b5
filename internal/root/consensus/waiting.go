package consensus

import (
	"cmp"
	"fmt"
	"slices"
)

func idsOf(members []Member, match func(Member) bool) (found []int) {
	for _, m := range members {
		if match(m) {
			found = append(found, m.ID)
		}
	}
	return found
}

func inPhase(members []Member, phases ...Phase) []int {
	return idsOf(members, func(m Member) bool { return slices.Contains(phases, m.Phase) })
}

// waiting explains why there is no leader, and says what an operator can do.
func (r *Replica) waiting(members []Member) string {
	return cmp.Or(r.unableToTakePart(members), r.awaitedDisks(members))
}

// unableToTakePart names replicas that run but can do nothing, if there are any.
func (r *Replica) unableToTakePart(members []Member) string {
	otherVersion, foreign := inPhase(members, OtherVersion), inPhase(members, Foreign)
	miscounting := idsOf(members, func(m Member) bool {
		return m.Phase == Foreign && m.ID != r.config.ID && r.countsOtherwise(r.peer(m.ID))
	})
	stalled := idsOf(members, func(m Member) bool { return m.Stalled })
	switch {
	case r.ticks < r.twinUntil:
		return fmt.Sprintf("another process has started as root %d, on this machine or another: stop one of the two", r.config.ID)
	case r.laterDisks() != 0:
		return fmt.Sprintf("root %d was removed or rolled back, and accepts no loss since roots %v have later disks: keep those, and retire this one or start it with an empty data directory; "+
			"if they have been lost since, restart it", r.config.ID, r.laterDisks().ids())
	case r.hasWithdrawn():
		return fmt.Sprintf("root %d lacks a saved change of the roots, so it was removed or rolled back: if today's roots have their disks, start those, and replace or retire this one; "+
			"otherwise restore a backup, or start all of these roots and give one --accept-loss", r.config.ID)
	case r.view.Role(r.config.ID) == Outside:
		return fmt.Sprintf("the cluster has no root %d: add it with `wattlease root add`", r.config.ID)
	case len(otherVersion) > 0:
		return fmt.Sprintf("roots %v run an older version of wattlease than root %d, and cannot read its log: upgrade and restart them", otherVersion, r.config.ID)
	case len(miscounting) > 0:
		return fmt.Sprintf("root %d's cluster file lists %d roots, and those of roots %v list another number: correct the file that was changed, and restart its root",
			r.config.ID, r.founders.size(), miscounting)
	case slices.Contains(foreign, r.config.ID):
		return fmt.Sprintf("root %d holds another cluster's data than most roots do: stop it, and see `wattlease root replace --help`", r.config.ID)
	case r.inFork()&setOf(foreign) != 0:
		return fmt.Sprintf("roots %v were rolled back, and have withdrawn: keep root %d's disk, and start those with empty data directories", r.inFork().ids(), r.config.ID)
	case len(foreign) > 0:
		return fmt.Sprintf("roots %v hold another cluster's data than root %d: empty the data directories that are out of date", foreign, r.config.ID)
	case len(stalled) > 0:
		return fmt.Sprintf("roots %v cannot write their disks, which are full or have stalled: make room on them", stalled)
	default:
		return ""
	}
}

// awaitedDisks says why the disks that are up are not enough.
func (r *Replica) awaitedDisks(members []Member) string {
	members = slices.DeleteFunc(slices.Clone(members), func(m Member) bool { return m.Role == Invited })
	withDisk := func(disk Soundness) []int {
		return idsOf(members, func(m Member) bool { return m.Phase >= Recovering && m.Disk == disk })
	}
	missing, restarted := inPhase(members, Missing), inPhase(members, Recovering, CatchingUp)
	if unadmitted := inPhase(members, Recovering); len(unadmitted) > 0 {
		restarted = unadmitted
	}
	lost, mostAreWhole := withDisk(Lost), isMajority(members, func(m Member) bool { return m.Phase >= Recovering && m.Disk == Whole })
	all := r.compare(r.peers)
	live := r.compare(slices.DeleteFunc(slices.Clone(r.peers), func(p *peer) bool { return slices.Contains(missing, p.id) }))
	rolledBack := mostAreWhole && live.last.before(live.committed)
	canElect := r.stage == Trusted && isMajority(members, func(m Member) bool {
		return m.ID == r.config.ID || m.Phase >= CatchingUp && r.peer(m.ID).report.Votes
	})

	switch {
	case rolledBack:
		return r.lackedEntry(live, missing, restarted)
	case canElect && mostAreWhole:
		return "waiting for a leader: check that the roots can reach each other"
	case len(missing) > 0 && mostAreWhole && len(restarted) > 0:
		return fmt.Sprintf("waiting for roots %v, since roots %v have restarted and cannot tell whether they lack a saved change: "+
			"start the missing ones or, if no root's machine was rolled back, restart another root with --without", missing, restarted)
	case len(missing) > 0 && len(missing) == len(members)-1: // only another root could tell it of its removal
		return fmt.Sprintf("waiting for roots %v: start them, with empty disks if theirs are lost; "+
			"but if `wattlease root list` has no root at this address, this one was removed: disable its unit", missing)
	case len(missing) > 0 && !mostAreWhole:
		return fmt.Sprintf("waiting for roots %v: start them, with empty disks if theirs are lost", missing)
	case all.create || r.enough(all):
		return "waiting for a leader: check that the roots can reach each other"
	case !all.hasLineage && r.config.Create != 0:
		return "the roots would not create the same cluster: give every one --create, the same cluster file and the same --cap, or the same backup and options"
	case !all.hasLineage:
		return "every root is empty: restore a backup or, to make a new cluster, start them all with --create and the same cluster file"
	case r.pendingAcceptance() != nil && len(r.absentNewcomers()) > 0:
		return fmt.Sprintf("waiting for roots %v, which were being added and may have the longest log: start them, or give --without as well as --accept-loss", r.absentNewcomers())
	default:
		return fmt.Sprintf("the disks of roots %v are empty, old or incomplete, so saved changes may be lost: "+
			"restore a backup, or restart one root with --accept-loss", lost)
	}
}

// lackedEntry explains why a saved entry is in none of the logs that were compared.
func (r *Replica) lackedEntry(live comparison, missing, restarted []int) string {
	switch {
	case len(missing) > 0 && len(restarted) == 0:
		return fmt.Sprintf("entry %d was saved by roots that root %d is cut off from: check that it and roots %v can reach each other", live.committed.Index, r.config.ID, missing)
	case !r.rolledBack(live): // entries are still being saved, so the reports are only old
		return "waiting for a leader: check that the roots can reach each other"
	case len(missing) > 0:
		return fmt.Sprintf("waiting for roots %v, since entry %d was saved and is on none of the other disks, so one of those disks was rolled back: "+
			"start them, with empty disks if theirs are lost", missing, live.committed.Index)
	default:
		return fmt.Sprintf("entry %d was saved and is on no disk, so a root's machine was rolled back: "+
			"restore a backup, or restart one root with --accept-loss", live.committed.Index)
	}
}
