package regroup

import (
	"fmt"
	"maps"
	"slices"
)

// model is a machine that applies moves at once, and refuses those that the root would.
type model struct {
	members   map[string][]string
	enclaveOf map[string]string
	jobOf     map[string]string
	nodesOf   map[string][]string
	busy      map[string]bool
	nodes     []string
	planner   Planner
}

func newModel(sizes ...int) *model {
	m := &model{
		members: map[string][]string{}, enclaveOf: map[string]string{},
		jobOf: map[string]string{}, nodesOf: map[string][]string{}, busy: map[string]bool{},
	}
	for i, size := range sizes {
		enclave := fmt.Sprintf("e%03d", i+1)
		for range size {
			node := fmt.Sprintf("n%04d", len(m.nodes)+1)
			m.nodes = append(m.nodes, node)
			m.members[enclave] = append(m.members[enclave], node)
			m.enclaveOf[node] = enclave
		}
	}
	return m
}

func (m *model) Enclaves() []Enclave {
	var enclaves []Enclave
	for _, name := range slices.Sorted(maps.Keys(m.members)) {
		enclaves = append(enclaves, Enclave{Name: name, Size: len(m.members[name]), Busy: m.busy[name]})
	}
	return enclaves
}

func (m *model) Members(enclave string) []string { return m.members[enclave] }
func (m *model) EnclaveOf(node string) string    { return m.enclaveOf[node] }
func (m *model) JobOf(node string) string        { return m.jobOf[node] }
func (m *model) NodesOf(job string) []string     { return m.nodesOf[job] }

func (m *model) start(job string, nodes []string) {
	m.nodesOf[job] = nodes
	for _, node := range nodes {
		m.jobOf[node] = job
	}
	m.planner.Started(job)
}

func (m *model) end(job string) {
	for _, node := range m.nodesOf[job] {
		delete(m.jobOf, node)
	}
	delete(m.nodesOf, job)
}

func (m *model) span(job string) int { return len(groupBy(m.nodesOf[job], m.EnclaveOf)) }

func (m *model) apply(move Move) error {
	touched := map[string]bool{move.To: true}
	for _, node := range move.Nodes {
		from := m.enclaveOf[node]
		if from == move.To {
			return fmt.Errorf("%s is in %s already", node, from)
		}
		touched[from] = true
		m.enclaveOf[node] = move.To
	}
	m.members[move.To] = append(m.members[move.To], move.Nodes...)
	for name := range touched {
		m.members[name] = slices.DeleteFunc(m.members[name], func(node string) bool { return m.enclaveOf[node] != name })
		switch size := len(m.members[name]); {
		case m.busy[name]:
			return fmt.Errorf("%s is busy", name)
		case size == 0 && name != move.To:
			delete(m.members, name)
		case size < MinSize || size > MaxSize:
			return fmt.Errorf("%s is left with %d nodes", name, size)
		}
	}
	return nil
}

type fataler interface{ Fatalf(string, ...any) }

// step plans and applies one batch, and returns the nodes that it moved.
func (m *model) step(t fataler) map[string]bool {
	moved := map[string]bool{}
	for i, move := range m.planner.Plan(m) {
		if err := m.apply(move); err != nil {
			t.Fatalf("move %d, of %d nodes to %s: %v", i, len(move.Nodes), move.To, err)
		}
		for _, node := range move.Nodes {
			moved[node] = true
		}
	}
	return moved
}

// settle steps until the planner has had time to try every enclave and has moved nothing.
func (m *model) settle(t fataler) (moved int) {
	for steps, quiet := 0, 0; quiet <= len(m.members)/splitTries+1 || m.planner.Waiting() > 0; steps++ {
		if steps > 1000 {
			t.Fatalf("still regrouping after %d batches", steps)
		}
		quiet++
		if batch := len(m.step(t)); batch > 0 {
			moved += batch
			quiet = 0
		}
	}
	return moved
}
