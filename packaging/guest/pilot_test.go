//go:build guest

package guest_test

import (
	"regexp"
	"strings"
	"testing"
)

// awaitOutput repeats a command of the site's until what it prints matches a pattern.
func (s *site) awaitOutput(pattern string, args ...string) {
	s.t.Helper()
	await(s.t, strings.Join(args, " ")+" prints "+pattern, func() bool {
		output, _ := s.try(args...)
		return regexp.MustCompile(pattern).MatchString(output)
	})
}

// The steps are those of docs/pilot.md. The guest is a rack, and its neighbour stays in shadow.
func TestGuestGoesFromShadowToEnforcingAndBack(t *testing.T) {
	t.Parallel()
	s := newSite(t, "--cap", "2kW", "--type", "name=guest nodes=n1 min=450W max=800W boot=450W")
	s.start("--shadow")
	n := bootAlone(t, rapl, "modprobe ipmi_si\n"+s.nodeFiles(), ipmi.devices...)

	const check = "wattlease device check --rest 100W --boot 450W"
	takeFlags := func(report string) {
		n.guardOptions = regexp.MustCompile(`--rest=100W .*`).FindString(report)
		n.run(n.options())
	}
	report := n.run("dpkg -i /root/*.deb\n" + check)
	expect(t, report, "min: 450W\n    max: 800W\n    boot: 450W")
	expect(t, report, "no such watchdog")
	takeFlags(report)

	n.run("systemctl enable --now wattlease-shadow wattlease-node")
	s.awaitOutput(`n1 .* 7[78]\dW .*in shadow`, "node", "list", "n1")
	s.awaitOutput("saved as advisory", "circuit", "add", "rack", "n1", "600W")
	s.awaitOutput("advisory: 1 node is in shadow; the draw was over it", "circuit", "list")
	if len(n.limits()) > 1 {
		t.Fatalf("limits were written in shadow: %v", n.limits())
	}

	n.run("modprobe ipmi_watchdog panic_wdt_timeout=1 action=power_off; systemctl disable --now wattlease-shadow")
	takeFlags(n.run(check + " --measure"))
	t.Log("the measured flags are", n.guardOptions)
	n.run("systemctl enable --now wattlease-guard")
	s.awaitOutput("enforced after", "circuit", "set", "rack", "590W", "--wait", patience.String())
	if n.limitNow() > 590 {
		t.Errorf("the rack's limit was called enforced while it could draw %v", n.limitNow())
	}
	await(t, "the guest has the rack's limit, which is more than its share of the cap", func() bool { return n.limitNow() > 570 })
	expect(t, s.run("status"), "advisory: 1 node is in shadow")

	// A watchdog that was still armed would end this sleep.
	n.run("systemctl disable --now wattlease-guard; systemctl enable --now wattlease-shadow; sleep 3")
	s.awaitOutput("shadow_under_enforced", "status", "--json")
	s.awaitOutput("saved", "node", "shadow", "n1")
	s.awaitOutput("advisory", "circuit", "list")
	if n.limitNow() != n.floor {
		t.Errorf("back in shadow, the guest is left at %v", n.limitNow())
	}
}
