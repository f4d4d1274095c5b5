package main

import (
	"context"
	"fmt"
	"runtime"

	"wattlease/internal/base/priority"
	"wattlease/internal/config/cluster"
	"wattlease/internal/manager/managerd"
)

const mostManagers = 10_000

type managerCommand struct {
	clusterFlag
	ID      uint32 `required:"" help:"A number from 1 that no other running manager has." placeholder:"N"`
	Listen  string `help:"UDP address. The default port is 7410 + N." placeholder:"[IP]:PORT"`
	Monitor string `help:"Serve /metrics, /healthz and /readyz here, over plain HTTP and with no token." placeholder:"[IP]:PORT"`
}

func (c *managerCommand) Run(ctx context.Context) error {
	if c.ID < 1 || c.ID > mostManagers {
		return fmt.Errorf("--id must be from 1 to %d", mostManagers)
	}
	if c.Listen == "" {
		c.Listen = fmt.Sprint(":", cluster.ManagerPorts+c.ID)
	}
	addr, err := listenAddr(c.Listen)
	if err != nil {
		return err
	}
	config, err := cluster.LoadForNodes(c.Cluster)
	if err != nil {
		return err
	}
	directory := config.Directory()
	m := managerd.Config{ID: c.ID, Addr: addr, Directory: directory, Monitor: c.Monitor, Retires: true, Cores: runtime.NumCPU(), UseCores: runtime.GOMAXPROCS, Log: newLog()}
	if m.Secret, err = config.ManagerSecret(); err != nil {
		return err
	}
	config.NoteKey(directory, "", m.Secret[:], 0)
	m.Memory = directory.Guide(config.Memory("", m.Secret, 0, m.Log))
	m.Hurry = priority.ForManager()
	return adviseOnPort(managerd.Run(ctx, m))
}
