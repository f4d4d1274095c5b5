package state

import (
	"slices"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/protocol/wire"
)

const (
	// maxCircuitText bounds the hostlists of all circuits together, in bytes.
	maxCircuitText = 16 << 20

	// maxWiredNames bounds the names in all circuits. No names are added while over MaxNodes are those of
	// removed nodes, so there are at most that many, the registered ones, and those of one request.
	maxWiredNames = 3 * MaxNodes
)

// Cell is the names that lie in the same lines of a list of circuits. Each name is in one cell.
type Cell struct {
	_     struct{} `cbor:",toarray"`
	Lines []int    // ascending
	Nodes string   // a hostlist
}

// circuitLines returns the circuits that a request lists.
func (r *Request) circuitLines() []ListedCircuit {
	if r.Kind == AddCircuit {
		return []ListedCircuit{{Name: r.Name, Nodes: r.Nodes, Limit: r.Watts}}
	}
	return r.Circuits
}

// Divide sets Cells, or refuses a list of circuits that no state would take. It needs no state, so it
// can run before the request is logged. The largest list names each node six times, and going through
// that would stop the roots' loops for longer than an election takes; its cells name each node once.
func (r *Request) Divide() (refusal *Refusal) {
	r.Cells, refusal = divide(r.circuitLines(), MaxNodes)
	return refusal
}

// checkLines refuses what it can without going through the names.
func checkLines(lines []ListedCircuit, mostNames int) *Refusal {
	if len(lines) == 0 {
		return refuse(Invalid, "the request lists no circuit")
	}
	if len(lines) > MaxCircuits {
		return tooManyCircuits(len(lines))
	}
	seen, mentions := make(map[string]bool, len(lines)), 0
	for _, line := range lines {
		if refusal := CheckCircuit(line.Name, line.Nodes); refusal != nil {
			return refusal
		}
		if seen[line.Name] {
			return refuse(Invalid, "circuit %s is listed twice", line.Name)
		}
		count, _ := hostlist.Count(line.Nodes)
		seen[line.Name], mentions = true, mentions+count
	}
	if mentions > MaxDepth*mostNames {
		return refuse(Invalid, "the circuits name %d nodes between them; a cluster has at most %d, each in at most %d circuits", mentions, MaxNodes, MaxDepth)
	}
	return nil
}

// CheckCircuit returns why no state would take a circuit with that name and hostlist, or nil.
func CheckCircuit(name, nodes string) *Refusal {
	if refusal := checkName("a circuit", name); refusal != nil {
		return refusal
	}
	if refusal := checkHostlist(hostlist.Count(nodes)); refusal != nil {
		return refuse(Invalid, "circuit %s: %s", name, refusal.Message)
	}
	return nil
}

func tooManyCircuits(count int) *Refusal {
	return refuse(Invalid, "a cluster takes at most %d circuits, not %d", MaxCircuits, count)
}

// division sorts names into cells. All start in a cell that lies in no line, and each line moves its names on.
type division struct {
	lines     []ListedCircuit
	mostNames int
	places    map[string]int // in names
	names     []string
	cells     []*openCell // of each of names
	outside   openCell
	refusal   *Refusal
}

type openCell struct {
	lines []int
	next  *openCell // where its names go that the line being read has too
	names []string
}

func divide(lines []ListedCircuit, mostNames int) ([]Cell, *Refusal) {
	d := division{lines: lines, mostNames: mostNames, places: map[string]int{}, refusal: checkLines(lines, mostNames)}
	for i := 0; i < len(lines) && d.refusal == nil; i++ {
		_ = hostlist.Each(lines[i].Nodes, func(name []byte) { // checkLines has read it
			if d.refusal == nil {
				d.refusal = d.add(i, name)
			}
		})
	}
	if d.refusal != nil {
		return nil, d.refusal
	}
	var filled []*openCell
	for place, c := range d.cells {
		if c.names == nil {
			filled = append(filled, c)
		}
		c.names = append(c.names, d.names[place])
	}
	cells := make([]Cell, len(filled))
	for i, c := range filled {
		cells[i] = Cell{Lines: c.lines, Nodes: hostlist.Compress(c.names)}
	}
	return cells, nil
}

func (d *division) add(line int, name []byte) *Refusal {
	place, seen := d.places[string(name)]
	switch {
	case seen && slices.Contains(d.cells[place].lines, line):
		return refuse(Invalid, "circuit %s names node %s twice", d.lines[line].Name, name)
	case seen:
	case len(name) > wire.MaxName:
		return refuse(Invalid, "a node's name has at most %d bytes, not %q", wire.MaxName, name)
	case len(d.names) == d.mostNames:
		return refuse(Invalid, "the circuits name more than the %d nodes that a cluster can have", MaxNodes)
	default:
		place, d.names, d.cells = len(d.names), append(d.names, string(name)), append(d.cells, &d.outside)
		d.places[d.names[place]] = place
	}
	c := d.cells[place].within(line)
	d.cells[place] = c
	if len(c.lines) <= MaxDepth {
		return nil
	}
	var circuits []string
	for _, i := range c.lines {
		circuits = append(circuits, d.lines[i].Name)
	}
	return tooDeep(string(name), circuits)
}

// within returns the cell of the names of c that also lie in the line being read.
func (c *openCell) within(line int) *openCell {
	if c.next == nil || !slices.Contains(c.next.lines, line) {
		c.next = &openCell{lines: append(slices.Clip(c.lines), line)}
	}
	return c.next
}
