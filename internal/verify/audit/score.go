package audit

import (
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/lockstep"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/reuse"
)

// SamplePeriod is the time between two samples of the scores.
const SamplePeriod = reuse.SamplePeriod

const samplesPerSecond = int(time.Second / SamplePeriod)

// startedShare is how much of its ideal above the floor a job draws once started.
const startedShare = 0.95

// Scores say how well a run placed its watts.
type Scores struct {
	MisplacedPct float64 `json:"misplaced_pct"`
	StrandedPct  float64 `json:"stranded_pct"`
	WorkLostPct  float64 `json:"work_lost_pct"` // by synchronous jobs; 0 if there are none
	WithheldPct  float64 `json:"withheld_pct"`
	OwedPct      float64 `json:"owed_pct"`     // the most that the machine was owed for 10 s of a healthy 20, of the cap
	OwedJobPct   float64 `json:"owed_job_pct"` // the same for any job, of its ranges
	ReuseMS      Waits   `json:"reuse_ms"`
	StartMS      Waits   `json:"start_ms"`
	LowerMS      Waits   `json:"lower_ms"`
	LimitMS      Waits   `json:"limit_ms"` // as LowerMS, for circuits
	FloorDrops   int     `json:"floor_drops"`
	SpreadW      float64 `json:"spread_w"`      // the jobs' SpreadW, weighted by their nodes and their time throttled
	ChangesPerS  float64 `json:"changes_per_s"` // of settings; a renewal is none
	WornNodes    int     `json:"worn_nodes"`    // whose settings changed more often than their devices allow

	*MeterScores // nil without a meter
}

// Analysis is the scores, with what they are made of.
type Analysis struct {
	Scores Scores
	Series []Sample   // one for each SamplePeriod from time zero
	Jobs   []JobScore // in the scenario's order

	jobs []jobSamples
}

// Sample is the whole machine at one instant.
type Sample struct {
	At                         time.Duration
	Cap, Settings, Draw, Ideal power.Watts // Cap is the last one saved
	Bounds, Misplaced, Demand  power.Watts

	due power.Watts // as in reuse.Node
}

// Shortfall is how far the machine's draw is under its ideal.
func (s Sample) Shortfall() power.Watts { return max(s.Ideal-s.Draw, 0) }

// JobScore is one job's share of the energy, in joules.
type JobScore struct {
	ID                        string
	DrawJ, IdealJ, MisplacedJ float64
	Work, DueWork             float64       // in node-seconds; 0 unless the job is synchronous
	Throttled                 time.Duration // for how long any of its nodes was
	// SpreadW is how far its lowest throttled node was set under its highest
	// node, on average while throttled. The slowest node sets a job's pace.
	SpreadW float64
}

// jobSamples is what the waits and the reuse promise need of a job's samples.
type jobSamples struct {
	first   int    // the number of the first
	lifted  bool   // its ideal started above its floor
	started []bool // it drew most of its ideal above the floor
	short   []bool // it was too far under its ideal
}

func (a *auditor) sampleTime(i int, period time.Duration) int64 {
	return a.zero + int64(i)*period.Microseconds()
}

// samplesBefore counts the samples taken before a time.
func (a *auditor) samplesBefore(at int64, period time.Duration) int {
	return int((min(at, a.end) - a.zero + period.Microseconds() - 1) / period.Microseconds())
}

// sample fills in an analysis but for its scores and the jobs' work. It hands the samples to the judge too, unless that is nil.
func (w *sampler) sample(judge *reuse.Judge) *Analysis {
	jobs := w.Scenario.Jobs
	out := &Analysis{Series: make([]Sample, w.samplesBefore(w.end, SamplePeriod)), Jobs: make([]JobScore, len(jobs)), jobs: make([]jobSamples, len(jobs))}
	for i, job := range jobs {
		first := w.samplesBefore(w.instant(job.Start), SamplePeriod)
		count := w.samplesBefore(w.instant(job.End), SamplePeriod) - first
		out.Jobs[i].ID, out.jobs[i] = job.ID, jobSamples{first: first, started: make([]bool, count), short: make([]bool, count)}
	}
	// Each second is replayed on its own, and they are added up in order so that
	// the scores do not depend on the number of cores.
	parallelThenInOrder((len(out.Series)+samplesPerSecond-1)/samplesPerSecond, func(second int) func() {
		var ticks []reuse.Tick
		if judge != nil {
			ticks = make([]reuse.Tick, time.Second/reuse.TickPeriod)
		}
		scores := w.sampleSecond(second, out, ticks)
		return func() {
			for i, part := range scores {
				out.Jobs[i].merge(part)
			}
			for i := range ticks {
				judge.Add(&ticks[i])
			}
		}
	})
	return out
}

// analyze samples the run, and takes the scores.
func (w *sampler) analyze(judge *reuse.Judge) *Analysis {
	due, reused := make(chan *lockstep.Run, 1), make(chan Waits, 1)
	go func() { due <- w.dueWork() }()
	go func() { reused <- w.reuseWaits() }()
	out, jobs := w.sample(judge), w.Scenario.Jobs
	ideally := <-due
	var spread, throttled float64 // both summed over nodes and samples
	for i := range out.Jobs {
		job, nodes := &out.Jobs[i], float64(len(jobs[i].Nodes))
		job.Work, job.DueWork = w.demand.Work(i), ideally.Work(i)
		samples := float64(job.Throttled / SamplePeriod)
		spread += nodes * job.SpreadW
		throttled += nodes * samples
		job.SpreadW /= max(samples, 1) // from a sum to a mean
	}
	var ideal, misplaced, stranded, demand, withheld float64
	for _, s := range out.Series {
		ideal += float64(s.Ideal)
		misplaced += float64(s.Misplaced)
		stranded += float64(s.Shortfall())
		demand += float64(s.Demand)
		withheld += float64(s.Demand - s.Draw)
	}
	out.Scores = Scores{
		MisplacedPct: 100 * misplaced / max(ideal, 1), StrandedPct: 100 * stranded / max(ideal, 1),
		WorkLostPct: WorkLostPct(out.Jobs), WithheldPct: 100 * withheld / max(demand, 1),
		ReuseMS: <-reused, StartMS: w.startWaits(out), SpreadW: spread / max(throttled, 1),
		LowerMS: w.lowerWaits(w.limits[:1]), LimitMS: w.lowerWaits(w.limits[1:]),
	}
	out.Scores.FloorDrops, out.Scores.ChangesPerS = w.countRows()
	out.Scores.WornNodes = w.wornNodes()
	return out
}

// countRows counts the leases that ran out, and the changes of setting a second.
func (a *auditor) countRows() (drops int, changesPerSecond float64) {
	run := interval{a.zero, a.end}
	counts := make([]struct{ drops, changes int }, a.batches())
	a.eachNode(func(batch, node int, rows []record.Row) {
		count, before := counts[batch], a.sheets[node-1].Min
		for row, tenure := range a.tenures(rows) {
			ranOut := row.Cap > row.Floor && row.UntilUS > row.TimeUS && tenure.holds(row.UntilUS)
			if ranOut && run.holds(row.UntilUS) {
				count.drops++
			}
			if row.At(row.TimeUS) != before && run.holds(row.TimeUS) {
				count.changes++
			}
			before = row.At(max(tenure.to-1, tenure.from)) // the floor, if the lease ran out
		}
		counts[batch] = count
	})
	for _, count := range counts {
		drops, changesPerSecond = drops+count.drops, changesPerSecond+float64(count.changes)
	}
	return drops, changesPerSecond / duration(a.end-a.zero).Seconds()
}
