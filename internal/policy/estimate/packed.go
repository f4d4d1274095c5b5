package estimate

import (
	"math"
	"sync"
)

// Go has no vectors, but a product of 64 bits has room for three small ones. So a manager runs its networks in whole numbers,
// with the weights of three units to a word. That changes a unit's sum by a few parts in ten thousand of the most that it could be.

const (
	lanes, laneBits = 3, 21
	// A layer's inputs, and each unit's weights, are scaled to a vector of this length and then rounded.
	// Their product is at most the product of their lengths, so it fits a lane whatever they are.
	scaledLength = 1000
)

// packedNetwork is a Network's layers in that form.
type packedNetwork [3]packedLayer

// packedLayer has its units in blocks, whose sums fit the processor's registers.
type packedLayer []block

const blockWords, blockUnits = 4, 4 * lanes

type block struct {
	rows           *[256][blockWords]int64 // one for each input. No byte is out of its range
	scales, biases [blockUnits]float32     // a unit's scale turns its whole weights back
}

// input is one that is not zero.
type input struct {
	value int32
	row   uint8
}

var packedNetworks = sync.OnceValue(func() (all []packedNetwork) {
	for i := range trained() {
		all = append(all, trained()[i].pack())
	}
	return all
})

func (n *Network) pack() (p packedNetwork) {
	for i, units := range [...]int{Width, Width, Outputs} {
		p[i] = packLayer(n.Layers()[i], units)
	}
	return p
}

func packLayer(matrix []float32, units int) (l packedLayer) {
	weights := make([]float32, len(matrix)/units-1)
	for unit := range units {
		if unit%blockUnits == 0 {
			l = append(l, block{rows: new([256][blockWords]int64)})
		}
		for row := range weights {
			weights[row] = matrix[row*units+unit]
		}
		b, k, by := &l[len(l)-1], unit%blockUnits, scaleFor(weights)
		b.scales[k], b.biases[k] = 1/by, matrix[len(weights)*units+unit]
		for row, weight := range weights {
			b.rows[row][k/lanes] += int64(rounded(weight, by)) << (k % lanes * laneBits)
		}
	}
	return l
}

// scaleFor returns the factor that gives a vector scaledLength.
func scaleFor(vector []float32) float32 {
	squares := float32(1e-12) // so that zeros have one too
	for _, v := range vector {
		squares += float32(v * v)
	}
	return scaledLength / sqrt(squares)
}

// rounded returns the whole number that is nearest to a product. A float near 1.5×2²³ has it in its last bits.
func rounded(v, by float32) int16 { return int16(math.Float32bits(float32(v*by) + 3<<22)) }

//go:noinline
func (b *block) add(inputs []input, sums *[blockWords]int64) {
	var s0, s1, s2, s3 int64
	rows := b.rows
	for i := range inputs {
		in := &inputs[i]
		x, w := int64(in.value), &rows[in.row]
		s0 += x * w[0]
		s1 += x * w[1]
		s2 += x * w[2]
		s3 += x * w[3]
	}
	*sums = [...]int64{s0, s1, s2, s3}
}

// apply works out the units' sums.
func (l packedLayer) apply(out, in []float32) {
	var inputs [256]input
	by, count := scaleFor(in), uint8(0)
	for row, v := range in { // as in Network.Run
		value := rounded(v, by)
		inputs[count] = input{int32(value), uint8(row)}
		count += uint8(min(uint16(value), 1))
	}
	const half, mask = 1 << (laneBits - 1), 1<<laneBits - 1
	for i := range l {
		var sums [blockWords]int64
		b, out, back := &l[i], (*[blockUnits]float32)(out[i*blockUnits:]), 1/by
		b.add(inputs[:count], &sums)
		for w, word := range &sums {
			word += half + half<<laneBits + half<<(2*laneBits) // so that no lane borrows from the next
			set := func(k int, lane int64) { out[k] = b.biases[k] + float32(float32(lane&mask-half)*back*b.scales[k]) }
			set(w*lanes, word)
			set(w*lanes+1, word>>laneBits)
			set(w*lanes+2, word>>(2*laneBits))
		}
	}
}

// run is Network.Run.
func (p *packedNetwork) run(features *[Features]float32, m *Memory, a *Activations) {
	copy(a.In[:], features[:])
	copy(a.In[Features:], m[:])
	var out [6 * blockUnits]float32
	in := a.In[:]
	for _, l := range p[:2] {
		l.apply(out[:], in)
		in = out[:Width]
		for k, v := range in {
			in[k] = (v + abs(v)) / 2 // max(v, 0), with no branch
		}
	}
	p[2].apply(out[:], in)
	copy(a.Out[:], out[:])
	m.follow(&a.Out)
}
