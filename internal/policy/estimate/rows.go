package estimate

// addRowsPlainly adds some rows of a matrix to sums, each times its own input, in the order given. The matrix is as wide as sums.
func addRowsPlainly(sums, matrix, inputs []float32, rows []uint8) {
	for _, row := range rows {
		input := inputs[row]
		for k, weight := range matrix[int(row)*len(sums):][:len(sums)] {
			sums[k] += float32(input * weight) // rounded here, so that every processor gives the same sums
		}
	}
}
