package root

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/water"
)

const (
	// distantLag is the lag from which a dip in an enclave's wants is not worth following at once.
	// Below it, keeping the watts through dips gains nothing.
	distantLag = 150 * time.Millisecond
	// Moving watts between enclaves takes about tripsPerTransfer: for the news and the cut, for
	// the acknowledgement and the raise, and for the log.
	tripsPerTransfer = 3
)

// recentWants are the most that a line has wanted at each level, in this period and in the one before.
// When the roots are distant, watts that are given away in a short dip arrive as it ends, and
// are then missed for as long again. So a line keeps its share for one or two transfers.
type recentWants struct {
	current, previous water.Curve
	periodEnd         clock.Time
}

// keepRecentWants raises the wants that were just heard to the highest recent ones, if the roots are distant.
func (n *line) keepRecentWants(now clock.Time) {
	lag := n.enclave.leader.placer.Managers.UsualLag()
	if lag < distantLag {
		n.recent = nil
		return
	}
	if n.recent == nil {
		n.recent = new(recentWants)
	}
	p := n.recent
	if now >= p.periodEnd {
		*p = recentWants{previous: p.current, periodEnd: now.Add(tripsPerTransfer * lag)}
	}
	for i := range n.wants {
		p.current[i] = max(p.current[i], n.wants[i])
		n.wants[i] = max(p.current[i], p.previous[i])
	}
}
