package estimate

import (
	"embed"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"wattlease/internal/base/datasheet"
)

// The sizes of a Network and of its Evidence.
const (
	Anchors  = 18
	Features = 80
	Width    = 24 // units in a hidden layer
)

// A network's outputs are a vote for each anchor, and then these.
const (
	ForOffset = Anchors + iota
	ForCushion
	ForLockstep
	ForNeed
	ForDeadband
	ForHaste
	Outputs
)

// Network is the weights of a small neural network, with two hidden layers of rectified units.
type Network [(Features+1)*Width + (Width+1)*(Width+Outputs)]float32

// Layers returns three matrices. Each has a row for each of its outputs, which ends with the bias.
func (n *Network) Layers() [3][]float32 {
	const second, third = (Features + 1) * Width, (Features+1)*Width + (Width+1)*Width
	return [...][]float32{n[:second], n[second:third], n[third:]}
}

// Activations are the values in a network during one decision.
type Activations struct {
	Hidden [2][Width]float32
	Out    [Outputs]float32
	Votes  [Anchors]float32 // they sum to 1
}

// Decision is what a network makes of some Evidence.
type Decision struct {
	// Aim is the setting that the node should have, apart from its cushion. It is a blend of the anchors and
	// an offset, so a network only chooses among levels that were measured, and need not reproduce them to the watt.
	Aim float32
	// Cushion is how much of the margin that would show a rise is worth its watts.
	Cushion float32
	// Deadband is the least change of the want that is worth a write.
	Deadband float32
	// Lockstep is the chance that the job's nodes wait for each other.
	Lockstep float32
	// Need is the fraction by which the node needs more watts than the others of such a job, for the same speed.
	Need float32
	// Haste, from 0 to 1, says how quickly the node's share should follow that.
	Haste float32
}

// The units of two outputs.
const OffsetUnit, NeedUnit = 0.01, 0.03

// Decide runs the network.
func (n *Network) Decide(e *Evidence, a *Activations) Decision {
	layers := n.Layers()
	multiply(layers[0], e.Features[:], a.Hidden[0][:])
	rectify(&a.Hidden[0])
	multiply(layers[1], a.Hidden[0][:], a.Hidden[1][:])
	rectify(&a.Hidden[1])
	multiply(layers[2], a.Hidden[1][:], a.Out[:])

	highest, sum := slices.Max(a.Out[:Anchors]), float32(0)
	for k := range a.Votes {
		a.Votes[k] = exp(a.Out[k] - highest)
		sum += a.Votes[k]
	}
	offset := a.Out[ForOffset]
	d := Decision{
		Aim: OffsetUnit * offset * (1 + abs(offset)), Cushion: 1.5 * Sigmoid(a.Out[ForCushion]), Deadband: step * exp(min(a.Out[ForDeadband], 0)),
		Lockstep: Sigmoid(a.Out[ForLockstep]), Need: e.Need + NeedUnit*a.Out[ForNeed], Haste: Sigmoid(a.Out[ForHaste]),
	}
	for k, anchor := range &e.Anchors {
		a.Votes[k] /= sum
		d.Aim += a.Votes[k] * anchor
	}
	return d
}

// multiply works on six rows at once, so that their sums stay in registers and need not wait for each other.
func multiply(matrix, in, out []float32) {
	n := len(in)
	row := func(i int) ([]float32, float32) { return matrix[i*(n+1):][:n], matrix[i*(n+1)+n] }
	for i := 0; i < len(out); i += 6 {
		w0, s0 := row(i)
		w1, s1 := row(i + 1)
		w2, s2 := row(i + 2)
		w3, s3 := row(i + 3)
		w4, s4 := row(i + 4)
		w5, s5 := row(i + 5)
		for k, v := range in {
			s0, s1, s2, s3, s4, s5 = s0+v*w0[k], s1+v*w1[k], s2+v*w2[k], s3+v*w3[k], s4+v*w4[k], s5+v*w5[k]
		}
		*(*[6]float32)(out[i:]) = [...]float32{s0, s1, s2, s3, s4, s5}
	}
}

func rectify(values *[Width]float32) {
	for k, v := range values {
		values[k] = (v + abs(v)) / 2 // max(v, 0), with no branch
	}
}

// exp is close to e to the power of x, which must not be positive. It is exactly 0 from -14 down.
func exp(x float32) float32 {
	if x < -14 {
		return 0
	}
	x = 1 + x/16
	x *= x
	x *= x
	x *= x
	return x * x
}

// Sigmoid rises from 0 to 1.
func Sigmoid(x float32) float32 { return 0.5 + 0.5*x/sqrt(1+x*x) }

// Classes name the kinds of device that have a network each.
var Classes = [...]string{"quick", "middling", "slow"}

// ClassOf returns a device's place in Classes, by its delays.
func ClassOf(t datasheet.Timing) int {
	delays := t.Write + t.Settle + t.Sample + t.Window
	return int(is(delays >= 150*time.Millisecond) + is(delays >= 1300*time.Millisecond))
}

//go:embed weights
var weights embed.FS

// trained returns the networks that cmd/train wrote.
var trained = sync.OnceValue(func() *[len(Classes)]Network {
	var all [len(Classes)]Network
	for i, class := range Classes {
		data, _ := weights.ReadFile("weights/" + class) // if it is missing, there is too little to decode
		if _, err := binary.Decode(data, binary.LittleEndian, all[i][:]); err != nil {
			panic("the weights do not fit the networks; run cmd/train: " + err.Error())
		}
	}
	return &all
})
