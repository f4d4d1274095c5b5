package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/node/guard"
	"wattlease/internal/node/guard/guardd"
	"wattlease/internal/node/guard/watchdog"
	"wattlease/internal/node/parts"
)

// nodeFlags say what the hardware cannot.
type nodeFlags struct {
	hardwareFlags
	Rest   string        `help:"The most that the node draws outside its parts, such as in fans, memory and disks. Required unless one limit covers the whole node." placeholder:"POWER"`
	Write  time.Duration `help:"The longest that any part takes to write a limit and read it back, in place of the drivers' figures." placeholder:"DURATION"`
	Settle time.Duration `help:"The longest that any part goes on drawing a limit that has fallen, in place of the drivers' figures." placeholder:"DURATION"`
}

// node describes the node that some parts make up.
func (f *nodeFlags) node(found parts.Inventory) (node guard.Config, err error) {
	if len(found.Parts) == 0 {
		return node, errors.New("found no part with a power limit or a sensor; `wattlease device check` says what was left out")
	}
	var rest power.Watts
	switch whole := found.Parts[0].Describe(); {
	case f.Write < 0 || f.Settle < 0:
		return node, errors.New("--write and --settle cannot be negative")
	case whole.Kind == parts.Node && f.Rest != "":
		return node, fmt.Errorf("%s limits the whole node, so leave out --rest", whole.Name)
	case whole.Kind != parts.Node && f.Rest == "":
		return node, errors.New("no limit covers the whole node; give the most that it draws outside its packages and GPUs with --rest")
	case f.Rest != "":
		if rest, err = power.ParseReading(f.Rest); err != nil {
			return node, fmt.Errorf("--rest: %w", err)
		}
	}
	node = guard.ConfigOf(found, rest)
	for i := range node.Parts {
		p := &node.Parts[i]
		p.Write, p.Settle = cmp.Or(f.Write, p.Write), cmp.Or(f.Settle, p.Settle)
	}
	return node, nil
}

type guardFlags struct {
	nodeFlags
	Socket string `help:"Where the agent connects. The guard's user and group may. The last floor is kept beside it." default:"/run/wattlease-guard/guard.sock" placeholder:"PATH"`
}

type shadowCommand struct{ guardFlags }

func (c *shadowCommand) Run(ctx context.Context) error {
	return c.guard(ctx, parts.ReadOnly, guardd.Config{Log: newLog()})
}

type enforceCommand struct {
	guardFlags
	Watchdog string `help:"The watchdog's name in the dev directory that is beside --sysfs." default:"watchdog" placeholder:"NAME"`
}

func (c *enforceCommand) Run(ctx context.Context) error {
	// The device is sought beside the sysfs that vouches for it, so a fake tree never leads to a real watchdog.
	path := filepath.Join(c.Sysfs, "../dev", filepath.Base(c.Watchdog))
	name, err := watchdog.Identify(c.Sysfs, path)
	if err != nil {
		return err
	}
	log := newLog()
	log.Info("enforcing", "watchdog", name)
	if err := errors.Join(lockMemory(), raisePriority()); err != nil {
		log.Warn("a busy node may delay the guard, and be reset for it", "error", err)
	}
	return c.guard(ctx, parts.Writable, guardd.Config{Log: log, Watchdog: &watchdog.Device{Path: path}})
}

// guard runs the guard. The parts are not closed, since a call of one may still hang when it ends.
func (f *guardFlags) guard(ctx context.Context, access parts.Access, config guardd.Config) (err error) {
	if config.Parts, err = f.open(access); err != nil {
		return err
	}
	for _, reason := range config.Parts.Unused {
		config.Log.Info("not used", "part", reason)
	}
	if config.Parts.Unfit != nil {
		config.Log.Warn("this node can be watched, but not yet capped", "error", config.Parts.Unfit)
	}
	if config.Node, err = f.node(config.Parts); err != nil {
		return err
	}
	if config.ID, err = machineID(); err != nil {
		return err
	}
	// That is a thread for each call that may block, and one for the rules. With more, the garbage collector would interrupt jobs on every core.
	runtime.GOMAXPROCS(2*len(config.Parts.Parts) + 3)
	config.Node.Shadow, config.Socket = access == parts.ReadOnly, f.Socket
	config.Ready = func() {
		if err := notifyReady(); err != nil {
			config.Log.Warn("could not tell systemd that the guard is ready", "error", err)
		}
	}
	return guardd.Run(ctx, config)
}

func newLog() *slog.Logger { return slog.New(slog.NewTextHandler(os.Stderr, nil)) }

// machineID returns a number that is not 0, and stays the same until this machine boots.
func machineID() (uint64, error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	hash := fnv.New64a()
	hash.Write(boot)
	return hash.Sum64() | 1, err
}

// notifyReady is sd_notify, after which systemd starts the units that run jobs.
func notifyReady() error {
	path := os.Getenv("NOTIFY_SOCKET")
	if path == "" {
		return nil
	}
	conn, err := net.Dial("unixgram", path)
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = conn.Write([]byte("READY=1"))
	return err
}
