package estimate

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
