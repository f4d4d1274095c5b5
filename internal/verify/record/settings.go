package record

import (
	"fmt"
	"math"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

// Row is a Setting in 32 bytes: a large run has tens of millions.
type Row struct {
	TimeUS, UntilUS int64
	Cap, Floor      int32  // watts
	Enclave         uint32 // index into Settings.Enclaves
	Manager         uint32
}

// At returns the setting at a time before the node's next row.
func (r *Row) At(us int64) power.Watts {
	if us < r.UntilUS {
		return power.Watts(r.Cap)
	}
	return power.Watts(r.Floor)
}

// Settings holds every write to a machine's hardware.
type Settings struct {
	Rows     [][]Row // of node 1 first, each in time order
	Enclaves []string

	machine *scenario.Machine
	index   map[string]uint32
}

// NewSettings returns the settings of a machine that nothing has written to.
func NewSettings(m *scenario.Machine) *Settings {
	return &Settings{Rows: make([][]Row, m.Nodes), machine: m, index: map[string]uint32{}}
}

// EnclaveIndex returns an enclave's place in Enclaves, adding it if it is new.
func (s *Settings) EnclaveIndex(name string) uint32 {
	i, ok := s.index[name]
	if !ok {
		i = uint32(len(s.Enclaves))
		s.index[name], s.Enclaves = i, append(s.Enclaves, name)
	}
	return i
}

// Add appends a node's next write.
func (s *Settings) Add(w Setting) error {
	node, row, err := pack(s.machine, w)
	if err != nil {
		return err
	}
	rows := s.Rows[node-1]
	if len(rows) > 0 && rows[len(rows)-1].TimeUS > w.TimeUS {
		return outOfOrder(w.Node)
	}
	row.Enclave = s.EnclaveIndex(w.Enclave)
	s.Rows[node-1] = append(rows, row)
	return nil
}

func outOfOrder(node string) error {
	return fmt.Errorf("a row of %s is earlier than the one before it: each node's rows must be in time order", node)
}

// pack checks a write, and returns all of its row but the enclave.
func pack(m *scenario.Machine, w Setting) (node int, row Row, err error) {
	node = m.NodeNumber(w.Node)
	if node == 0 {
		return 0, row, fmt.Errorf("the scenario has no node %.40q", w.Node)
	}
	if min(w.Cap, w.Floor) < 0 || max(w.Cap, w.Floor) > math.MaxInt32 {
		return 0, row, fmt.Errorf("no node takes a cap of %s with a floor of %s", w.Cap, w.Floor)
	}
	return node, Row{TimeUS: w.TimeUS, UntilUS: w.UntilUS, Cap: int32(w.Cap), Floor: int32(w.Floor), Manager: w.Manager}, nil
}
