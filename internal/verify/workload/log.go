package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"wattlease/internal/base/text"
)

// Log is the jobs that a machine ran.
type Log struct {
	jobs     []logJob // in order of start
	nodes    float64  // the machine's size, or 0 if the log does not say
	neverRan int
	zone     *time.Location // of the dates that the log's users think in
	// A site's own table may give all of an array's tasks the array's id. Under sacct's headers that is rare.
	mayShareIDs, sacctHeaders bool

	measured      string // the name of the column with the jobs' energy or power
	onSharedNodes sharedFigure
}

// logJob has its times in Unix seconds.
type logJob struct {
	id, partition   string
	cluster         string // Ids and the names of nodes are unique only within one.
	start, end      float64
	waited          float64 // before its start; 0 if the log does not say
	nodes           float64
	watts           float64 // the mean of one node, as measured; 0 if the log does not say
	sharersWatts    float64 // the same mean of the jobs that shared its nodes, and do not count there
	nodelist        string  // "" if the log does not say
	astray          bool    // it is not known when it had those nodes
	sawClocksGoBack bool    // so its end is by the clocks at its start
	unfinished      bool    // the log has no end for it, and it has been given the window's
	// These count the rows of jobs above it in the file, and the repeats of the header, each of which starts another export.
	row, export int32

	// For how long it did not run between its start and its end, and what share of that time this is.
	// Neither changes when a window cuts the job short.
	suspended, suspendedShare float64
}

// roundingSeconds is how far a job's length may be from its dates for no reason.
const roundingSeconds = 60

// suspend records that the job did not run for part of its time. Others may have had its nodes meanwhile.
func (job *logJob) suspend(seconds float64) {
	job.suspended, job.suspendedShare, job.astray = seconds, seconds/(job.end-job.start), true
}

func (l *Log) add(job logJob) {
	if job.nodes > 0 && job.end-job.start > job.suspended {
		job.row = int32(len(l.jobs))
		l.jobs = append(l.jobs, job)
	} else {
		l.neverRan++
	}
}

func (l *Log) finish(n *notes) error {
	if len(l.jobs) == 0 {
		return errors.New("no job in it ever ran; export a period in which some did")
	}
	slices.SortFunc(l.jobs, func(a, b logJob) int {
		return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.id, b.id), cmp.Compare(a.row, b.row))
	})
	rows := len(l.jobs)
	if err := l.dropRepeats(n); err != nil {
		return err
	}
	if rows > len(l.jobs) {
		n.note("%s an earlier one's job, which counts once", text.Count(rows-len(l.jobs), "row repeats", "rows repeat"))
	}
	l.dropRunaways(n)
	l.zone = cmp.Or(l.zone, time.UTC)
	return nil
}

// dropRunaways leaves out the jobs whose end never reached the scheduler's database, which lists them as running for ever.
// They are known by their age: over a month, and over twice as long as any job that has ended.
func (l *Log) dropRunaways(n *notes) {
	oldest, latest := float64(31*day), l.jobs[len(l.jobs)-1].start
	for _, job := range l.jobs {
		if !math.IsInf(job.end, 1) {
			oldest = max(oldest, 2*(job.end-job.start))
		}
	}
	var ids []string
	l.jobs = slices.DeleteFunc(l.jobs, func(job logJob) bool {
		runaway := math.IsInf(job.end, 1) && latest-job.start > oldest
		if runaway {
			ids = append(ids, job.id)
		}
		return runaway
	})
	if len(ids) > 0 {
		n.note("jobs that have no end after over %.0f days, so that it was probably lost, and are left out: %s", oldest/day, someOf(ids))
	}
}

// someOf counts jobs, and names the first few.
func someOf(ids []string) string {
	const most = 10
	return fmt.Sprintf("%d, such as %.40q", len(ids), ids[:min(len(ids), most)])
}

// date writes Unix seconds in the log's zone.
func (l *Log) date(unix float64) string {
	layout := time.RFC3339
	if l.zone == time.UTC { // which also stands for no zone
		layout = "2006-01-02T15:04:05"
	}
	return time.Unix(int64(unix), 0).In(l.zone).Format(layout)
}

// busiest returns the start of the window in which most jobs start.
func (l *Log) busiest(window float64) (from float64) {
	most, last := 0, 0
	for first, job := range l.jobs {
		for last < len(l.jobs) && l.jobs[last].start < job.start+window {
			last++
		}
		if last-first > most {
			most, from = last-first, job.start
		}
	}
	return from
}

// within returns the parts of jobs that lie in a window, timed from its start.
func (l *Log) within(from, window float64) (jobs []logJob) {
	for _, job := range l.jobs {
		job.unfinished = math.IsInf(job.end, 1)
		job.start, job.end = max(0, job.start-from), min(window, job.end-from)
		if job.start < job.end {
			jobs = append(jobs, job)
		}
	}
	return jobs
}
