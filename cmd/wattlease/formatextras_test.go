package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/backup"
	"wattlease/internal/root/state"
)

// The cluster of formats_test.go is told the same in every format. From format 6 on, three more have what was added later.
func extraFixture(format state.Format, name string) string {
	return fmt.Sprintf("testdata/format-%d/%s/", format, name)
}

func TestWriteFixtureOfAMeteredCluster(t *testing.T) {
	if !*writeFixture {
		t.Skip("it needs -write-fixture")
	}
	s := startRunningSite(t, "--device", "inband")
	s.runAll("node add gpu[1-2] --min 500W --max 1kW --device gpu --no-wait", "node add rack[1-2] --min 500W --max 1kW --device redfish --no-wait")
	s.createToken("ben", "researcher")

	s.runAll("job start larger n01 --gpus 3 --user ben --account optics", "job start smaller n01 --gpus 1 --user cleo --account genomes",
		"job start stale n02", "job clear stale")
	eventually(t, "the jobs have shared their node", func() bool { return ask[api.JobReport](s.site, "job", "show", "smaller").SharedS > 3 })
	s.runAll("job end smaller")

	var broken atomic.Bool
	url := serveMeter(t, func() power.Watts {
		if broken.Load() {
			return 10 * power.Kilowatt
		}
		return 20*power.Kilowatt + sumOfSettings(s.mostDevices, s.fewDevices)
	})
	must(0, os.WriteFile(filepath.Join(s.dir, "meters.yaml"), fmt.Appendf(nil,
		"meters: [{name: building, includes_nodes: true, other_most: 40kW, other_rise: 4kW, late: 0s, overhead: 2%%, prometheus: {url: %q, query: feed, scale: 1W}}]", url), 0o600))
	s.start("meter", s.createToken("reader", "meter"))
	eventually(t, "the meter's readings are on record", func() bool { return ask[api.PowerReport](s.site, "power").HighestQuarter != nil })

	start(t, "device", "hold", "n81", "3.1kW", "--devices", s.fewDevices).finish(0)
	s.run(5, words("node", "test", "n81", "--wait", "8s"), `failed +n81`)
	s.runAll("job start capped n81 --max 1.2kW --no-wait") // so nothing can test it
	start(t, "device", "release", "--devices", s.fewDevices).finish(0)
	s.awaitWarning("devices_on_trial", "n81")
	s.runAll("node clear n82")

	// Format 6's were not told these.
	s.run(0, words("node", "test", "n83"), `passed +n83`)
	broken.Store(true)
	eventually(t, "the meter is caught under its nodes", func() bool {
		building, _ := stateInBackup(s.backUp()).Schedule.Load("building")
		return len(building.Catches) > 0
	})
	s.runAll("job start paused n03", "job priority paused high", "job end paused", "limit add later 190kW --from 2090-01-01T12:00Z",
		"node add seen1 --min 500W --max 1kW --device gpu --no-wait", "node set seen1 --mode watch --no-wait", "usage")
	s.keepFixture(extraFixture(state.Newest, "metered"), s.roots, "ben.token")
}

func TestWriteFixtureOfASite(t *testing.T) {
	if !*writeFixture {
		t.Skip("it needs -write-fixture")
	}
	top := newTopSite(t, "300kW", fixtureRoots) // the hall will call these whenever it is opened, and no test listens there
	roots := top.createRoots()
	hall, hallRoots := startHall(t, top, "east")
	top.runAll("hall minimum east 150kW", "limit add grid 250kW")
	hall.runAll("load set chillers 5kW")
	eventually(t, "the site counts the hall's load", func() bool { return len(top.status().Loads) > 0 })
	eventually(t, "the hall has its credit", func() bool { return stateInBackup(hall.backUp()).Tie.Credit.Watts > 0 })
	hall.keepFixture(extraFixture(state.Newest, "hall"), hallRoots)
	top.keepFixture(extraFixture(state.Newest, "site"), roots)
}

func TestWhatLaterFormatsAddedOpensWhole(t *testing.T) {
	t.Parallel()
	for name, kept := range map[string]struct {
		limit   string
		expect  func(*site, state.Format)
		format7 func(*state.State) map[string]bool
	}{
		"metered": {siteCap.String(), (*site).expectMeteredFixture, meteredFacts},
		"site":    {"300kW", (*site).expectSiteFixture, siteFacts},
		"hall":    {"190kW", (*site).expectHallFixture, hallFacts},
	} {
		for format := state.Format6; format <= state.Released; format++ {
			fixture := extraFixture(format, name)
			t.Run(fmt.Sprintf("format %d %s data", format, name), func(t *testing.T) {
				t.Parallel()
				s := fixtureSite(t, fixture+"cluster.txtar")
				s.openFixtureData(fixture)
				kept.expect(s, format)
				if format >= state.Format7 { // no command prints all of these, and a restore may rightly end some
					expectFacts(t, kept.format7, s.backUp())
					expectFacts(t, kept.format7, fixture+"backup")
				}
			})
			t.Run(fmt.Sprintf("format %d %s backup", format, name), func(t *testing.T) {
				t.Parallel()
				s := fixtureSite(t, fixture+"cluster.txtar")
				s.openFixtureBackup(fixture, kept.limit)
				kept.expect(s, format)
			})
		}
	}
}

func stateInBackup(file string) *state.State {
	return must(backup.Unpack(must(os.ReadFile(file)))).State
}

func expectFacts(t *testing.T, facts func(*state.State) map[string]bool, backupFile string) {
	for fact, holds := range facts(stateInBackup(backupFile)) {
		if !holds {
			t.Errorf("%s lacks %s", backupFile, fact)
		}
	}
}

func meteredFacts(s *state.State) map[string]bool {
	building, _ := s.Schedule.Load("building")
	return map[string]bool{
		"the losses in the supplies":   building.Meter.Losses.PPM == 20_000,
		"the test that n83 passed":     s.Node("n83").Passed,
		"the catch of the meter":       len(building.Catches) == 1 && building.Catches[0].Meter == 10*power.Kilowatt,
		"what a watched node can draw": s.Node("seen1").Unlimited == power.Kilowatt,
		"the priority of an ended job": len(s.Runs.Pins) == 1 && s.Runs.Pins[0].Job == "paused",
		"the promise of a later limit": slices.Contains(s.Schedule.Promises, state.Promise{Limit: "later", Watts: 190 * power.Kilowatt}),
	}
}

func siteFacts(s *state.State) map[string]bool {
	return map[string]bool{"the room for the hall's load": s.CreditOf("east").Held == 5*power.Kilowatt}
}

func hallFacts(s *state.State) map[string]bool {
	return map[string]bool{"the site's room for its load": s.Tie.Credit.Watts == 5*power.Kilowatt}
}

func (s *site) expectMeteredFixture(format state.Format) {
	s.awaitWarning("devices_on_trial", "n81")
	s.run(0, words("node", "list"), `n81 .*\(quarantined\)`, `gpu1 .* 500W-1kW gpu`, `rack1 .* 500W-1kW redfish \(when_cut_off: keep\)`)
	fallback := `40kW`
	if format >= state.Format7 {
		fallback = `43\.137kW` // with the supplies' losses
	}
	s.run(0, words("load", "list"), `building +`+fallback+` +meter silent`)
	s.run(0, words("power", "--since", "2020-01-01", "--until", "2039-12-01", "--step", "8760h"), `the highest 15-minute mean at the meter is [12]\d\d`)
	s.run(0, words("job", "show", "smaller"), `account +genomes`, "its share of nodes that other jobs had too", `mean [3-7]\d\dW`)
	s.run(0, words("job", "show", "larger"), `account +optics`, "its share of nodes that other jobs had too")
	s.run(0, words("token", "list"), `ben +researcher`)
	if own := ask[api.Jobs](s, "job", "list", "--token-file", filepath.Join(s.dir, "ben.token")).Jobs; len(own) != 1 || own[0].ID != "larger" {
		s.t.Errorf("the researcher sees %+v", own)
	}
	s.run(0, words("history", "--limit", "100"), "clear job stale", "test the devices of n81", "clear the devices of n82")
}

func (s *site) expectSiteFixture(state.Format) {
	s.run(0, words("hall", "list"), `east +\w+ +100kW`, "east has a minimum of 150kW")
	s.run(0, words("status"), `limit +grid of 250kW`, `load +hall east takes 5kW`)
}

func (s *site) expectHallFixture(state.Format) {
	s.run(0, words("status"), `site +hall east, (.*a base of 100kW|joining)`, `load +chillers takes 5kW`) // a restored hall joins again
}
