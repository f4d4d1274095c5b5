package train

import (
	"math"

	"wattlease/internal/policy/estimate"
)

// The weights of the parts of the loss, beside the likelihood's 1.
const (
	rankedWeight      = 30
	throttleWeight    = 0.5
	synchronousWeight = 3
)

// thresholds is at how many points of the range a forecast's distribution is compared with the truth.
const thresholds = 6

// judge returns the loss of a network's outputs on a lesson, and sets its slope against each.
//
// The likelihood of the true demands teaches it to be exact where it can. But it makes no more of a miss of 1 kW than of
// one of 100 W, so the ranked probability score is added, which is in watts. shift, from 0 to 1, places its thresholds.
func judge(l *lesson, out *[estimate.Outputs]float32, shift float32, slope *[estimate.Outputs]float32) (loss float32) {
	f := estimate.Read(out, &l.Anchors)
	var by [estimate.Anchors]estimate.Mode // the slopes against each mode's fields
	for _, demand := range l.demands {
		loss += likelihood(&f, demand, l.weight/float32(len(l.demands)), &by)
	}
	for k := range thresholds {
		loss += ranked(&f, l, (float32(k)+shift)/thresholds, l.weight*rankedWeight/thresholds, &by)
	}
	var byAll float32
	for k, m := range &f.Modes {
		byAll += m.Weight * by[k].Weight
	}
	for k, m := range &f.Modes {
		offset := out[estimate.Anchors+k]
		slope[k] = m.Weight * (by[k].Weight - byAll)
		slope[estimate.Anchors+k] = by[k].Centre * estimate.OffsetUnit * (1 + 2*offset*offset) / estimate.Hypot(offset)
		slope[2*estimate.Anchors+k] = by[k].Scale * (m.Scale - estimate.LeastScale)
	}
	loss += squared(out[estimate.ForThrottled], l.throttled, l.measured*throttleWeight, &slope[estimate.ForThrottled])
	return loss + squared(out[estimate.ForSynchronous], l.synchronous, l.weight*synchronousWeight, &slope[estimate.ForSynchronous])
}

// squared is the loss of an output that stands for a chance.
func squared(out, truth, weight float32, slope *float32) float32 {
	miss := estimate.Sigmoid(out) - truth
	*slope = weight * 2 * miss * sigmoidSlope(out)
	return weight * miss * miss
}

func likelihood(f *estimate.Forecast, demand, weight float32, by *[estimate.Anchors]estimate.Mode) float32 {
	var densities [estimate.Anchors]float32
	total := float32(1e-9)
	for k, m := range &f.Modes {
		densities[k] = sigmoidSlope((demand-m.Centre)/m.Scale) / m.Scale
		total += m.Weight * densities[k]
	}
	for k, m := range &f.Modes {
		z, part := (demand-m.Centre)/m.Scale, weight*densities[k]/total
		pull := 3 * z / (1 + z*z)
		by[k].Weight -= part
		by[k].Centre -= part * m.Weight * pull / m.Scale
		by[k].Scale -= part * m.Weight * (pull*z - 1) / m.Scale
	}
	return -weight * float32(math.Log(float64(total)))
}

func ranked(f *estimate.Forecast, l *lesson, threshold, weight float32, by *[estimate.Anchors]estimate.Mode) float32 {
	miss := f.Under(threshold)
	for _, demand := range l.demands {
		if demand < threshold {
			miss -= 1 / float32(len(l.demands))
		}
	}
	for k, m := range &f.Modes {
		z := (threshold - m.Centre) / m.Scale
		by[k].Weight += 2 * weight * miss * estimate.Sigmoid(z)
		byCentre := -2 * weight * miss * m.Weight * sigmoidSlope(z) / m.Scale
		by[k].Centre += byCentre
		by[k].Scale += byCentre * z
	}
	return weight * miss * miss
}

func sigmoidSlope(x float32) float32 {
	h := estimate.Hypot(x)
	return 0.5 / (h * h * h)
}
