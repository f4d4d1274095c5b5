package workload

import (
	"cmp"
	"fmt"
	"slices"

	"wattlease/internal/base/table"
)

// reading is one row of a power CSV. A sensor is a node, or one device in it, such as a GPU.
type reading struct {
	at, watts          float64
	line, node, device int32
}

// bySensor keeps the file's order.
func bySensor(readings []reading, byDevice bool) (sensors [][]reading) {
	places := map[[2]int32]int{}
	for _, r := range readings {
		key := [2]int32{r.node}
		if byDevice {
			key[1] = r.device
		}
		if _, seen := places[key]; !seen {
			places[key], sensors = len(sensors), append(sensors, nil)
		}
		sensors[places[key]] = append(sensors[places[key]], r)
	}
	return sensors
}

// secondsIn gives the length of a unit of time.
var secondsIn = map[string]float64{
	"s": 1, "sec": 1, "secs": 1, "seconds": 1, "ms": 1e-3, "msec": 1e-3, "us": 1e-6, "µs": 1e-6, "usec": 1e-6, "ns": 1e-9,
	"min": 60, "minutes": 60, "h": 3600, "hours": 3600,
}

// unixUnit returns the unit in which a number is a time between 1990 and about 2070, or "".
func unixUnit(n float64) string {
	for _, unit := range []string{"s", "ms", "us", "ns"} {
		if seconds := n * secondsIn[unit]; seconds > year1990 && seconds < 5*year1990 {
			return unit
		}
	}
	return ""
}

// toSeconds converts times that are bare numbers, by the unit asked for, the one in the column's name, or their size.
func toSeconds(sensors [][]reading, column, asked string, n *notes) error {
	// Readings are seldom a few milliseconds apart, so steps this small are seconds. Larger ones could be either.
	const longestStep = 10
	unit := cmp.Or(asked, lastWord(table.Key(column)))
	if secondsIn[unit] == 0 && len(sensors) > 0 {
		unit = unixUnit(sensors[0][0].at)
		if unit == "" && usualStep(sensors) > longestStep {
			return fmt.Errorf("the column %.40q does not name its unit; give --time-unit, or call it time_s, time_ms or time_us", column)
		}
		unit = cmp.Or(unit, "s")
		n.note("the column %.40q does not name its unit, and by its numbers is taken to be in %s (--time-unit sets another)", column, unit)
	}
	for _, readings := range sensors {
		for i := range readings {
			readings[i].at *= secondsIn[unit]
		}
	}
	return nil
}

// usualStep is the median distance between a sensor's readings, or 0 if time never advances.
func usualStep(sensors [][]reading) float64 {
	var distances []float64
	for _, readings := range sensors {
		for i := 1; i < len(readings); i++ {
			if distance := readings[i].at - readings[i-1].at; distance > 0 {
				distances = append(distances, distance)
			}
		}
	}
	return quantile(distances, 0.5)
}

// dropAbsurd makes gaps of the readings that would otherwise set the scale: wrapped counters, lone spikes and stuck sensors.
func dropAbsurd(sensors [][]reading, n *notes) {
	const (
		farAbove    = 4      // times what is otherwise seen
		mostOfANode = 20_000 // watts, though the column may have a smaller unit
	)
	var all, peaks []float64
	for _, readings := range sensors {
		peak := 0.0
		for _, r := range readings {
			peak = max(peak, r.watts)
			if r.watts > 0 {
				all = append(all, r.watts)
			}
		}
		peaks = append(peaks, peak)
	}
	impossible, rare := max(mostOfANode, 10*quantile(all, 0.5)), farAbove*quantile(all, 0.85)
	usualPeak := quantile(peaks, 0.5)
	var dropped []int32
	for s, readings := range sensors {
		steady := !slices.ContainsFunc(readings, func(r reading) bool { return r.watts != readings[0].watts })
		stuck := steady && readings[0].watts > farAbove*usualPeak
		sensors[s] = nil
		for i, r := range readings {
			spike := r.watts > max(rare, farAbove*highestNeighbour(readings, i))
			outOfRange := r.watts < 0 || r.watts > impossible
			if stuck || spike || outOfRange {
				dropped = append(dropped, r.line)
			} else {
				sensors[s] = append(sensors[s], r)
			}
		}
	}
	if len(dropped) > 0 {
		n.note("readings that are negative or far above the rest, and are left out: %d, the first on line %d", len(dropped), slices.Min(dropped))
	}
}

func highestNeighbour(readings []reading, i int) (watts float64) {
	if i > 0 {
		watts = readings[i-1].watts
	}
	if i+1 < len(readings) {
		watts = max(watts, readings[i+1].watts)
	}
	return watts
}

// sameInstant reports whether a reading follows another too closely for a scenario to tell them apart.
func sameInstant(before, after reading) bool {
	return after.at >= before.at && after.at-before.at < 0.8*finestStep.Seconds()
}

// joinInstants takes the mean of readings too close together for a scenario to tell apart. They may
// be of nodes or devices that no known column names, and then the last alone would misrepresent them.
func joinInstants(sensors [][]reading, n *notes) {
	joined, rows := 0, 0
	for s, readings := range sensors {
		kept, count := readings[:0], 0.0
		for _, r := range readings {
			last := len(kept) - 1
			if last < 0 || !sameInstant(kept[last], r) {
				kept, count = append(kept, r), 1
				continue
			}
			count, joined = count+1, joined+1
			kept[last].watts += (r.watts - kept[last].watts) / count
		}
		sensors[s], rows = kept, rows+len(readings)
	}
	if joined > rows/10 {
		n.note("%d readings share an instant with an earlier one, and their mean is taken", joined)
	}
}

// splitRuns starts another run where a sensor's time goes back.
func splitRuns(readings []reading) (runs [][]reading, _ error) {
	first := 0
	for i := 1; i < len(readings); i++ {
		if readings[i].at >= readings[i-1].at {
			continue
		}
		halfway := readings[first].at/2 + readings[i-1].at/2
		if i-first == 1 || readings[i].at > halfway {
			return nil, fmt.Errorf("line %d: the time goes back, but not to the start of another run; sort the rows by time, oldest first", readings[i].line)
		}
		runs, first = append(runs, readings[first:i]), i
	}
	if len(readings) > 0 {
		runs = append(runs, readings[first:])
	}
	return runs, nil
}
