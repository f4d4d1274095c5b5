package audit

import (
	"slices"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/verify/reuse"
)

// A node is owed what its ideal has been above its bound for longer than any controller needs
// to notice and to act: the reaction time, and its device's four delays.
const owedPeriod = reuse.TickPeriod

// owedPerPart is how many samples one goroutine takes. It first replays up to 55 earlier ones.
const owedPerPart = 200

// owedSamples is what nodes were owed, in watts, every owedPeriod from time zero.
type owedSamples struct {
	share []float64 // the sum, as a share of the cap
	jobs  []owedToJob
}

type owedToJob struct {
	first int // the number of its first sample
	watts []float32
}

// lookBack counts the earlier samples in which a node's lowest ideal is sought.
func lookBack(d datasheet.Device) int {
	return int((reuse.ReactionTime + reuse.Delays(d.Timing)) / owedPeriod)
}

func (w *sampler) sampleOwed(idealPeriod time.Duration) *owedSamples {
	out := &owedSamples{share: make([]float64, w.samplesBefore(w.end, owedPeriod))}
	for _, job := range w.Scenario.Jobs {
		first := w.samplesBefore(w.instant(job.Start), owedPeriod)
		out.jobs = append(out.jobs, owedToJob{first, make([]float32, w.samplesBefore(w.instant(job.End), owedPeriod)-first)})
	}
	backs := make([]int, len(w.sheets))
	for i, sheet := range w.sheets {
		backs[i] = lookBack(sheet.Device)
	}
	parallel((len(out.share)+owedPerPart-1)/owedPerPart, func(part int) {
		w.sampleOwedPart(part*owedPerPart, min((part+1)*owedPerPart, len(out.share)), backs, idealPeriod, out)
	})
	return out
}

// sampleOwedPart fills in the samples from first up to end. backs is each node's lookBack.
func (w *sampler) sampleOwedPart(first, end int, backs []int, idealPeriod time.Duration, out *owedSamples) {
	r, longest := w.replay(), slices.Max(backs)
	ideals := make([][]float32, longest+1) // of this sample, then the lowest from each earlier one to the next
	for i := range ideals {
		ideals[i] = make([]float32, len(r.nodes))
	}
	for k := first - longest; k < end; k++ {
		at := w.sampleTime(k, owedPeriod)
		r.read(at)
		r.gauge.SolveDue(r.asSaved)
		oldest := ideals[longest]
		copy(ideals[1:], ideals)
		ideals[0] = oldest
		for i := range r.nodes {
			ideals[0][i] = float32(r.nodes[i].Due)
		}
		if k >= first {
			out.note(k, r, ideals, backs)
		}
		for later := idealPeriod; later < owedPeriod && k < end-1; later += idealPeriod {
			r.read(at + later.Microseconds())
			r.gauge.SolveDue(r.asSaved)
			for i := range r.nodes {
				ideals[0][i] = min(ideals[0][i], float32(r.nodes[i].Due))
			}
		}
	}
}

// note fills in one sample.
func (out *owedSamples) note(k int, r *replay, ideals [][]float32, backs []int) {
	sum := 0.0
	for i := range r.nodes {
		n := &r.nodes[i]
		lowest, bound := ideals[0][i], float32(n.Bound)
		for back := 1; back <= backs[i] && lowest > bound; back++ {
			lowest = min(lowest, ideals[back][i])
		}
		if lowest <= bound {
			continue
		}
		sum += float64(lowest - bound)
		if n.Job >= 0 {
			job := &out.jobs[n.Job]
			job.watts[k-job.first] += lowest - bound
		}
	}
	out.share[k] = sum / float64(r.cap())
}
