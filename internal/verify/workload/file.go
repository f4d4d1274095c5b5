// Package workload turns real job logs and measured power into lab scenarios.
package workload

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strconv"
	"strings"
	"time"

	"wattlease/internal/base/text"
)

const (
	maxFileMiB = 256
	// preambleLines is how far down a header or the first job is looked for.
	preambleLines = 1000
)

// File is what one input holds: a log of jobs, or measured power.
type File struct {
	Log   *Log
	Shape *Shape
}

// Load reads an SWF log, the output of `sacct --parsable2` or a power CSV, and tells
// them apart by content. An empty powerColumn picks the column of whole-node power.
func Load(path, powerColumn string) (File, error) {
	opened, err := os.Open(path)
	if err != nil {
		return File{}, err
	}
	defer opened.Close()
	if info, err := opened.Stat(); err == nil && info.Size() > maxFileMiB<<20 {
		return File{}, fmt.Errorf("%s: %w", path, errTooLarge)
	}
	file, err := Read(opened, powerColumn)
	if err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return file, err
}

var errTooLarge = fmt.Errorf("larger than %d MiB; export a shorter period", maxFileMiB)

// Read is Load for a stream.
func Read(r io.Reader, powerColumn string) (file File, err error) {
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
	lines := strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(data)), "\n")
	for i, line := range lines[:min(len(lines), preambleLines)] {
		if isSWFJob(line) {
			file.Log, err = readSWF(lines)
			return file, err
		}
		switch t := newTable(lines, i); {
		case t == nil:
		case t.column(sacctID...) >= 0:
			file.Log, err = readSacct(t)
			return file, err
		case isPowerTable(t, powerColumn):
			file.Shape, err = readPower(t, powerColumn)
			return file, err
		}
	}
	return file, errors.New("not a format that can be imported: expected an SWF log (18 numbers a line), " +
		"`sacct --parsable2` output with its header (JobID, Start, End, NNodes), " +
		"or a CSV with a header that names a time and a power column (time_s, watts). Unpack a compressed file first")
}

// parseNumber reads a plain decimal number.
func parseNumber(s string) (float64, error) {
	n, err := strconv.ParseFloat(s, 64)
	switch {
	case err == nil && math.Abs(n) < 1e19:
		return n, nil
	case strings.Contains(s, ","):
		return 0, fmt.Errorf("%.40q has a comma, which may mark decimals or thousands; save numbers as 1234.5", s)
	default:
		return 0, fmt.Errorf("%.40q is not a number; write it as 1234.5, with no unit", s)
	}
}

// parseDate reads a date, year first, with an optional time and zone, as Unix
// seconds. Without a zone it is UTC, which keeps the distances between a log's times.
func parseDate(s string) (float64, error) {
	iso := strings.ReplaceAll(strings.Replace(s, " ", "T", 1), "/", "-")
	for _, layout := range []string{"2006-01-02T15:04:05", time.RFC3339, "2006-01-02T15:04", time.DateOnly} {
		if t, err := time.Parse(layout, iso); err == nil {
			return float64(t.UnixMicro()) / 1e6, nil
		}
	}
	return 0, fmt.Errorf("%.40q is not a date like 2024-03-01T14:45:53; day and month cannot be told apart in other orders", s)
}
