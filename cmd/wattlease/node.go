package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"net/netip"
	"os"
	"runtime"
	"strings"
	"syscall"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/config/cluster"
	"wattlease/internal/node/agentd"
	"wattlease/internal/node/hardware"
)

// nodeRun joins the operators' subcommands of `node`.
type nodeRun struct {
	Run nodeAgentCommand `cmd:"" default:"withargs" help:"Run this node's agent. The word 'run' may be left out."`
}

type nodeAgentCommand struct {
	clusterFlag
	devicesFlag
	Name   string      `help:"This node's name; the default is the short host name. A hostlist serves several nodes." placeholder:"HOSTLIST"`
	Listen string      `help:"UDP address. Several nodes take consecutive ports; port 0 takes free ones." default:":7401" placeholder:"[IP]:PORT"`
	Demand power.Watts `xor:"workload" help:"What the simulated node would draw if nothing limited it. The default is the hardware's highest setting." placeholder:"POWER"`
	Trace  string      `xor:"workload" help:"File of rows such as '1.5s,3.1kW', played over and over as that demand." placeholder:"FILE"`
}

func (c *nodeAgentCommand) Run(ctx context.Context) error {
	runtime.GOMAXPROCS(1) // more threads would only wake each other
	config, err := cluster.Load(c.Cluster)
	if err != nil {
		return err
	}
	names, err := c.names()
	if err != nil {
		return err
	}
	demand, err := c.demand(config.Max)
	if err != nil {
		return err
	}
	agents := agentd.Config{Log: newLog()}
	if agents.Addrs, err = listenAddrs(c.Listen, len(names)); err != nil {
		return err
	}
	if agents.Roots, err = config.RootAddrs(ctx); err != nil {
		return err
	}
	rack := hardware.Config{Dir: c.Devices, Min: config.Min, Max: config.Max}
	for _, name := range names {
		key, err := config.NodeKey(name)
		if err != nil && c.Name == "" {
			return fmt.Errorf("this starts an agent; to see the nodes, use `wattlease node list`: %w", err)
		} else if err != nil {
			return err
		}
		agents.Keys = append(agents.Keys, key)
		rack.Nodes = append(rack.Nodes, hardware.Node{Name: name, Demand: demand})
	}
	if agents.Rack, err = hardware.Open(rack); errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("%w; choose another directory with --devices", err)
	} else if err != nil {
		return err
	}
	defer agents.Rack.Close()
	return adviseOnPort(agentd.Run(ctx, agents))
}

func (c *nodeAgentCommand) names() ([]string, error) {
	if c.Name != "" {
		return cluster.ExpandNodes(c.Name)
	}
	host, err := os.Hostname()
	short, _, _ := strings.Cut(host, ".")
	return []string{short}, err
}

func (c *nodeAgentCommand) demand(highest power.Watts) (_ func(clock.Time) power.Watts, err error) {
	trace := hardware.Trace{{Demand: highest}}
	if c.Demand != 0 {
		trace[0].Demand = c.Demand
	} else if c.Trace != "" {
		trace, err = hardware.LoadTrace(c.Trace)
	}
	start := clock.Uptime{}.Now()
	return func(t clock.Time) power.Watts { return trace.At(t.Sub(start)) }, err
}

// listenAddrs reads a --listen flag, and returns n addresses from it on.
func listenAddrs(flag string, n int) ([]netip.AddrPort, error) {
	first, err := net.ResolveUDPAddr("udp", flag)
	if err == nil && first.Port+n-1 > math.MaxUint16 {
		err = fmt.Errorf("%d ports from %d on do not exist", n, first.Port)
	}
	if err != nil {
		return nil, fmt.Errorf("--listen: %w; write IP:PORT, or :PORT for every address", err)
	}
	addrs := make([]netip.AddrPort, n)
	for i := range addrs {
		if addrs[i] = first.AddrPort(); first.Port != 0 {
			first.Port++
		}
	}
	return addrs, nil
}

func adviseOnPort(err error) error {
	if errors.Is(err, syscall.EADDRINUSE) {
		return fmt.Errorf("%w; choose another port, or :0 for any free one", err)
	}
	return err
}
