package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/config/cluster"
	"wattlease/internal/root/state"
)

func initArgs(dir string, flags ...string) []string {
	args := append([]string{"init", dir, "--roots", "127.0.0.11,127.0.0.12,127.0.0.13"}, flags...)
	for flag, usual := range map[string]string{"--nodes": "n[01-64]", "--cap": "150kW"} {
		if !slices.Contains(flags, flag) {
			args = append(args, flag, usual)
		}
	}
	return args
}

func TestInitWritesFeedDeviceAndTypes(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "cluster")
	start(t, initArgs(dir, "--feed", "200kW", "--device", "write=20ms,flag=false",
		"--type", "name=cpu nodes=n[01-02,09] min=300W max=900W device=bmc", "--type", "name=big nodes=n64 max=4kW")...).finish(0)
	c := must(cluster.Load(dir))
	own := datasheet.Ideal
	own.Write, own.Flag = 20*time.Millisecond, false
	for node, want := range map[string]datasheet.Sheet{
		"n09": {Range: datasheet.Range{Min: 300, Max: 900}, Device: must(datasheet.Named("bmc"))},
		"n10": {Range: datasheet.Range{Min: 1200, Max: 3100}, Device: own},
		"n64": {Range: datasheet.Range{Min: 1200, Max: 4000}, Device: own},
	} {
		if got := c.Sheet(node); got != want {
			t.Errorf("%s has %+v, want %+v", node, got, want)
		}
	}
	if c.Feed != 200_000 {
		t.Errorf("the feed is %v", c.Feed)
	}
}

func TestThePrintedCommandsKeepNoCapForALaterRebuild(t *testing.T) {
	site := []string{"site", "init", filepath.Join(t.TempDir(), "site"), "--cap", "150kW", "--roots", "127.0.0.11,127.0.0.12,127.0.0.13"}
	for _, args := range [][]string{initArgs(filepath.Join(t.TempDir(), "cluster")), site} {
		if advice := start(t, args...).finish(0); !strings.Contains(advice, "--create --cap CAP") {
			t.Error(advice)
		}
	}
}

func TestInitRefusesWhatRootsWould(t *testing.T) {
	if help := start(t, "init", "--help").finish(0); !strings.Contains(help, fmt.Sprint(state.MaxNodes)) {
		t.Errorf("the help does not give the most nodes:\n%s", help)
	}
	for cause, flags := range map[string][]string{
		"at most 250000 nodes":       {"--nodes", "n[1-250001]", "--cap", "1GW"},
		"76.8kW":                     {"--cap", "76kW"},
		"above the feed":             {"--feed", "149kW"},
		"not one of the cluster's":   {"--type", "name=cpu nodes=n65"},
		"192kW":                      {"--type", "name=big nodes=n[01-64] min=3kW"},
		"no device is named":         {"--device", "ipmi"},
		"is not KEY=VALUE":           {"--type", "cpu"},
		"mni: unknown key":           {"--type", "name=cpu nodes=n01 mni=300W"},
		`"n01" already has type "a"`: {"--type", "name=a nodes=n01", "--type", "name=b nodes=n01"},
	} {
		dir := filepath.Join(t.TempDir(), "cluster")
		if said := start(t, initArgs(dir, flags...)...).finish(exitBadInput); !strings.Contains(said, cause) {
			t.Errorf("%v: want %q in %s", flags, cause, said)
		}
		if _, err := os.Stat(dir); err == nil {
			t.Errorf("%v: the directory was made", flags)
		}
	}
}

func TestTheFirstReleasesDirectoryRunsACluster(t *testing.T) {
	t.Parallel()
	s := fixtureSite(t, "testdata/cluster-0.1.0.txtar")
	c := must(cluster.Load(s.dir))
	if want := (datasheet.Sheet{Range: datasheet.Range{Min: 1200, Max: 3100}, Device: datasheet.Ideal}); c.Sheet("n01") != want || c.Feed != 150_000 {
		t.Errorf("read %+v", c)
	}
	s.createWithoutCap("--cap", "150kW")
	s.start("manager", "--id", "1", "--listen", "127.0.0.1:0")
	s.start("node", "--name", "n01", "--listen", "127.0.0.1:0", "--devices", t.TempDir())
	eventually(t, "the old token sees the old key's node", func() bool {
		status := s.status()
		return status.Answering == 1 && status.Nodes == 64 && status.CapW == 150_000
	})
}
