package cli

import (
	"wattlease/internal/base/text"

	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"wattlease/internal/base/power"
	"wattlease/internal/base/table"
	"wattlease/internal/root/state"
)

const maxSheetMiB = 64

var (
	// decimalComma cannot mark thousands, which takes three digits.
	decimalComma = regexp.MustCompile(`^(\d+),(\d{1,2}(?:\D*))$`)
	// grouped matches a number whose marks can only be for thousands, and perhaps then for decimals: 1,500.25, 1.500,25, 1 500 or 1,500,000.
	grouped = regexp.MustCompile(`^([1-9]\d{0,2}(?:,\d{3})+)\.(\d+\D*)$` + `|^([1-9]\d{0,2}(?:\.\d{3})+),(\d+\D*)$` +
		`|^([1-9]\d{0,2}(?:(?:\pZ\d{3})+|(?:,\d{3}){2,}|(?:\.\d{3}){2,}))(?:[.,](\d{1,2}))?(\D*)$`)
	// splitNumber matches two cells that a comma within a number has made.
	splitNumber = regexp.MustCompile(`^\d+,\d{1,3} ?([kM]?W)?$`)
	// limitLike matches a number with any marks and unit, but no date or time.
	limitLike = regexp.MustCompile(`^\d[\d.,\pZ]*\pL*$`)
	// namesLike matches the start of a list of nodes or racks, such as gpu001 or Rack 7.
	namesLike  = regexp.MustCompile(`^(\pL[-\pL_.]*|(?i:rack) )\d`)
	totalLabel = regexp.MustCompile(`(?i)\b((sub-?)?totals?|sum)\b`)
)

// sheet is a file of circuits as it was written. What its lists name depends on the cluster; see resolve.
type sheet struct {
	circuits []*sheetCircuit
	byName   map[string]*sheetCircuit
	notes    []string
}

type sheetCircuit struct {
	name, column string // the column is that of its name
	limit        power.Watts
	lists        []sheetList
}

// sheetList is a cell of nodes or racks.
type sheetList struct {
	line       int
	text, next string // next is the cell after it
}

func readCircuitFile(path string) (*sheet, error) {
	if path == "-" {
		return readSheet(os.Stdin)
	}
	return text.ReadFile(path, readSheet)
}

// sheetReader turns a table's rows into circuits.
type sheetReader struct {
	*table.Table
	sheetColumns
	*sheet
	limits map[[2]string]power.Watts // by cell and unit
}

func readSheet(file io.Reader) (*sheet, error) {
	limited := &io.LimitedReader{R: file, N: maxSheetMiB << 20}
	t, err := table.Open(limited, isCircuitHeader, "name", "nodes", "limit")
	if err != nil {
		return nil, err
	}
	r := sheetReader{Table: t, sheet: &sheet{byName: map[string]*sheetCircuit{}}, limits: map[[2]string]power.Watts{}}
	t.Mend, t.IsRow = r.mend, r.isRow
	err = t.Each(isCircuitHeader, r.readTable)
	const needed = "must name the columns name, nodes and limit; or, with a row for each device, node, rack and limit"
	switch {
	case limited.N == 0:
		return nil, fmt.Errorf("it is larger than %d MiB; remove the columns that are not needed", maxSheetMiB)
	case errors.Is(err, table.ErrAnotherTable):
		return nil, fmt.Errorf("%w; remove it, or else its header %s", err, needed)
	case err != nil && t.Assumed && len(r.circuits) == 0:
		return nil, fmt.Errorf("%w; a header %s", err, needed)
	case err != nil:
		return nil, err
	case len(r.circuits) == 0:
		return nil, errors.New("no row has a circuit, such as rack001,n[0001-0064],178kW")
	}
	if i := slices.IndexFunc(r.circuits, func(c *sheetCircuit) bool { return c.limit == 0 }); i >= 0 {
		return nil, fmt.Errorf("line %d: circuit %s: it has no limit", r.circuits[i].lists[0].line, r.circuits[i].name)
	}
	return r.sheet, nil
}

func (r *sheetReader) readTable() (err error) {
	if r.sheetColumns, err = findColumns(r.Header); err != nil {
		return fmt.Errorf("line %d: %w", r.Line, err)
	}
	if r.unread != nil {
		r.notes = append(r.notes, fmt.Sprintf("the limits are read from %.40q, and not from %.40q", r.Names[r.levels[0].limit], r.unread))
	}
	return r.Rows(r.read)
}

// isRow takes a line with a slip or a gap in it too, since a circuit that is left out may be pruned.
func (r *sheetReader) isRow(cells []string) bool {
	name, members := cells[r.levels[0].name], cells[r.members]
	return strings.Contains(members, "[") || limitLike.MatchString(cells[r.levels[0].limit]) && name+members != "" || name != "" && namesLike.MatchString(members)
}

// isTotal reports whether a row sums others. A circuit may be called Total too, but it lists nodes and does not count them.
func (r *sheetReader) isTotal(cells []string) bool {
	label, members := slices.IndexFunc(cells, func(cell string) bool { return cell != "" }), ""
	if r.members < len(cells) && r.members != label {
		members = strings.ToLower(cells[r.members])
	}
	listsNone := table.IsAbsent(members) || table.StartsWithDigit(members) || members == "all"
	return listsNone && slices.ContainsFunc(cells[:max(label, min(r.levels[0].name, len(cells)-1))+1], totalLabel.MatchString)
}

func (r *sheetReader) read(cells []string) error {
	list := sheetList{line: r.Line, text: cells[r.members]}
	column := r.members
	if r.racks >= 0 && table.IsAbsent(list.text) && !table.IsAbsent(cells[r.racks]) {
		column, list.text = r.racks, cells[r.racks]
	} else if r.isTotal(cells) {
		r.notes = append(r.notes, fmt.Sprintf("line %d is a total, and no circuit", r.Line))
		return nil
	}
	if column+1 < len(cells) && !slices.ContainsFunc(r.levels, func(l level) bool { return l.name == column+1 }) {
		list.next = cells[column+1]
	}
	for _, l := range r.levels {
		if err := r.add(l, cells, list); err != nil {
			return err
		}
	}
	return nil
}

// circuitName makes "Rack 7" Rack-7.
func circuitName(cell string) string { return strings.Join(strings.Fields(cell), "-") }

func (r *sheetReader) add(l level, cells []string, list sheetList) error {
	name := circuitName(cells[l.name])
	if name == "" {
		return fmt.Errorf("the column %.40q is empty; fill it in on every row, or remove the row", r.Names[l.name])
	}
	if refusal := state.CheckCircuit(name, list.text); refusal != nil {
		return errors.New(refusal.Message)
	}
	c, seen := r.byName[name]
	limit, err := r.limitOf(cells[l.limit], l.unit)
	switch {
	case err != nil:
		return fmt.Errorf("circuit %s: %w", name, err)
	case !seen && len(r.circuits) == state.MaxCircuits:
		return fmt.Errorf("a cluster takes at most %d circuits", state.MaxCircuits)
	case !seen:
		c = &sheetCircuit{name: name, column: r.Keys[l.name]}
		r.circuits, r.byName[name] = append(r.circuits, c), c
	case !l.repeats || c.column != r.Keys[l.name]:
		return fmt.Errorf("circuit %s is on line %d too; give each circuit one row with all its nodes, or head a column of single nodes \"node\"", name, c.lists[0].line)
	case limit != 0 && c.limit != 0 && limit != c.limit:
		return fmt.Errorf("circuit %s has a limit of %v here, and of %v above; give the whole circuit's on each of its rows", name, limit, c.limit)
	}
	c.limit, c.lists = cmp.Or(limit, c.limit), append(c.lists, list)
	return nil
}

// limitOf remembers what it has parsed, since a sheet of devices repeats each limit many times.
func (r *sheetReader) limitOf(cell, unit string) (limit power.Watts, err error) {
	key := [2]string{cell, unit}
	if r.limits[key] == 0 {
		r.limits[key], err = parseLimit(cell, unit)
	}
	return r.limits[key], err
}

// parseLimit returns 0 for an empty cell, since a circuit of several rows needs its limit on only one.
func parseLimit(cell, unit string) (power.Watts, error) {
	if table.IsAbsent(cell) {
		return 0, nil
	}
	cell = decimalComma.ReplaceAllString(cell, "$1.$2")
	if m := grouped.FindStringSubmatch(cell); m != nil {
		whole := strings.FieldsFunc(m[1]+m[3]+m[5], func(r rune) bool { return !unicode.IsDigit(r) })
		cell = strings.Join(whole, "") + "." + cmp.Or(m[2]+m[4]+m[6], "0") + m[7]
	}
	if !table.StartsWithDigit(cell[len(cell)-1:]) {
		return power.Parse(cell)
	}
	if unit == "" {
		return 0, fmt.Errorf("limit %.40q has no unit: add W, kW or MW, or name the unit in the header, as in \"limit (kW)\"", cell)
	}
	return power.Parse(cell + unit)
}

// mend fills up a total that ends early, and joins a hostlist such as n[1-4,9] that has no quotes.
func (r *sheetReader) mend(cells []string) (joined []string, _ error) {
	width := len(r.Names)
	if len(cells) < width && r.isTotal(cells) {
		return append(cells, make([]string, width-len(cells))...), nil
	}
	start, open := 0, 0
	for i, cell := range cells {
		open += strings.Count(cell, "[") - strings.Count(cell, "]")
		if open <= 0 || i == len(cells)-1 {
			joined = append(joined, strings.Join(cells[start:i+1], ","))
			start, open = i+1, 0
		}
	}
	if r.Assumed && len(r.circuits) == 0 && len(joined) != width && joined[len(joined)-1] != "" {
		return nil, fmt.Errorf("the row has %d fields, and no header was found", len(joined))
	}
	// An empty last cell would hide that the row is one too wide.
	if limit := r.levels[0].limit; len(joined) > width && joined[len(joined)-1] == "" {
		if number := joined[limit] + "," + joined[limit+1]; splitNumber.MatchString(number) {
			return nil, fmt.Errorf("the row has a field too many, so its limit may be %q; write numbers as 1234.5", number)
		}
	}
	return joined, nil
}
