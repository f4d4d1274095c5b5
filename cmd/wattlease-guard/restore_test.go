package main

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"wattlease/internal/node/guard/guardd"
	"wattlease/internal/node/parts"
	"wattlease/internal/testutil/drivertest"
	"wattlease/internal/testutil/fakesys"
	_ "wattlease/internal/testutil/serialtimers"
)

const gpuDir, packageDir = "devices/0000:c1:00.0/hwmon/hwmon0", "class/powercap/intel-rapl:0"

func parseFor(t *testing.T, tree fakesys.Tree, args ...string) (line commands) {
	if _, err := newParser(t.Context(), &line).Parse(append(args, "--sysfs", tree.Root, "--originals", tree.Root+".json")); err != nil {
		t.Fatal(err)
	}
	return line
}

// putAtFloor runs a guard on a tree of files until it is ready.
func putAtFloor(t *testing.T, tree fakesys.Tree, args ...string) (err error) {
	synctest.Test(t, func(t *testing.T) {
		line := parseFor(t, tree, append([]string{"enforce", "--boot=100W", "--socket", tree.Root + ".sock"}, args...)...)
		var config guardd.Config
		if config, err = line.Enforce.prepare(parts.Writable, slog.New(slog.DiscardHandler)); err != nil {
			return
		}
		if err = line.Enforce.saveOriginals(config); err != nil {
			return
		}
		config.Clock, config.Listen = drivertest.Clock{}, func() (net.Listener, error) { return nil, context.Canceled }
		if ended := guardd.Run(t.Context(), config); !errors.Is(ended, context.Canceled) {
			t.Fatal(ended)
		}
	})
	return err
}

func restoreTree(t *testing.T, tree fakesys.Tree) error {
	line := parseFor(t, tree, "restore")
	return line.Restore.Run()
}

func contents(tree fakesys.Tree) map[string]string {
	all := map[string]string{}
	_ = fs.WalkDir(os.DirFS(tree.Root), ".", func(path string, entry fs.DirEntry, _ error) error {
		if entry.Type().IsRegular() {
			all[path] = tree.Get(".", path)
		}
		return nil
	})
	return all
}

func TestARetiredNodeGetsTheLimitsThatItHadBeforeItsFirstGuard(t *testing.T) {
	tree := packageAndGPU(t)
	tree.Put(packageDir, fakesys.Files{"enabled": 0, "constraint_1_power_limit_uw": 420_125_000})
	before := contents(tree)
	for range 2 {
		if err := putAtFloor(t, tree, "--rest=200W"); err != nil || tree.Get(gpuDir, "power1_cap") != "100000000" || tree.Get(packageDir, "enabled") != "1" {
			t.Fatalf("the guard left %v: %v", contents(tree), err)
		}
	}
	for range 2 {
		if err := restoreTree(t, tree); err != nil || !maps.Equal(contents(tree), before) {
			t.Errorf("it has %v: %v", contents(tree), err)
		}
	}
}

func TestAMeterThatHadNoLimitIsRestoredToItsHighest(t *testing.T) {
	tree := fakesys.New(t)
	dir := tree.Meter(0, "", 1200, 3100)
	tree.Put(dir, fakesys.Files{"power1_cap": 0})
	if err := errors.Join(putAtFloor(t, tree), restoreTree(t, tree)); err != nil || tree.Get(dir, "power1_cap") != "3100000000" {
		t.Errorf("it has %s: %v", tree.Get(dir, "power1_cap"), err)
	}
}

func TestAPartThatIsMissingCanBeRestoredLater(t *testing.T) {
	tree := packageAndGPU(t)
	class := filepath.Join(tree.Root, "class/hwmon")
	if err := errors.Join(putAtFloor(t, tree, "--rest=200W"), os.Rename(class, class+".unloaded")); err != nil {
		t.Fatal(err)
	}
	err := restoreTree(t, tree)
	if err == nil || !strings.Contains(err.Error(), "gpu-0000:c1:00.0 was not restored") || tree.Get(packageDir, "constraint_0_power_limit_uw") != "350000000" {
		t.Errorf("without the GPU it left %v: %v", contents(tree), err)
	}
	if err := errors.Join(os.Rename(class+".unloaded", class), restoreTree(t, tree)); err != nil || tree.Get(gpuDir, "power1_cap") != "500000000" {
		t.Errorf("with the GPU it left %v: %v", contents(tree), err)
	}
}

func TestNothingIsRestoredBesideAGuard(t *testing.T) {
	tree := packageAndGPU(t)
	unlock, err := lock(tree.Root + ".json")
	if err := errors.Join(err, putAtFloor(t, tree, "--rest=200W")); err != nil {
		t.Fatal(err)
	}
	defer unlock()
	written := tree.Watch()
	if err := restoreTree(t, tree); err == nil || written() {
		t.Errorf("it wrote, or gave %v", err)
	}
}

func TestNoLimitIsWrittenUnlessTheOriginalsAreSafe(t *testing.T) {
	for _, damaged := range []string{"", "null", `{"package-0": {"enabled"`} {
		tree := packageAndGPU(t)
		tree.Put("..", fakesys.Files{"sys.json": damaged})
		written := tree.Watch()
		if putAtFloor(t, tree, "--rest=200W") == nil || restoreTree(t, tree) == nil || written() {
			t.Errorf("with %q it wrote, or succeeded", damaged)
		}
	}
}

func TestAGuardThatWatchesWritesNothing(t *testing.T) {
	tree := packageAndGPU(t)
	written := tree.Watch()
	synctest.Test(t, func(t *testing.T) {
		var watch watchCommand
		watch.Sysfs, watch.Rest = tree.Root, "200W"
		config, err := watch.prepare(parts.ReadOnly, slog.New(slog.DiscardHandler))
		config.Clock, config.Listen = drivertest.Clock{}, func() (net.Listener, error) { return nil, context.Canceled }
		if err != nil || !errors.Is(guardd.Run(t.Context(), config), context.Canceled) {
			t.Fatal("it did not get ready: ", err)
		}
	})
	if written() {
		t.Error("it wrote")
	}
}
