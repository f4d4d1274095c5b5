package scenario

import (
	"fmt"
	"regexp"
	"slices"
	"sort"

	"go.yaml.in/yaml/v4"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
)

// MaxHalls is the most halls that a machine may have.
const MaxHalls = 50

// Hall is a whole cluster that shares the machine's cap with others, through a site. Its limit
// is also among the machine's Circuits, in the same place as the hall has among its Halls.
type Hall struct {
	Name  string
	Nodes []int       // a run of whole enclaves
	Base  power.Watts // it is sure of this
	Limit power.Watts // and never has more than this
}

// A machine's clusters are numbered. Top is the one that has the cap: the site, or the only one. Halls count from 1.
const (
	Top       = 0
	EveryHall = -1 // in a Target
)

// Clusters counts the machine's clusters, its site included.
func (m *Machine) Clusters() int { return 1 + len(m.Halls) }

// ClusterOf returns the cluster that a node is in.
func (m *Machine) ClusterOf(node int) int {
	return sort.Search(len(m.Halls), func(i int) bool { return m.Halls[i].Nodes[0] > node })
}

// ClusterFor returns the cluster that takes a request.
func (m *Machine) ClusterFor(do Action, nodes []int, circuit string) int {
	if i := slices.IndexFunc(m.Circuits, func(c Circuit) bool { return c.Name == circuit }); i >= 0 {
		nodes = m.Circuits[i].Nodes
	}
	switch {
	case do == SetCap:
		return Top
	case len(nodes) == 0: // any hall will refuse it
		return m.ClusterOf(1)
	}
	return m.ClusterOf(nodes[0])
}

// IsHall reports whether a circuit's name is a hall's. Its limit is then that hall's own cap.
func (m *Machine) IsHall(name string) bool { return m.hallNumber(name) != 0 }

func (m *Machine) hallNumber(name string) int {
	return 1 + slices.IndexFunc(m.Halls, func(h Hall) bool { return h.Name == name })
}

// SetHalls divides a machine that has no circuits yet into halls, which are in the order of their nodes.
func (m *Machine) SetHalls(halls []Hall) {
	m.Halls = halls
	for _, h := range halls {
		m.Circuits = append(m.Circuits, Circuit{Name: h.Name, Nodes: h.Nodes, Limit: h.Limit, OfHall: true})
	}
}

// Cluster returns the scenario as one of its clusters sees it, with no events. A hall's nodes keep their
// names, and are numbered from 1. Demand follows the numbers, so it must come from the whole scenario.
func (s *Scenario) Cluster(cluster int) *Scenario {
	m := &s.Machine
	if len(m.Halls) == 0 {
		return s
	}
	own := &Scenario{Name: s.Name, Duration: s.Duration, Machine: Machine{Cap: m.Cap, Feed: s.Feed(), Roots: m.Roots}}
	if cluster == Top {
		return own
	}
	hall, part := m.Halls[cluster-1], &own.Machine
	*part = *m
	part.Nodes, part.Cap, part.Feed = len(hall.Nodes), hall.Limit, hall.Limit
	for _, e := range s.Events {
		if e.Circuit == hall.Name {
			part.Feed = max(part.Feed, e.Limit)
		}
	}
	part.before, part.siteNodes = hall.Nodes[0]-1, m.Nodes
	part.Halls, part.Types, part.Circuits, part.Meter = nil, nil, nil, nil
	for _, t := range m.Types {
		if t.Nodes = hall.Own(t.Nodes); len(t.Nodes) > 0 {
			part.Types = append(part.Types, t)
		}
	}
	for _, c := range m.Circuits[len(m.Halls):] {
		if c.Nodes = hall.Own(c.Nodes); len(c.Nodes) > 0 {
			part.Circuits = append(part.Circuits, c)
		}
	}
	for _, job := range s.Jobs {
		if job.Nodes = hall.Own(job.Nodes); len(job.Nodes) > 0 {
			own.Jobs = append(own.Jobs, job)
		}
	}
	return own
}

// Own returns those of the machine's nodes that are in the hall, by their numbers there.
func (h *Hall) Own(nodes []int) []int {
	own := slices.Clone(within(nodes, h.Nodes[0], h.Nodes[len(h.Nodes)-1]))
	for i := range own {
		own[i] -= h.Nodes[0] - 1
	}
	return own
}

var hallName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// halls reads the machine's halls, and refuses them unless each node is in exactly one.
func (p *parser) halls(list *yaml.Node) error {
	m := &p.s.Machine
	if len(list.Content) > MaxHalls {
		return fmt.Errorf("a machine may have at most %d, not %d", MaxHalls, len(list.Content))
	}
	if m.Nodes < MinEnclave || m.Nodes > hostlist.MaxNames || m.EnclaveSize < MinEnclave {
		return nil // the machine is refused for that
	}
	if err := p.each(list, p.hall); err != nil || p.err != nil || len(m.Halls) == 0 {
		return err
	}
	slices.SortFunc(m.Halls, func(a, b Hall) int { return a.Nodes[0] - b.Nodes[0] })
	next := 1
	for _, h := range m.Halls {
		if h.Nodes[0] < next {
			return fmt.Errorf("%s is in two halls", m.NodeName(h.Nodes[0]))
		} else if h.Nodes[0] == next {
			next += len(h.Nodes)
		}
	}
	if next <= m.Nodes {
		return fmt.Errorf("%s is in no hall: every node must be in one", m.NodeName(next))
	}
	m.SetHalls(m.Halls)
	return nil
}

func (p *parser) hall(node *yaml.Node) {
	c := &p.s.Machine
	var hall Hall
	m := p.mapping(node, "hall")
	if m.read(hall.fields()); p.err != nil {
		return
	}
	first, last := hall.Nodes[0], hall.Nodes[len(hall.Nodes)-1]
	endsEnclave := func(node int) bool { return node == 0 || node == c.Nodes || c.EnclaveOf(node) != c.EnclaveOf(node+1) }
	floors := p.floorsOf(hall.Nodes)
	m.require(hallName.MatchString(hall.Name), "name", "%.40q must be 1 to 63 letters, digits, dots, dashes and underscores", hall.Name)
	m.require(!p.hasCircuit[hall.Name], "name", "another hall is called %.40q", hall.Name)
	m.require(last-first+1 == len(hall.Nodes) && endsEnclave(first-1) && endsEnclave(last), "nodes", "must be a run of whole enclaves, which have %d nodes each", c.EnclaveSize)
	m.require(hall.Base >= floors, "base", "%s is under the floors of %.40q: the lowest base that fits is %s", hall.Base, hall.Name, floors)
	m.require(hall.Limit >= hall.Base, "limit", "%s is under the base, %s", hall.Limit, hall.Base)
	p.hasCircuit[hall.Name], c.Halls = true, append(c.Halls, hall)
}

// Bases sums the halls' bases.
func (m *Machine) Bases() (sum power.Watts) {
	for _, h := range m.Halls {
		sum += h.Base
	}
	return sum
}

func (m *Machine) crossesHalls(nodes []int) bool {
	return len(nodes) > 0 && m.ClusterOf(nodes[0]) != m.ClusterOf(nodes[len(nodes)-1])
}

// byHall splits a request for the floors of nodes in several halls into one for each.
func (m *Machine) byHall(e Event) (parts []Event) {
	if e.Do != SetFloor || !m.crossesHalls(e.Nodes) {
		return []Event{e}
	}
	for _, h := range m.Halls {
		part := e
		if part.Nodes = within(e.Nodes, h.Nodes[0], h.Nodes[len(h.Nodes)-1]); len(part.Nodes) > 0 {
			parts = append(parts, part)
		}
	}
	return parts
}

// leavesHall reports whether a move names nodes of several halls, or an enclave that begins in another hall.
func (m *Machine) leavesHall(e *Event) bool {
	if e.Do != Move || len(m.Halls) == 0 || len(e.Nodes) == 0 {
		return false
	}
	for node := 1; node <= m.Nodes; node += m.EnclaveSize {
		if m.EnclaveOf(node) == e.To && m.ClusterOf(node) != m.ClusterOf(e.Nodes[0]) {
			return true
		}
	}
	return m.crossesHalls(e.Nodes)
}
