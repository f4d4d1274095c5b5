package agentd

import (
	"math/rand/v2"

	"wattlease/internal/node/agent"
	"wattlease/internal/node/device"
)

// remoteNode is what it takes to give a remote device a new agent.
type remoteNode struct {
	device.Remote
	config agent.Config
	life   int // that its agent is for
}

func (h *handler) absent(index int) bool {
	return h.remotes != nil && (h.remotes[index].life == 0 || h.remotes[index].Standing().Absent)
}

// followLife starts a new run of a remote device's agent, if the device asks for one.
func (h *handler) followLife(index int) {
	if h.remotes == nil || h.remotes[index].life == h.remotes[index].Standing().Life {
		return
	}
	r, a := &h.remotes[index], &h.agents[index]
	r.life, r.config.Run, r.config.Legacy = r.Standing().Life, rand.Uint64()|1, a.woken().Legacy()
	r.config.Roots, r.config.Quarantined = h.Roots(), a.Quarantined()
	a.Agent = agent.New(r.config, r.Remote, h.Loop)
	r.config.Legacy = nil
}
