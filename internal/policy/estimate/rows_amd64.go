package estimate

import "golang.org/x/sys/cpu"

// block is how many sums fit in eight vector registers.
const block = 64

// addRows gives exactly the sums of addRowsPlainly, several times as fast. A matrix must have a row after those that
// have inputs, as each has for its biases, since a block reads on past the end of a row.
func addRows(sums, matrix, inputs []float32, rows []uint8) {
	if !cpu.X86.HasAVX || len(matrix)-len(inputs)*len(sums) < -len(sums)&(block-1) {
		addRowsPlainly(sums, matrix, inputs, rows)
		return
	}
	for first := 0; first < len(sums); first += block {
		var some [block]float32
		copy(some[:], sums[first:])
		addToBlock(&some, &matrix[first], len(sums), &inputs[0], rows)
		copy(sums[first:], some[:])
	}
}

//go:noescape
func addToBlock(sums *[block]float32, matrix *float32, width int, inputs *float32, rows []uint8)
