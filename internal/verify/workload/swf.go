package workload

import (
	"fmt"
	"math"
	"regexp"
	"strings"
	"unicode"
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
	return strings.FieldsFunc(line, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(separators+`"`, r) })
}

func isSWFComment(line string) bool { return strings.HasPrefix(strings.TrimLeft(line, " \t\""), ";") }

func isSWFJob(line string) bool {
	_, err := swfNumbers(swfSplit(line))
	return err == nil && !isSWFComment(line)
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

func readSWF(lines []string) (*Log, error) {
	log := &Log{}
	header := map[string]float64{}
	for i, line := range lines {
		fields := swfSplit(line)
		if isSWFComment(line) || len(fields) == 0 {
			key, value, _ := strings.Cut(strings.Join(fields, " "), ":")
			if groupedCount.MatchString(line) {
				return nil, fmt.Errorf("line %d: the number has a thousands mark; write it as 4360", i+1)
			}
			value, _, _ = strings.Cut(strings.TrimSpace(value), " ")
			if n, err := parseNumber(value); err == nil {
				header[columnKey(key)] = n
			}
			continue
		}
		n, err := swfNumbers(fields)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		if n[swfStatus] >= 2 && n[swfStatus] <= 4 {
			continue // one burst of a checkpointed job, which also has a line for the whole
		}
		processors := n[swfAllocated]
		if processors <= 0 {
			processors = n[swfRequested]
		}
		if header["maxnodes"] > 0 && header["maxprocs"] > header["maxnodes"] {
			processors = processors * header["maxnodes"] / header["maxprocs"]
		}
		start := header["unixstarttime"] + n[swfSubmit] + max(0, n[swfWait])
		log.add(logJob{id: fields[swfID], partition: fields[swfPartition], start: start, end: start + n[swfRun], nodes: math.Ceil(processors)})
	}
	if log.nodes = header["maxnodes"]; log.nodes <= 0 {
		log.nodes = max(0, header["maxprocs"])
	}
	return log, log.finish()
}
