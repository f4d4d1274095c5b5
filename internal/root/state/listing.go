package state

import (
	"slices"

	"wattlease/internal/base/hostlist"
)

// maxCircuitText bounds the hostlists of all circuits together, in bytes.
const maxCircuitText = 16 << 20

// listing is a list of circuits with its hostlists read. It does not depend on the state.
type listing struct {
	lines   []ListedCircuit
	sizes   []int   // the names of each line
	cells   []*cell // each name is in one
	refusal *Refusal
}

// cell is the names that lie in the same lines of a listing.
type cell struct {
	lines []int // ascending
	names []string
	next  *cell // where its names go that the line being read has too
}

func readListing(lines []ListedCircuit) *listing {
	l := &listing{lines: lines, sizes: make([]int, len(lines)), refusal: checkLines(lines)}
	if l.refusal == nil {
		l.refusal = l.divide()
	}
	return l
}

// checkLines refuses what it can without going through the names.
func checkLines(lines []ListedCircuit) *Refusal {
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
	if mentions > MaxDepth*MaxNodes {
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

// divide sorts the names into cells. All start in one that lies in no line, and each
// line moves its names on.
func (l *listing) divide() (refusal *Refusal) {
	var names []string
	var cells []*cell // of each of names
	places, outside := map[string]int{}, &cell{}
	for i, line := range l.lines {
		_ = hostlist.Each(line.Nodes, func(name []byte) { // checkLines has read it
			if refusal != nil {
				return
			}
			place, seen := places[string(name)]
			if !seen {
				place, names, cells = len(names), append(names, string(name)), append(cells, outside)
				places[names[place]] = place
			}
			if !cells[place].endsWith(i) { // or the hostlist repeats the name
				cells[place] = cells[place].within(i)
				l.sizes[i]++
			}
			refusal = l.checkBounds(len(names), names[place], cells[place])
		})
		if refusal != nil {
			return refusal
		}
	}
	for place, c := range cells {
		if c.names == nil {
			l.cells = append(l.cells, c)
		}
		c.names = append(c.names, names[place])
	}
	return nil
}

func (l *listing) checkBounds(names int, last string, c *cell) *Refusal {
	if names > MaxNodes {
		return refuse(Invalid, "the circuits name more than the %d nodes that a cluster can have", MaxNodes)
	}
	if len(c.lines) <= MaxDepth {
		return nil
	}
	var circuits []string
	for _, i := range c.lines {
		circuits = append(circuits, l.lines[i].Name)
	}
	return tooDeep(last, circuits)
}

func (c *cell) endsWith(line int) bool { return len(c.lines) > 0 && c.lines[len(c.lines)-1] == line }

// within returns the cell of the names of c that also lie in a later line.
func (c *cell) within(line int) *cell {
	if c.next == nil || !c.next.endsWith(line) {
		c.next = &cell{lines: append(slices.Clip(c.lines), line)}
	}
	return c.next
}
