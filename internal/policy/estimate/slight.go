package estimate

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

// slightFall is the part of its range under which a fall of a node's want is not worth a cut and its acknowledgement.
const slightFall = 0.005

// overlooksFall reports whether the node's want should stay as it is, though it has fallen to some watts. Each rest takes
// it down all the same. A device that settles at once follows every fall, since swinging loads on it broke reuse more often otherwise.
func (n *Node) overlooksFall(now clock.Time, to power.Watts) bool {
	slight := to < n.Want && float32(n.Want-to) < slightFall*float32(n.span.Span())
	return slight && n.timing.Settle > 0 && !n.supply.Scarce && !n.rests(now)
}
