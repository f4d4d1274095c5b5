//go:build !amd64

package estimate

func addRows(sums, matrix, inputs []float32, rows []uint8) {
	addRowsPlainly(sums, matrix, inputs, rows)
}
