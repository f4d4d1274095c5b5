package workload

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// wholeNodePower names the columns that are taken for a node's power, best first.
var wholeNodePower = []string{"watts", "power_w", "node_power_w", "board_power_w", "power"}

// secondsIn gives the length of the unit that ends a time column's name.
var secondsIn = map[string]float64{"s": 1, "sec": 1, "seconds": 1, "ms": 1e-3, "us": 1e-6, "ns": 1e-9}

type reading struct{ at, watts float64 }

func isTimeKey(key string) bool {
	word, _, _ := strings.Cut(key, "_")
	return slices.Contains([]string{"time", "timestamp", "datetime", "t", "elapsed"}, word)
}

func isPowerKey(key string) bool {
	return strings.Contains(key, "power") || strings.Contains(key, "watt")
}

func isPowerTable(t *table, powerColumn string) bool {
	return slices.ContainsFunc(t.keys, isTimeKey) && (powerColumn != "" || slices.ContainsFunc(t.keys, isPowerKey))
}

func findPower(t *table, asked string) (int, error) {
	keys := wholeNodePower
	if asked != "" {
		keys = []string{columnKey(asked)}
	} else if likely := slices.DeleteFunc(slices.Clone(t.keys), func(key string) bool { return !isPowerKey(key) }); len(likely) == 1 {
		keys = likely
	}
	if column := t.column(keys...); column >= 0 {
		return column, nil
	}
	return 0, fmt.Errorf("choose the column with a whole node's power by --power-column; the columns are %.40q", t.header)
}

// timeOf reads a cell of the time column as seconds.
func timeOf(cell, key string) (float64, error) {
	if strings.Contains(cell, ":") {
		return parseDate(cell)
	}
	unit, named := secondsIn[key[strings.LastIndex(key, "_")+1:]]
	if !named {
		return 0, fmt.Errorf("the column %.40q does not name its unit; call it time_s, time_ms or time_us", key)
	}
	n, err := parseNumber(cell)
	return n * unit, err
}

// readPower collects each node's readings. Where a node's time goes back, another run starts.
func readPower(t *table, powerColumn string) (*Shape, error) {
	watts, err := findPower(t, powerColumn)
	if err != nil {
		return nil, err
	}
	when, node := slices.IndexFunc(t.keys, isTimeKey), t.column("node", "node_id", "host", "hostname")
	var nodes [][][]reading // by node, then by run
	numbers := map[string]int{}
	err = t.rows(func(cells []string) (err error) {
		if isAbsent(cells[watts]) {
			return nil
		}
		var r reading
		if r.at, err = timeOf(cells[when], t.keys[when]); err != nil {
			return err
		}
		if r.watts, err = parseNumber(cells[watts]); err != nil {
			return err
		}
		if r.watts < 0 {
			return fmt.Errorf("power is %v; leave the cell empty where there is no reading", r.watts)
		}
		name := ""
		if node >= 0 {
			if name = cells[node]; isAbsent(name) { // or it would pass for one more node
				return fmt.Errorf("the reading names no node in the column %.40q; fill that in, or remove the row", t.header[node])
			}
		}
		if _, seen := numbers[name]; !seen {
			numbers[name] = len(nodes)
			nodes = append(nodes, nil)
		}
		nodes[numbers[name]], err = appendReading(nodes[numbers[name]], r)
		return err
	})
	if err != nil {
		return nil, err
	}
	return newShape(nodes)
}

func appendReading(runs [][]reading, r reading) ([][]reading, error) {
	if len(runs) > 0 {
		run := &runs[len(runs)-1]
		switch {
		case r.at >= (*run)[len(*run)-1].at:
			*run = append(*run, r)
			return runs, nil
		case len(*run) == 1 || r.at > (*run)[0].at/2+(*run)[len(*run)-1].at/2:
			return nil, errors.New("the time goes back, but not to the start of another run; sort the rows by time, oldest first")
		}
	}
	return append(runs, []reading{r}), nil
}
