package workload

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // a log's zone need not be installed here
	"unicode"

	"wattlease/internal/base/table"
)

// The fields of the Standard Workload Format that are used, and their number.
const (
	swfID        = 0
	swfSubmit    = 1
	swfWait      = 2
	swfRun       = 3
	swfAllocated = 4
	swfRequested = 7
	swfStatus    = 10
	swfPartition = 15
	swfFields    = 18
)

// groupedCount matches a machine's size that would be cut short at its first mark.
var groupedCount = regexp.MustCompile(`(?i)Max(Nodes|Procs):\s*\d{1,3}[,.]\d{3}\b`)

func swfSplit(line string) []string {
	if !strings.ContainsAny(line, table.Separators+`"`) {
		return strings.Fields(line)
	}
	return strings.FieldsFunc(line, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(table.Separators+`"`, r) })
}

func isSWFComment(line string) bool { return strings.HasPrefix(strings.TrimLeft(line, " \t\""), ";") }

// isSWF reports whether the first lines have a job, with no table's header above it. A table of power can have 18 numbers a line too.
func isSWF(top []string) bool {
	for _, line := range top {
		fields := swfSplit(line)
		if isSWFComment(line) {
			continue
		}
		if _, err := swfNumbers(fields); err == nil {
			return true
		}
		if slices.ContainsFunc(fields, func(name string) bool { return mayBePower(table.Key(name)) }) && len(fields) >= swfFields {
			return false
		}
	}
	return false
}

func swfNumbers(fields []string) (numbers [swfFields]float64, err error) {
	if len(fields) != swfFields {
		return numbers, fmt.Errorf("a job has %d fields, not %d; a comment starts with a semicolon", swfFields, len(fields))
	}
	for i := 0; i < swfFields && err == nil; i++ {
		numbers[i], err = parseNumber(fields[i])
	}
	return numbers, err
}

// swfHeader holds the comments of the form "; MaxNodes: 4360", by table.Key.
type swfHeader map[string]string

func (h swfHeader) number(key string) float64 {
	first, _, _ := strings.Cut(h[key], " ")
	n, _ := parseNumber(first) // what is no number is as good as absent
	return n
}

// clock returns the Unix time from which the log counts, and its zone.
func (h swfHeader) clock(n *notes) (origin float64, zone *time.Location) {
	origin = h.number("unixstarttime")
	// StartTime is a local time, whose zone's abbreviation is ambiguous.
	local, err := time.Parse(time.ANSIC, zoneAbbreviation.ReplaceAllString(h["starttime"], ""))
	hasStart := err == nil
	name, _, _ := strings.Cut(h["timezonestring"], " ")
	zone, err = time.LoadLocation(name)
	if err != nil || name == "" {
		offset := h.number("timezone")
		if hasStart && origin != 0 {
			offset = unixSeconds(local) - origin
		}
		zone = time.UTC
		if offset != 0 {
			zone = time.FixedZone("", int(offset))
		}
	}
	if err != nil {
		n.note("the log's zone %.40q is not known, so dates are taken to be at %s", name, local.In(zone).Format("UTC-07:00"))
	}
	if hasStart && origin == 0 {
		start, _ := time.ParseInLocation(time.DateTime, local.Format(time.DateTime), zone)
		origin = unixSeconds(start)
	}
	return origin, zone
}

var zoneAbbreviation = regexp.MustCompile(` [A-Z]{3,5}\b`)

func readSWF(lines []string, hints Hints, n *notes) (*Log, error) {
	header := swfHeader{}
	jobs := make([]logJob, 0, len(lines))
	var parts []logJob
	for i, line := range lines {
		fields := swfSplit(line)
		if isSWFComment(line) || len(fields) == 0 {
			if groupedCount.MatchString(line) {
				return nil, fmt.Errorf("line %d: the number has a thousands mark; write it as 4360", i+1)
			}
			key, value, _ := strings.Cut(strings.Join(fields, " "), ":")
			header[table.Key(key)] = strings.TrimSpace(value)
			continue
		}
		v, err := swfNumbers(fields)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		job := logJob{id: fields[swfID], partition: fields[swfPartition], start: v[swfSubmit] + max(0, v[swfWait]), waited: max(0, v[swfWait]), nodes: v[swfAllocated]}
		job.end = job.start + v[swfRun]
		if job.nodes <= 0 {
			job.nodes = v[swfRequested]
		}
		if v[swfStatus] >= 2 && v[swfStatus] <= 4 { // one burst of a preempted job
			job.suspended = max(0, v[swfWait]) // since the burst before
			parts = append(parts, job)
		} else {
			jobs = append(jobs, job)
		}
	}
	if len(parts) > 0 {
		jobs = withParts(jobs, parts, n)
	}
	log, cores := &Log{jobs: jobs[:0]}, header.coresPerNode(hints, n)
	var origin float64
	origin, log.zone = header.clock(n)
	for _, job := range jobs {
		job.start, job.end, job.nodes = origin+job.start, origin+job.end, job.nodes/cores
		log.add(job)
	}
	log.nodes = max(0, cmp.Or(math.Ceil(header.number("maxprocs")/cores-1e-9), header.number("maxnodes")))
	if hints.CoresPerNode == 0 && header.number("maxnodes") > 0 {
		log.nodes = header.number("maxnodes")
	}
	if err := log.finish(n); err != nil {
		return nil, err
	}
	log.roundUp(n)
	return log, nil
}

// roundUp gives each job whole nodes of its own. If the machine had too few for that, jobs shared them.
func (l *Log) roundUp(n *notes) {
	exact := l.jobs
	l.jobs = resize(exact, func(job logJob) float64 { return math.Ceil(job.nodes - 1e-9) }, n)
	busy, most := occupancyOf(l.jobs), max(l.nodes, occupancyOf(exact).peak())
	if l.nodes != 0 && busy.nodeSecondsAbove(most) > oddShare*busy.nodeSecondsAbove(0) { // rounded times overlap a little anyway
		l.jobs = resize(exact, func(job logJob) float64 { return job.nodes }, n)
	}
}

func (h swfHeader) coresPerNode(hints Hints, n *notes) float64 {
	nodes, processors := h.number("maxnodes"), h.number("maxprocs")
	switch {
	case hints.CoresPerNode > 0:
		return float64(hints.CoresPerNode)
	case nodes > 0 && processors > 0:
		return max(1, processors/nodes)
	}
	n.note("the log lacks MaxNodes or MaxProcs, so each processor counts as a node; if they are cores, give --cores-per-node")
	return 1
}

// withParts adds the preempted jobs that have no line for the whole. Each runs for the sum of its bursts.
func withParts(jobs, parts []logJob, n *notes) []logJob {
	whole := len(jobs) // those from here on are made of parts
	places := make(map[string]int, len(jobs))
	for i, job := range jobs {
		places[job.id] = i
	}
	for _, part := range parts {
		i, seen := places[part.id]
		switch {
		case !seen:
			part.suspended = 0 // it waited before its start
			places[part.id], jobs = len(jobs), append(jobs, part)
		case i >= whole:
			jobs[i].end += max(0, part.end-part.start) + part.suspended
			jobs[i].suspend(jobs[i].suspended + part.suspended)
		}
	}
	if len(jobs) > whole {
		n.note("preempted jobs, which are put together from their bursts: %d", len(jobs)-whole)
	}
	return jobs
}
