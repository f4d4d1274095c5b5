package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/config/cluster"
	"wattlease/internal/testutil/fakesys"
)

// checkTree runs a check on a tree of files.
func checkTree(t *testing.T, tree fakesys.Tree, args ...string) (r report, err error) {
	var line commands
	args = append([]string{"check", "--sysfs", tree.Root}, args...)
	if _, err := newParser(t.Context(), &line).Parse(args); err != nil {
		t.Fatal(err)
	}
	err = line.Check.check(t.Context(), &r)
	return r, err
}

func packageAndGPU(t *testing.T) fakesys.Tree {
	tree := fakesys.New(t)
	tree.Zone("intel-rapl:0", "package-0", 350, "long_term", "short_term")
	tree.Zone("intel-rapl:0:0", "dram", 40, "long_term")
	tree.Hwmon(0, "0000:c1:00.0", fakesys.Files{"name": "amdgpu", "power1_cap": 500_000_000, "power1_cap_min": 100_000_000, "power1_cap_max": 560_000_000, "power1_average": 90_000_000})
	return tree
}

func TestACheckOnlyReadsAndPrintsWhatTheClusterAndTheGuardTake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tree := packageAndGPU(t)
		written := tree.Watch()
		r, err := checkTree(t, tree, "--rest", "0.2 kW", "--settle", "700ms")
		var text bytes.Buffer
		if err != nil || written() || r.writeText(&text) != nil {
			t.Fatalf("it failed or wrote: %v", err)
		}
		for _, want := range []string{"gpu-0000:c1:00.0  gpu      100W-560W  500W   90W   90J", "package-0: it gives no lowest limit"} {
			if !strings.Contains(text.String(), want) {
				t.Errorf("%q is not in:\n%s", want, &text)
			}
		}

		host := r.Type.Nodes
		file := filepath.Join(t.TempDir(), "cluster.yaml")
		_, types, _ := strings.Cut(text.String(), "like this one:\n")
		head := fmt.Sprintf("version: 1\nroots: [a, b, c]\nnodes: %q\ncap: 1.2kW\nmin: 1kW\nmax: 2kW\nenclave_size: 64\nfollow_jobs: false\nadmin_token_sha256: %s\n", host, strings.Repeat("a", 64))
		if err := os.WriteFile(file, []byte(head+types), 0o600); err != nil {
			t.Fatal(err)
		}
		config, err := cluster.Load(filepath.Dir(file))
		if err != nil {
			t.Fatal(err)
		}
		got := config.Sheet(host)
		if got.Range != (datasheet.Range{Min: 200 + 420 + 40 + 100, Max: 200 + 350 + 40 + 560}) || got.Settle != 700*time.Millisecond {
			t.Errorf("the type is %+v", got)
		}

		if again, err := checkTree(t, tree, r.Flags...); err != nil || *again.Type != *r.Type {
			t.Errorf("with %v the type is %v, %v", r.Flags, again.Type, err)
		}
		if err := os.RemoveAll(filepath.Join(tree.Root, "class/hwmon")); err != nil {
			t.Fatal(err)
		}
		if _, err := checkTree(t, tree, r.Flags...); err == nil {
			t.Error("the flags let a node start without its GPU")
		}
	})
}

func TestACheckSaysWhatToGive(t *testing.T) {
	for args, want := range map[string]string{
		"":                                       "--rest",
		"--for=-1s":                              "cannot be negative",
		"--rest=1W --boot=9kW":                   "leaves nothing",
		"--rest=1W --part=gpu-0000:c1:00.0=560W": "with --boot",
		"--part=package-0":                       "add its range",
		"--part=package-0=150-350W":              "has no unit",
		"--part=package-0=350W-150W":             "lower figure first",
		"--part=package-0=1W --part=package-0=2W": "given twice",
		"--part=package-7=150W-350W":              "not found",
	} {
		synctest.Test(t, func(t *testing.T) {
			tree := packageAndGPU(t)
			written := tree.Watch()
			if _, err := checkTree(t, tree, strings.Fields(args)...); err == nil || !strings.Contains(err.Error(), want) || written() {
				t.Errorf("%q gives %v, want %q", args, err, want)
			}
		})
	}
}

func TestTheFlagsOfACheckKeepAMeterThatWasNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tree := packageAndGPU(t)
		tree.Meter(1, "", 500, 1200)
		r, _ := checkTree(t, tree, "--rest=200W", "--part=meter=1.2kW")
		if again, err := checkTree(t, tree, r.Flags...); err != nil || *again.Type != *r.Type {
			t.Errorf("with %v the type is %v, %v", r.Flags, again.Type, err)
		}
	})
}

func TestACheckNamesARangeThatTheHardwareCannotTake(t *testing.T) {
	for part, want := range map[string]string{
		"gpu-0000:c1:00.0=20W-560W":  "only from 100W to 560W",
		"gpu-0000:c1:00.0=100W-900W": "only from 100W to 560W",
		"gpu-0000:c1:00.0=900W":      "",
		"package-1=200W-350W":        "cannot cap",
		"package-1=350W":             "",
	} {
		synctest.Test(t, func(t *testing.T) {
			tree := packageAndGPU(t)
			tree.Zone("intel-rapl:1", "package-1", 0)
			r, _ := checkTree(t, tree, "--rest=200W", "--part="+part)
			if got := strings.Join(r.Obstacles, "\n"); !strings.Contains(got, want) || want == "" && got != "" {
				t.Errorf("with %s the obstacles are %q, want %q", part, got, want)
			}
		})
	}
}
