//go:build guest

package guest_test

import (
	"testing"
	"time"
)

// cutoff is the promise floor_on_cutoff.
const cutoff = 3 * time.Second

// neverRestart keeps systemd from bringing back an agent that was killed.
var neverRestart = writeFile("/run/systemd/system/wattlease-node.service.d/test.conf", "[Service]\nRestart=no") + "systemctl daemon-reload"

func TestGuestFallsToItsFloorAndStaysUp(t *testing.T) {
	t.Parallel()
	faults := []struct{ name, do, undo string }{
		{"agent stopped", "systemctl kill -s STOP wattlease-node", "systemctl kill -s CONT wattlease-node"},
		{"agent killed", "systemctl kill -s KILL wattlease-node", "systemctl start wattlease-node"},
		{"agent cut off", "ip route del 127.0.0.2", "ip route add 127.0.0.2 via 10.0.2.2"},
		{"guard stopped on purpose", "systemctl stop wattlease-guard", "systemctl start wattlease-guard"},
	}
	for _, c := range []struct {
		model    model
		watchdog fitting
	}{{meter, i6300esb}, {rapl, ipmi}} {
		t.Run(c.model.name+","+c.watchdog.name, func(t *testing.T) {
			t.Parallel()
			n := bootEnforcing(t, c.model, c.watchdog)
			n.run(neverRestart)
			for _, fault := range faults {
				untilItCounts(t, func() bool {
					n.awaitLease()
					// The guest outlives a lease and its watchdog's timeout, or it does not answer.
					began := n.runAt(fault.do + "; sleep 6")
					ended := n.runAt(fault.undo)
					if got := n.highest(began+cutoff, ended); got > n.floor {
						t.Errorf("%s at %v: %v later the node may draw %v, above its floor of %v", fault.name, began, cutoff, got, n.floor)
					}
					t.Logf("%s: the last write came after %v", fault.name, n.lastChange(ended)-began)
					return n.highest(began, began) > n.floor
				})
			}

			n.awaitLease()
			n.run("systemctl kill -s KILL wattlease-guard; sleep 3")
			n.awaitLease()
		})
	}
}

// lastChange returns when the node's limit last changed before some time.
func (n *node) lastChange(before time.Duration) time.Duration {
	var last limit
	for _, l := range n.limits() {
		if l.from < before && l.watts != last.watts {
			last = l
		}
	}
	return last.from
}
