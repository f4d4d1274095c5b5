package manager

import (
	"cmp"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/policy/allocate"
)

// A cut costs a grant, a write and an acknowledgement, and half of the slight ones are soon undone or followed by another. So on a busy manager
// such a cut waits, and mostly goes with a renewal or with the node's next change. Its watts stay held meanwhile. See journal/dear-grants.md.

const (
	// slightCutWait is the longest wait. It is also what a small lowering may take longer.
	slightCutWait = 250 * time.Millisecond
	// slightPart of a node's range is the largest cut that waits so long, on a manager with fullLoad. One of twice
	// the size waits a quarter as long. More saves datagrams, and leaves other nodes waiting for the watts.
	slightPart = 1.0 / 36
	// cutGrid is how far apart the waiting cuts leave. They then share turns, datagrams and the summaries that free their watts.
	cutGrid = 25 * time.Millisecond
)

// slightCuts is a node's wait.
type slightCuts struct {
	cutBegan, cutDue clock.Time // both are 0 unless a cut waits
}

// putsOffCut reports whether the node's only news is a cut that may still wait. It comes before each look at what the node is due.
func (n *member) putsOffCut(now clock.Time) bool {
	began, cut := cmp.Or(n.cutBegan, now), n.sent.headroom-n.lease.Offer()
	if n.slightCuts = (slightCuts{}); cut <= 0 || !n.mayPutOffCut() {
		return false
	}
	slightness := min(slightPart*n.enclave.manager.load()*float64(n.Range.Span())/float64(cut), 1)
	due := began.Add(time.Duration(slightness * slightness * float64(slightCutWait)))
	if due -= due % clock.Time(cutGrid); now < due {
		n.slightCuts = slightCuts{began, due}
	}
	return now < due
}

// mayPutOffCut leaves out devices that settle at once, whose watts would be late by many times their usual delay, and slow ones, which stay; see band.go.
func (n *member) mayPutOffCut() bool {
	e, settle := n.enclave, n.Timing.Settle
	suits := settle > 0 && !allocate.WideMargins(settle) && !n.isBudgeted() && !n.Keep
	return suits && !n.termsChanged() && !n.sent.brief && n.Leaving == 0 && !e.ramped() && e.grants.Fitted()
}

// load returns how dear the manager's grants are, from 0 to 1.
func (m *Manager) load() float64 {
	return min(float64(len(m.members))/fullLoad, 1)
}
