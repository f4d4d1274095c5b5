package workload

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"wattlease/internal/base/table"
)

// One column of readings may hold several series, which a column of text tells apart: power beside temperature, or a
// whole beside its parts. Their mean is no node's power, so such a file is refused.

var (
	// seriesWords name the columns that say what a reading measures.
	seriesWords = strings.Fields("metric measurement field quantity variable parameter sensor channel unit units target scope domain component")
	wholeWords  = strings.Fields("total whole sum overall aggregate")
	wholeKeys   = strings.Fields("all system node")
)

// maxSeries is how many values of a column are kept. A column with more is free text, or names nodes.
const maxSeries = 255

// textColumn is a column that is not read as the time, the power, the node or the device.
type textColumn struct {
	column int
	values labels
	byLine []uint8 // a value's number plus one, or 0 if the line has none that is kept
}

func (c *textColumn) see(cell string, line int) {
	if _, seen := c.values[cell]; !seen && (len(c.values) == maxSeries || table.IsAbsent(cell) || strings.ContainsAny(cell[:1], "+-.0123456789")) {
		return
	}
	c.byLine = append(c.byLine, make([]uint8, line+1-len(c.byLine))...)
	c.byLine[line] = uint8(c.values.number(cell) + 1)
}

func (c *textColumn) of(r reading) uint8 {
	if int(r.line) >= len(c.byLine) {
		return 0
	}
	return c.byLine[r.line]
}

// names returns the values in the order in which they first came.
func (l labels) names() []string {
	return slices.SortedFunc(maps.Keys(l), func(a, b string) int { return int(l[a] - l[b]) })
}

func (r *powerReader) findTextColumns() {
	for column := range r.Keys {
		if !slices.Contains([]int{r.day, r.when, r.watts, r.node, r.device}, column) {
			r.texts = append(r.texts, &textColumn{column: column, values: labels{}})
		}
	}
}

// checkQuantity refuses readings if another column says that not all are one kind of power.
// Under a name such as "value", any column may say so. Under a name for power, one that names the series may.
func (r *powerReader) checkQuantity() error {
	vague := !mayBePower(r.Keys[r.watts])
	for _, c := range r.texts {
		names, column := c.values.names(), r.Names[c.column]
		namesSeries := hasWord(r.Keys[c.column], seriesWords) || vague && slices.Contains([]string{"name", "type", "kind"}, r.Keys[c.column])
		for _, name := range names {
			other := otherQuantity(table.Key(name))
			if hasWord(r.Keys[c.column], []string{"unit", "units"}) {
				other = cmp.Or(other, shortUnits[table.Key(name)])
			}
			if other != "" && (namesSeries || vague && len(names) > 1) {
				return fmt.Errorf("the column %.40q has %.40q, which is %s and not power; keep only the rows with a whole node's power", column, name, other)
			}
		}
		namesPower := slices.ContainsFunc(names, func(name string) bool { return mayBePower(table.Key(name)) })
		if len(names) > 1 && (namesPower && namesSeries || vague && (namesPower || namesSeries)) {
			return mixedError(column, names[0], names[1])
		}
	}
	return nil
}

// checkParts refuses readings of a whole beside those of its parts. The times are in seconds.
func (r *powerReader) checkParts(sensors [][]reading) error {
	if whole, part, found := wholeAndPart(r.nodes.names()); found {
		return totalError(r.Names[r.node], whole, part)
	}
	if whole, part, found := wholeAndPart(r.devices.names()); found {
		return totalError(r.Names[r.device], whole, part)
	}
	for _, c := range r.texts {
		if len(c.values) < 2 {
			continue
		}
		names, column := c.values.names(), r.Names[c.column]
		if !hasWord(r.Keys[c.column], seriesWords) && !c.splitsInstants(sensors) {
			continue // It labels periods, as a job's name or phase does.
		}
		if whole, part, found := wholeAndPart(names); found {
			return totalError(column, whole, part)
		}
		// Peers, such as a node's cards, draw about the same, and their mean has the shape of their sum.
		const unlike = 2
		means := c.means(sensors)
		if most, least := slices.Max(means), slices.Min(means); most > unlike*least {
			return mixedError(column, names[slices.Index(means, most)], names[slices.Index(means, least)])
		}
	}
	return nil
}

func wholeAndPart(names []string) (whole, part string, found bool) {
	for _, name := range names {
		if key := table.Key(name); hasWord(key, wholeWords) || slices.Contains(wholeKeys, key) {
			whole = name
		} else {
			part = name
		}
	}
	return whole, part, whole != "" && part != ""
}

// splitsInstants reports whether the column often differs between readings that would be averaged. It may do so
// now and then in a fast trace, where a phase ends.
func (c *textColumn) splitsInstants(sensors [][]reading) bool {
	differing, all := 0, 0
	for _, readings := range sensors {
		all += len(readings)
		for i := 1; i < len(readings); i++ {
			before, after := readings[i-1], readings[i]
			if sameInstant(before, after) && c.of(before) != c.of(after) {
				differing++
			}
		}
	}
	return differing > all/10
}

// means returns the mean reading for each of the column's values.
func (c *textColumn) means(sensors [][]reading) []float64 {
	means, counts := make([]float64, len(c.values)+1), make([]float64, len(c.values)+1)
	for _, readings := range sensors {
		for _, r := range readings {
			value := c.of(r)
			counts[value]++
			means[value] += (r.watts - means[value]) / counts[value]
		}
	}
	return means[1:]
}

func totalError(column, whole, part string) error {
	return fmt.Errorf("the column %.40q has rows for a whole, %.40q, beside rows for %.40q; keep either the whole or its parts", column, whole, part)
}

func mixedError(column, one, other string) error {
	return fmt.Errorf("the column %.40q tells apart readings that may not measure the same thing, such as %.40q and %.40q; "+
		"keep only the rows with a whole node's power, or give --node-column if these are nodes", column, one, other)
}
