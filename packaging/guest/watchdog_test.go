//go:build guest

package guest_test

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

const (
	hangGuard   = "systemctl kill -s STOP wattlease-guard"
	panicKernel = "echo c >/proc/sysrq-trigger"
)

// breakWrites returns the command that sets one of hardware.c's faults.
func breakWrites(how string) string { return "echo 1 >/sys/module/hardware/parameters/" + how }

// strike starts commands that will take the guest down, and returns the guest's time just before them.
func (n *node) strike(commands string) time.Duration {
	command, line := n.mark()
	n.send(command + commands)
	return n.awaitLine(line)
}

func TestGuestIsDownBeforeItsWattsAreGivenAway(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name     string
		model    model
		watchdog fitting
		fault    string
	}{
		{"guard hung", meter, i6300esb, hangGuard},
		{"guard hung", rapl, ipmi, hangGuard},
		{"kernel panicked", rapl, i6300esb, panicKernel},
		{"kernel panicked", meter, ipmi, panicKernel},
		// Only in this case does the node keep its setting past its deadline.
		{"floor ignored", meter, i6300esb, breakWrites("ignoring") + "; systemctl kill -s STOP wattlease-node"},
	} {
		t.Run(c.name+","+c.model.name+","+c.watchdog.name, func(t *testing.T) {
			t.Parallel()
			n := bootEnforcing(t, c.model, c.watchdog)
			untilItCounts(t, func() bool {
				n.awaitLease()
				counts := n.checkNeighbourWaits(n.strike(c.fault))
				n.reset()
				return counts
			})
			n.checkFloorBeforeWork()
			n.awaitLease()
		})
	}
}

// checkNeighbourWaits watches a guest go down and its neighbour get its watts, in that order.
// It reports whether the guest had any to give.
func (n *node) checkNeighbourWaits(since time.Duration) bool {
	type sample struct {
		by      time.Time
		setting power.Watts
	}
	lag := n.lag()
	struck := time.Now().Add(-lag)
	var seen []sample
	var room power.Watts
	await(n.t, "the guest is down and its neighbour has its watts", func() bool {
		down := n.down()
		setting := n.site.neighbour()
		seen, room = append(seen, sample{time.Now(), setting}), n.cap-slices.Min(n.during(since, forever))
		return down && (setting > room || room >= neighbourMax)
	})
	first := slices.IndexFunc(seen, func(s sample) bool { return s.setting > room })
	if first < 0 {
		return false
	}
	down, raised := n.wentDown(), seen[first].by
	n.t.Logf("the guest was down after %v, and its neighbour had its watts %v later", down.Sub(struck), raised.Sub(down))
	if raised.Before(down) {
		n.t.Errorf("the neighbour was set to %v while the guest left room for %v", seen[first].setting, room)
	}
	if most := cutoff + datasheet.MaxWatchdog; down.Sub(struck) > most {
		n.t.Errorf("the guest kept its setting for more than %v", most)
	}
	return true
}

// checkFloorBeforeWork checks that the guest came up uncapped, and was at its floor before a job could start or a user log in.
func (n *node) checkFloorBeforeWork() {
	if atReset := n.limits()[0].watts; atReset < n.max {
		n.t.Fatalf("the hardware came out of its reset capped at %v, so nothing is shown", atReset)
	}
	for _, line := range []string{"test: takes work", "test: lets users in"} {
		work := n.awaitLine(line)
		if !slices.ContainsFunc(n.limits(), func(l limit) bool { return l.from < work && l.watts <= n.floor }) {
			n.t.Errorf("the guest logged %q at %v, and had not been at its floor: %v", line, work, n.limits())
		}
	}
}

func TestGuestTakesNoWorkWithoutAWatchdogThatCanBeTrusted(t *testing.T) {
	t.Parallel()
	n := bootAlone(t, meter, meter.options()+"systemctl enable wattlease-guard", ipmi.devices...)
	n.awaitLine("no such watchdog")
	for _, c := range []struct{ load, module, complaint string }{
		{"modprobe softdog", "softdog", "it is softdog"},
		{"modprobe ipmi_si; modprobe ipmi_watchdog", "ipmi_watchdog", "panic_wdt_timeout is"},
	} {
		n.run(c.load)
		n.awaitLine(c.complaint)
		n.run("rmmod " + c.module)
	}
	if _, works := n.when("test: takes work"); works || len(n.limits()) > 1 {
		t.Fatalf("with no guard, the node takes work (%v) or has had limits written: %v", works, n.limits())
	}
	n.awaitLine("test: lets users in") // who can then mend it

	n.run(ipmi.load)
	if work := n.awaitLine("test: takes work"); n.highest(work, forever) != n.floor {
		t.Errorf("the node took work at %v, with these limits: %v", work, n.limits())
	}

	// TCO comes last, since its driver cannot be unloaded.
	n.run("systemctl stop wattlease-guard; rmmod ipmi_watchdog; modprobe lpc_ich; modprobe iTCO_wdt; ! systemctl start wattlease-guard")
	n.awaitLine("it is Intel's TCO")
}
