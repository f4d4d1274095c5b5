package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"

	"wattlease/internal/base/power"
	"wattlease/internal/base/table"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

var (
	columns      = []string{"name", "nodes", "limit"}
	nameColumns  = []string{"name", "circuit", "circuit_name"}
	nodesColumns = []string{"nodes", "hostlist", "nodelist", "node_list", "members"}

	// limitColumn matches a header's key, and captures what it has after the word, such as a unit.
	limitColumn = regexp.MustCompile(`^(?:power_)?limit(?:_in)?(?:_(.+))?$`)
	headerUnits = map[string]string{"": "", "w": "W", "watts": "W", "kw": "kW", "mw": "MW"}

	// amount matches a number, with or without a unit.
	amount = regexp.MustCompile(`^\d+([.,' ]\d{3})*([.,]\d+)?[\s\pZ]*\pL{0,5}$`)

	// numberRange matches the start of a hostlist's brackets, and not a unit such as [kW].
	numberRange = regexp.MustCompile(`\[\d`)

	// decimalComma cannot mark thousands, which takes three digits.
	decimalComma = regexp.MustCompile(`^(\d+),(\d{1,2}(?:\D*))$`)
)

// circuitFile is what a file says.
type circuitFile struct {
	circuits []api.ListedCircuit
	spills   []spill
}

func readCircuitFile(path string) (circuitFile, error) {
	if path == "-" {
		return readCircuits(os.Stdin)
	}
	return table.ReadFile(path, readCircuits)
}

// circuitReader turns a table's rows into circuits.
type circuitReader struct {
	*table.Table
	name, nodes, limit int    // columns
	unit               string // of a limit that is a bare number, if the header names one

	circuitFile
	lines map[string]int // by name
	size  int            // of the hostlists, in bytes
}

func readCircuits(file io.Reader) (circuitFile, error) {
	lacking := columns   // in the line that is most like a header
	var foreign []string // the last line that is wide enough for a header, above any that is like a circuit
	aboveCircuits := true
	isHeader := func(h table.Header) bool {
		aboveCircuits = aboveCircuits && !slices.ContainsFunc(h.Names, isHostlistOrAmount)
		if aboveCircuits && len(h.Names) >= len(columns) {
			foreign = h.Names
		}
		missing := missingColumns(h)
		if len(missing) < len(lacking) {
			lacking = missing
		}
		return len(missing) == 0
	}
	t, err := table.Open(file, isHeader, columns...)
	if err != nil {
		return circuitFile{}, err
	}
	r := circuitReader{Table: t, name: t.Column(nameColumns...), nodes: t.Column(nodesColumns...), lines: map[string]int{}}
	if err := cmp.Or(r.findLimit(), r.checkNodesColumn()); err != nil {
		return circuitFile{}, err
	}
	t.Mend, t.MayEnd, t.NoRowIsComment = joinRanges, r.endsWithQuotedNodes, true
	err = cmp.Or(r.checkAbove(), t.Rows(r.read))
	switch unread := len(r.circuits) == 0; {
	case err != nil && unread && t.Assumed && 0 < len(lacking) && len(lacking) < len(columns):
		err = fmt.Errorf("the header has no column %s; give each circuit one row, under a header such as name,nodes,limit (kW)", strings.Join(lacking, " and no column "))
	case err != nil && unread && t.Assumed && foreign != nil && !aboveCircuits:
		err = fmt.Errorf("the header has the columns %.100q, and none of them is known; it must name the columns name, nodes and limit, as in name,nodes,limit (kW)", strings.Join(foreign, ", "))
	case err != nil && unread && t.Assumed:
		err = fmt.Errorf("%w; the header, if any, must name the columns name, nodes and limit", err)
	case err == nil && unread:
		err = errors.New("no row has a circuit, such as rack001,n[0001-0064],178kW")
	}
	return r.circuitFile, err
}

func isHostlistOrAmount(cell string) bool {
	return amount.MatchString(cell) || numberRange.MatchString(cell)
}

func missingColumns(h table.Header) (missing []string) {
	for i, found := range []bool{h.Column(nameColumns...) >= 0, h.Column(nodesColumns...) >= 0, slices.ContainsFunc(h.Keys, limitColumn.MatchString)} {
		if !found {
			missing = append(missing, columns[i])
		}
	}
	return missing
}

// checkNodesColumn refuses to choose between two columns, as the nodes in the other would be under no limit.
func (r *circuitReader) checkNodesColumn() error {
	for i, key := range r.Keys {
		if i != r.nodes && slices.Contains(nodesColumns, key) {
			return fmt.Errorf("line %d: both %.40q and %.40q could be the nodes; rename one", r.Line, r.Names[r.nodes], r.Names[i])
		}
	}
	return nil
}

// checkAbove refuses to take a circuit for a title, since --prune would remove it.
func (r *circuitReader) checkAbove() error {
	for line, cells := range r.Above() {
		cells = joinRanges(cells)
		if len(cells) <= max(r.name, r.nodes) || cells[r.name] == "" || cells[r.nodes] == "" {
			continue
		}
		if strings.Contains(cells[r.nodes], "[") || len(cells) > r.limit && amount.MatchString(cells[r.limit]) {
			return fmt.Errorf("line %d looks like a circuit, but the header is on line %d, as after sorting a sheet; move the header to the top, or remove line %d", line, r.Line, line)
		}
	}
	return nil
}

// endsWithQuotedNodes lets a row leave out the ignored columns after a hostlist in quotes, which show that it was not cut off.
func (r *circuitReader) endsWithQuotedNodes(cells []string) bool {
	return len(cells) == r.nodes+1 && r.nodes > max(r.name, r.limit) && strings.Contains(cells[r.nodes], ",")
}

// findLimit refuses to choose between two columns, or to take amperes or kVA for watts.
func (r *circuitReader) findLimit() error {
	var found, others []string
	for i, key := range r.Keys {
		match := limitColumn.FindStringSubmatch(key)
		if match == nil {
			continue
		}
		if unit, inWatts := headerUnits[strings.ReplaceAll(match[1], "_", "")]; inWatts {
			r.limit, r.unit = i, unit
			found = append(found, r.Names[i])
		} else {
			others = append(others, r.Names[i])
		}
	}
	switch {
	case len(found) == 0:
		return fmt.Errorf("line %d: column %.40q is not in watts; give the limits in W, kW or MW, under a header such as \"limit (kW)\"", r.Line, others[0])
	case len(found) > 1:
		return fmt.Errorf("line %d: both %.40q and %.40q could be the limit; rename one", r.Line, found[0], found[1])
	}
	return nil
}

func (r *circuitReader) read(cells []string) error {
	name, nodes := strings.Join(strings.Fields(cells[r.name]), "-"), cells[r.nodes] // "Rack 7" is Rack-7
	if nodes == "" && (table.Key(name) == "total" || name == "" && table.IsAbsent(cells[r.limit])) {
		return nil // a sheet's sum, or a row of placeholders
	}
	if name == "" {
		return errors.New("the circuit has no name")
	}
	if refusal := state.CheckCircuit(name, nodes); refusal != nil {
		return errors.New(refusal.Message)
	}
	limit, err := r.parseLimit(cells[r.limit])
	r.size += len(nodes)
	switch {
	case err != nil:
		return fmt.Errorf("circuit %s: %w", name, err)
	case r.lines[name] != 0:
		return fmt.Errorf("circuit %s is on line %d too; give each circuit one row, with all its nodes", name, r.lines[name])
	case len(r.circuits) == state.MaxCircuits:
		return fmt.Errorf("a cluster takes at most %d circuits", state.MaxCircuits)
	case r.size > api.MaxBody:
		return fmt.Errorf("the hostlists take more than %d MiB; write them with ranges, as in n[0001-0064]", api.MaxBody>>20)
	}
	r.circuits = append(r.circuits, api.ListedCircuit{Name: name, Nodes: nodes, LimitW: int64(limit)})
	r.lines[name] = r.Line
	r.noteSpills(name, cells)
	return nil
}

func (r *circuitReader) parseLimit(cell string) (power.Watts, error) {
	if table.IsAbsent(cell) {
		return 0, errors.New("it has no limit")
	}
	cell = decimalComma.ReplaceAllString(cell, "$1.$2")
	if last := cell[len(cell)-1]; last < '0' || last > '9' {
		return power.Parse(cell)
	}
	if r.unit == "" {
		return 0, fmt.Errorf("limit %.40q has no unit: add W, kW or MW, or name the unit in the header, as in \"limit (kW)\"", cell)
	}
	return power.Parse(cell + r.unit)
}

// joinRanges mends a row in which a hostlist such as n[1-4,9] has no quotes.
func joinRanges(cells []string) (joined []string) {
	start, open := 0, 0
	for i, cell := range cells {
		open += strings.Count(cell, "[") - strings.Count(cell, "]")
		if open <= 0 || i == len(cells)-1 {
			joined = append(joined, strings.Join(cells[start:i+1], ","))
			start, open = i+1, 0
		}
	}
	return joined
}
