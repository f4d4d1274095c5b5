package workload

import (
	"errors"
	"fmt"
	"math"
	"strings"
)

var sacctID = []string{"jobid", "job_id", "jobidraw"}

func readSacct(t *table) (*Log, error) {
	id, partition := t.column(sacctID...), t.column("partition")
	start, end, nodes := t.column("start"), t.column("end"), t.column("nnodes", "n_nodes", "allocnodes")
	if min(start, end, nodes) < 0 {
		return nil, errors.New("a column is missing; export with: sacct --allusers --parsable2 --format JobID,Partition,Start,End,NNodes")
	}
	log := &Log{}
	err := t.rows(func(cells []string) (err error) {
		if strings.Contains(cells[id], ".") {
			return nil // a step, within its job
		}
		job := logJob{id: cells[id]}
		if partition >= 0 {
			job.partition = cells[partition]
		}
		if !isAbsent(cells[start]) {
			if job.start, err = sacctTime(cells[start]); err != nil {
				return fmt.Errorf("Start: %w", err) //nolint:staticcheck // the column's name
			}
			if job.end, err = sacctTime(cells[end]); err != nil {
				return fmt.Errorf("End: %w", err) //nolint:staticcheck // the column's name
			}
			if job.nodes, err = sacctCount(cells[nodes]); err != nil {
				return fmt.Errorf("NNodes: %w", err)
			}
		}
		log.add(job)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return log, log.finish()
}

// sacctTime reads a date, or the Unix time that SLURM_TIME_FORMAT=%s gives. The end of a running job is infinite.
func sacctTime(cell string) (float64, error) {
	// Smaller numbers are not Unix times, but dates that a spreadsheet turned into days.
	const year1990 = 631152000
	if isAbsent(cell) {
		return math.Inf(1), nil
	}
	if seconds, err := parseNumber(cell); err == nil && seconds > year1990 {
		return seconds, nil
	}
	return parseDate(cell)
}

// sacctCount reads a count, which sacct may shorten: 2K is 2,048.
func sacctCount(cell string) (float64, error) {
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
