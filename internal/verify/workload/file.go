// Package workload turns real job logs and measured power into lab scenarios, and into queues for a planner.
package workload

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"

	"wattlease/internal/base/table"
	"wattlease/internal/base/text"
)

const maxFileMiB = 256

// File is what one input holds: a log of jobs, or measured power.
type File struct {
	Log   *Log
	Shape *Shape
	// Notes say how it was read, and what was left out.
	Notes []string
}

// Hints settle what a file does not say itself. Each zero value leaves that to its content.
type Hints struct {
	PowerColumn, NodeColumn string
	// TimeUnit is that of a time column with bare numbers: days, h, min, s, ms, us or ns.
	TimeUnit     string
	CoresPerNode int
	// ForQueue also reads when a table's jobs were submitted, and their measured power.
	ForQueue bool
}

type notes []string

func (n *notes) note(format string, args ...any) { *n = append(*n, fmt.Sprintf(format, args...)) }

// Load reads an SWF log, a table of jobs such as sacct's, or a power CSV, and tells them apart by content.
func Load(path string, hints Hints) (File, error) {
	opened, err := os.Open(path)
	if err != nil {
		return File{}, err
	}
	defer opened.Close()
	if info, err := opened.Stat(); err == nil && info.Size() > maxFileMiB<<20 {
		return File{}, fmt.Errorf("%s: %w", path, errTooLarge)
	}
	file, err := Read(opened, hints)
	if err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return file, err
}

var errTooLarge = fmt.Errorf("larger than %d MiB; export a shorter period", maxFileMiB)

// Read is Load for a stream.
func Read(r io.Reader, hints Hints) (file File, err error) {
	data, err := io.ReadAll(io.LimitReader(text.Reader(r), maxFileMiB<<20+1))
	if err != nil {
		return file, err
	}
	if len(data) > maxFileMiB<<20 {
		return file, errTooLarge
	}
	if len(bytes.TrimSpace(data)) == 0 {
		return file, errors.New("it is empty; check the command that wrote it")
	}
	if hints.CoresPerNode < 0 {
		return file, errors.New("--cores-per-node must be above zero")
	}
	n := (*notes)(&file.Notes)
	lines := strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(data)), "\n")
	top := lines[:min(len(lines), table.PreambleLines)]
	if isSWF(top) {
		file.Log, err = readSWF(lines, hints, n)
		return file, err
	}
	t, err := openTable(data, hints)
	switch {
	case errors.Is(err, table.ErrNoHeader) && jsonObject.MatchString(strings.Join(top, "")):
		err = errors.New("JSON and JSON lines are not read; turn it into a CSV with a header, such as time_ms,node,watts")
	case errors.Is(err, table.ErrNoHeader):
		err = errors.New("not a format that can be imported: expected an SWF log (18 numbers a line), " +
			"`sacct --parsable2` output with its header (JobID, Start, End, NNodes), " +
			"or a CSV with a header that names a time and a power column (time_s, watts). Unpack a compressed file first")
	case err != nil:
	case holdsPower(t.Header, hints) || !isHeader(t.Header, hints):
		file.Shape, err = readPower(t, hints, n)
	default:
		file.Log, err = readJobs(t, hints, n)
	}
	return file, err
}

// openTable finds the table that has the columns asked for, since a file may have several. Failing that, it takes one
// that lacks a column, so that the refusal can list those that there are.
func openTable(data []byte, hints Hints) (t *table.Table, err error) {
	for _, wanted := range []func(table.Header) bool{
		func(h table.Header) bool { return isHeader(h, hints) && hasAskedColumns(h, hints) },
		func(h table.Header) bool { return isHeader(h, hints) },
		func(h table.Header) bool { return mayBeHeader(h) && findTime(h) >= 0 },
	} {
		if t, err = table.Open(bytes.NewReader(data), wanted); !errors.Is(err, table.ErrNoHeader) {
			break
		}
	}
	return t, err
}

func holdsPower(h table.Header, hints Hints) bool {
	return isPowerTable(h, hints) && findJobColumns(h).missing(hints) != ""
}

func hasAskedColumns(h table.Header, hints Hints) bool {
	has := func(name string) bool { return name == "" || h.Column(table.Key(name)) >= 0 }
	return !holdsPower(h, hints) || has(hints.PowerColumn) && has(hints.NodeColumn)
}

// mayBeHeader rules out titles and lines of JSON.
func mayBeHeader(h table.Header) bool {
	return len(h.Names) >= 2 && !slices.ContainsFunc(h.Names, func(name string) bool { return strings.ContainsAny(name, "{}") })
}

var jsonObject = regexp.MustCompile(`{\s*"[^"]*"\s*:`)

// isHeader also takes that of a table of jobs which lacks a column, so that the refusal can name it.
func isHeader(h table.Header, hints Hints) bool {
	if !mayBeHeader(h) {
		return false
	}
	jobs := findJobColumns(h)
	hasTimes := jobs.start >= 0 && max(jobs.end, jobs.elapsed) >= 0
	return isPowerTable(h, hints) || hasTimes || h.Column("jobid", "job_id", "jobidraw") >= 0
}
