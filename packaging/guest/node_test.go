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

// model is a kind of node, as hardware.c makes it.
type model struct {
	name, load    string
	tables        []string // of ACPI
	guardOptions  string
	rest          power.Watts
	floor, max    power.Watts
	demand        power.Watts // with the rest
	partsInTheLog int
}

// The emulated hardware obeys at once. Saying so leaves the floor little lead.
const timing = " --write 20ms --settle 50ms"

var (
	meter = model{name: "meter", load: "modprobe hardware; modprobe acpi_power_meter force_cap_on=1", tables: []string{"meter.aml"},
		guardOptions: "--boot 1.2kW --part meter=1.2kW-3.1kW" + timing, floor: 1200, max: 3100, demand: 2970, partsInTheLog: 1}
	rapl = model{name: "rapl", load: "modprobe hardware rapl=1",
		guardOptions: "--boot 450W --rest 100W" + timing, rest: 100, floor: 450, max: 800, demand: 780, partsInTheLog: 2}
)

// node is a guest of some model.
type node struct {
	*emulator
	model
	marks int
}

// bootAlone boots a guest that has loaded the model's driver, and has run some commands before systemd.
func bootAlone(t *testing.T, m model, disk string, devices ...string) *node {
	for _, table := range m.tables {
		devices = append(devices, "-acpitable", "file="+built(t, table))
	}
	return &node{emulator: emulate(t, m.load+"\n"+disk, devices...), model: m}
}

// options returns the commands that give the guard its mode and its flags.
func (m model) options(mode string) string {
	return writeFile("/etc/default/wattlease", "GUARD_MODE="+mode+"\nGUARD_OPTIONS="+m.guardOptions)
}

// bootGuarded returns once the guard is ready.
func bootGuarded(t *testing.T, m model) *node {
	n := bootAlone(t, m, m.options("enforce")+"systemctl enable wattlease-guard")
	n.awaitLine("guard ready")
	return n
}

// breakHardware returns the commands that turn on some faults of hardware.c.
func breakHardware(faults string) string {
	return fmt.Sprintf("for fault in %s; do echo 1 >/sys/module/hardware/parameters/$fault; done\n", faults)
}

// ask returns the commands that replace any agent with one that asks for some watts.
func ask(w power.Watts) string {
	return fmt.Sprintf("systemctl stop 'lessee@*'; systemctl start lessee@%dW", w)
}

// lease returns once an agent has raised the node.
func (n *node) lease(w power.Watts) {
	n.t.Helper()
	n.run(ask(w) + "; sleep 1")
	await(n.t, "the guest has a lease", func() bool { return n.limitNow() == w })
}

// lastReading returns what the guard last told the agent.
func (n *node) lastReading() (draw, billed power.Watts) {
	for _, e := range n.log() {
		if _, text, found := strings.Cut(e.text, " W, reads "); found {
			_, _ = fmt.Sscanf(text, "%d W, bills %d W", &draw, &billed)
		}
	}
	return draw, billed
}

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

// lastChange returns when the node's limit last changed.
func (n *node) lastChange() time.Duration {
	var last limit
	for _, l := range n.limits() {
		if l.watts != last.watts {
			last = l
		}
	}
	return last.from
}
