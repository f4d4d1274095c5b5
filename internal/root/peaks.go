package root

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/water"
)

const (
	// distant is the lag from which a dip in an enclave's wants is not worth following at once.
	distant = 150 * time.Millisecond
	// Moving watts between enclaves takes about handoverTrips: for the news and the cut, for
	// the acknowledgement and the raise, and for the log.
	handoverTrips = 3
)

// peaks are the most that a line has wanted at each level, in this period and in the one before.
// When the roots are distant, watts that are given away in a short dip arrive as it ends, and
// are then missed for as long again. So a line keeps its share for one or two handovers.
type peaks struct {
	current, previous water.Curve
	periodEnd         clock.Time
}

// keepPeaks raises the wants that were just heard to their recent peaks, if the roots are distant.
func (n *line) keepPeaks(now clock.Time) {
	lag := n.enclave.leader.managers.usualLag
	if lag < distant || n.use.Wants == nil {
		n.peaks = nil
		return
	}
	if n.peaks == nil {
		n.peaks = new(peaks)
	}
	p := n.peaks
	if now >= p.periodEnd {
		*p = peaks{previous: p.current, periodEnd: now.Add(handoverTrips * lag)}
	}
	for i := range n.wants {
		p.current[i] = max(p.current[i], n.wants[i])
		n.wants[i] = max(p.current[i], p.previous[i])
	}
}
