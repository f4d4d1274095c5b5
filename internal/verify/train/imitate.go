package train

import (
	"math/rand/v2"
	"slices"

	"wattlease/internal/policy/estimate"
)

const (
	playsPerRound, roundsKept = 800, 5
	updatesPerRound           = 4000
	lessonsPerUpdate          = 128
)

// imitate fits a network to the true demands. That is quick, but teaches it nothing of what a setting will let it see.
func imitate(network *estimate.Network, class, rounds int, rng *rand.Rand, done Progress) error {
	var kept [][]lesson
	var optimizer adam
	for round := range rounds {
		seed := rng.Uint64()
		taken := inParallel(playsPerRound, func(i int) []lesson { return newExercise(class, seed+uint64(i)).lessons(network) })
		// The first rounds' networks know so little that what they met is soon of no use.
		kept = append(kept[len(kept)-min(roundsKept-1, round/2):], slices.Concat(taken...))
		all := slices.Concat(kept...)
		for update := range updatesPerRound {
			progress := (float64(round) + float64(update)/updatesPerRound) / float64(rounds)
			optimizer.descend(network, study(network, all, rng), 0.003*min(1, 1.5*(1.02-progress)), 0.03)
		}
	}
	return done("imitating", rounds, network)
}

// study returns the slope of some lessons' loss against each weight.
func study(network *estimate.Network, lessons []lesson, rng *rand.Rand) *estimate.Network {
	slope := new(estimate.Network)
	weights, slopes := network.Layers(), slope.Layers()
	var a estimate.Activations
	for range lessonsPerUpdate {
		l := &lessons[rng.IntN(len(lessons))]
		byOutput := l.judge(network.Decide(&l.Evidence, &a), &a)
		var byHidden [2][estimate.Width]float32
		back(weights[2], slopes[2], a.Hidden[1][:], byOutput[:], byHidden[1][:])
		back(weights[1], slopes[1], a.Hidden[0][:], byHidden[1][:], byHidden[0][:])
		back(weights[0], slopes[0], l.Features[:], byHidden[0][:], nil)
	}
	return slope
}

// back takes the slopes against a layer's outputs to those against its weights, and against its inputs if those are rectified units.
func back(weights, slopes, in, byOut, byIn []float32) {
	for i, by := range byOut {
		if by == 0 {
			continue
		}
		row := slopes[i*(len(in)+1):][:len(in)+1]
		for k, v := range in {
			row[k] += by * v
		}
		row[len(in)] += by
		for k := range byIn {
			if in[k] > 0 {
				byIn[k] += by * weights[i*(len(in)+1)+k]
			}
		}
	}
}

// judge returns the slope of a decision's loss against each output. The best aim is about the median
// of the demand. It is higher in a synchronous job, where one node that lacks watts holds up all.
func (l *lesson) judge(d estimate.Decision, a *estimate.Activations) (by [estimate.Outputs]float32) {
	quantile, lockstep := float32(0.55), float32(0)
	if l.lockstep {
		quantile, lockstep = 0.85, 1
	}
	var byAim float32
	for _, demand := range l.demands {
		over := 0.5 + min(max((d.Aim-demand)/0.006, -0.5), 0.5)
		byAim += (over - quantile) * 3
	}
	if d.Aim > l.supply && l.supply < 1 { // it makes no difference unless the supply rises
		byAim /= 4
	}
	byAim += 9 * l.friction * min(max((d.Aim-l.Anchors[estimate.LastAim])/0.02, -1), 1)
	offset := a.Out[estimate.ForOffset]
	size := max(offset, -offset)
	blend := d.Aim - estimate.OffsetUnit*offset*(1+size)
	for k, vote := range a.Votes {
		by[k] = byAim*vote*(l.Anchors[k]-blend) + 2e-4*a.Out[k] // votes that drift far apart could never change places
	}
	by[estimate.ForOffset] = byAim * estimate.OffsetUnit * (1 + 2*size)
	by[estimate.ForLockstep] = 0.3 * (d.Lockstep - lockstep)
	if l.lockstep || l.Need != 0 {
		by[estimate.ForNeed] = 0.15 * min(max((d.Need-l.need)/estimate.NeedUnit, -1), 1)
	}
	// The rest keep their first values until the closed loop moves them.
	keep := func(output int, value float32) { by[output] = 0.02 * (a.Out[output] - value) }
	keep(estimate.ForCushion, -0.3)
	keep(estimate.ForDeadband, -2)
	keep(estimate.ForHaste, 0)
	return by
}
