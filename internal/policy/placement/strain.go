package placement

import (
	"time"

	"wattlease/internal/protocol/lease"
)

// While all managers are short of CPU, which of them lags changes from second to second. A survey or a takeover is then only
// more work, which makes the next manager fall silent, until all leases have run out. So both are rationed. See journal/quick-takeovers.md.

const (
	// strainMemory is how long a manager counts as short of CPU after it has set a pace.
	strainMemory = 5 * time.Second
	// strainedTakeover is how long a takeover may keep a manager busy while all are short of CPU. Its call ends
	// a node's renewals, so several moves at once can cost the leases that one after another would keep.
	strainedTakeover = 1500 * time.Millisecond
)

func (ms *Managers) strained(m *manager) bool { return ms.Time < m.strainedUntil }

// strainIsCommon reports whether that many are all managers, or over a quarter of them and at least three.
func strainIsCommon(strained, managers int) bool {
	return strained > max(managers/4, 2) || strained == managers && managers > 1
}

// judgeStrain sets allStrained. A manager that has fallen silent under its strain still counts, and a new leader at first goes by what it heard as a follower.
func (ms *Managers) judgeStrain() {
	var managers, strained, loops int
	for _, p := range ms.processes {
		if len(p.loopsUp) > 0 || p.strained {
			managers, loops = managers+1, loops+len(p.loopsUp)
		}
		if p.strained {
			strained++
		}
	}
	lone := managers == 1 && strainIsCommon(strained*loops, loops)
	ms.allStrained = strainIsCommon(strained, managers) || lone || ms.Before.strained && ms.Since(0) < lease.NodeTerm
}

// strainedLikeAll reports whether that is reason enough for a manager to miss nodes. A survey's pings could then take a quarter of its time.
func (ms *Managers) strainedLikeAll(m *manager) bool { return ms.allStrained && ms.strained(m) }

// mayBeLate reports whether strain explains the nodes that an enclave's manager misses. It does not once all of them are silent
// or leave its pings unanswered, unless they are still being called.
func (ms *Managers) mayBeLate(e *Enclave, m *manager) bool {
	return ms.strainedLikeAll(m) && (e.status.Answering > 0 && !e.status.Deaf || ms.isTakingOver(e))
}

// byTakeovers puts first the manager that has the fewest under way, while all are short of CPU.
// The idlest would otherwise get all of a dead manager's enclaves, and rescue them one after another on its share of a core.
func (ms *Managers) byTakeovers(a, b *manager) int {
	if !ms.allStrained {
		return 0
	}
	return a.process.takeovers - b.process.takeovers
}

// beginTakeover notes that a manager has been given an enclave. One whose nodes were all silent before takes no place in the ration, since no answer would end its takeover.
func (ms *Managers) beginTakeover(e *Enclave, to *manager) {
	to.process.busyUntil = ms.Time.Add(strainedTakeover)
	if dark := e.status.Roster != 0 && e.status.Answering == 0; !dark {
		e.takeoverEnds = to.process.busyUntil
		to.process.takeovers++
	}
}

// isTakingOver reports whether the enclave has lately been assigned, and its successor has yet to hear the nodes.
func (ms *Managers) isTakingOver(e *Enclave) bool {
	return ms.Time < e.takeoverEnds && (e.tenure.successor != nil || e.status.Answering == 0)
}

// hasHandsFull reports whether a manager is taking over as many enclaves as one failure would give it, while all are short of CPU.
// The rest wait for it or another, and a manager that was only late is back before it has lost them all.
func (p *Placer) hasHandsFull(m *manager) bool {
	ms, managers := &p.Managers, 0
	for _, each := range ms.processes {
		if ms.Since(each.heard) < lease.NodeTerm {
			managers++
		}
	}
	managers = max(managers, 2)
	return ms.allStrained && m.process.takeovers*managers*(managers-1) >= len(p.Enclaves) && m.process.takeovers > 1
}

// cannotWait reports whether a manager has been silent for so long that its leases need a successor now, however busy. It is nil if the leader has not heard it.
func (ms *Managers) cannotWait(m *manager) bool {
	if m == nil {
		return ms.sinceFirst.Since(0) > gappySuspicion
	}
	return ms.Since(m.heard) > maxSuspicion
}
