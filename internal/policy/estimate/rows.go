package estimate

import (
	"math"
	"math/bits"
)

// appendPositive appends the places of the values that have no minus sign. Those have no pattern, so a branch on each would be
// guessed wrong. A store to a place that depends on each is as slow, since the next load waits for it. So the signs go into a word first.
func appendPositive(places []uint8, values []float32) []uint8 {
	for first := 0; first < len(values); first += 32 {
		signs := ^uint32(0)
		for i := min(first+32, len(values)) - 1; i >= first; i-- {
			signs = 2*signs + math.Float32bits(values[i])>>31
		}
		for set := ^signs; set != 0; set &= set - 1 {
			places = append(places, uint8(first+bits.TrailingZeros32(set)))
		}
	}
	return places
}

// addRows adds some rows of a matrix to sums, each times its own input, in the order given. The matrix is as wide as sums.
// Each product is rounded by itself, so that every processor gives the same sums.
func addRows(sums, matrix, inputs []float32, rows []uint8) {
	row := func(i int) (float32, []float32) { return inputs[rows[i]], matrix[int(rows[i])*len(sums):][:len(sums)] }
	for ; len(rows) >= 4; rows = rows[4:] { // four at a time, which loads and stores the sums a quarter as often
		a, as := row(0)
		b, bs := row(1)
		c, cs := row(2)
		d, ds := row(3)
		for k := range sums {
			sums[k] = sums[k] + float32(a*as[k]) + float32(b*bs[k]) + float32(c*cs[k]) + float32(d*ds[k])
		}
	}
	for i := range rows {
		input, weights := row(i)
		for k := range sums {
			sums[k] += float32(input * weights[k])
		}
	}
}
