package workload

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"wattlease/internal/base/table"
)

// extraColumns are those of a table of jobs that only a Queue needs. An absent one is -1.
type extraColumns struct {
	submit, measured int

	unit    float64 // of measured, in joules or watts
	energy  bool    // measured is the job's energy, and not its power
	perNode bool
}

// joulesIn gives the size of a unit of energy, by its folded name.
var joulesIn = map[string]float64{"j": 1, "joule": 1, "joules": 1, "kj": 1e3, "wh": 3600, "kwh": 3.6e6, "mwh": 3.6e9}

// splitPrefix matches the k of kWh, in a name that was split into words at its capitals.
var splitPrefix = regexp.MustCompile(`_([a-z])_`)

func (r *jobReader) findExtra(hints Hints, n *notes) error {
	find, x := finder(r.Header), &r.extra
	x.submit = find("eligible eligibletime timeeligible submit submittime timesubmit submitted submittedat submitdate queuedtimestamp queuetime")
	slurms := find("consumedenergyraw consumedenergy")
	x.measured = r.findMeasured(slurms)
	if hints.PowerColumn != "" {
		if x.measured = r.Column(table.Key(hints.PowerColumn)); x.measured < 0 {
			return fmt.Errorf("no column is named %.40q; check --power-column", hints.PowerColumn)
		}
	}
	if x.submit >= 0 {
		n.note("jobs join the queue at their %s", columnNames(r.Header, x.submit))
	}
	if x.measured < 0 {
		return nil
	}
	key, name := r.Keys[x.measured], columnNames(r.Header, x.measured)
	x.energy, x.perNode = x.measured == slurms || otherQuantity(key) == "energy", isOfOneNode(key)
	switch r.log.measured = name; {
	case hasWord(key, shareWords):
		r.log.onSharedNodes = ownShare
	case x.measured == slurms || x.perNode || hasWord(key, []string{"whole"}):
		r.log.onSharedNodes = wholeNode
	}
	switch x.unit = joulesIn[lastWord(splitPrefix.ReplaceAllString(key, "_$1"))]; {
	case x.measured == slurms:
		x.unit = 1
	case !x.energy:
		x.unit = cmp.Or(wattsInColumn(r.Names[x.measured]), 1)
	case x.unit == 0:
		return fmt.Errorf("the column %s does not end in its unit; call it energy_J, energy_kJ, energy_Wh or energy_kWh", name)
	}
	n.note("%s is taken as the %s of %s", name, map[bool]string{true: "energy", false: "mean power"}[x.energy], map[bool]string{true: "one node", false: "the whole job"}[x.perNode])
	return nil
}

// isOfOneNode takes a column's folded name.
func isOfOneNode(key string) bool {
	has := func(words ...string) bool { return hasWord(key, words) }
	sums := (has("sum") || has("all", "total") && has("nodes")) && !has("per")
	return strings.Contains(key, "node") && !sums
}

// findMeasured prefers Slurm's own column, then any of energy, and then one of mean power.
func (r *jobReader) findMeasured(slurms int) int {
	isPart := func(key string) bool {
		return hasWord(key, strings.Fields("cpu gpu mem memory dram withheld cap limit"))
	}
	energy := slices.IndexFunc(r.Keys, func(key string) bool { return otherQuantity(key) == "energy" && !isPart(key) })
	mean := slices.IndexFunc(r.Keys, func(key string) bool {
		return mayBePower(key) && !isPart(key) && !hasWord(key, strings.Fields("max min peak"))
	})
	for _, column := range []int{slurms, energy} {
		if column >= 0 {
			return column
		}
	}
	return mean
}

func (r *jobReader) readExtra(job *logJob, cells []string) error {
	x := &r.extra
	submit, err := r.time(cellAt(cells, x.submit))
	if err != nil {
		return fmt.Errorf("%s: %w", r.Names[x.submit], err)
	}
	job.waited = max(job.start-submit, 0)
	if table.IsAbsent(cellAt(cells, x.measured)) {
		return nil
	}
	if job.watts, err = x.read(cells[x.measured], job.end-job.start-job.suspended); err != nil {
		return fmt.Errorf("%s: %w", r.Names[x.measured], err)
	}
	if !x.perNode {
		job.watts /= job.nodes
	}
	return nil
}

// read returns the mean watts of a job that ran for so many seconds. sacct shortens energy, as in 1.25M.
func (x *extraColumns) read(cell string, seconds float64) (float64, error) {
	if !x.energy {
		number, unit, err := parseReading(cell)
		return number * cmp.Or(unit, x.unit), err
	}
	if n, err := strconv.ParseFloat(cell, 64); err == nil && n > math.MaxInt64 { // Slurm's counter has gone below zero
		return 0, nil
	}
	thousands := 1 + strings.IndexByte("KMGTP", cell[len(cell)-1])
	number, err := parseNumber(cell[:len(cell)-min(thousands, 1)])
	return number * math.Pow(1000, float64(thousands)) * x.unit / seconds, err
}
