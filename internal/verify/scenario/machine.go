package scenario

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
)

// The bounds of an enclave's size.
const (
	MinEnclave = 64
	MaxEnclave = 512
)

// Machine is the hardware of a run, and the processes that manage it.
type Machine struct {
	Nodes           int
	Cap             power.Watts
	Feed            power.Watts        // no cap may be higher
	Min, Max        power.Watts        // the settings that a node of no type takes; see Sheet
	Idle            power.Watts        // the demand of such a node with no job
	Device          datasheet.Device   // of such a node
	Holds           datasheet.HoldSpec // of such a node
	Types           []Type
	Circuits        []Circuit
	Halls           []Hall // in the order of their nodes
	SiteRoundTrip   time.Duration
	Meter           *Meter // nil if the cap applies to the nodes alone
	EnclaveSize     int
	FollowJobs      bool
	Roots, Managers int
	NodesPerProcess int
	OwnAddresses    bool // each node has its own socket and shares no datagram

	// Only the machine of one hall has these; see Scenario.Cluster.
	before, siteNodes int
}

// NewMachine returns a machine with every other field at its default.
func NewMachine(nodes int, limit power.Watts) Machine {
	return Machine{
		Nodes: nodes, Cap: limit, Min: 1200, Max: 3100, Idle: 1200, Device: datasheet.Ideal,
		EnclaveSize: 256, Roots: 3, Managers: 2, NodesPerProcess: 1,
	}
}

// digits is the width that node numbers are padded to.
func (m *Machine) digits() int {
	width := 4
	for n := max(m.Nodes, m.siteNodes); n > 9999; n /= 10 {
		width++
	}
	return width
}

// NodeName gives n0001 for 1.
func (m *Machine) NodeName(node int) string { return fmt.Sprintf("n%0*d", m.digits(), m.before+node) }

// NodeNumber gives 1 for n0001, and 0 for a name that the machine does not have.
func (m *Machine) NodeNumber(name string) int {
	if len(name) != 1+m.digits() || name[0] != 'n' || name[1] == '+' {
		return 0
	}
	node, err := strconv.Atoi(name[1:])
	if node -= m.before; err != nil || node < 1 || node > m.Nodes {
		return 0
	}
	return node
}

// NodeNames names each of nodes.
func (m *Machine) NodeNames(nodes []int) []string {
	names := make([]string, len(nodes))
	for i, node := range nodes {
		names[i] = m.NodeName(node)
	}
	return names
}

// Hostlist writes nodes as one expression.
func (m *Machine) Hostlist(nodes []int) string { return hostlist.Compress(m.NodeNames(nodes)) }

// AllNodes is the hostlist of the whole machine.
func (m *Machine) AllNodes() string {
	return fmt.Sprintf("n[%s-%s]", m.NodeName(1)[1:], m.NodeName(m.Nodes)[1:])
}

// ParseNodes returns the nodes in a hostlist, ascending and without repeats.
func (m *Machine) ParseNodes(expr string) ([]int, error) {
	names, err := hostlist.Expand(expr)
	if err != nil {
		return nil, err
	}
	if len(names) == 0 {
		return nil, errors.New("names no node")
	}
	nodes := make([]int, len(names))
	for i, name := range names {
		nodes[i] = m.NodeNumber(name)
		if nodes[i] == 0 {
			return nil, fmt.Errorf("the machine has no node %.40q: its nodes are %s to %s", name, m.NodeName(1), m.NodeName(m.Nodes))
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes), nil
}

// Enclaves counts the enclaves at time zero. Nodes left over that are too few
// to make one join the last.
func (m *Machine) Enclaves() int {
	count := m.Nodes / m.EnclaveSize
	if count == 0 || m.Nodes%m.EnclaveSize >= MinEnclave {
		count++
	}
	return count
}

// EnclavesBefore counts those of the halls before this one, if this is the machine of a hall.
func (m *Machine) EnclavesBefore() int { return m.before / max(m.EnclaveSize, 1) }

// EnclaveOf names a node's enclave at time zero.
func (m *Machine) EnclaveOf(node int) string {
	return fmt.Sprintf("e%03d", m.EnclavesBefore()+min((node-1)/m.EnclaveSize+1, m.Enclaves()))
}
