package manager

import "wattlease/internal/base/trace"

type traced struct {
	known, followed bool
	last            [4]int
}

func (n *member) trace() {
	t := &n.traced
	if !t.known {
		t.known, t.followed = true, trace.Follows(n.Node)
	}
	if !t.followed {
		return
	}
	now := [4]int{int(n.Job % 1000003), int(n.want()), int(n.Floor + n.sent.headroom), int(n.Floor + n.lease.Held())}
	if now != t.last {
		t.last = now
		trace.Add("node", n.Node, now[0], now[1], now[2], now[3])
	}
}
