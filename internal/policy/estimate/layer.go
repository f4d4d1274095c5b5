package estimate

import (
	"encoding/binary"
	"math"

	"github.com/tphakala/simd/f64"
)

// Each kind of processor adds products up in an order of its own, and seeds must replay on all of them. So weights and inputs
// are rounded to multiples of grain. Every product is then exact, and so is every sum under 2^53 grains squared, which is 2,048.
const grain = 1.0 / (1 << 21)

// toGrain rounds by adding a number whose last bit is one grain.
func toGrain(x float64) float64 {
	const large = 3 << 51 * grain
	return x + large - large
}

// layer has the weights and the bias of each of its units.
type layer struct {
	weights [width][]float64
	biases  [width]float64
}

// decode takes a row for each input and one for the biases, and returns the rest of the data.
func (l *layer) decode(data []byte, inputs int) (rest []byte) {
	rows := make([][width]float32, inputs+1)
	read, err := binary.Decode(data, binary.LittleEndian, rows)
	if err != nil {
		panic("the weights do not fit the networks: " + err.Error())
	}
	all := make([]float64, 0, width*inputs)
	for unit := range width {
		for _, row := range rows[:inputs] {
			all = append(all, toGrain(float64(row[unit])))
		}
		l.weights[unit], l.biases[unit] = all[unit*inputs:], float64(rows[inputs][unit])
	}
	return data[read:]
}

// weigh sets each unit's sum, less its bias. The inputs must have been rounded.
func (l *layer) weigh(sums *[width]float64, inputs []float64) {
	f64.DotProductBatch(sums[:], l.weights[:], inputs)
}

// rectify turns the sums into the next layer's inputs. Their signs have no pattern, so a branch would be guessed wrong.
func (l *layer) rectify(inputs []float64, sums *[width]float64) {
	for unit, sum := range sums {
		sum += l.biases[unit]
		inputs[unit] = toGrain((sum + math.Abs(sum)) / 2)
	}
}
