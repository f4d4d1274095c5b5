package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/node/hardware"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/cli"
	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/lab/part"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/watch"
)

type auditCommand struct {
	Dir       string `arg:"" optional:"" help:"The record's directory, as lab run --out wrote it."`
	JSON      bool   `help:"Print the report as JSON." xor:"form"`
	Breakdown bool   `help:"Also show which jobs and which seconds the misplaced energy comes from." xor:"form,breakdown"`

	Watch bool          `help:"Check this machine's devices on a running cluster instead, once a second." xor:"breakdown"`
	For   time.Duration `help:"With --watch: stop after this long. The default is at Ctrl-C." placeholder:"TIME"`
	Cap   power.Watts   `help:"With --watch: compare with this cap, such as 24MW, and do not ask the roots for theirs or for circuits." placeholder:"POWER"`
	devicesFlag
	cli.Connection
}

func (c *auditCommand) Run(ctx context.Context) error {
	switch {
	case c.Watch == (c.Dir != ""):
		return errors.New("give either a record's directory or --watch; --devices says where to watch")
	case c.Watch:
		return c.watch(ctx)
	case c.For != 0 || c.Cap != 0:
		return errors.New("--for and --cap go with --watch; a record has its own")
	}
	_, report, err := auditDir(c.Dir)
	return c.show(report, err)
}

func (c *auditCommand) watch(ctx context.Context) error {
	watcher := watch.Watcher{
		Now:      time.Now,
		Devices:  func() ([]hardware.State, error) { return c.read("") },
		Label:    func(node string) []string { return hardware.Label(c.Devices, node) },
		Cap:      func(context.Context) (api.Cap, error) { return api.Cap{CapW: int64(c.Cap)}, nil },
		Circuits: func(context.Context, string) (api.Circuits, error) { return api.Circuits{}, nil },
	}
	if c.Cap == 0 {
		roots, err := c.Client()
		if err != nil {
			return err
		}
		config, err := c.Config()
		if err != nil {
			return err
		}
		watcher.Addresses = config.Roots
		watcher.Cap, watcher.Circuits, watcher.Nodes, watcher.Status = roots.Cap, roots.Circuits, roots.Nodes, roots.Status
	}
	if c.For > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.For)
		defer cancel()
	}
	return watcher.Run(ctx, func(look watch.Look) error {
		if c.JSON {
			return json.NewEncoder(os.Stdout).Encode(look)
		}
		_, err := fmt.Println(look)
		return err
	})
}

// show prints a report, or why there is none, and returns the verdict.
func (c *auditCommand) show(report *audit.Report, err error) error {
	out := json.NewEncoder(os.Stdout)
	out.SetIndent("", "  ")
	switch {
	case err != nil && c.JSON:
		return errors.Join(err, out.Encode(map[string]any{"ok": false, "error": err.Error()}))
	case err != nil:
		return err
	case c.JSON:
		return errors.Join(report.Err(), out.Encode(report))
	}
	report.Print(os.Stdout)
	if c.Breakdown {
		report.Analysis.PrintBreakdown(os.Stdout)
	}
	return report.Err()
}

// auditDir also takes a directory of several machines' parts of one record.
func auditDir(dir string) (*record.Record, *audit.Report, error) {
	dir, err := part.Merge(dir)
	if err != nil {
		return nil, nil, err
	}
	r, err := record.Read(dir)
	if err != nil {
		return nil, nil, err
	}
	report, err := audit.Judge(r)
	return r, report, err
}
