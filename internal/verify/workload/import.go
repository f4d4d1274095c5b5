package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

const (
	// maxJobs, maxJobNodes and maxSteps keep a scenario to a size that the lab can load.
	maxJobs     = 20_000
	maxJobNodes = 20_000_000
	maxSteps    = 500_000

	// A power trace alone is played by at least tracedJobs jobs of tracedJobSize nodes.
	tracedJobs    = 15
	tracedJobSize = 64

	// capShare is the part of the jobs' mean demand above their floors that the default cap covers.
	capShare = 0.85
)

// A job whose power nobody has measured demands usualBusy on each node.
var (
	usualNode = scenario.NewMachine(1, 0)
	usualBusy = usualNode.Max * 95 / 100
)

// Import makes a scenario. The notes say what was chosen, changed and left out.
func Import(file File, o Options) (s *scenario.Scenario, _ []string, err error) {
	if err := o.check(); err != nil {
		return nil, nil, err
	}
	im := importer{Options: o, notes: slices.Clone(file.Notes)}
	if file.Log != nil {
		err = im.fromLog(file.Log)
	} else {
		err = im.fromShape(file.Shape)
	}
	if err != nil {
		return nil, nil, err
	}
	m := &im.scenario.Machine
	floors := m.Min * power.Watts(m.Nodes)
	m.Cap = o.Cap
	if m.Cap == 0 {
		m.Cap = floors + power.Watts(capShare*meanAboveFloors(&im.scenario))
		m.Cap = (m.Cap/power.Kilowatt + 1) * power.Kilowatt
		im.note("the cap, %v, covers %.0f%% of the mean demand above the floors (--cap sets another)", m.Cap, 100*capShare)
	} else if m.Cap < floors {
		return nil, nil, fmt.Errorf("--cap %v is under the floors of %d nodes; the lowest cap that fits is %v", m.Cap, m.Nodes, floors)
	}
	return &im.scenario, im.notes, nil
}

type importer struct {
	Options
	scenario scenario.Scenario
	notes
}

// build sizes the machine, with no more processes than one computer runs well.
func (im *importer) build(nodes int, duration time.Duration) {
	m := scenario.NewMachine(nodes, 0)
	m.Device = cmp.Or(im.Device, m.Device)
	m.Managers = min(20, 2+nodes/500)
	m.NodesPerProcess = max(10, (nodes+499)/500)
	im.scenario = scenario.Scenario{Name: im.Name, Duration: duration, Machine: m}
}

func (l *Log) checkPartitions(priorities map[string]power.Priority) error {
	for partition := range priorities {
		if !slices.ContainsFunc(l.jobs, func(job logJob) bool { return job.partition == partition }) {
			return fmt.Errorf("no job in the log ran in partition %q; check --priority", partition)
		}
	}
	return nil
}

func (im *importer) fromLog(log *Log) error {
	if err := log.checkPartitions(im.Priorities); err != nil {
		return err
	}
	duration, err := im.pace(24 * time.Hour)
	if err != nil {
		return err
	}
	jobs, err := im.jobsInWindow(log)
	if err != nil {
		return err
	}
	logNodes := log.machineSize(jobs)
	if im.Nodes == 0 && logNodes > maxNodes {
		return fmt.Errorf("the log's machine has %.0f nodes, and the limit is %d; scale it with --nodes", logNodes, maxNodes)
	}
	copies := math.Ceil(scenario.MinEnclave / logNodes) // of a machine that is smaller than an enclave
	nodes := cmp.Or(im.Nodes, int(logNodes*copies))
	if nodes != int(logNodes) {
		im.note("jobs are scaled from a machine of %.0f nodes to one of %d", logNodes, nodes)
	}
	im.build(nodes, duration)
	requests, err := im.requests(jobs, float64(nodes)/logNodes)
	if err != nil {
		return err
	}
	placed, waited := place(requests, nodes, duration)
	im.scenario.Jobs = placed
	if waited > 0 {
		im.note("%d jobs did not fit the machine and wait for nodes, %d of them past the end", waited, len(requests)-len(placed))
	}
	return im.powerJobs(im.Shape, 1, 0)
}

// jobsInWindow returns the jobs to play, timed from the window's start, with each node counted once.
func (im *importer) jobsInWindow(log *Log) ([]logJob, error) {
	from, err := im.windowStart(log)
	if err != nil {
		return nil, err
	}
	inWindow := log.within(from, im.Window.Seconds())
	im.note("%d of the log's %d jobs run in the %v from %s, played at %g times their speed",
		len(inWindow), len(log.jobs)+log.neverRan, im.Window, log.date(from), im.SpeedUp)
	jobs, err := unshare(inWindow, &im.notes)
	if err != nil {
		return nil, err
	}
	jobs = resume(jobs, log.nodes)
	switch {
	case len(jobs) == 0:
		return nil, fmt.Errorf("no job runs in that window; jobs start from %s to %s", log.date(log.jobs[0].start), log.date(log.jobs[len(log.jobs)-1].start))
	case len(jobs) > maxJobs:
		return nil, fmt.Errorf("%d jobs or more run in that window, and the limit is %d; choose a shorter --window", len(jobs), maxJobs)
	}
	if slices.ContainsFunc(inWindow, func(job logJob) bool { return job.suspended > 0 }) {
		im.note("a job that was suspended runs from its start for as long as it ran, and pauses while others need its nodes")
	}
	return jobs, nil
}

func (im *importer) windowStart(log *Log) (float64, error) {
	if im.From == "" {
		return log.busiest(im.Window.Seconds()), nil
	}
	if offset, err := time.ParseDuration(im.From); err == nil {
		return log.jobs[0].start + offset.Seconds(), nil
	}
	from, err := new(dateReader).parse(im.From, log.zone)
	if err != nil {
		err = fmt.Errorf("--from takes a time since the first job, such as 36h, or a date: %w", err)
	}
	return unixSeconds(from), err
}

// requests brings jobs to the scenario's pace and size.
func (im *importer) requests(jobs []logJob, scale float64) (requests []request, err error) {
	uses, total := map[string]int{}, 0
	jobs = resize(jobs, func(job logJob) float64 { return job.nodes * scale }, &im.notes)
	for _, job := range jobs {
		r := request{size: int(min(job.nodes, float64(im.scenario.Machine.Nodes)))}
		r.ID, r.Priority = cmp.Or(job.id, "job"), im.Priorities[job.partition]
		r.Start, r.End = seconds(job.start/im.SpeedUp).Round(grid), seconds(job.end/im.SpeedUp).Round(grid)
		uses[r.ID]++
		if uses[r.ID] > 1 { // it was requeued, or goes on after a suspension
			r.ID = fmt.Sprintf("%s-%d", r.ID, uses[r.ID])
		}
		if r.Start < r.End {
			requests = append(requests, r)
			total += r.size
		}
	}
	if total > maxJobNodes {
		return nil, fmt.Errorf("the jobs name %d nodes in all, and the limit is %d; choose a shorter --window or fewer --nodes", total, maxJobNodes)
	}
	if short := len(jobs) - len(requests); short > 0 {
		im.note("%d jobs would last under %v and are left out", short, grid)
	}
	return requests, nil
}

// fromShape fills a machine with jobs that play the trace's runs, out of step with each other.
func (im *importer) fromShape(shape *Shape) error {
	if im.Shape != nil || len(im.Priorities) > 0 {
		return errors.New("--shape and --priority apply to a log of jobs, and this file holds power")
	}
	from, err := time.ParseDuration(cmp.Or(im.From, "0s"))
	if err != nil || from < 0 || from > maxLogTime {
		return errors.New("for a power trace, --from takes a time since its first reading, such as 20s")
	}
	duration, err := im.pace(usualDuration)
	if err != nil {
		return err
	}
	count := min(max(tracedJobs, len(shape.runs)), tracedJobSize)
	im.build(cmp.Or(im.Nodes, count*tracedJobSize), duration)
	nodes := im.scenario.Machine.Nodes
	var requests []request
	for i := range count {
		job := scenario.Job{ID: fmt.Sprintf("trace%02d", i+1), End: duration}
		requests = append(requests, request{job, nodes*(i+1)/count - nodes*i/count})
	}
	im.scenario.Jobs, _ = place(requests, nodes, duration)
	im.note("%d jobs on %d nodes play %v of the trace each, from different points, at %g times its speed", count, nodes, im.Window, im.SpeedUp)
	return im.powerJobs(shape, im.SpeedUp, from)
}

// powerJobs gives the jobs the shape's runs in turn or, without one, the steady power of a busy node.
func (im *importer) powerJobs(shape *Shape, speedUp float64, from time.Duration) error {
	highest, steps := im.scenario.Machine.Max, 0
	if shape != nil {
		im.note("runs in the power trace: %d; its peak of %.0f is scaled to %v", len(shape.runs), shape.peak, highest)
	}
	for i := range im.scenario.Jobs {
		job := &im.scenario.Jobs[i]
		if shape == nil {
			job.Power, job.Spread, job.Noise = []scenario.Step{{Power: usualBusy}}, 0.03, 0.02
			continue
		}
		r := &shape.runs[i%len(shape.runs)]
		// Jobs start at evenly scattered points, or short ones would all play the start-up phase.
		_, phase := math.Modf(float64(i) * math.Phi)
		shape.play(job, r, from+time.Duration(phase*float64(r.length())), speedUp, highest)
		steps += len(job.Power)
		if steps > maxSteps {
			return fmt.Errorf("the jobs' power takes over %d steps; choose a shorter --window", maxSteps)
		}
	}
	return nil
}

// meanAboveFloors is the machine's demand above its floors, averaged over the run.
func meanAboveFloors(s *scenario.Scenario) (watts float64) {
	for _, job := range s.Jobs {
		length := job.End - job.Start
		cycle := cmp.Or(job.Period, length)
		until, energy := cycle, 0.0
		for _, step := range slices.Backward(job.Power) {
			energy += float64(max(0, step.Power-s.Machine.Min)) * (until - step.At).Seconds()
			until = step.At
		}
		watts += energy / cycle.Seconds() * float64(len(job.Nodes)) * length.Seconds() / s.Duration.Seconds()
	}
	return watts
}
