package workload

import (
	"strings"
	"testing"
)

// jobRows makes a table of jobs of 64 nodes. A row is id:start-end in hours, a running job has no end, and / is the header again.
func jobRows(header, rows string) string {
	lines := []string{header}
	for row := range strings.FieldsSeq(rows) {
		id, span, _ := strings.Cut(row, ":")
		start, end, _ := strings.Cut(span, "-")
		switch day := "|2025-02-03T"; {
		case row == "/":
			lines = append(lines, header)
		case end == "":
			lines = append(lines, id+day+start+":00|Unknown|64")
		default:
			lines = append(lines, id+day+start+":00"+day+end+":00|64")
		}
	}
	return strings.Join(lines, "\n")
}

func TestRepeatsAreToldFromTasks(t *testing.T) {
	const sacct, site, unclear = "JobID|Start|End|NNodes", "job_id|start|end|nodes", "may be an array's tasks, or one job"
	for _, c := range []struct{ header, rows, want string }{
		// These are exports of hours 0 to 6 and 4 to 9, with and without --truncate.
		{sacct, "1:0-2 2:1-6 3:3-5 / 2:4-8 3:4-5 4:7-9", "4 jobs, 128 nodes, 832 node-hours"},
		{sacct, "1:0-2 2:1-6 3:3-5 2:4-8 3:4-5 4:7-9", "4 jobs, 128 nodes, 832 node-hours"},
		{sacct, "2:4-8 3:4-5 4:7-9 / 1:0-2 2:1-6 3:3-5", "4 jobs, 128 nodes, 832 node-hours"},
		{sacct, "1:0-2 2:1-6 2:4-8 3:3-5 3:4-5 4:7-9", "4 jobs, 128 nodes, 832 node-hours"},
		{site, "1:0-2 2:1-6 3:3-5 / 2:4-8 3:4-5 4:7-9", "4 jobs, 128 nodes, 832 node-hours"},
		{site, "1:0-2 2:1- 3:3-5 2:1-8 3:3-5 4:7-9", "4 jobs, 128 nodes, 832 node-hours"},
		{sacct, "1:0-9 2:1-2 1:0-9 3:4-5 1:0-9", "3 jobs, 128 nodes, 704 node-hours"},
		{sacct, "1:0-4 2:1-2 1:3-7 3:5-6 1:6-9", "3 jobs, 128 nodes, 704 node-hours"},
		{sacct, "6:0-9 7_1:1-2 7_1:1-2 7_1:1-2", "2 jobs"},
		{sacct, "6:0-9 7:1-2 7.batch:1-2 7:1-2 7.batch:1-2", "2 jobs"},
		{sacct, "7:0-2 7:2-4 7:5-6", "3 jobs, 64 nodes"},

		{sacct, "6:0-9 7:1-2 7:1-2 7:1-2", "4 jobs, 256 nodes"},
		{site, "7:1-2 6:0-9 7:1-2 8:1-2 7:1-2", "5 jobs, 320 nodes"},
		{site, "7:1-2 8:1-2 7:1-2 8:1-2 6:0-9 7:1-2", "6 jobs, 384 nodes"},
		{site, "7:1-2 6:0-9 7:1-3", "3 jobs, 192 nodes"},
		{site, "6:0-9 7:1- 7:1- 7:1- / 6:0-9 7:1-2 7:1-2 7:1-3 8:4-5", "5 jobs, 256 nodes, 896 node-hours"},

		{sacct, "7:1-2 7:1-2 7:1-2", unclear},
		{sacct, "7:1-2 6:0-9 7:1-2", unclear},
		{site, "7:1-2 6:0-9 7:1-2", unclear},
		{site, "6:0-9 7:1-2 7:1-2 7:1-2 6:0-9 7:1-2 7:1-2 7:1-2", unclear},
	} {
		if got := outcome(jobRows(c.header, c.rows), Hints{}, Options{}); !strings.Contains(got, c.want) {
			t.Errorf("%s %s: got %.50s, want %s", c.header, c.rows, got, c.want)
		}
	}
}
