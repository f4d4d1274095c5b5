package workload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/table"
)

// The words by which columns are known. In a list of whole keys, the best is first.
var (
	wholeNodeKeys = strings.Fields("watts power_w node_power_w board_power_w power draw_w draw power_draw_w node_power total_power_w total_power")
	notDrawWords  = strings.Fields("cap capping powercap limit budget max min default tdp setting setpoint target state mode management factor energy")
	timeKeys      = strings.Fields("timestamp time datetime t elapsed date ts epoch")
	nodeWords     = strings.Fields("node nodename nodeid nid host hostname server instance")
	deviceKeys    = strings.Fields("gpu gpu_index gpu_id gpuid uuid gpu_uuid pci_bus_id device device_id socket package psu psu_id psu_index supply supply_id power_supply index")
	labelWords    = strings.Fields("name id number no index")
)

// maxDevices is the most that one node has. A column with more values, such as an index, counts rows instead.
const maxDevices = 64

func hasWord(key string, words []string) bool {
	return slices.ContainsFunc(strings.Split(key, "_"), func(word string) bool { return slices.Contains(words, word) })
}

func lastWord(key string) string { return key[strings.LastIndex(key, "_")+1:] }

func mayBePower(key string) bool {
	named := strings.Contains(key, "power") || strings.Contains(key, "watt") || hasWord(key, []string{"draw", "pwr"})
	return named || wattsIn(lastWord(key)) != 0
}

// namesNode takes node_name and compute_node, but not node_power_w or node_temp.
func namesNode(key string) bool {
	isLabel := hasWord(lastWord(key), nodeWords) || hasWord(lastWord(key), labelWords)
	return isLabel && hasWord(key, nodeWords) && !mayBePower(key)
}

// findTime takes the first column whose name begins with a word for time, or else one that ends with it.
func findTime(h table.Header) int {
	first := slices.IndexFunc(h.Keys, func(key string) bool {
		word, _, _ := strings.Cut(key, "_")
		return slices.Contains(timeKeys, word) && !mayBePower(key) && key != "date"
	})
	if first >= 0 {
		return first
	}
	return slices.IndexFunc(h.Keys, func(key string) bool { return hasWord(key, []string{"time", "timestamp", "date"}) && !mayBePower(key) })
}

func isPowerTable(h table.Header, hints Hints) bool {
	return findTime(h) >= 0 && (hints.PowerColumn != "" || slices.ContainsFunc(h.Keys, mayBePower))
}

func findPower(h table.Header, asked string) (int, error) {
	keys := wholeNodeKeys
	draws := slices.DeleteFunc(slices.Clone(h.Keys), func(key string) bool {
		return !mayBePower(key) || hasWord(key, notDrawWords) || otherQuantity(key) != ""
	})
	if asked != "" {
		keys = []string{table.Key(asked)}
	} else if len(draws) == 1 {
		keys = draws
	}
	column := h.Column(keys...)
	if column >= 0 && otherQuantity(h.Keys[column]) == "" {
		return column, nil
	}
	if asked == "" && len(draws) == 0 {
		column = slices.IndexFunc(h.Keys, func(key string) bool { return otherQuantity(key) == "energy" })
	}
	choose := fmt.Sprintf("choose the column with a whole node's power by --power-column; the columns are %.40q", h.Names)
	if column >= 0 {
		return 0, fmt.Errorf("the column %.40q is %s and not power; export watts, or %s", h.Names[column], otherQuantity(h.Keys[column]), choose)
	}
	return 0, errors.New(choose)
}

// powerReader has the places of the columns that are read. An absent one is -1.
type powerReader struct {
	*table.Table
	day, when, watts, node, device int

	// These are the units of bare numbers. Each is zero if the file has not named it.
	powerUnit float64
	timeUnit  string
	units     unitUse

	clockOnly       bool // the times are times of day, with no date
	dates           dateReader
	inSeconds, bare bool // some times are dates or have a unit; some are bare numbers
	nodes, devices  labels
	texts           []*textColumn
	readings        []reading
	points          pointUse
}

// labels numbers the values of a column.
type labels map[string]int32

func (l labels) number(label string) int32 {
	n, seen := l[label]
	if !seen {
		n = int32(len(l))
		l[strings.Clone(label)] = n
	}
	return n
}

func readPower(t *table.Table, hints Hints, n *notes) (_ *Shape, err error) {
	r := &powerReader{Table: t, when: findTime(t.Header), day: t.Column("date"), device: t.Column(deviceKeys...), nodes: labels{}, devices: labels{}}
	if r.watts, err = findPower(t.Header, hints.PowerColumn); err != nil {
		return nil, err
	}
	r.powerUnit = wattsInColumn(t.Names[r.watts])
	r.node = slices.IndexFunc(t.Keys, namesNode)
	if hints.NodeColumn != "" {
		r.node = t.Column(table.Key(hints.NodeColumn))
		if r.node < 0 {
			return nil, fmt.Errorf("there is no column %.40q; check --node-column. The columns are %.40q", hints.NodeColumn, t.Names)
		}
	}
	r.findTextColumns()
	if err := t.Rows(r.row); err != nil {
		return nil, err
	}
	if err := r.checkQuantity(); err != nil {
		return nil, err
	}
	if r.inSeconds && r.bare {
		return nil, fmt.Errorf("the column %.40q has both bare numbers and dates or units; keep to one", t.Names[r.when])
	}
	if err := cmp.Or(r.points.check(), r.units.check()); err != nil {
		return nil, err
	}
	sensors := bySensor(r.readings, r.sumsDevices())
	n.note("%s", r.describe())
	if r.clockOnly {
		passMidnights(sensors)
	}
	if r.bare {
		if err := toSeconds(sensors, t.Names[r.when], cmp.Or(hints.TimeUnit, r.timeUnit), n); err != nil {
			return nil, err
		}
	}
	if err := r.checkParts(sensors); err != nil {
		return nil, err
	}
	if r.sumsSupplies() {
		markStandby(sensors)
	}
	if err := dropFaulty(sensors, n); err != nil {
		return nil, err
	}
	joinInstants(sensors, n)
	if i := slices.IndexFunc(sensors, isLone); i >= 0 {
		n.note("a node or device with only one reading is left out; the first is on line %d", sensors[i][0].line)
	}
	return newShape(sensors, n)
}

func (r *powerReader) row(cells []string) (err error) {
	if table.IsAbsent(cells[r.watts]) || r.takeUnits(cells) {
		return nil
	}
	node := cellAt(cells, r.node)
	if r.node >= 0 && table.IsAbsent(node) { // or it would pass for one more node
		return fmt.Errorf("the reading names no node in the column %.40q; fill that in, or remove the row", r.Names[r.node])
	}
	next := reading{line: int32(r.Line), node: r.nodes.number(node), device: r.devices.number(cellAt(cells, r.device))}
	if next.at, err = r.time(cells); err != nil {
		return err
	}
	number, unit, err := parseReading(cells[r.watts])
	if err != nil {
		return err
	}
	unit = cmp.Or(unit, r.powerUnit)
	next.watts = number * cmp.Or(unit, 1)
	r.units.see(next, unit != 0)
	for _, c := range r.texts {
		c.see(cells[c.column], r.Line)
	}
	r.points.see(cells[r.watts], r.Line)
	r.readings = append(r.readings, next)
	return nil
}

// takeUnits reads a row that gives the columns' units, as nvidia-smi dmon and data loggers
// print under their names. It reports whether the row is one.
func (r *powerReader) takeUnits(cells []string) bool {
	unit := wattsIn(strings.Trim(cells[r.watts], "#[]()"))
	if unit == 0 {
		return false
	}
	r.powerUnit = unit
	if name := table.Key(cells[r.when]); secondsIn[name] != 0 {
		r.timeUnit = name
	}
	return true
}

// time reads a date as seconds, and leaves a number in its own unit.
func (r *powerReader) time(cells []string) (float64, error) {
	cell := cells[r.when]
	if !strings.Contains(cell, ":") {
		return r.timeSinceStart(cell)
	}
	r.inSeconds = true
	if seconds, isClock := parseClock(cell); isClock {
		if r.day < 0 || r.day == r.when {
			r.clockOnly = true
			return seconds, nil
		}
		cell = cells[r.day] + " " + cell
	}
	date, err := r.dates.parse(cell, time.UTC)
	return unixSeconds(date), err
}

// timeSinceStart reads a bare number, or one with a unit such as "1.5 s" as seconds.
func (r *powerReader) timeSinceStart(cell string) (float64, error) {
	n, err := parseNumber(cell)
	if err == nil {
		r.bare = true
		return n, nil
	}
	length, notDuration := time.ParseDuration(strings.ReplaceAll(cell, " ", ""))
	if notDuration != nil {
		return 0, fmt.Errorf("%w, or as a date with its time of day", err)
	}
	r.inSeconds = true
	return length.Seconds(), nil
}

func (r *powerReader) sumsDevices() bool {
	countsRows := len(r.devices) == len(r.readings) || len(r.devices) > maxDevices*len(r.nodes)
	return len(r.devices) > 1 && !countsRows && r.device != r.node
}

func (r *powerReader) describe() string {
	said := fmt.Sprintf("read power from %s and time from %s", columnNames(r.Header, r.watts), columnNames(r.Header, r.when))
	if r.sumsDevices() {
		said += ", summed over each node's " + columnNames(r.Header, r.device)
	}
	if r.node < 0 {
		return said + ", as one node's (--node-column names a column that tells nodes apart)"
	}
	return said + fmt.Sprintf(", as the mean of the %d in %s", len(r.nodes), columnNames(r.Header, r.node))
}
