package root

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// Two roots that were rolled back and a third that has since been removed look just like three after a power cut, and have an old cap. Only
// the cache of a manager or an agent shows the difference, by today's list of roots. So roots that have all rebooted take no manager
// until the caches that they hear agree with them, or an operator confirms. The log keeps that doubt through restarts.
//
// The first cache to be heard may be an old one. So one that knows better brings the doubt back, but only for a while, or any node's key
// could stop the cluster at any time. After that its own node still refuses these roots' managers; see package datagram.

// lateCaches is how long after the doubt's end a cache can bring it back. It covers the boot of a whole machine in stages.
const lateCaches = 30 * time.Minute

// reboot is what one process of a root knows of that.
type reboot struct {
	heardCache  bool              // some manager or agent has followed an epoch
	latestRoots wire.RootsVersion // that any of them has

	recent  bool       // the doubt may come back: it ended less than lateCaches ago, and not on an operator's word
	doubted clock.Time // when there was last a reason for it
}

func (b *reboot) hear(m wire.Message) {
	switch m := m.(type) {
	case *wire.Hello:
		b.hearCache(m.Leader.Epoch, m.LatestRoots())
	case *wire.Announce:
		b.hearCache(m.Followed, m.Roots.Has.Later(m.Cleared))
	}
}

func (b *reboot) hearCache(followed uint64, roots wire.RootsVersion) {
	b.heardCache = b.heardCache || followed != 0
	b.latestRoots = b.latestRoots.Later(roots)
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
	latest := r.reboot.latestRoots
	return r.reboot.recent && latest.Epoch == r.state.Epoch && latest.After(r.rootsVersion())
}

// isVouchedFor reports whether a cache has been heard, and none has shown a change of the roots that this one lacks.
func (r *Root) isVouchedFor() bool {
	return r.reboot.heardCache && !r.reboot.latestRoots.After(r.rootsVersion())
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
	return isHello && (r.state.Doubts.Has(state.DoubtDisks) && !r.isVouchedFor() || r.hasNewDoubt())
}

// weighReboot has a leader begin or end the doubt.
func (r *Root) weighReboot() {
	switch ls := r.leadership; {
	case ls.weighing:
	case r.state.Doubts.Has(state.DoubtDisks) && r.isVouchedFor():
		ls.proposeOnDisks(state.DisksTrusted)
	case r.hasNewDoubt():
		ls.proposeOnDisks(state.DisksDoubted)
	}
}

func (ls *leadership) proposeOnDisks(verdict state.DiskVerdict) {
	ls.weighing = true
	ls.propose(state.Command{Disks: verdict}, func(state.Result, error) { ls.weighing = false })
}
