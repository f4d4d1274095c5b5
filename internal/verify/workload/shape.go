package workload

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

const (
	// finestStep is the sensors' period: nothing shorter can be seen.
	finestStep  = 50 * time.Millisecond
	shortestRun = 10 * finestStep
	// maxSamples bounds a shape once it is resampled, over all nodes and runs.
	maxSamples = 20_000_000
)

// Shape is measured power: one or more runs of a job.
type Shape struct {
	runs []run
	// peak is the 99th percentile of the power, so that one spike does not set the scale.
	peak float64
}

// run is the mean power of a job's nodes at equal steps, and how they differ from it.
type run struct {
	step          time.Duration
	mean          []float64
	spread, noise float64
}

func (r *run) length() time.Duration { return r.step * time.Duration(len(r.mean)) }

// newShape takes each sensor's readings, in the file's order.
func newShape(sensors [][]reading, n *notes) (*Shape, error) {
	var byRun [][][]reading
	for _, all := range sensors {
		runs, err := splitRuns(all)
		if err != nil {
			return nil, err
		}
		for i, readings := range runs {
			if i == len(byRun) {
				byRun = append(byRun, nil)
			}
			byRun[i] = append(byRun[i], readings)
		}
	}
	shape, budget := &Shape{}, maxSamples
	var all []float64
	for i, readings := range byRun {
		dropUnknownSums(readings, n)
		step, samples, err := resample(readings, budget)
		if err != nil {
			return nil, fmt.Errorf("run %d: %w", i+1, err)
		}
		budget -= len(samples) * len(samples[0])
		shape.runs = append(shape.runs, summarize(step, samples))
		all = append(all, shape.runs[i].mean...)
	}
	shape.peak = quantile(all, 0.99)
	if shape.peak <= 0 {
		return nil, errors.New("it holds no reading above zero; check the power column")
	}
	return shape, nil
}

// isLone reports whether a sensor has one reading. That says nothing of a shape, and most likely its name is a slip.
func isLone(readings []reading) bool { return len(readings) == 1 }

// resample puts every sensor on one grid, at the usual distance between readings, and sums those of
// each node. A gap keeps the last reading.
func resample(sensors [][]reading, budget int) (step time.Duration, samples [][]float64, err error) {
	sensors = slices.DeleteFunc(sensors, func(readings []reading) bool { return len(readings) < 2 })
	first, last := math.Inf(1), math.Inf(-1)
	for _, readings := range sensors {
		first, last = min(first, readings[0].at), max(last, readings[len(readings)-1].at)
	}
	usual := usualStep(sensors)
	if usual == 0 {
		return 0, nil, errors.New("no node has readings at two different times; check the unit of the time column, and that it has kept its digits")
	}
	if last-first < shortestRun.Seconds() || last-first > maxLogTime.Seconds() {
		return 0, nil, fmt.Errorf("it lasts %.3g s; check the unit in the time column's name, or give --time-unit", last-first)
	}
	step = max(finestStep, seconds(usual).Round(grid))
	count := int(seconds(last-first)/step) + 1
	if count*len(sensors) > budget {
		return 0, nil, fmt.Errorf("%v at steps of %v is over the limit of %d samples; cut it shorter", seconds(last-first), step, maxSamples)
	}
	byNode := map[int32][]float64{}
	for _, readings := range sensors {
		series := byNode[readings[0].node]
		if series == nil {
			series = make([]float64, count)
			byNode[readings[0].node], samples = series, append(samples, series)
		}
		for i := range series {
			// A reading counts for the nearest step, so that jitter does not delay it by a whole one.
			for len(readings) > 1 && readings[1].at-first < (float64(i)+0.5)*step.Seconds() {
				readings = readings[1:]
			}
			series[i] += readings[0].watts
		}
	}
	return step, samples, nil
}

// summarize splits the nodes' differences from their mean into a fixed part and a changing one.
func summarize(step time.Duration, nodes [][]float64) run {
	r := run{step: step, mean: make([]float64, len(nodes[0]))}
	for _, series := range nodes {
		for i, watts := range series {
			r.mean[i] += watts / float64(len(nodes))
		}
	}
	var fixed, changing []float64
	for _, series := range nodes {
		var ratios []float64
		for i, watts := range series {
			if r.mean[i] > 0 {
				ratios = append(ratios, watts/r.mean[i]-1)
			}
		}
		offset := quantile(ratios, 0.5)
		fixed = append(fixed, math.Abs(offset))
		for _, ratio := range ratios {
			changing = append(changing, math.Abs(ratio-offset))
		}
	}
	// A scenario's differences are uniform, so their median size is half their bound.
	// Medians ignore the moments at which unaligned readings straddle a swing.
	bound := func(sizes []float64) float64 { return min(1, math.Round(2000*quantile(sizes, 0.5))/1000) }
	r.spread, r.noise = bound(fixed), bound(changing)
	return r
}

// quantile sorts values. It is 0 if there are none.
func quantile(values []float64, q float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[int(q*float64(len(values)))]
}

// play gives a job the power of one run, from an offset into it and repeated if
// need be, scaled so that the shape's peak is the hardware's highest setting.
func (s *Shape) play(job *scenario.Job, r *run, offset time.Duration, speedUp float64, highest power.Watts) {
	step := max(finestStep, time.Duration(float64(r.step)/speedUp).Round(grid))
	stride := float64(step) * speedUp / float64(r.step)
	count := max(1, int(float64(len(r.mean))/stride))
	job.Spread, job.Noise = r.spread, r.noise
	if period := step * time.Duration(count); period < job.End-job.Start {
		job.Period = period
	}
	for i := 0; i < count && step*time.Duration(i) < job.End-job.Start; i++ {
		level := r.mean[(int(offset/r.step)+int(float64(i)*stride))%len(r.mean)] / s.peak
		watts := min(highest, 10*power.Watts(math.Round(min(1, level)*float64(highest)/10)))
		if i == 0 || watts != job.Power[len(job.Power)-1].Power {
			job.Power = append(job.Power, scenario.Step{At: step * time.Duration(i), Power: watts})
		}
	}
}
