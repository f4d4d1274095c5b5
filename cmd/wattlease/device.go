package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"text/tabwriter"
	"time"

	"wattlease/internal/base/text"
	"wattlease/internal/config/cluster"
	"wattlease/internal/node/hardware"
)

func init() {
	commands = append(commands, &struct {
		Device struct {
			Show deviceShowCommand `cmd:"" help:"Print devices' settings, whether their agents run or not."`
		} `cmd:"" group:"Trying and testing" help:"Read this machine's simulated power hardware from outside."`
	}{})
}

// devicesFlag is embedded by the commands that open devices.
type devicesFlag struct {
	Devices string `help:"Directory of this machine's device files." default:"/run/wattlease" env:"WATTLEASE_DEVICES" placeholder:"DIR"`
}

type deviceShowCommand struct {
	devicesFlag
	Nodes string `arg:"" optional:"" help:"A hostlist. The default is every device in the directory."`
	JSON  bool   `help:"Print a JSON array."`
}

func (c *deviceShowCommand) Run() error {
	states, err := c.read()
	if err != nil {
		return err
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(states)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tSETTING\tFLOOR\tLEASE LEFT\tENCLAVE\tMANAGER\tSERIAL")
	for _, s := range states {
		left := (time.Duration(s.LeftUS) * time.Microsecond).Round(time.Millisecond)
		fmt.Fprintf(table, "%s\t%v\t%v\t%v\t%s\t%d\t%d\n",
			text.Printable(s.Node), s.Setting, s.Floor, left, text.Printable(s.Enclave), s.Manager, s.Serial)
	}
	return table.Flush()
}

func (c *deviceShowCommand) read() (_ []hardware.State, err error) {
	defer func() {
		if errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("%w; give the --devices directory that `wattlease node` was started with", err)
		}
	}()
	names, err := hardware.Nodes(c.Devices)
	if err == nil && c.Nodes != "" {
		names, err = cluster.ExpandNodes(c.Nodes)
	}
	if err != nil {
		return nil, err
	}
	if len(names) == 0 {
		return nil, fmt.Errorf("a device in %s: %w", c.Devices, fs.ErrNotExist)
	}
	states := make([]hardware.State, len(names))
	for i, name := range names {
		if states[i], err = hardware.Inspect(c.Devices, name); err != nil {
			return nil, err
		}
	}
	return states, nil
}
