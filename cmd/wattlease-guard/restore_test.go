package main

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/node/guard/guardd"
	"wattlease/internal/node/guard/link"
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
		if config, err = line.Enforce.configure(slog.New(slog.DiscardHandler)); err != nil {
			return
		}
		config.Clock, config.Listen = drivertest.Clock{}, func() (net.Listener, error) { return nil, context.Canceled }
		if ended := guardd.Run(t.Context(), config); !errors.Is(ended, context.Canceled) {
			t.Fatal(ended)
		}
		line.Enforce.releaseUncapped(config)
	})
	return err
}

func restoreTree(t *testing.T, tree fakesys.Tree) error {
	line := parseFor(t, tree, "restore", "--cluster", tree.Root+".etc")
	return line.Restore.Run(t.Context())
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

func TestAGuardThatLacksAPartStillLowersTheOthers(t *testing.T) {
	tree := packageAndGPU(t)
	flags := []string{"--rest=200W", "--part=gpu-0000:c1:00.0=100W-560W", "--part=package-0=200W-350W"}
	if err := errors.Join(putAtFloor(t, tree, flags...), os.RemoveAll(filepath.Join(tree.Root, "class/hwmon"))); err != nil {
		t.Fatal(err)
	}
	tree.Put(packageDir, fakesys.Files{"constraint_0_power_limit_uw": 350_000_000})
	if err := putAtFloor(t, tree, flags...); err == nil || tree.Get(packageDir, "constraint_0_power_limit_uw") != "200000000" {
		t.Errorf("it left %v: %v", contents(tree), err)
	}
}

func TestAPartThatIsNoLongerCappedGetsItsOriginalLimit(t *testing.T) {
	tree := packageAndGPU(t)
	err := errors.Join(putAtFloor(t, tree, "--rest=200W"), putAtFloor(t, tree, "--rest=200W", "--part=package-0=350W"))
	if err != nil || tree.Get(packageDir, "constraint_0_power_limit_uw") != "350000000" || tree.Get(gpuDir, "power1_cap") != "100000000" {
		t.Errorf("it left %v: %v", contents(tree), err)
	}
}

func TestAPackageWhoseDriverLoadsLateIsRestored(t *testing.T) {
	tree := fakesys.New(t)
	tree.Zone("intel-rapl:0", "package-0", 0)
	flags := []string{"--rest=200W", "--part=package-0=200W-400W"}
	if putAtFloor(t, tree, flags...) == nil {
		t.Fatal("a guard started with nothing to cap")
	}
	dir := tree.Hwmon(0, "amd_hsmp", fakesys.Files{"name": "amd_hsmp_hwmon", "power1_cap": 360_000_000, "power1_cap_max": 400_000_000})
	if err := errors.Join(putAtFloor(t, tree, flags...), restoreTree(t, tree)); err != nil || tree.Get(dir, "power1_cap") != "360000000" {
		t.Errorf("it left %v: %v", contents(tree), err)
	}
}

func TestBothModesTakeTheSameOptions(t *testing.T) {
	tree := packageAndGPU(t)
	if watch, enforce := parseFor(t, tree, "watch"), parseFor(t, tree, "enforce"); !reflect.DeepEqual(watch.Watch.guardFlags, enforce.Enforce.guardFlags) {
		t.Errorf("one has %+v, and the other %+v", watch.Watch, enforce.Enforce)
	}
}

// regroupLastGuard has the last guard seem to have run in another group, if this user may give files away. It returns the group.
func regroupLastGuard(t *testing.T, tree fakesys.Tree) int {
	var last lastGuard
	if err := json.Unmarshal([]byte(tree.Get("..", "sys.json.guard")), &last); err != nil || last.Group != os.Getegid() {
		t.Fatalf("the last guard was %+v: %v", last, err)
	}
	if os.Chown(t.TempDir(), -1, last.Group+1) == nil {
		last.Group++
	}
	text, err := json.Marshal(last)
	if err != nil {
		t.Fatal(err)
	}
	tree.Put("..", fakesys.Files{"sys.json.guard": string(text)})
	return last.Group
}

func TestTheAgentHearsThatItsNodeIsUncappedBeforeItIs(t *testing.T) {
	t.Setenv("NOTIFY_SOCKET", "")
	tree := packageAndGPU(t)
	dir, err := os.MkdirTemp("", "") //nolint:usetesting // A test's own directory may be too long a path for a socket.
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(dir)
	socket := filepath.Join(dir, "socket")
	if err := errors.Join(putAtFloor(t, tree, "--rest=200W", "--socket", socket), os.WriteFile(socket+".floor", nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	group := regroupLastGuard(t, tree)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	line, ended := parseFor(t, tree, "restore"), make(chan error, 1)
	go func() { ended <- line.Restore.Run(ctx) }()
	guard, err := link.Dial(ctx, socket)
	for ; err != nil && len(ended) == 0; guard, err = link.Dial(ctx, socket) {
		time.Sleep(20 * time.Millisecond)
	}
	if err != nil || guard.Describe().Mode != datasheet.Watch {
		t.Fatalf("the agent found no guard that watches: %v", err)
	}
	var stat syscall.Stat_t
	if err := syscall.Stat(socket, &stat); err != nil || int(stat.Gid) != group {
		t.Errorf("the socket is of group %d, not %d: %v", stat.Gid, group, err)
	}
	if interrupt(); <-ended == nil || tree.Get(gpuDir, "power1_cap") != "100000000" {
		t.Errorf("a restore that was interrupted left %v", contents(tree))
	}
}

func TestNothingIsRestoredUnannouncedAfterAGuardThatLeftNoFlags(t *testing.T) {
	tree := packageAndGPU(t)
	if err := errors.Join(putAtFloor(t, tree, "--rest=200W"), os.Remove(tree.Root+".json.guard")); err != nil {
		t.Fatal(err)
	}
	if err := restoreTree(t, tree); err == nil || tree.Get(gpuDir, "power1_cap") != "100000000" {
		t.Fatalf("it left %v: %v", contents(tree), err)
	}
	line := parseFor(t, tree, "restore", "--no-notice")
	if err := line.Restore.Run(t.Context()); err != nil || tree.Get(gpuDir, "power1_cap") != "500000000" {
		t.Errorf("with no notice it left %v: %v", contents(tree), err)
	}
}
