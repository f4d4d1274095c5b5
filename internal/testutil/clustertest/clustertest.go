// Package clustertest runs a small real cluster inside a test's process: three
// roots with their API, a manager and the nodes, on real disks, and on real sockets unless the test
// runs under Virtual. However busy the machine is, the leader changes only when the test stops a root.
package clustertest

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"testing"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/config/cluster"
	"wattlease/internal/manager/managerd"
	"wattlease/internal/node/agentd"
	"wattlease/internal/node/hardware"
	"wattlease/internal/node/hardware/model"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/apiserver"
	"wattlease/internal/operator/client"
	"wattlease/internal/root"
	"wattlease/internal/root/rootd"
	"wattlease/internal/testutil/poll"
)

// The machine: n001 to n256, in e001 and e002. The first half would draw the
// highest setting, and the rest are idle.
const (
	Nodes = 256
	Cap   = 600 * power.Kilowatt
	Min   = 1200
	Max   = 3100

	rackSize = 64
)

// Cluster ends with its test.
type Cluster struct {
	Host       Host
	Config     *cluster.Config
	AdminToken string
	Admin      *client.Client
	Devices    string                // directory
	Roots      map[int]*rootd.Config // by id, as the next StartRoot will use it
	Log        *Log                  // of the roots
	Demands    map[int]model.Demand  // by rack, if StartNodes is to give it another than the usual

	AgentsList func(address string) bool // whether the last rack knows of a root that serves there

	tb      testing.TB
	servers map[int]*rootd.Server
	convoy  convoy
	racks   []*rack
}

// Start returns once the roots answer; StartNodes adds the rest.
func Start(tb testing.TB) *Cluster { return StartSized(tb, Nodes) }

// StartSized starts only the roots of a cluster with more nodes, and a cap in proportion.
func StartSized(tb testing.TB, nodes int) *Cluster {
	c := &Cluster{tb: tb, Log: NewLog(tb), Devices: tb.TempDir(), Roots: map[int]*rootd.Config{}, servers: map[int]*rootd.Server{}}
	c.Host, c.convoy.readings = HostOf(tb), map[int]clock.Time{}
	var err error
	c.Config, c.AdminToken, err = cluster.Create(cluster.Config{
		Dir: tb.TempDir(), Roots: []string{FreeAddress(tb), FreeAddress(tb), FreeAddress(tb)},
		Nodes: fmt.Sprintf("n[001-%d]", nodes), Cap: Cap * power.Watts(nodes) / Nodes, Min: Min, Max: Max, EnclaveSize: Nodes / 2,
	})
	c.check(err)
	for id := 1; id <= len(c.Config.Roots); id++ {
		c.Roots[id] = c.Host.Root(rootd.Config{Cluster: c.Config, ID: id, DataDir: tb.TempDir(), Create: true, Cap: c.Config.Cap, Handler: apiserver.Handler, Log: c.Log.Root(id)})
		c.StartRoot(id)
	}
	c.Admin = c.Client(c.AdminToken)
	c.Await("every root to catch up", func(s api.Status) bool { return len(s.Warnings) == 1 })
	return c
}

func (c *Cluster) check(err error) {
	c.tb.Helper()
	if err != nil {
		c.tb.Fatal(err)
	}
}

// StartRoot starts a root that is stopped.
func (c *Cluster) StartRoot(id int) {
	config := *c.Roots[id]
	if config.Clock == nil {
		config.Clock = c.convoy.join(id)
	}
	var server *rootd.Server
	var err error
	poll.Until(func() bool { // a child that another test is starting may still have the last run's sockets
		server, err = rootd.Start(config)
		return !errors.Is(err, syscall.EADDRINUSE)
	})
	c.check(err)
	c.servers[id] = server
	c.tb.Cleanup(func() {
		if err := server.Close(); !server.Replicas().Removed {
			c.check(err)
		}
		c.convoy.leave(id)
	})
}

// AddRoot adds a root to the running cluster, and starts it. No other process is told of it.
func (c *Cluster) AddRoot() {
	file, address := *c.Config, FreeAddress(c.tb)
	saved, err := c.Admin.AddRoot(c.tb.Context(), api.AddRoot{Address: address})
	c.check(err)
	id := saved.Root
	file.Roots = slices.Concat(file.Roots, make([]string, max(id-len(file.Roots), 0)))
	file.Roots[id-1] = address
	c.Roots[id] = c.Host.Root(rootd.Config{Cluster: &file, ID: id, DataDir: c.tb.TempDir(), Handler: apiserver.Handler, Log: c.Log.Root(id)})
	c.StartRoot(id)
}

// Server returns a root as it was last started.
func (c *Cluster) Server(id int) *rootd.Server { return c.servers[id] }

// HoldLoop keeps a root's loop from all its work until the function returned is called.
func HoldLoop(server *rootd.Server) (release func()) {
	held, released := make(chan struct{}), make(chan struct{})
	go func() {
		_ = server.Do(context.Background(), func(clock.Time, *root.Root) { // the root stops only after the release
			close(held)
			<-released
		})
	}()
	<-held
	return func() { close(released) }
}

// StopRoot stops a root, and keeps its disk. Another process can then take its address.
func (c *Cluster) StopRoot(id int) {
	c.check(c.servers[id].Close())
	c.convoy.leave(id)
	if c.Host.Network == nil { // a child that another test is starting has the sockets until its exec
		poll.Until(func() bool { return free(c.Roots[id].Cluster.Roots[id-1]) })
	}
}

// Client returns a client that has a token.
func (c *Cluster) Client(token string) *client.Client {
	ca, err := c.Config.CA()
	c.check(err)
	made, err := client.New(client.Config{Roots: c.Config.Roots, CA: ca, Token: token, Timeout: poll.Patience, Dial: c.Host.Dial})
	c.check(err)
	c.tb.Cleanup(made.Close)
	return made
}

// Token makes an account.
func (c *Cluster) Token(name, role string) string {
	token, hash := cluster.NewToken()
	_, err := c.Admin.CreateToken(c.tb.Context(), api.CreateToken{Name: name, Role: role, SHA256: fmt.Sprintf("%x", hash[:])})
	c.check(err)
	return token
}

// Await returns the first status that is as wanted.
func (c *Cluster) Await(what string, wanted func(api.Status) bool) (status api.Status) {
	c.tb.Helper()
	var err error
	if !poll.Until(func() bool {
		status, err = c.Admin.Status(c.tb.Context())
		return err == nil && wanted(status)
	}) {
		c.tb.Fatalf("gave up waiting for %s: %+v, %v", what, status, err)
	}
	return status
}

// StartNodes returns once the nodes draw within 1% of their demand.
func (c *Cluster) StartNodes() {
	anyPort := netip.MustParseAddrPort("127.0.0.1:0")
	secret, err := c.Config.ManagerSecret()
	c.check(err)
	names, err := c.Config.NodeNames()
	c.check(err)
	c.run(func(ctx context.Context) error {
		return managerd.Run(ctx, managerd.Config{ID: 1, Addr: anyPort, Secret: secret, Directory: cluster.NewDirectory(c.Config.Roots), Network: c.Host.Network, Clock: c.Host.Clock})
	})
	for first := 0; first < Nodes; first += rackSize {
		devices, agents := hardware.Config{Dir: c.Devices, Clock: c.Host.Clock}, agentd.Config{Addr: anyPort, Directory: cluster.NewDirectory(c.Config.Roots), Network: c.Host.Network}
		c.AgentsList = agents.Directory.Lists
		demand := c.Demands[len(c.racks)+1]
		if demand == nil {
			demand = model.Steady([...]power.Watts{Max, Min}[2*first/Nodes])
		}
		for _, name := range names[first : first+rackSize] {
			devices.Nodes = append(devices.Nodes, hardware.Node{Name: name, Sheet: c.Config.Sheet(name), Demand: demand})
			agents.Nodes = append(agents.Nodes, agentd.Node{Name: name, Key: secret.Node(name)})
		}
		c.racks = append(c.racks, &rack{hardware: devices, agents: agents})
		c.StartRack(len(c.racks))
	}
	c.Await("the nodes to get their watts", func(s api.Status) bool { return s.Answering == Nodes && s.DrawW > Nodes/2*(Min+Max)*99/100 })
}

// rack is the agents of 64 nodes. The first is n001 to n064.
type rack struct {
	hardware hardware.Config
	agents   agentd.Config
	stop     func()
}

// TrueDraw returns what a rack's devices let their nodes draw now.
func (c *Cluster) TrueDraw(rack int) (sum power.Watts) {
	for _, node := range c.racks[rack-1].hardware.Nodes {
		device, err := hardware.InspectBy(c.Host.Clock, c.Devices, node.Name)
		c.check(err)
		demand, _ := node.Demand(c.Host.Clock.Now())
		sum += min(device.Bound, demand)
	}
	return sum
}

// StartRack starts agents that are stopped.
func (c *Cluster) StartRack(number int) {
	r := c.racks[number-1]
	opened, err := hardware.Open(r.hardware)
	c.check(err)
	r.agents.Rack = opened
	r.stop = c.run(func(ctx context.Context) error {
		defer opened.Close()
		return agentd.Run(ctx, r.agents)
	})
}

// StopRack stops some agents. Their leases stay out.
func (c *Cluster) StopRack(number int) { c.racks[number-1].stop() }

func (c *Cluster) run(serve func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := serve(ctx); err != nil && ctx.Err() == nil {
			c.tb.Error(err)
		}
	})
	stop = func() {
		cancel()
		running.Wait()
	}
	c.tb.Cleanup(stop)
	return stop
}
