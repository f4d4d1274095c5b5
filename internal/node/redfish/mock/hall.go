package mock

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"time"

	"wattlease/internal/base/power"
)

// Config describes a hall.
type Config struct {
	Dir    string // for its certificate, and the files that name it
	Nodes  []string
	PerBMC int
	Port   int // of the first BMC, on 127.0.0.1; the others follow. With 0 they take any
	Style  Style

	Min, Max, Demand power.Watts
	Password         string

	Settle  time.Duration // from a cut until the draw follows
	Latency time.Duration // of each request
	Late    time.Duration // of a write under the fault Delay
	Session time.Duration // from a login until its token ends
	Boot    time.Duration // for which a BMC that reboots is silent
}

// Hall is some running BMCs. It is safe for concurrent use.
type Hall struct {
	config    Config
	addresses []string
	bmcs      []*BMC
	servers   []*http.Server
	closed    chan struct{}
	places    map[string]int // in config.Nodes
}

// Start starts a hall whose nodes have no limits, and writes the file of BMCs for it.
func Start(config Config) (*Hall, error) {
	switch {
	case config.PerBMC < 1 || len(config.Nodes) == 0 || len(config.Nodes)%config.PerBMC != 0:
		return nil, fmt.Errorf("%d nodes do not divide among BMCs with %d each", len(config.Nodes), config.PerBMC)
	case config.Min <= 0 || config.Max <= config.Min || config.Style == GPUs && config.Min < 2*Rest:
		return nil, fmt.Errorf("the lowest setting must be above 0 W and below the highest, and with GPUs at least %v", 2*Rest)
	}
	h := &Hall{config: config, closed: make(chan struct{}), places: map[string]int{}}
	certificate, err := h.identity()
	if err != nil {
		return nil, err
	}
	for names := range slices.Chunk(config.Nodes, config.PerBMC) {
		if err = h.startBMC(names, certificate); err != nil {
			break
		}
	}
	if err == nil {
		err = h.writeFile()
	}
	if err != nil {
		h.Close()
		return nil, err
	}
	return h, nil
}

func (h *Hall) startBMC(names []string, certificate tls.Certificate) error {
	b := &BMC{config: &h.config, closed: h.closed, sessions: map[string]time.Time{}}
	for _, name := range names {
		n := &node{name: name, config: &h.config, demand: h.config.Demand, fault: Sound, limits: make([]limit, 1)}
		if h.config.Style == GPUs {
			n.limits = make([]limit, 4)
		}
		n.setByHand(0)
		h.places[name], b.nodes = len(h.places), append(b.nodes, n)
	}
	port := h.config.Port
	if port != 0 {
		port += len(h.bmcs)
	}
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		return err
	}
	server := &http.Server{Handler: b, ConnState: b.countConnection(), ReadHeaderTimeout: time.Minute, ErrorLog: log.New(io.Discard, "", 0)}
	secured := tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12})
	go func() { _ = server.Serve(secured) }() // until Close
	h.bmcs, h.servers, h.addresses = append(h.bmcs, b), append(h.servers, server), append(h.addresses, listener.Addr().String())
	return nil
}

// Close ends all connections.
func (h *Hall) Close() {
	close(h.closed)
	for _, server := range h.servers {
		_ = server.Close() // nothing is lost if it fails
	}
}

// Change is what to do to some nodes. What is nil or empty stays as it is.
type Change struct {
	Nodes  []string
	Demand *power.Watts
	Limit  *power.Watts // as if someone else had set it; 0 for none
	Fault  Fault
}

// Apply makes a change, unless it names a node or a fault that there is not.
func (h *Hall) Apply(c Change) error {
	if c.Fault != "" && !slices.Contains(Faults, c.Fault) {
		return fmt.Errorf("there is no fault %.40q; there are %v", c.Fault, Faults)
	}
	if c.Fault == PowerOff && h.config.Style != Controls && h.config.Style != Power {
		return errors.New("only the styles controls and power have a LimitException")
	}
	for _, name := range c.Nodes {
		if _, known := h.places[name]; !known {
			return fmt.Errorf("the mock has no node %.80q", name)
		}
	}
	for _, name := range c.Nodes {
		b := h.bmcs[h.places[name]/h.config.PerBMC]
		b.apply(b.nodes[h.places[name]%h.config.PerBMC], c)
	}
	return nil
}

func (b *BMC) apply(n *node, c Change) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if c.Demand != nil {
		n.demand = *c.Demand
	}
	if c.Limit != nil {
		n.setByHand(*c.Limit)
	}
	if c.Fault == Reboot {
		b.reboot()
	} else if c.Fault != "" {
		n.fault = c.Fault
	}
	n.obey(time.Now())
}

// States returns every node's, all of one instant.
func (h *Hall) States() []State {
	for _, b := range h.bmcs {
		b.mu.Lock()
	}
	states, now := make([]State, 0, len(h.places)), time.Now()
	for _, b := range h.bmcs {
		for _, n := range b.nodes {
			s := n.state(now)
			s.Logins, s.Refusals, s.Connections = b.logins, b.refusals, b.most
			states = append(states, s)
		}
		b.mu.Unlock()
	}
	return states
}

// Sum returns what some nodes can draw, and what they do.
func Sum(states []State) (bound, draw power.Watts) {
	for _, s := range states {
		bound, draw = bound+s.Bound, draw+s.Draw
	}
	return bound, draw
}
