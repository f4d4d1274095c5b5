package workload

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

const (
	// largestSharer is the size of the largest job that is taken to share nodes. Going through the names of all
	// the nodes of a year's jobs would take minutes.
	largestSharer = 8
	// A measured mean outside these watts is a counter that was reset or not read.
	leastMeasured, mostMeasured = 10, 200_000
	// oddShare is the part of all node time whose readings may be errors, as of jobs that end between two readings.
	oddShare = 0.01
	// A reading is one if it is oddFactor times as high as all but that share. A few GPU nodes can draw ten times what the others do.
	oddFactor = 20
	// lowShare is the part whose readings may be too low. Slurm gives only one node's energy for a job that runs no step.
	lowShare = 0.1
)

// Queue is jobs as they were submitted, for a model that schedules them anew. Its times are seconds since the log began.
type Queue struct {
	Jobs  []Submission // in the order in which they really started
	Span  float64      // until the last of them really ended, but for a few that outlasted the log
	Nodes int          // of the machine that ran them

	// These are for one node. Busy is the jobs' mean, and no job demands more than Highest.
	Idle, Floor, Busy, Highest power.Watts
	Cap                        power.Watts // a scenario's; 0 for a log

	Notes []string // what was read, chosen and left out
}

// Submission is one job of a Queue.
type Submission struct {
	At, Length float64 // Length is at full speed
	Started    float64 // when it really did
	Nodes      int
	Priority   power.Priority
	Demand     func(done float64) float64 // the watts of each node, once the job has done so many seconds of its work
}

// QueueOptions settle what a log does not say. Each zero value picks a default.
type QueueOptions struct {
	Priorities  map[string]power.Priority // by partition
	Shape       *Shape
	Power, Idle power.Watts // of one node; Power is for the jobs that were not measured
}

// QueueOf takes a whole log, which should have been read ForQueue.
func QueueOf(file File, o QueueOptions) (*Queue, error) {
	log, q := file.Log, &Queue{Notes: slices.Clone(file.Notes)}
	if log == nil {
		return nil, errors.New("that file holds power and no jobs; give a log of jobs, and this file as --shape")
	}
	if err := cmp.Or(log.checkPartitions(o.Priorities), log.checkMeasured()); err != nil {
		return nil, err
	}
	jobs, err := log.unbroken((*notes)(&q.Notes))
	if err != nil {
		return nil, err
	}
	first := math.Inf(1)
	for _, job := range jobs {
		first = min(first, job.start-job.waited)
	}
	if !slices.ContainsFunc(jobs, func(job logJob) bool { return job.waited > 0 }) {
		q.note("the log shows no waits, so each job joins the queue when it really started")
	}
	q.Nodes, q.Jobs = int(log.machineSize(jobs)), make([]Submission, len(jobs))
	for i, job := range jobs {
		q.Jobs[i] = Submission{At: job.start - job.waited - first, Started: job.start - first, Length: job.end - job.start, Nodes: int(job.nodes), Priority: o.Priorities[job.partition]}
		q.Span = max(q.Span, job.end-first)
	}
	if q.Span > 2*maxLogTime.Seconds() {
		return nil, fmt.Errorf("the log runs from %s to %s, and the limit is 20 years; look for a wrong date", log.date(first), log.date(first+q.Span))
	}
	q.dropOddReadings(jobs)
	q.setDemands(jobs, o)
	q.cutHead()
	q.cutTail()
	return q, nil
}

func (q *Queue) note(format string, args ...any) { (*notes)(&q.Notes).note(format, args...) }

// unbroken returns the jobs with their suspensions taken out, and each node counted once. Those that still ran end with the log.
func (l *Log) unbroken(n *notes) ([]logJob, error) {
	last := l.jobs[len(l.jobs)-1].start + 1
	for _, job := range l.jobs {
		if !math.IsInf(job.end, 1) {
			last = max(last, job.end)
		}
	}
	jobs := slices.Clone(l.jobs)
	for i := range jobs {
		job := &jobs[i]
		job.unfinished, job.astray = job.end > last, job.astray || job.nodes > largestSharer
		job.end = max(min(job.end, last)-job.suspended, job.start+1)
	}
	jobs, err := unshare(jobs, n)
	if err != nil {
		return nil, err
	}
	return jobs, l.addShares(jobs, n)
}

// setDemands gives each job its measured mean, or else the usual one, and the shape's swings around that.
func (q *Queue) setDemands(jobs []logJob, o QueueOptions) {
	usual, energy, nodeSeconds, byWatts := q.usualWatts(jobs, o), 0.0, 0.0, map[float64]float64{}
	swings := o.Shape.swings()
	for i, job := range jobs {
		watts, swing := usual, swings[i%len(swings)]
		if job.isMeasured() {
			watts = job.watts
		}
		_, phase := math.Modf(float64(i) * math.Phi)
		q.Jobs[i].Demand = func(done float64) float64 { return watts * swing.at(phase, done) }
		q.Highest = max(q.Highest, power.Watts(watts*swing.highest))
		byWatts[watts] += job.nodeSeconds()
		energy, nodeSeconds = energy+watts*job.nodeSeconds(), nodeSeconds+job.nodeSeconds()
	}
	q.Busy, q.Idle = power.Watts(math.Round(energy/nodeSeconds)), o.Idle
	if q.Idle == 0 {
		q.Idle = min(q.Busy*usualNode.Idle/usualBusy, power.Watts(lowestBut(byWatts, lowShare*nodeSeconds)))
		q.note("an idle node is guessed to draw %v (--idle sets that)", q.Idle)
	}
	q.Floor = q.Idle
}

// dropOddReadings takes the few jobs whose power is out of all proportion as not measured.
func (q *Queue) dropOddReadings(jobs []logJob) {
	byWatts, nodeSeconds, dropped := map[float64]float64{}, 0.0, 0
	for _, job := range jobs {
		if job.isMeasured() {
			byWatts[job.watts] += job.nodeSeconds()
			nodeSeconds += job.nodeSeconds()
		}
	}
	most := oddFactor * lowestBut(byWatts, (1-oddShare)*nodeSeconds)
	for i := range jobs {
		if job := &jobs[i]; job.isMeasured() && job.watts > most {
			job.watts, dropped = 0, dropped+1
		}
	}
	if dropped > 0 {
		q.note("power of over %v a node is taken for an error, in %d of the jobs", power.Watts(most).Round(), dropped)
	}
}

// lowestBut takes node-seconds by their watts, and returns the lowest watts once so many are left out.
func lowestBut(byWatts map[float64]float64, leftOut float64) (watts float64) {
	for _, watts = range slices.Sorted(maps.Keys(byWatts)) {
		if leftOut -= byWatts[watts]; leftOut < 0 {
			break
		}
	}
	return watts
}

func (job *logJob) isMeasured() bool { return job.watts >= leastMeasured && job.watts <= mostMeasured }

// checkMeasured refuses a log most of whose figures make no sense, as the few that do would be wrong too.
func (l *Log) checkMeasured() error {
	var figures []float64
	for _, job := range l.jobs {
		if job.watts > 0 {
			figures = append(figures, job.watts)
		}
	}
	if median := (logJob{watts: quantile(figures, 0.5)}); figures != nil && !median.isMeasured() {
		return fmt.Errorf("by the log, a usual job's nodes each drew %.3g W; check the unit in the name of its column of energy or power", median.watts)
	}
	return nil
}

func (job *logJob) nodeSeconds() float64 { return job.nodes * (job.end - job.start) }

// usualWatts returns the mean of a node whose job was not measured.
func (q *Queue) usualWatts(jobs []logJob, o QueueOptions) float64 {
	measured, energy, nodeSeconds := 0, 0.0, 0.0
	for _, job := range jobs {
		if job.isMeasured() {
			measured, energy, nodeSeconds = measured+1, energy+job.watts*job.nodeSeconds(), nodeSeconds+job.nodeSeconds()
		}
	}
	usual, source := float64(usualBusy), "a guess"
	switch {
	case o.Power != 0:
		usual, source = float64(o.Power), "as given"
	case measured > 0:
		usual, source = energy/nodeSeconds, "the mean of the others"
	case o.Shape != nil:
		usual, source = o.Shape.mean(), "the mean of the shape"
	}
	if measured > 0 {
		q.note("%d of %d jobs have measured power, %v a node on average", measured, len(jobs), power.Watts(energy/nodeSeconds).Round())
	}
	if measured < len(jobs) {
		q.note("jobs with no measured power demand %v a node, %s (--power sets that)", power.Watts(usual).Round(), source)
	}
	return usual
}

// swing is a run's power as a share of its own mean.
type swing struct {
	shares        []float64
	step, highest float64
}

// at takes a phase from 0 to 1, at which the job starts the run.
func (s *swing) at(phase, done float64) float64 {
	return s.shares[int(phase*float64(len(s.shares))+done/s.step)%len(s.shares)]
}

// swings returns one that is steady if there is no shape.
func (s *Shape) swings() (swings []*swing) {
	if s == nil {
		return []*swing{{shares: []float64{1}, step: 1, highest: 1}}
	}
	for _, r := range s.runs {
		shares, mean := slices.Clone(r.mean), meanOf(r.mean)
		for i := range shares {
			shares[i] /= mean
		}
		if mean > 0 {
			swings = append(swings, &swing{shares, r.step.Seconds(), slices.Max(shares)})
		}
	}
	return swings
}

func (s *Shape) mean() float64 {
	means := make([]float64, len(s.runs))
	for i, r := range s.runs {
		means[i] = meanOf(r.mean)
	}
	return meanOf(means)
}

func meanOf(values []float64) (mean float64) {
	for _, value := range values {
		mean += value / float64(len(values))
	}
	return mean
}

// QueueOfScenario takes a scenario's jobs, as if each were submitted at its start.
func QueueOfScenario(s *scenario.Scenario) (*Queue, error) {
	m := &s.Machine
	if len(m.Types) > 0 || len(s.Jobs) == 0 {
		return nil, errors.New("a plan needs a scenario that has jobs, and one type of node")
	}
	q := &Queue{Span: s.Duration.Seconds(), Nodes: m.Nodes, Idle: m.Idle, Floor: m.Min, Busy: m.Max, Highest: m.Max, Cap: m.Cap}
	q.note("a scenario's events, circuits, halls, barriers and jobs' ranges are left out")
	for _, job := range slices.SortedStableFunc(slices.Values(s.Jobs), func(a, b scenario.Job) int { return cmp.Compare(a.Start, b.Start) }) {
		q.Jobs = append(q.Jobs, Submission{
			At: job.Start.Seconds(), Started: job.Start.Seconds(), Length: (min(job.End, s.Duration) - job.Start).Seconds(), Nodes: len(job.Nodes), Priority: job.Class(),
			Demand: func(done float64) float64 { return job.MeanDemand(seconds(done), m.Idle, m.Max) },
		})
	}
	return q, nil
}
