package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/logqueue"
	"wattlease/internal/node/guard/guardd"
	"wattlease/internal/node/guard/link"
	"wattlease/internal/node/parts"
)

// guardFlags are those of the two commands that serve an agent. The unit gives both the same options.
type guardFlags struct {
	nodeFlags
	originalsFlag
	Socket string `help:"Where an agent connects. The guard's user and group may. The last floor is kept beside it." default:"${socket}" placeholder:"PATH" type:"path"`
}

type watchCommand struct{ guardFlags }

func (c *watchCommand) Run(ctx context.Context) error {
	return c.serve(ctx, func(log *slog.Logger) (guardd.Config, error) { return c.prepare(parts.ReadOnly, log) })
}

// serve runs the guard that configure describes, until ctx ends.
func (c *guardFlags) serve(ctx context.Context, configure func(*slog.Logger) (guardd.Config, error)) error {
	// A closed terminal or a stuck log must neither end the guard nor hold it up.
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
	lines := logqueue.New(os.Stderr)
	defer lines.Flush(time.Second)
	log := slog.New(slog.NewTextHandler(lines, nil))

	if len(c.Socket) > longestSocketPath {
		return fmt.Errorf("--socket can have at most %d bytes", longestSocketPath)
	}
	unlock, err := lock(c.Socket)
	if err != nil {
		return err
	}
	defer unlock()
	config, err := configure(log)
	if err != nil {
		return err
	}
	// That is a thread for each call that may block, and one for the rules. With more, the garbage collector would interrupt jobs on every core.
	runtime.GOMAXPROCS(2*len(config.Parts.Parts) + 2)
	return guardd.Run(ctx, config)
}

// prepare opens the parts. They are never closed, since a call of one may still hang when the guard ends.
func (c *guardFlags) prepare(access parts.Access, log *slog.Logger) (config guardd.Config, err error) {
	config = guardd.Config{FloorFile: c.floorFile(), Listen: c.listen, Clock: clock.Uptime{}, Log: log}
	if config.Parts, err = c.open(access); err != nil {
		return config, err
	}
	for _, reason := range config.Parts.Unused {
		log.Info("not used", "part", reason)
	}
	if config.Node, err = c.node(config.Parts); err != nil {
		return config, err
	}
	config.Node.Watch = access == parts.ReadOnly
	config.Node.Ungated = os.Getenv("KUBERNETES_SERVICE_HOST") != "" // a kubelet gives that to every pod
	config.ID, err = machineID(c.Socket)
	return config, err
}

func (c *guardFlags) floorFile() string { return c.Socket + ".floor" }

// longestSocketPath is Linux's limit, and socketMode lets in the guard's user and group.
const longestSocketPath, socketMode = 107, 0o660

// listen opens the socket, and tells systemd that the guard is ready.
func (c *guardFlags) listen() (net.Listener, error) {
	// The lock shows that a socket which is there already was left by a guard that has died.
	if info, err := os.Lstat(c.Socket); err == nil && info.Mode().Type() == fs.ModeSocket {
		_ = os.Remove(c.Socket) // If this fails, Listen says what is wrong.
	}
	listener, err := net.Listen(link.Network, c.Socket)
	if err != nil {
		return nil, fmt.Errorf("%w; choose another --socket", err)
	}
	if err := errors.Join(os.Chmod(c.Socket, socketMode), notifyReady()); err != nil {
		listener.Close()
		return nil, err
	}
	return listener, nil
}
