package root

import (
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// Two roots that were rolled back and a third that has since been removed look just like three after a power cut, and have an old cap. Only
// the cache of a manager or an agent shows the difference, by today's list of roots. So roots that have all rebooted take no manager
// until they hear a process that has followed the cluster before, or an operator confirms. The log keeps that doubt through restarts.

// reboot is what one process of a root knows of that.
type reboot struct {
	heardCache bool // some manager or agent has followed an epoch
	weighed    bool // the log has this process's doubt, or it has led without one
}

func (b *reboot) hear(m wire.Message) {
	switch m := m.(type) {
	case *wire.Hello:
		b.heardCache = b.heardCache || m.Leader.Epoch != 0
	case *wire.Announce:
		b.heardCache = b.heardCache || m.Followed != 0
	}
}

// hasNewDoubt reports whether this leader doubts the disks, and has yet to get that saved.
// A site's halls remember it in their own logs. A cluster that waits for an operator anyway needs no second doubt.
func (r *Root) hasNewDoubt() bool {
	s := r.state
	rebooted := !r.reboot.heardCache && !r.reboot.weighed && r.config.AllRebooted != nil && r.config.AllRebooted()
	return rebooted && !s.IsSite && !s.CapUnnamed() && !s.Doubts.Has(state.DoubtLimits|state.DoubtDisks) && r.leadership.entryFormat() >= state.Format7
}

// turnsAway reports whether a leader must answer a manager as a follower would. The manager would otherwise show a cache that it had only just been given.
func (r *Root) turnsAway(m wire.Message) bool {
	_, isHello := m.(*wire.Hello)
	return isHello && !r.reboot.heardCache && (r.state.Doubts.Has(state.DoubtDisks) || r.hasNewDoubt())
}

// weighReboot has a leader begin or end the doubt.
func (r *Root) weighReboot() {
	switch ls := r.leadership; {
	case ls.weighing:
	case r.reboot.heardCache && r.state.Doubts.Has(state.DoubtDisks):
		ls.proposeOnDisks(state.DisksTrusted)
	case r.hasNewDoubt():
		ls.proposeOnDisks(state.DisksDoubted)
	default:
		r.reboot.weighed = true
	}
}

func (ls *leadership) proposeOnDisks(verdict state.DiskVerdict) {
	ls.weighing = true
	ls.propose(state.Command{Disks: verdict}, func(state.Result, error) { ls.weighing = false })
}
