package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/base/priority"
	"wattlease/internal/config/cluster"
	"wattlease/internal/node/agentd"
	"wattlease/internal/node/guard/link"
	"wattlease/internal/node/hardware"
	"wattlease/internal/node/hardware/model"
	"wattlease/internal/node/ports"
)

type nodeAgentCommand struct {
	clusterFlag
	devicesFlag
	Name   string         `help:"This node's name; the default is the short host name. A hostlist serves several nodes." env:"WATTLEASE_NAME" placeholder:"HOSTLIST"`
	Listen string         `help:"UDP address, which several nodes share. Port 0 takes a free one." default:":7401" placeholder:"[IP]:PORT"`
	Guard  string         `help:"The socket of this real node's wattlease-guard. The packaged one is the default if it exists, or if the node's type has a mode of watch or enforce." env:"WATTLEASE_GUARD" placeholder:"PATH"`
	Device datasheet.Spec `help:"The simulated hardware: ideal, inband, bmc, gpu, redfish, or fields such as 'write=20ms,flag=false'. The default is that of the node's type in the cluster file." placeholder:"DEVICE"`
	Min    power.Watts    `help:"Its lowest setting, if not that of the node's type." placeholder:"POWER"`
	Max    power.Watts    `help:"Its highest setting, if not that of the node's type." placeholder:"POWER"`
	Demand power.Watts    `xor:"workload" help:"What the simulated node would draw if nothing limited it. The default is the hardware's highest setting." placeholder:"POWER"`
	Trace  string         `xor:"workload" help:"File of rows such as '1.5s,3.1kW', played over and over as that demand." placeholder:"FILE"`

	Redfish string `help:"Cap the nodes through the BMCs in this file, from this machine. Without --name, all its nodes." placeholder:"FILE"`

	Simulate    bool `help:"Simulate on purpose, as any flag about the simulated node also says. Beside real nodes, no limit is enforced over a node that was not told to." env:"WATTLEASE_SIMULATE"`
	ExpectGuard bool `help:"Wait for the packaged guard unless told to simulate. The packaged unit gives this."`
}

func (c *nodeAgentCommand) Run(ctx context.Context) error {
	runtime.GOMAXPROCS(1) // more threads would only wake each other
	config, err := cluster.LoadForNodes(c.Cluster)
	if err != nil {
		return err
	}
	if c.Redfish != "" {
		return c.serveBMCs(ctx, config)
	}
	names, err := c.names()
	if err != nil {
		return err
	}
	agents, err := c.agents(config, names)
	if err != nil {
		return err
	}
	if socket, err := c.guardSocket(config, names, link.Socket); err != nil {
		return err
	} else if socket != "" {
		return c.serveGuarded(ctx, socket, agents)
	}
	return c.simulate(ctx, config, names, agents)
}

// agents returns all that the agents need but their devices.
func (c *nodeAgentCommand) agents(config *cluster.Config, names []string) (agents agentd.Config, err error) {
	directory := config.Directory()
	agents = agentd.Config{Directory: directory, Hurry: priority.ForAgent(), Log: newLog()}
	if agents.Addr, err = listenAddr(c.Listen); err != nil {
		return agents, err
	}
	if agents.Nodes, err = c.nodes(config, names); err != nil {
		return agents, err
	}
	first := agents.Nodes[0]
	config.NoteKey(directory, first.Name, first.Key[:], first.Serial)
	agents.Memory = directory.Guide(config.Memory(first.Name, first.Key, first.Serial, agents.Log))
	return agents, nil
}

func (c *nodeAgentCommand) simulate(ctx context.Context, config *cluster.Config, names []string, agents agentd.Config) error {
	for i, name := range names {
		agents.Nodes[i].Untold = !c.toldToSimulate(config, name)
	}
	nodes, err := c.hardware(config, names)
	if err != nil {
		return err
	}
	release, err := c.open(nodes, &agents)
	if errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("%w; choose another directory with --devices", err)
	} else if err != nil {
		return err
	}
	defer release()
	for _, name := range names {
		if err := hardware.SetLabel(c.Devices, name, config.Roots); err != nil {
			agents.Log.Warn("the devices cannot be labelled, so `wattlease audit --watch` may take them for another hall's", "cause", err)
			break
		}
	}
	logSimulation(agents.Log, agents.Nodes)
	return c.serve(ctx, agents)
}

// serve runs agents whose devices are open.
func (c *nodeAgentCommand) serve(ctx context.Context, agents agentd.Config) (err error) {
	if agents.Ports, err = ports.Open(c.Devices); err != nil {
		return fmt.Errorf("%w; choose another directory with --devices", err)
	}
	defer agents.Ports.Close()
	agents.Legacies = c.Devices
	return adviseOnPort(agentd.Run(ctx, agents))
}

// open gives the agents their devices. Those whose writes take time go behind drivers, as real
// ones would. The others never block, and a rack costs them a quarter of the CPU.
func (c *nodeAgentCommand) open(nodes []hardware.Node, agents *agentd.Config) (release func(), err error) {
	if slices.ContainsFunc(nodes, func(n hardware.Node) bool { return n.Sheet.Write > 0 }) {
		agents.Drivers, release, err = hardware.OpenDrivers(c.Devices, nodes)
		return release, err
	}
	rack, err := hardware.Open(hardware.Config{Dir: c.Devices, Nodes: nodes})
	if err != nil {
		return nil, err
	}
	agents.Rack = rack
	return rack.Close, nil
}

func (c *nodeAgentCommand) nodes(config *cluster.Config, names []string) (nodes []agentd.Node, err error) {
	for _, name := range names {
		key, err := config.NodeKey(name)
		if err != nil && c.Name == "" && c.Redfish == "" {
			return nil, fmt.Errorf("this starts an agent; to see the nodes, use `wattlease node list`: %w", err)
		} else if err != nil {
			return nil, err
		}
		nodes = append(nodes, agentd.Node{Name: name, Key: key.Key, Serial: key.Serial})
	}
	return nodes, nil
}

func (c *nodeAgentCommand) names() ([]string, error) {
	if c.Name != "" {
		return cluster.ExpandNodes(c.Name)
	}
	host, err := os.Hostname()
	short, _, _ := strings.Cut(host, ".")
	return []string{short}, err
}

func (c *nodeAgentCommand) hardware(config *cluster.Config, names []string) (nodes []hardware.Node, err error) {
	var trace hardware.Trace
	if c.Trace != "" {
		if trace, err = hardware.LoadTrace(c.Trace); err != nil {
			return nil, err
		}
	}
	start := clock.Uptime{}.Now()
	for _, name := range names {
		sheet := config.Sheet(name)
		sheet.Min, sheet.Max = cmp.Or(c.Min, sheet.Min), cmp.Or(c.Max, sheet.Max)
		sheet.Device = cmp.Or(datasheet.Device(c.Device), sheet.Device)
		if err := sheet.Check(); err != nil {
			return nil, fmt.Errorf("%s would take %v to %v: %w; check --min and --max", name, sheet.Min, sheet.Max, err)
		}
		node := hardware.Node{Name: name, Sheet: sheet, Demand: model.Steady(cmp.Or(c.Demand, sheet.Max))}
		if trace != nil {
			if err := trace.Check(sheet.Min); err != nil {
				return nil, fmt.Errorf("%s: %w", c.Trace, err)
			}
			node.Demand = trace.From(start)
		}
		nodes = append(nodes, node)
	}
	return nodes, nil
}

// listenAddr reads a --listen flag.
func listenAddr(flag string) (netip.AddrPort, error) {
	addr, err := net.ResolveUDPAddr("udp", flag)
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("--listen: %w; write IP:PORT, or :PORT for every address", err)
	}
	return addr.AddrPort(), nil
}

func adviseOnPort(err error) error {
	if errors.Is(err, syscall.EADDRINUSE) {
		return fmt.Errorf("%w; choose another port, or :0 for any free one", err)
	}
	return err
}
