package main

import (
	"regexp"
	"syscall"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/browsertest"
	"wattlease/internal/testutil/installed"
)

// startInShadow starts nodes that all want 3.1 kW, and so 297.6 kW under the cap of 200 kW.
func startInShadow(t *testing.T) *runningSite {
	t.Parallel()
	s := &runningSite{site: newSite(t, "n[01-96]", siteCap.String()), mostDevices: t.TempDir(), fewDevices: t.TempDir()}
	s.roots = s.createRoots()
	s.manager = s.start("manager", "--id", "1", "--listen", "127.0.0.1:0")
	s.most, s.few = s.startAgents(mostNodes, s.mostDevices, "--shadow"), s.startAgents(fewNodes, s.fewDevices, "--shadow")
	s.awaitStatus("the real draw has been over the cap", func(status api.Status) bool {
		return status.Shadow == 96 && status.DrawW == 96*3100 && status.Advisory != nil && status.Advisory.MostOverW == 97_600
	})
	s.run(9, words("circuit", "add", "rack", fewNodes, "40kW"), "advisory")
	s.run(0, words("job", "start", "7", "n[01-10]", "--account", "climate"))
	eventually(t, "the job's record says what would be withheld", func() bool { return ask[api.JobReport](s.site, "job", "show", "7").WouldWithholdJ > 0 })
	return s
}

func (s *site) restartAgents(old *program, nodes, devices string, flags ...string) *program {
	old.signal(syscall.SIGTERM)
	old.finish(0)
	return s.startAgents(nodes, devices, flags...)
}

func TestAPilotGoesFromShadowToEnforcing(t *testing.T) {
	s := startInShadow(t)
	out := s.run(0, words("status"), `cap +200kW, advisory: 96 nodes are in shadow; the draw was over it for`, "1 is advisory")
	out += s.run(9, words("cap", "set", "190kW"), "advisory") + s.run(0, words("history"), `advisory +set the cap to 190kW`)
	if regexp.MustCompile(`enforced|departing|warning +.*shadow`).MatchString(out) {
		t.Errorf("in shadow:\n%s", out)
	}
	s.run(0, words("job", "show", "7"), `throttled +not while`, `in shadow +enforcing would have withheld`)
	s.run(0, words("why", "7"), "in shadow, so nothing holds it back")
	s.run(0, words("node", "list", "n01"), `3\.1kW.*\(in shadow\)`)
	s.run(0, words("job", "end", "7"))
	eventually(t, "the account's row says what would be withheld", func() bool {
		return regexp.MustCompile(`would_withhold_j\nclimate,1,.*,[1-9]\d*\n`).MatchString(s.run(0, words("usage", "--since", "2020-01-01", "--csv")))
	})

	s.few = s.restartAgents(s.few, fewNodes, s.fewDevices)
	s.awaitTaken(40_000, s.fewDevices) // their share of the cap would be 31.7 kW
	s.run(0, words("circuit", "set", "rack", "36kW"), "enforced")
	s.run(0, words("status"), "advisory: 80 nodes are in shadow")

	s.most = s.restartAgents(s.most, mostNodes, s.mostDevices)
	s.awaitStatus("the cap is enforced", func(status api.Status) bool {
		return status.Advisory == nil && status.EnforcedW == 190_000 && len(status.Pending) == 0
	})

	s.few = s.restartAgents(s.few, fewNodes, s.fewDevices, "--shadow")
	s.awaitWarning("shadow_under_enforced", fewNodes)
	eventually(t, "the others have made room", func() bool { return sumOfSettings(s.mostDevices) <= 190_000-16*3100 })
	s.run(1, words("node", "shadow", "n[80-81]"), "n80 enforces")
	s.run(0, words("node", "shadow", fewNodes))
	s.awaitTaken(80*3100, s.mostDevices)
}

func TestThePageSaysWhatIsAdvisory(t *testing.T) {
	installed.Program(t, "chromium")
	s := startInShadow(t)
	token := s.start("token", "create", "visitor", "--role", api.RoleViewer).await(`(?m)^(wl_\S+)\n`)[1]
	tab := browsertest.Open(t, s.start("page", "--port", "0").await(`http://\S+`)[0]+"#token="+token)
	tab.See("#enforced-note", "advisory: 96 nodes are in shadow")
	tab.See("#circuits", "advisory: 16 nodes are in shadow")
	tab.See("#history", "advisory")
	tab.Fill("#subject", "7\r")
	tab.See("#facts", "enforcing would have withheld")
}
