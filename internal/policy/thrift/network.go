package thrift

import (
	_ "embed"
	"encoding/binary"
	"math"
)

// These are the sizes of the two networks.
const (
	jobInputs, jobUnits                = 52, 32
	nodeInputs, nodeUnits, nodeOutputs = 20, 12, 2
)

// weights are what tools/thrift has trained. Each row of a layer ends with its bias.
type weights struct {
	Job    [jobUnits*(jobInputs+1) + (jobUnits+forecasts)*(jobUnits+1)]float32
	Node   [nodeUnits*(nodeInputs+1) + (nodeUnits+nodeOutputs)*(nodeUnits+1)]float32
	Links  [levers][signs]float32
	Phases [phases][levers]float32
}

//go:embed weights
var stored []byte

var trained = func() (w weights) {
	if read, err := binary.Decode(stored, binary.LittleEndian, &w); err != nil || read != len(stored) {
		panic("the weights do not fit the networks")
	}
	return w
}()

// runNetwork has two hidden layers of so many units.
func runNetwork(rows []float32, units int, in, out []float32) {
	var room [2][jobUnits]float32
	first, second := room[0][:units], room[1][:units]
	rows = runLayer(rows, in, first, 0)
	rows = runLayer(rows, first, second, 0)
	runLayer(rows, second, out, -math.MaxFloat32)
}

// runLayer gives no output under least, and returns the rows that are left.
func runLayer(rows, in, out []float32, least float32) []float32 {
	for i := range out {
		out[i], rows = max(rows[len(in)]+dot(rows, in), least), rows[len(in)+1:]
	}
	return rows
}

// dot takes a y whose length is a multiple of four. Each product is rounded by itself, so that every processor gives the same sum.
func dot(x, y []float32) float32 {
	var a, b, c, d float32
	for ; len(x) >= 4 && len(y) >= 4; x, y = x[4:], y[4:] {
		a, b, c, d = a+float32(x[0]*y[0]), b+float32(x[1]*y[1]), c+float32(x[2]*y[2]), d+float32(x[3]*y[3])
	}
	return a + b + c + d
}

// fine and coarse bring a difference of power to the scale of an input.
func fine(d float32) float32   { return squash(d, 0.03) }
func coarse(d float32) float32 { return 2 * squash(d, 0.3) }

func squash(x, half float32) float32     { return x / (abs(x) + half) }
func toward(x, to, part float32) float32 { return x + float32(part*(to-x)) }
func clamp(x, low, high float32) float32 { return min(max(x, low), high) }
func abs(x float32) float32              { return max(x, -x) }

func is(b bool) float32 {
	if b {
		return 1
	}
	return 0
}
