package slurm

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"wattlease/internal/base/hostlist"
)

// idsPerCall keeps a list of jobs within the 128 KiB that Linux allows one argument.
const idsPerCall = 5000

// sacctArgs asks for each run of every user's jobs. It leaves out their steps, whose times include suspensions.
var sacctArgs = []string{"sacct", "--allusers", "--allocations", "--duplicates", "--local", "--noheader", "--parsable2"}

// recordFields are in the order in which parseRecord reads them. Those that a user can write come last.
// Each date needs a width, or sacct cuts it to 19 characters even in its parsable form.
var recordFields = []string{"JobID", "State", "Start%32", "End%32", "ElapsedRaw", "Suspended", "NodeList", "Partition", "QOS", "User", "Account", "JobName"}

// recordKey tells one row of Slurm's accounting from all others. A job gets a new row, with a new date
// of submission, whenever it is requeued or resized.
type recordKey struct {
	number    string
	submitted int64
}

// record is a row of Slurm's accounting for a job that has started. Its dates are Unix seconds.
type record struct {
	job
	key        recordKey
	start, end int64 // end is 0 while the job has its nodes
	used       int64 // seconds since start, less those suspended
	paused     int64 // seconds suspended, or -1 if sacct gives no such time

	resized       bool // the run goes on in the job's next record
	suspended     bool // now
	everSuspended bool
}

// readSacct gives visit the key and some more fields of each row that the options select.
//
// A name may hold a newline and any delimiter, and sacct takes a delimiter only on its command line, which other users
// can read. So each row begins with a date whose format, which is in the environment, has a secret word before it.
func readSacct(ctx context.Context, fields, options []string, visit func(recordKey, []string)) error {
	secret := newSecret()
	sacct := command{
		args:      slices.Concat(sacctArgs, options, []string{"--format=Submit%32,JobIDRaw," + strings.Join(fields, ",")}),
		variables: []string{"SLURM_TIME_FORMAT=" + secret + "%s", "TZ=UTC0"}, // a local time can be ambiguous
		recordEnd: "\n" + secret,
	}
	return sacct.read(ctx, func(row string) error {
		f := strings.SplitN(strings.TrimSuffix(strings.ReplaceAll(row, secret, ""), "\n"), "|", len(fields)+2)
		submitted, err := strconv.ParseInt(f[0], 10, 64)
		if err != nil || len(f) < len(fields)+2 {
			return fmt.Errorf("sacct printed %.80q, not the fields that it was asked for", row)
		}
		visit(recordKey{f[1], submitted}, f[2:])
		return nil
	})
}

// readSacctOf is readSacct for some jobs.
func readSacctOf(ctx context.Context, jobs []recordKey, fields, options []string, visit func(recordKey, []string)) error {
	for some := range slices.Chunk(jobs, idsPerCall) {
		var numbers []string
		for _, key := range some {
			numbers = append(numbers, key.number)
		}
		if err := readSacct(ctx, fields, append(slices.Clip(options), "--jobs="+strings.Join(numbers, ",")), visit); err != nil {
			return err
		}
	}
	return nil
}

func periodOptions(from, until int64) []string {
	const layout = "2006-01-02T15:04:05"
	return []string{"--starttime=" + time.Unix(from, 0).UTC().Format(layout), "--endtime=" + time.Unix(until, 0).UTC().Format(layout)}
}

// readRecords returns the records of the jobs that have had nodes at some time from the bookmark to until.
func readRecords(ctx context.Context, mark bookmark, until int64) (records []record, _ error) {
	missing := map[recordKey]bool{}
	for _, key := range mark.suspended {
		missing[key] = true
	}
	keep := func(key recordKey, fields []string) {
		if r, started := parseRecord(key, fields); started {
			records = append(records, r)
		}
		delete(missing, key)
	}
	if err := readSacct(ctx, recordFields, periodOptions(mark.from, until+1), keep); err != nil {
		return nil, err
	}
	// Slurm dates the end of a job that is cancelled or requeued while suspended at its suspension, which may be long before the period.
	gone := slices.DeleteFunc(slices.Clone(mark.suspended), func(key recordKey) bool { return !missing[key] })
	err := readSacctOf(ctx, gone, recordFields, nil, func(key recordKey, fields []string) {
		if missing[key] {
			keep(key, fields)
		}
	})
	return records, err
}

func parseRecord(key recordKey, f []string) (_ record, started bool) {
	id, state := f[0], f[1]
	r := record{key: key, resized: state == "RESIZING", suspended: state == "SUSPENDED"}
	r.job = job{number: key.number, part: id, nodes: f[6], partition: f[7], qos: f[8], user: f[9], account: f[10], name: f[11]}
	r.array, r.task, _ = strings.Cut(id, "_")
	// A word such as Unknown or None gives 0.
	r.start, _ = strconv.ParseInt(f[2], 10, 64)
	r.end, _ = strconv.ParseInt(f[3], 10, 64)
	r.used, _ = strconv.ParseInt(f[4], 10, 64)
	r.paused = int64(math.Floor(parseDuration(f[5]).Seconds()))
	r.everSuspended = r.suspended || r.paused > 0
	count, err := hostlist.Count(r.nodes)
	hasNodes := err == nil && count > 0 && !strings.ContainsAny(r.nodes, " (") // unlike "None assigned" and "(unknown)"
	return r, hasNodes && r.start > 0 && (r.end == 0 || r.end >= r.start) && onlyDigits(r.task)
}
