package workload

import (
	"fmt"
	"math"
	"slices"
)

const (
	// A reading or a sensor is suspect at this many times, or this fraction of, what is otherwise seen.
	farAbove, farBelow = 4, 0.02
	// mostOfANode is more watts than any node draws.
	mostOfANode = 20_000
)

// norms says what the readings of a file are mostly like.
type norms struct {
	count      int
	usualPeak  float64 // The median sensor's highest reading.
	rare       float64 // A lone reading above this is a spike.
	impossible float64 // No node draws more than this.
	// zeroIsSilence says that some sensor never reads 0, so those that do have stopped measuring.
	zeroIsSilence bool
}

func normsOf(sensors [][]reading) (usual norms) {
	var all, peaks []float64
	for _, readings := range sensors {
		before := len(all)
		for _, r := range readings {
			if r.watts > 0 {
				all = append(all, r.watts)
			}
		}
		if own := all[before:]; len(own) > 0 {
			peaks = append(peaks, slices.Max(own))
			usual.zeroIsSilence = usual.zeroIsSilence || len(own) == len(readings) && !isLone(readings)
		}
	}
	median, most := quantile(all, 0.5), float64(mostOfANode)
	for median > most { // The column has a smaller unit than it says, or measures more than a node.
		most *= 1000
	}
	usual.count, usual.usualPeak = len(all), quantile(peaks, 0.5)
	usual.rare, usual.impossible = farAbove*quantile(all, 0.85), max(most, 10*median)
	return usual
}

// isBroken reports whether a sensor is stuck far above the others, or never reads more than about nothing.
func (usual norms) isBroken(readings []reading) bool {
	lowest, highest := math.Inf(1), math.Inf(-1)
	for _, r := range readings {
		lowest, highest = min(lowest, r.watts), max(highest, r.watts)
	}
	return lowest == highest && highest > farAbove*usual.usualPeak || highest < farBelow*usual.usualPeak
}

// errorCodes are what sensors of 16 and 32 bits give in place of a reading.
var errorCodes = []float64{math.MaxInt16, math.MaxUint16, math.MaxInt32, math.MaxUint32}

// dropFaulty makes gaps of the readings that no working sensor would give. Faults are rare, so
// it refuses a file in which many readings are impossibly high: those may be the work, in another unit.
func dropFaulty(sensors [][]reading, n *notes) error {
	usual := normsOf(sensors)
	var dropped []int32
	var unexplained []reading
	for s, readings := range sensors {
		broken := usual.isBroken(readings)
		sensors[s] = nil
		for i, r := range readings {
			spike := r.watts > max(usual.rare, farAbove*highestNeighbour(readings, i))
			silent := r.watts < 0 || r.watts == 0 && usual.zeroIsSilence
			switch {
			case r.standby:
				sensors[s] = append(sensors[s], r)
			case broken || spike || silent || r.watts > usual.impossible && slices.Contains(errorCodes, r.watts):
				dropped = append(dropped, r.line)
			case r.watts > usual.impossible:
				dropped, unexplained = append(dropped, r.line), append(unexplained, r)
			default:
				sensors[s] = append(sensors[s], r)
			}
		}
	}
	if len(unexplained) > usual.count/20 {
		return fmt.Errorf("line %d: %.0f W is more than a node draws, as are %d other readings; name the column's unit, as in power_mW, or empty those cells",
			unexplained[0].line, unexplained[0].watts, len(unexplained)-1)
	}
	if len(dropped) > 0 {
		n.note("readings that are far above or below the rest, as a faulty sensor's are, and are left out: %d, the first on line %d", len(dropped), slices.Min(dropped))
	}
	return nil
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
