package estimate

import "wattlease/internal/base/clock"

// Lessons last about a minute, and real jobs for hours. So the networks are shown nothing that only a longer lesson could have taught.

// longestRecalled is the longest job that a node on a slow device remembers. That pays only in a stream of short jobs.
const longestRecalled = 60

// within cuts some seconds, before or after the present, to what the device's lessons often had.
func (d *device) within(seconds float32) float32 { return clamp(seconds, -d.horizon, d.horizon) }

// leave ends the node's time in a job, or in none.
func (n *Node) leave(now clock.Time, before *job) {
	lasted := seconds(now.Sub(n.began))
	if before.key != 0 {
		n.lastJob, n.prior = lasted, n.want
	} else { // the notice may be late
		n.prior = max(n.prior, n.last.draw)
	}
	if !n.device.slow || lasted > longestRecalled {
		n.lastJob, n.memory = 0, block{}
	}
	n.began, n.peak, before.stirred = now, 0, true
}
