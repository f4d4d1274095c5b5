package workload

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// reading is one row of a power CSV. A sensor is a node, or one device in it, such as a GPU.
type reading struct {
	at, watts          float64
	line, node, device int32
	standby            bool // it is the true 0 W of a supply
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

// dropUnknownSums takes one run, and leaves out the nodes of which one device stops reading while others go on. If all are such, it ends the run there.
// Loggers are seldom stopped together, so the run ends with the first that stops in its last quarter.
func dropUnknownSums(sensors [][]reading, n *notes) {
	longestGap := 10 * usualStep(sensors)
	byTime := func(a, b reading) int { return cmp.Compare(a.at, b.at) }
	var lasts []reading
	nodes, began := map[int32]bool{}, math.Inf(1)
	for _, readings := range sensors {
		if len(readings) > 1 { // a lone one is left out anyway
			last := slices.MaxFunc(readings, byTime)
			lasts, nodes[last.node] = append(lasts, last), true
			began = min(began, slices.MinFunc(readings, byTime).at)
		}
	}
	if len(lasts) == 0 {
		return
	}
	leaveOut := func(leftOut func(reading) bool) {
		for s := range sensors {
			sensors[s] = slices.DeleteFunc(sensors[s], leftOut)
		}
	}
	slices.SortStableFunc(lasts, byTime)
	nearEnd := began + 0.75*(lasts[len(lasts)/2].at-began)
	usual := lasts[slices.IndexFunc(lasts, func(last reading) bool { return last.at >= nearEnd })]
	if lasts[len(lasts)-1].at-usual.at > longestGap {
		leaveOut(func(r reading) bool { return r.at > usual.at })
		n.note("the devices stop at different times from line %d on, so the time after that is left out", usual.line)
	}
	lasts = slices.DeleteFunc(lasts, func(last reading) bool { return usual.at-last.at <= longestGap })
	if len(lasts) == 0 {
		return
	}
	end := slices.MinFunc(lasts, byTime)
	broken := map[int32]bool{}
	for _, last := range lasts {
		broken[last.node] = true
	}
	leftOut, what := func(r reading) bool { return broken[r.node] }, "each such node"
	if len(broken) == len(nodes) {
		leftOut, what = func(r reading) bool { return r.at > end.at }, "the time after that"
	}
	leaveOut(leftOut)
	n.note("a device has its last reading on line %d while others go on, so %s is left out", end.line, what)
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
