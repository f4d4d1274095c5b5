package workload

import (
	"fmt"
	"math"
	"slices"
	"sort"
)

// Rows are twins if they have one cluster, id, size and list of nodes, and overlap in time. They are one job that joined exports
// tell of again, or an array's tasks that share its id. One answer holds for the whole file.

// dropRepeats leaves out the rows that tell of a job again. The jobs are in order of start.
func (l *Log) dropRepeats(n *notes) error {
	sets := l.twins(false)
	if len(sets) == 0 {
		return nil
	}
	tasks, err := l.twinsAreTasks()
	if tasks {
		n.note("rows that share an id and overlap in time are taken for an array's tasks")
	}
	for _, set := range sets {
		if tasks {
			dropRepeatedTasks(set)
		} else {
			join(set)
		}
	}
	l.jobs = slices.DeleteFunc(l.jobs, func(job logJob) bool { return job.nodes == 0 })
	return err
}

// twins returns the sets of twins, each in order of start. They are those of the whole file, or of single exports.
func (l *Log) twins(byExport bool) (sets [][]*logJob) {
	type key struct {
		cluster, id, nodelist string
		nodes                 float64
		export                int32
	}
	type chain struct {
		first *logJob
		end   float64
		set   int // its place in sets plus one, or 0 while the first row has no twin
	}
	latest := make(map[key]chain, len(l.jobs))
	for i := range l.jobs {
		job := &l.jobs[i]
		k := key{cluster: job.cluster, id: job.id, nodelist: job.nodelist, nodes: job.nodes}
		if byExport {
			k.export = job.export
		}
		c, seen := latest[k]
		if !seen || job.start >= c.end {
			latest[k] = chain{first: job, end: job.end}
			continue
		}
		if c.set == 0 {
			sets = append(sets, []*logJob{c.first})
			c.set = len(sets)
		}
		sets[c.set-1], c.end = append(sets[c.set-1], job), laterEnd(c.end, job.end)
		latest[k] = c
	}
	return sets
}

// laterEnd prefers an end that is known, since the earlier export may have seen the job running.
func laterEnd(a, b float64) float64 {
	if math.IsInf(max(a, b), 1) {
		return min(a, b)
	}
	return max(a, b)
}

// join makes one job of its rows, which sacct --truncate may have cut at each export's bounds. It empties the others.
func join(rows []*logJob) {
	job := rows[0]
	for _, row := range rows[1:] {
		job.end = laterEnd(job.end, row.end)
		if suspended := max(job.suspended, row.suspended); suspended > 0 {
			job.suspend(suspended)
		}
		row.nodes = 0
	}
}

// dropRepeatedTasks empties the rows that another export has too: with the same dates, or with an end that theirs had not seen.
func dropRepeatedTasks(rows []*logJob) {
	type task struct {
		start, end float64
		export     int32
	}
	counts, most := map[task]int{}, map[task]int{} // of equal rows: by export, and in the export that has most
	endedIn := map[float64]int32{}                 // the last export with an ended row, by start
	for _, row := range rows {
		if !math.IsInf(row.end, 1) {
			endedIn[row.start] = row.export
		}
	}
	for _, row := range rows {
		here, anywhere := task{row.start, row.end, row.export}, task{start: row.start, end: row.end}
		counts[here]++
		export, ended := endedIn[row.start]
		if counts[here] <= most[anywhere] || math.IsInf(row.end, 1) && ended && export != row.export {
			row.nodes = 0
		} else {
			most[anywhere]++
		}
	}
}

// twinsAreTasks goes by the twins that no header lies between, since exports may also be joined without one.
// It refuses a file in which no set of them is clear, or in which clear ones disagree.
func (l *Log) twinsAreTasks() (bool, error) {
	if !l.mayShareIDs {
		return false, nil
	}
	sets := l.twins(true)
	alone := l.timesOfOthers(sets)
	var tasks, repeats bool
	for _, set := range sets {
		// Where two exports overlap, they both tell of every job that runs.
		beside := alone.cover(set[1].start, min(set[0].end, set[1].end))
		signs := l.signsOfTasks(set, beside)
		tasks, repeats = tasks || signs >= 3, repeats || signs <= 1 && !beside
	}
	if len(sets) > 0 && tasks == repeats {
		return false, fmt.Errorf("%d rows have the id %.40q and overlap in time, so they may be an array's tasks, or one job that joined exports repeat. "+
			"For tasks, add a column array_task_id or remove that of ids; for exports, keep each one's header", len(sets[0]), sets[0][0].id)
	}
	return tasks, nil
}

// signsOfTasks counts what speaks for an array. Joined exports can show any one of these, but hardly three.
func (l *Log) signsOfTasks(set []*logJob, besideOthers bool) (signs int) {
	a, b := set[0], set[1]
	for _, sign := range []bool{
		!l.sacctHeaders,
		besideOthers,
		len(set) > 2,
		hasNeighbours(set),
		// Only sacct truncates, so in other exports a job keeps its dates.
		!l.sacctHeaders && (a.start != b.start || a.end != b.end && !math.IsInf(a.end, 1)),
	} {
		if sign {
			signs++
		}
	}
	return signs
}

func hasNeighbours(set []*logJob) bool {
	rows := make(map[int32]bool, len(set))
	for _, job := range set {
		if rows[job.row] = true; rows[job.row-1] || rows[job.row+1] {
			return true
		}
	}
	return false
}

// spans are periods in order, no two of which overlap.
type spans []struct{ start, end float64 }

// timesOfOthers returns when jobs ran that are in none of the sets.
func (l *Log) timesOfOthers(sets [][]*logJob) (times spans) {
	isTwin := make([]bool, len(l.jobs)) // by row
	for _, job := range slices.Concat(sets...) {
		isTwin[job.row] = true
	}
	for _, job := range l.jobs {
		switch last := len(times) - 1; {
		case isTwin[job.row]:
		case last >= 0 && job.start < times[last].end:
			times[last].end = max(times[last].end, job.end)
		default:
			times = append(times, spans{{job.start, job.end}}...)
		}
	}
	return times
}

func (s spans) cover(start, end float64) bool {
	i := sort.Search(len(s), func(i int) bool { return s[i].start > start })
	return i > 0 && s[i-1].end >= end
}
