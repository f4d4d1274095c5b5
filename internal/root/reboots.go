package root

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/state"
)

// Two roots that were rolled back and a third that has since been removed look just like three after a power cut, and have an old cap. Only
// the cache of a manager or an agent shows the difference, by today's list of roots. So roots that have all rebooted take no manager
// until the caches that they hear agree with them, or an operator confirms. The log keeps that doubt through restarts.
//
// The first cache to be heard may be an old one, and the removed root may never have stopped. So a cache that proves a later list raises
// the doubt at any time, whichever root hears it. A list from roots of 0.6.0 has no proof. It counts only for a while after a reboot, or
// any node's key could stop the cluster at any time. Its own node still refuses these roots' managers; see package datagram.
//
// Rolled-back roots may have been changed since, so that their list passes for the later one. A proven list counts then too, if their log went past its place without it.
//
// Nodes that keep their settings do not fall without a manager. If there are any, the leader soon takes the managers, and offers them nothing.
// Their caches are then its own work, so only an operator ends the doubt.

// lateCaches is how long after the doubt's end a cache with no proof can bring it back. It covers the boot of a whole machine in stages.
const lateCaches = 30 * time.Minute

// patience is how long managers and agents are heard in vain before a leader gives up on caches.
// An agent that has no manager announces itself at least every 4 s, so it has two chances.
const patience = 9 * time.Second

// reboot is what one process of a root knows of that.
type reboot struct {
	heardCache bool // some manager or agent has followed an epoch
	heard      caches

	firstManager, firstAgent clock.Time // when one was first heard, or 0

	recent  bool       // the doubt may come back: it ended less than lateCaches ago, and not on an operator's word
	doubted clock.Time // when there was last a reason for it
}

// caches has versions of the list of roots that managers and agents have shown: the latest, and the proven one that tells most.
type caches struct{ claimed, proven wire.RootsVersion }

func (c caches) passedOn() consensus.Caches {
	return consensus.Caches{Claimed: c.claimed, Proven: c.proven}
}

func (r *Root) hearCache(now clock.Time, m wire.Message) {
	b := &r.reboot
	switch m := m.(type) {
	case *wire.Hello:
		b.firstManager = cmp.Or(b.firstManager, now)
		b.heardCache, b.heard.claimed = b.heardCache || m.Leader.Epoch != 0, b.heard.claimed.Later(m.LatestRoots())
		r.takeAsProven(m.LatestRoots()) // a manager's key could break the cap anyway
	case *wire.Announce:
		latest := m.Roots.Has.Later(m.Cleared)
		b.firstAgent = cmp.Or(b.firstAgent, now)
		b.heardCache, b.heard.claimed = b.heardCache || m.Followed != 0, b.heard.claimed.Later(latest)
		if m.Proof != 0 && r.lacks(latest) && r.config.ProveRoots != nil && m.Proof == r.config.ProveRoots(latest) {
			r.takeAsProven(latest)
		}
	}
}

// takeAsProven keeps the latest list of this epoch, but any that the log lacks before all that it has.
func (r *Root) takeAsProven(v wire.RootsVersion) {
	kept := &r.reboot.heard.proven
	switch {
	case v.Epoch != r.state.Epoch, v == *kept:
	case r.lacks(v) != r.lacks(*kept):
		if r.lacks(v) {
			*kept = v
		}
	case v.Epoch != kept.Epoch, v.After(*kept):
		*kept = v
	}
}

// lacks reports whether a list of roots is of this epoch, and is known not to be in this root's committed log.
func (r *Root) lacks(v wire.RootsVersion) bool {
	own := r.rootsVersion()
	return v.Epoch == r.state.Epoch && v != own && (v.After(own) || r.config.SkippedRoots != nil && r.config.SkippedRoots(v.Index))
}

// allCaches adds what the other roots have heard. Its proven list is the latest that this root lacks, if any.
func (r *Root) allCaches() caches {
	all := caches{claimed: r.reboot.heard.claimed}
	prove := func(v wire.RootsVersion) {
		if r.lacks(v) {
			all.proven = all.proven.Later(v)
		}
	}
	prove(r.reboot.heard.proven)
	for _, c := range r.log.CachesElsewhere() {
		all.claimed = all.claimed.Later(c.Claimed)
		prove(c.Proven)
	}
	return all
}

func (r *Root) isAfterReboot() bool { return r.config.AfterReboot != nil && r.config.AfterReboot() }

// timeReboot runs on every replica, since any may lead when a late cache is heard.
func (r *Root) timeReboot(now clock.Time) {
	if b := &r.reboot; r.isAfterReboot() || r.state.Doubts.Has(state.DoubtDisks) {
		b.recent, b.doubted = true, now
	} else if now.Sub(b.doubted) > lateCaches {
		b.recent = false
	}
}

// noteRequest lets an operator's word outweigh all caches.
func (b *reboot) noteRequest(request *state.Request, result state.Result) {
	if request.Kind == state.ConfirmLimits && result.Refusal == nil {
		b.recent = false
	}
}

// isOutvoted reports whether a late cache has shown a change of the roots that this one lacks. Another epoch's may be a rehearsal's.
func (r *Root) isOutvoted() bool {
	all := r.allCaches()
	return all.proven.Index > r.state.OutvotedBy() || r.reboot.recent && all.claimed.Epoch == r.state.Epoch && all.claimed.After(r.rootsVersion())
}

// isVouchedFor reports whether a cache has been heard, and none has shown a change of the roots that this one lacks.
func (r *Root) isVouchedFor() bool {
	return r.reboot.heardCache && !r.allCaches().claimed.After(r.rootsVersion()) && r.allCaches().proven.Index <= r.state.OutvotedBy() && !r.awaitsOperator()
}

// awaitsOperator reports whether caches can no longer end the doubt: they may be these roots' own, or the log lacks the proven list that raised it.
func (r *Root) awaitsOperator() bool {
	return r.state.CachesSpent || !r.state.LaterRootsOverruled && r.lacks(r.state.LaterRoots)
}

func (r *Root) rootsVersion() wire.RootsVersion {
	if r.config.RootsVersion == nil {
		return wire.RootsVersion{}
	}
	return r.config.RootsVersion()
}

// hasNewDoubt reports whether this leader doubts the disks, and has yet to get that saved.
// A site leaves that to its halls, which take no offer from older roots than they know. A cluster that waits for an operator anyway needs no second doubt.
func (r *Root) hasNewDoubt() bool {
	s := r.state
	doubts := r.isAfterReboot() && !r.isVouchedFor() || r.isOutvoted()
	return doubts && s.Created() && !s.IsSite && !s.CapUnnamed() && !s.Doubts.Has(state.DoubtLimits|state.DoubtDisks) && r.leadership.entryFormat() >= state.Format7
}

// turnsAway reports whether a leader must answer a manager as a follower would. The manager would otherwise show a cache that it had only just been given.
func (r *Root) turnsAway(m wire.Message) bool {
	_, isHello := m.(*wire.Hello)
	return isHello && !r.state.CachesSpent && (r.doubtsDisks() || r.hasNewDoubt())
}

// doubtsDisks reports whether a leader must share out nothing. A manager that it took before the doubt still has its enclaves.
func (r *Root) doubtsDisks() bool { return r.state.Doubts.Has(state.DoubtDisks) && !r.isVouchedFor() }

// weighReboot has a leader begin or end the doubt.
func (r *Root) weighReboot() {
	switch ls := r.leadership; {
	case ls.weighing:
	case r.state.Doubts.Has(state.DoubtDisks) && r.isVouchedFor():
		ls.proposeOnDisks(state.DisksTrusted)
	case r.hasNewDoubt(), r.state.Doubts.Has(state.DoubtDisks) && r.allCaches().proven.Index > r.state.OutvotedBy():
		ls.proposeOnDisks(state.DisksDoubted)
	}
}

// giveUpOnCaches has a leader in doubt take managers, if some nodes do not fall without one.
func (r *Root) giveUpOnCaches(now clock.Time) {
	b := &r.reboot
	heardAll := b.firstAgent != 0 && b.firstManager != 0 && now.Sub(max(b.firstAgent, b.firstManager)) > patience
	hasHolds := func(e *enclave) bool { return e.lease.Hold() != 0 }
	if heardAll && r.doubtsDisks() && !r.state.CachesSpent && !r.leadership.weighing && slices.ContainsFunc(r.leader.enclaves, hasHolds) {
		r.leadership.proposeOnDisks(state.DisksBeyondCaches)
	}
}

func (ls *leadership) proposeOnDisks(verdict state.DiskVerdict) {
	ls.weighing = true
	ls.propose(state.Command{Disks: verdict, LaterRoots: ls.root.allCaches().proven}, func(state.Result, error) { ls.weighing = false })
}
