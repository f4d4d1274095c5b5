//go:build guest

package guest_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"
)

// cutoff is the promise floor_on_cutoff.
const cutoff = 3 * time.Second

func onEachModel(t *testing.T, test func(*testing.T, model)) {
	t.Parallel()
	for _, m := range []model{meter, rapl} {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			test(t, m)
		})
	}
}

// The steps are those of docs/real-nodes.md.
func TestGuestIsCheckedGuardedAndRetired(t *testing.T) {
	onEachModel(t, func(t *testing.T, m model) {
		n := bootAlone(t, m, "")
		report := n.run("dpkg -i /root/*.deb; wattlease device check " + m.guardOptions)
		expect(t, report, fmt.Sprintf("min: %v\n    max: %v", m.floor, m.max))
		if len(n.limits()) > 1 || strings.Contains(report, "Before this node") {
			t.Fatalf("the check found an obstacle, or wrote: %v", n.limits())
		}
		original := n.limitNow()

		n.guardOptions = regexp.MustCompile(`flags:\s+(.*)`).FindStringSubmatch(report)[1]
		if n.runAt(n.options("enforce") + "systemctl enable --now wattlease-guard"); n.limitNow() != m.floor {
			t.Errorf("the guard is ready at %v", n.limitNow())
		}
		refusal, _ := n.try("wattlease-guard restore")
		expect(t, refusal, "a guard is running")
		if n.runAt("systemctl disable --now wattlease-guard; wattlease-guard restore"); n.limitNow() != original {
			t.Errorf("it had %v, and is left with %v", original, n.limitNow())
		}
	})
}

func TestGuestFallsToItsFloorAndStaysUp(t *testing.T) {
	onEachModel(t, func(t *testing.T, m model) {
		n := bootGuarded(t, m)
		for _, fault := range []string{
			"systemctl kill -s STOP 'lessee@*'", "systemctl kill -s KILL 'lessee@*'",
			"systemctl kill -s KILL wattlease-guard", "systemctl stop wattlease-guard",
		} {
			n.lease(m.max)
			began := n.runAt(fault + "; sleep 5")
			if got := n.highest(began+cutoff, forever); got > n.floor || n.highest(began, began) != m.max {
				t.Errorf("%s at %v: the limits were %v", fault, began, n.limits())
			}
			t.Logf("%s: the floor came after %v", fault, n.lastChange()-began)
		}
	})
}

func TestGuestThatRebootsIsAtItsFloorBeforeItTakesWork(t *testing.T) {
	onEachModel(t, func(t *testing.T, m model) {
		n := bootGuarded(t, m)
		n.lease(m.max)
		n.reset()
		if works := n.awaitLine("test: takes work"); n.highest(works, forever) > m.floor || n.limits()[0].watts <= m.floor {
			t.Errorf("it took work at %v, and the limits were %v", works, n.limits())
		}
	})
}

func TestGuestAcknowledgesNoCutThatItsHardwareRefuses(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		fault string
		model model
	}{
		{"failing", meter},
		{"ignoring", meter},
		{"ignoring mute", meter}, // The kernel answers with the limit that was written.
		{"failing", rapl},        // The kernel reports success.
		{"locked", rapl},         // So it does for a lock that was set after its driver was loaded.
	} {
		t.Run(c.fault+","+c.model.name, func(t *testing.T) {
			t.Parallel()
			n := bootGuarded(t, c.model)
			n.lease(n.max)
			cut := n.floor + 10
			n.run(breakHardware(c.fault) + ask(cut) + "; sleep 5")
			if _, acknowledged := n.when(fmt.Sprintf("test: has %d W", cut)); acknowledged || n.limitNow() != n.max {
				t.Fatalf("the cut was acknowledged with the hardware at %v", n.limitNow())
			}
			n.awaitLine("test: refused")
			if draw, _ := n.lastReading(); draw < n.max {
				t.Errorf("the node is stuck at %v, and reads %v", n.limitNow(), draw)
			}
		})
	}
}

// RAPL's field has 15 bits of an eighth of a watt, and the kernel drops the rest without a word.
func TestGuestAcknowledgesNoWriteThatWraps(t *testing.T) {
	t.Parallel()
	m := rapl
	m.guardOptions += " --part package-0=175W-4200W --part package-1=420W"
	n := bootGuarded(t, m)
	n.run(ask(4720) + "; sleep 5")
	n.awaitLine("package-0 may draw 104 W")
	n.awaitLine("test: refused")
	if _, acknowledged := n.when("test: has 4720 W"); acknowledged {
		t.Errorf("it was acknowledged with the hardware at %v", n.limitNow())
	}
}

func TestGuestWithLockedLimitsTakesNoWork(t *testing.T) {
	t.Parallel()
	m := rapl
	m.load += " locked=1"
	n := bootAlone(t, m, m.options("enforce")+"systemctl enable wattlease-guard")
	n.awaitLine("the floor was not in force")
	n.awaitLine("firmware may have locked it")
	n.run("sleep 3; test ! -e /run/wattlease-guard/guard.sock")
	if at, works := n.when("test: takes work"); works {
		t.Errorf("the node took work at %v, with these limits: %v", at, n.limits())
	}
}

func TestGuestBillsWhatItsPackagesDrawAndNotTheRest(t *testing.T) {
	t.Parallel()
	n := bootGuarded(t, rapl)
	n.lease(600)
	n.run("sleep 3")
	if draw, billed := n.lastReading(); draw < 595 || draw > 605 || billed < 490 || billed > 510 {
		t.Errorf("with its packages at 500 W, it reads %v and bills %v", draw, billed)
	}
	const reads = "cat /sys/module/hardware/parameters/reads"
	t.Log("register reads of two packages in 10 s:", n.run("before=$("+reads+"); sleep 10; echo $(($("+reads+") - before))"))
}

func TestGuestWhoseFirmwareFailsCountsAtItsMaximum(t *testing.T) {
	t.Parallel()
	n := bootGuarded(t, meter)
	n.lease(2000)
	stale := n.run("sleep 1;" + breakHardware("mute") + "sleep 2; cat /sys/class/hwmon/*/device/power1_average")
	if draw, billed := n.lastReading(); stale != "2000000000" || draw != meter.max || billed > 1 {
		t.Errorf("the kernel gives %s µW, and the node reads %v and bills %v", stale, draw, billed)
	}
}
