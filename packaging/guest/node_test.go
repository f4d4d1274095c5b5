//go:build guest

package guest_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/power"
)

// fitting is a piece of a guest's hardware, with the commands that load its driver.
type fitting struct {
	name    string
	devices []string // arguments for QEMU
	load    string
}

var (
	i6300esb = fitting{"i6300esb", []string{"-device", "i6300esb"}, "modprobe i6300esb"}
	ipmi     = fitting{"ipmi", []string{"-device", "ipmi-bmc-sim,id=bmc", "-device", "isa-ipmi-kcs,bmc=bmc"},
		"modprobe ipmi_si; modprobe ipmi_watchdog panic_wdt_timeout=1"}
)

// model is a kind of node, as hardware.c makes it.
type model struct {
	name, load    string
	tables        []string // of ACPI
	guardOptions  string
	rest          power.Watts
	floor, max    power.Watts
	partsInTheLog int
}

// The emulated hardware obeys at once. Saying so leaves the parents no slack beyond their own rules.
const timing = " --write 20ms --settle 50ms"

var (
	meter = model{name: "meter", load: "modprobe hardware; modprobe acpi_power_meter force_cap_on=1", tables: []string{"meter.aml"},
		guardOptions: timing, floor: 1200, max: 3100, partsInTheLog: 1}
	rapl = model{name: "rapl", load: "modprobe hardware rapl=1",
		guardOptions: "--rest 100W" + timing, rest: 100, floor: 450, max: 800, partsInTheLog: 2}
)

// node is a guest of some model.
type node struct {
	*emulator
	model
	site  *site
	cap   power.Watts
	marks int
}

// bootAlone boots a guest that has loaded the model's driver, and has run some commands before systemd.
func bootAlone(t *testing.T, m model, disk string, devices ...string) *node {
	for _, table := range m.tables {
		devices = slices.Concat(devices, []string{"-acpitable", "file=" + built(t, table)})
	}
	return &node{emulator: emulate(t, m.load+"\n"+disk, devices...), model: m}
}

func (m model) options() string {
	return writeFile("/etc/default/wattlease", "GUARD_OPTIONS="+m.guardOptions+"\nNODE_OPTIONS=--guard /run/wattlease-guard/guard.sock")
}

// bootEnforcing boots an enforcing node of a new cluster. Its cap has room for a little more than the
// neighbour's highest setting and the guest's floor, so the neighbour gains whatever the guest loses.
func bootEnforcing(t *testing.T, m model, watchdog fitting) *node {
	limit := neighbourMax + m.floor + 50
	s := newSite(t, "--cap", watts(limit), "--type",
		fmt.Sprintf("name=guest nodes=n1 min=%s max=%s boot=%[1]s", watts(m.floor), watts(m.max)))
	s.start()
	n := bootAlone(t, m, watchdog.load+"\n"+s.nodeFiles()+m.options()+"systemctl enable wattlease-guard wattlease-node", watchdog.devices...)
	n.site, n.cap = s, limit
	return n
}

func watts(w power.Watts) string { return fmt.Sprintf("%dW", int64(w)) }

// limit is the most that the node may draw from some time on the guest's clock.
type limit struct {
	from  time.Duration
	watts power.Watts
}

// limits returns the node's limit at boot, and after each write that has reached its hardware since.
func (n *node) limits() (all []limit) {
	parts := map[string]power.Watts{}
	for _, e := range n.log() {
		var part string
		var most int64
		if _, err := fmt.Sscanf(e.text, "hardware: %s may draw %d W", &part, &most); err != nil {
			continue
		}
		if parts[part] = power.Watts(most); len(parts) == n.partsInTheLog {
			sum := n.rest
			for _, w := range parts {
				sum += w
			}
			all = append(all, limit{e.at, sum})
		}
	}
	return all
}

// during returns the limits that were in force at any time from one instant to another.
func (n *node) during(from, to time.Duration) (all []power.Watts) {
	for _, l := range n.limits() {
		if l.from <= from {
			all = all[:0]
		}
		if l.from <= max(from, to) {
			all = append(all, l.watts)
		}
	}
	return all
}

func (n *node) highest(from, to time.Duration) power.Watts { return slices.Max(n.during(from, to)) }

const forever = 1000 * time.Hour

func (n *node) limitNow() power.Watts { return n.highest(forever, forever) }

// when returns the time of the first line of the kernel's log that has some text.
func (n *node) when(text string) (at time.Duration, logged bool) {
	for _, e := range n.log() {
		if strings.Contains(e.text, text) {
			return e.at, true
		}
	}
	return 0, false
}

func (n *node) awaitLine(text string) (at time.Duration) {
	n.t.Helper()
	await(n.t, fmt.Sprintf("the guest logs %q", text), func() (logged bool) {
		at, logged = n.when(text)
		return logged
	})
	return at
}

// mark returns a command that logs a new line, and that line.
func (n *node) mark() (command, line string) {
	n.marks++
	line = fmt.Sprintf("test: mark %d.", n.marks)
	return "echo " + line + " >/dev/kmsg\n", line
}

// runAt runs commands, and returns the guest's time just before them.
func (n *node) runAt(commands string) time.Duration {
	n.t.Helper()
	command, line := n.mark()
	n.run(command + commands)
	return n.awaitLine(line)
}

// awaitLease returns once the guard has raised the node and the guest has caught up with the host.
func (n *node) awaitLease() {
	n.t.Helper()
	n.run("until systemctl --quiet is-active wattlease-guard; do sleep 0.2; done")
	await(n.t, "the guest has a lease", func() bool {
		if n.down() {
			n.t.Fatal("the guest went down")
		}
		return n.limitNow() > n.floor+100 && n.caughtUp()
	})
}

// untilItCounts repeats a trial in which the fault met a node that had just lost its lease, as a
// stalled host can make it. Such a trial proves nothing. One that fails is never repeated.
func untilItCounts(t *testing.T, trial func() (counts bool)) {
	t.Helper()
	await(t, "a fault meets a node that has a lease", func() bool {
		counts := trial()
		if !counts {
			t.Log("the node had no lease to lose, so the trial is repeated")
		}
		return counts
	})
}
