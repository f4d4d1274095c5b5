package agent

import (
	"slices"

	"wattlease/internal/protocol/wire"
)

// A cluster that a restore has replaced may come back, with the same keys, the agents' addresses and an old cap. Fences alone do
// not keep it out: an agent that has just started knows none, and the old epoch is the higher if it was made under a fast clock.
//
// So an agent takes up an epoch only from the roots in its own cluster file. A call usually shows that, by naming one of them
// as its leader. A manager may know the roots by other addresses, though. Then the agent asks them, in its announcements.
// The old cluster may be at one of those addresses too, so the last epoch is also kept on disk.

// doubt is an agent's question to its roots. Each field is an epoch, or 0.
type doubt struct {
	asked     uint64 // that of the last call which was put off
	confirmed uint64 // a root has it
}

func (d *doubt) hear(p *wire.Probe) {
	if p.Epoch != 0 {
		d.confirmed = p.Epoch
	}
}

// checkEpoch reports whether a call comes from the agent's own cluster. If that is not known, the roots will be asked.
func (a *Agent) checkEpoch(call *wire.Call) bool {
	epoch := call.Fence.Epoch
	switch {
	case epoch == a.fence.Epoch:
		return true
	case a.config.Memory.Replaced(call.Fence, call.WallFor(a.config.Memory.Epoch)):
		return false
	case epoch == a.doubt.confirmed, call.Root.IsValid() && slices.Contains(a.config.Roots, call.Root):
		a.doubt = doubt{} // or a confirmation would still count once its epoch had been replaced
		return true
	}
	first := a.doubt.asked == 0
	if a.doubt.asked = epoch; first { // its lease may be running out
		a.tellRoots(a.look(), false)
	}
	return false
}

// epochIsOver reports whether a call of a lower epoch is to be answered. Forgetting a
// fence is safe after usualSilence, since every lease that it kept out has then run out.
func (a *Agent) epochIsOver(call *wire.Call) bool {
	return a.config.Memory.GivesWay(a.fence, call.Fence, call.WallFor(a.fence.Epoch)) && a.look().Sub(max(a.called, a.announcer.granted)) >= usualSilence
}
