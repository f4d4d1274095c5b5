package workload

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"wattlease/internal/base/table"
)

const sacctCommand = "sacct --allusers --duplicates --parsable2 --format JobID,Partition,Start,End,Elapsed,Suspended,NNodes,NodeList"

// jobColumns are the places of the columns that are read in sacct's output or a site's own table. An absent one is -1.
type jobColumns struct {
	cluster, id, task, partition   int
	start, end, elapsed, suspended int
	nodes, cores, nodelist         int
}

// finder returns a function that finds the first of some columns. Words may be joined or not: StartTime and start_time are the same.
func finder(h table.Header) func(keys string) int {
	joined := table.Header{Keys: slices.Clone(h.Keys)}
	for i, key := range h.Keys {
		joined.Keys[i] = strings.ReplaceAll(key, "_", "")
	}
	return func(keys string) int { return joined.Column(strings.Fields(keys)...) }
}

func findJobColumns(h table.Header) jobColumns {
	find := finder(h)
	return jobColumns{
		id:        find("jobid jobidraw idjob jobnumber job id"),
		cluster:   find("cluster clustername"),
		task:      find("arraytaskid idarraytask taskid tasknumber arrayindex arrayidx"),
		partition: find("partition queue queuename"),
		start:     find("start starttime timestart starttimestamp startdate started startedat begin begintime"),
		end:       find("end endtime timeend endtimestamp enddate ended endedat finish finishtime finished"),
		elapsed:   find("elapsed elapsedraw elapseds runtimes runtimeseconds durations durationseconds"),
		suspended: find("suspended"),
		nodes: find("nnodes allocnodes nodesalloc numnodesalloc nodesallocated nodesused numnodes nodecount nodes " +
			"nodesreq numnodesreq reqnodes nodesrequested"),
		cores:    find("ncpus alloccpus cpus cores numcores processors"),
		nodelist: find("nodelist hostlist"),
	}
}

// missing names a column that the table needs, or returns "".
func (c jobColumns) missing(hints Hints) string {
	switch {
	case c.start < 0:
		return "the start (Start or start_time)"
	case c.end < 0 && c.elapsed < 0:
		return "the end (End or end_time)"
	case c.nodes < 0 && c.cores < 0:
		return "the number of nodes (NNodes or nodes)"
	case c.nodes < 0 && hints.CoresPerNode == 0:
		return "the number of nodes (NNodes or nodes), for which the cores can stand in with --cores-per-node"
	}
	return ""
}

type jobReader struct {
	jobColumns
	*table.Table
	extra                     extraColumns
	coresPerNode              float64
	dates                     dateReader
	log                       Log
	ids, partitions, clusters map[string]bool // those seen so far
	// These count the jobs whose length is not from their start to their end.
	resized, backwards int
}

func readJobs(t *table.Table, hints Hints, n *notes) (*Log, error) {
	r := &jobReader{jobColumns: findJobColumns(t.Header), Table: t, coresPerNode: 1, extra: extraColumns{submit: -1, measured: -1}}
	r.ids, r.partitions, r.clusters = map[string]bool{}, map[string]bool{}, map[string]bool{}
	if missing := r.missing(hints); missing != "" {
		return nil, fmt.Errorf("a column is missing: %s. From Slurm, export with: %s", missing, sacctCommand)
	}
	if r.nodes < 0 {
		r.nodes, r.coresPerNode = r.cores, float64(hints.CoresPerNode)
	}
	r.log.mayShareIDs = r.task < 0
	r.log.sacctHeaders = slices.Contains([]string{"nnodes", "n_nodes", "allocnodes", "reqnodes"}, r.Keys[r.nodes])
	n.note("read the columns %s", columnNames(t.Header, r.cluster, r.id, r.task, r.partition, r.start, r.end, r.elapsed, r.suspended, r.nodes, r.nodelist))
	if hints.ForQueue {
		if err := r.findExtra(hints, n); err != nil {
			return nil, err
		}
	}
	t.Mend = r.mend
	if err := t.Rows(r.row); err != nil {
		return nil, r.blameLineBreak(err)
	}
	r.log.jobs = slices.DeleteFunc(r.log.jobs, func(job logJob) bool { return r.isStep(job.id) }) // those that came before their jobs
	if len(r.clusters) > 1 {
		n.note("the jobs of the %d clusters in %s are played on one machine", len(r.clusters), columnNames(t.Header, r.cluster))
	}
	if r.nodelist < 0 {
		n.note("there is no NodeList column, so a node that jobs shared counts for each of them")
	}
	if r.resized > 0 {
		n.note("jobs that saw the clocks change, and are played from their start for as long as they ran: %d", r.resized)
	}
	if r.backwards > 0 {
		n.note("jobs that end before they start, and are left out: %d", r.backwards)
	}
	return &r.log, r.log.finish(n)
}

func columnNames(h table.Header, columns ...int) string {
	var names []string
	for _, column := range columns {
		if column >= 0 {
			names = append(names, fmt.Sprintf("%.40q", h.Names[column]))
		}
	}
	return strings.Join(names, ", ")
}

func cellAt(cells []string, column int) string {
	if column < 0 {
		return ""
	}
	return cells[column]
}

// slurmTask matches the id that Slurm gives an array's task, such as 7_1.
var slurmTask = regexp.MustCompile(`^\d+_\d+$`)

func (r *jobReader) row(cells []string) (err error) {
	job := logJob{id: cmp.Or(cellAt(cells, r.id), strconv.Itoa(r.Line)), partition: cellAt(cells, r.partition), nodelist: cellAt(cells, r.nodelist)}
	isStep := r.isStep(job.id)
	if isStep || slurmTask.MatchString(job.id) { // Only sacct writes these, and it gives each task an id of its own.
		r.log.mayShareIDs = false
	}
	if isStep {
		return nil
	}
	r.ids[job.id], r.partitions[job.partition] = true, true
	job.cluster, job.export = cellAt(cells, r.cluster), int32(r.Repeats)
	r.clusters[job.cluster] = true
	if task := cellAt(cells, r.task); !table.IsAbsent(task) && !strings.Contains(job.id, "_") {
		if _, err := strconv.ParseUint(task, 10, 31); err == nil { // Slurm's database gives other jobs the task 4294967294.
			job.id += "_" + task
		}
	}
	if table.IsAbsent(cells[r.start]) {
		r.log.add(job)
		return nil
	}
	if job.start, err = r.time(cells[r.start]); err != nil {
		return fmt.Errorf("%s: %w", r.Names[r.start], err)
	}
	if job.end, err = r.time(cellAt(cells, r.end)); err != nil {
		return fmt.Errorf("%s: %w", r.Names[r.end], err)
	}
	if job.nodes, err = parseCount(cells[r.nodes]); err != nil {
		return fmt.Errorf("%s: %w", r.Names[r.nodes], err)
	}
	job.nodes = math.Ceil(job.nodes / r.coresPerNode)
	elapsed, known := r.elapsedOf(cells)
	suspended, _ := parseClock(cellAt(cells, r.suspended))
	switch {
	case r.end < 0 && !known:
		return fmt.Errorf("%s: %.40q is not a length like 1-04:30:00", r.Names[r.elapsed], cells[r.elapsed])
	case r.end < 0:
		job.end = job.start + elapsed
	case !math.IsInf(job.end, 1):
		r.resize(&job, elapsed, suspended)
	case suspended > roundingSeconds:
		job.suspend(suspended)
	}
	err = r.readExtra(&job, cells)
	r.log.add(job)
	return err
}

// isStep reports whether an id is that of a step within one of Slurm's jobs. In other tables
// a point may come before a server's name. In any, a spreadsheet may have turned 11 into 11.0.
func (r *jobReader) isStep(id string) bool {
	job, step, found := strings.Cut(id, ".")
	if !found {
		return false
	}
	if r.ids[job] || step == "batch" || step == "extern" {
		return true
	}
	return r.log.sacctHeaders && step != "0"
}

// elapsedOf takes bare numbers only from a column that is named as seconds, since a spreadsheet may have turned Elapsed into days.
func (r *jobReader) elapsedOf(cells []string) (seconds float64, known bool) {
	cell := cellAt(cells, r.elapsed)
	if r.elapsed < 0 || r.Keys[r.elapsed] == "elapsed" {
		return parseClock(cell)
	}
	seconds, err := parseNumber(cell)
	return seconds, err == nil
}

// resize gives an ended job the time for which it ran. Its dates are local, so they jump with the clocks, and they span any suspension.
func (r *jobReader) resize(job *logJob, elapsed, suspended float64) {
	const hour = 3600
	span := job.end - job.start
	length := cmp.Or(elapsed, span-suspended)
	if length < 0 && length > -hour {
		length += hour // the clocks went back
	}
	idle := span - length
	clocksWentForward := suspended == 0 && math.Abs(idle-hour) <= roundingSeconds
	switch {
	case length < 0:
		r.backwards++
		job.end = job.start
	case idle < -roundingSeconds || clocksWentForward:
		r.resized++
		job.end, job.astray, job.sawClocksGoBack = job.start+length, true, !clocksWentForward // its dates may now overlap those of its nodes' next job
	case idle > roundingSeconds:
		job.suspend(idle)
	}
}

// time reads a date, or the Unix time that SLURM_TIME_FORMAT=%s gives. The end of a running job is infinite.
func (r *jobReader) time(cell string) (float64, error) {
	if table.IsAbsent(cell) {
		return math.Inf(1), nil
	}
	if !strings.Contains(cell, ":") {
		n, _ := strconv.ParseFloat(cell, 64) // what is no number has no unit
		if unit := unixUnit(n); unit != "" {
			return n * secondsIn[unit], nil
		}
	}
	date, err := r.dates.parse(cell, time.UTC)
	if r.log.zone == nil && err == nil {
		r.log.zone = date.Location()
	}
	return unixSeconds(date), err
}

// parseCount reads a count, which sacct may shorten: 2K is 2,048.
func parseCount(cell string) (float64, error) {
	digits, short := strings.CutSuffix(cell, "K")
	n, err := parseNumber(digits)
	if short {
		return math.Round(n * 1024), err
	}
	if n != math.Trunc(n) {
		return 0, fmt.Errorf("%.40q is not a whole number", cell)
	}
	return n, err
}
