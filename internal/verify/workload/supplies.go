package workload

import (
	"slices"
	"strings"

	"wattlease/internal/base/table"
)

// A node's power supplies divide its draw in any way, and one on standby reads 0 W. A GPU or a socket that reads 0 W has a faulty sensor.

var supplyWords = strings.Fields("ps psu supply feed")

func namesSupply(name string) bool {
	return hasWord(strings.TrimRight(table.Key(name), "0123456789"), supplyWords)
}

// sumsSupplies reports whether the devices are supplies, by their column's name or by their own.
func (r *powerReader) sumsSupplies() bool {
	isOther := func(name string) bool { return !namesSupply(name) }
	return r.sumsDevices() && (namesSupply(r.Names[r.device]) || !slices.ContainsFunc(r.devices.names(), isOther))
}

// markStandby finds the readings of 0 W that were taken while another supply carried the node.
func markStandby(supplies [][]reading) {
	carried, near := map[int32][]float64{}, usualStep(supplies)/2 // the times, by node
	for _, readings := range supplies {
		for _, r := range readings {
			if r.watts > 0 {
				carried[r.node] = append(carried[r.node], r.at)
			}
		}
	}
	for _, times := range carried {
		slices.Sort(times)
	}
	for _, readings := range supplies {
		for i, r := range readings {
			times := carried[r.node]
			next, _ := slices.BinarySearch(times, r.at-near)
			readings[i].standby = r.watts == 0 && next < len(times) && times[next] <= r.at+near
		}
	}
}
