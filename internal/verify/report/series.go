package report

import (
	"cmp"
	"slices"

	"wattlease/internal/verify/audit"
)

// maxSamples bounds the size of a long run's report. Up to 200 s keep every sample.
const maxSamples = 20_000

// thin keeps two samples of each stretch of a long series: the one whose bounds are nearest
// the cap or furthest over it, and the one with the most misplaced. An average would hide
// just the instants that a reader looks for.
func thin(series []audit.Sample) []audit.Sample {
	if len(series) <= maxSamples {
		return series
	}
	var kept []audit.Sample
	for stretch := range slices.Chunk(series, (2*len(series)+maxSamples-1)/maxSamples) {
		kept = append(kept,
			slices.MaxFunc(stretch, func(a, b audit.Sample) int { return cmp.Compare(a.Bounds-a.Cap, b.Bounds-b.Cap) }),
			slices.MaxFunc(stretch, func(a, b audit.Sample) int { return cmp.Compare(a.Misplaced, b.Misplaced) }))
	}
	slices.SortFunc(kept, func(a, b audit.Sample) int { return cmp.Compare(a.At, b.At) })
	return slices.Compact(kept)
}

// columns arranges a series as report.js takes it.
func columns(series []audit.Sample) [][]float64 {
	out := make([][]float64, 7)
	for _, s := range series {
		seconds := float64(s.At.Milliseconds()) / 1000 // prints shorter than Seconds does
		for i, value := range []float64{seconds, float64(s.Draw), float64(s.Ideal), float64(s.Settings), float64(s.Bounds), float64(s.Cap), float64(s.Misplaced)} {
			out[i] = append(out[i], value)
		}
	}
	return out
}
