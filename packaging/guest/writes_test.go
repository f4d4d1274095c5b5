//go:build guest

package guest_test

import (
	"testing"
	"time"
)

// A cut that the hardware does not take can be enforced only by the watchdog.
func TestGuestAcknowledgesNoCutThatItsHardwareRefuses(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		fault    string
		model    model
		watchdog fitting
	}{
		{"failing", meter, ipmi},
		{"failing", rapl, i6300esb}, // the kernel's driver reports success
		{"locked", rapl, i6300esb},  // and so it does for a lock that was set after it was loaded
	} {
		t.Run(c.fault+","+c.model.name, func(t *testing.T) {
			t.Parallel()
			n := bootEnforcing(t, c.model, c.watchdog)
			lowered := neighbourFloor + n.floor + 10
			untilItCounts(t, func() bool {
				n.site.run("cap", "set", watts(n.cap), "--wait", patience.String())
				n.awaitLease()
				n.strike(breakWrites(c.fault))
				n.site.run("cap", "set", watts(lowered), "--wait", patience.String())
				enforced := time.Now()
				if neighbourFloor+n.limitNow() <= lowered {
					n.reset()
					return false
				}
				early := n.wentDown().Sub(enforced)
				t.Logf("the cap was enforced %v after the guest was down", -early)
				if early > 0 {
					t.Errorf("a cap of %v was called enforced while the guest could draw %v", lowered, n.limitNow())
				}
				return true
			})
		})
	}
}

// RAPL's field has 15 bits of an eighth of a watt, and the kernel drops the rest without a word.
func TestGuestAcknowledgesNoWriteThatWraps(t *testing.T) {
	t.Parallel()
	m := rapl
	m.guardOptions += " --part package-0=175W-4200W --part package-1=420W"
	m.floor, m.max = 175+420+m.rest, 4200+420+m.rest
	n := bootEnforcing(t, m, i6300esb)
	n.site.run("feed", "set", "10kW", "--no-wait")
	n.awaitLease()
	n.site.run("cap", "set", "10kW", "--no-wait")
	n.awaitLine("package-0 may draw 104 W")
	// A floor is enforced once the device has acknowledged it.
	output, err := n.site.try("floor", "set", "n1", watts(m.max), "--wait", "5s")
	if err == nil {
		t.Errorf("a floor of %v, with the hardware at %v, was called enforced", m.max, n.limitNow())
	}
	expect(t, output, "not enforced")
}

func TestGuestWithLockedLimitsTakesNoWork(t *testing.T) {
	t.Parallel()
	m := rapl
	m.load += " locked=1"
	n := bootAlone(t, m, i6300esb.load+"\n"+m.options()+"systemctl enable wattlease-guard", i6300esb.devices...)
	n.awaitLine("firmware may have locked it")
	// A watchdog that had been armed would end this sleep.
	n.run("sleep 3; test ! -e /run/wattlease-guard/guard.sock")
	if at, works := n.when("test: takes work"); works {
		t.Errorf("the node took work at %v, with these limits: %v", at, n.limits())
	}
}
