package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
)

// The cluster of formats_test.go is told the same in every format. These three have what format 6 added.
const (
	meteredFixture = "testdata/format-6/metered/"
	siteFixture    = "testdata/format-6/site/"
	hallFixture    = "testdata/format-6/hall/"
)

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

	url := serveMeter(t, func() power.Watts { return 20*power.Kilowatt + sumOfSettings(s.mostDevices, s.fewDevices) })
	must(0, os.WriteFile(filepath.Join(s.dir, "meters.yaml"), fmt.Appendf(nil,
		"meters: [{name: building, includes_nodes: true, other_most: 40kW, other_rise: 4kW, late: 0s, prometheus: {url: %q, query: feed, scale: 1W}}]", url), 0o600))
	s.start("meter", s.createToken("reader", "meter"))
	eventually(t, "the meter's readings are on record", func() bool { return ask[api.PowerReport](s.site, "power").HighestQuarter != nil })

	start(t, "device", "hold", "n81", "3.1kW", "--devices", s.fewDevices).finish(0)
	s.run(5, words("node", "test", "n81", "--wait", "8s"), `failed +n81`)
	s.runAll("job start capped n81 --max 1.2kW --no-wait") // so nothing can test it
	start(t, "device", "release", "--devices", s.fewDevices).finish(0)
	s.awaitWarning("devices_on_trial", "n81")
	s.runAll("node clear n82", "usage")
	s.keepFixture(meteredFixture, s.roots, "ben.token")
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
	hall.keepFixture(hallFixture, hallRoots)
	top.keepFixture(siteFixture, roots)
}

func TestWhatFormat6AddedOpensWhole(t *testing.T) {
	t.Parallel()
	for fixture, kept := range map[string]struct {
		limit  string
		expect func(*site)
	}{
		meteredFixture: {siteCap.String(), (*site).expectMeteredFixture},
		siteFixture:    {"300kW", (*site).expectSiteFixture},
		hallFixture:    {"190kW", (*site).expectHallFixture},
	} {
		t.Run(filepath.Base(fixture)+" data", func(t *testing.T) {
			t.Parallel()
			s := fixtureSite(t, fixture+"cluster.txtar")
			s.openFixtureData(fixture)
			kept.expect(s)
		})
		t.Run(filepath.Base(fixture)+" backup", func(t *testing.T) {
			t.Parallel()
			s := fixtureSite(t, fixture+"cluster.txtar")
			s.openFixtureBackup(fixture, kept.limit)
			kept.expect(s)
		})
	}
}

func (s *site) expectMeteredFixture() {
	s.awaitWarning("devices_on_trial", "n81")
	s.run(0, words("node", "list"), `n81 .*\(quarantined\)`, `gpu1 .* 500W-1kW gpu`, `rack1 .* 500W-1kW redfish \(when_cut_off: keep\)`)
	s.run(0, words("load", "list"), `building +40kW +meter silent`)
	s.run(0, words("power", "--since", "2020-01-01", "--until", "2039-12-01", "--step", "8760h"), `the highest 15-minute mean at the meter is [12]\d\d`)
	s.run(0, words("job", "show", "smaller"), `account +genomes`, "its share of nodes that other jobs had too", `mean [3-7]\d\dW`)
	s.run(0, words("job", "show", "larger"), `account +optics`, "its share of nodes that other jobs had too")
	s.run(0, words("token", "list"), `ben +researcher`)
	if own := ask[api.Jobs](s, "job", "list", "--token-file", filepath.Join(s.dir, "ben.token")).Jobs; len(own) != 1 || own[0].ID != "larger" {
		s.t.Errorf("the researcher sees %+v", own)
	}
	s.run(0, words("history", "--limit", "100"), "clear job stale", "test the devices of n81", "clear the devices of n82")
}

func (s *site) expectSiteFixture() {
	s.run(0, words("hall", "list"), `east +\w+ +100kW`, "east has a minimum of 150kW")
	s.run(0, words("status"), `limit +grid of 250kW`, `load +hall east takes 5kW`)
}

func (s *site) expectHallFixture() {
	s.run(0, words("status"), `site +hall east, (.*a base of 100kW|joining)`, `load +chillers takes 5kW`) // a restored hall joins again
}
