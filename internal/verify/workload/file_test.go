package workload

import (
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/power"
)

// outcome says what a file imports as, with its notes or its refusal. A name stands for a file in testdata.
func outcome(content string, hints Hints, o Options) string {
	if sample, err := os.ReadFile("testdata/" + content); err == nil {
		content = string(sample)
	}
	file, err := Read(strings.NewReader(content), hints)
	if err != nil {
		return err.Error()
	}
	s, notes, err := Import(file, o)
	if err != nil {
		return err.Error()
	}
	var watts []power.Watts
	var used time.Duration
	for _, job := range s.Jobs {
		used += (job.End - job.Start) * time.Duration(len(job.Nodes))
		for _, step := range job.Power {
			watts = append(watts, step.Power)
		}
	}
	if file.Log == nil {
		return fmt.Sprintf("%d to %d W; %s", slices.Min(watts), slices.Max(watts), notes)
	}
	return fmt.Sprintf("%d jobs, %d nodes, %.0f node-hours; %s", len(s.Jobs), s.Machine.Nodes, used.Minutes()*24, notes)
}

// rows makes ten seconds of a CSV. Each row's format gets the second, and a reading that is 200 and 100 in turn.
func rows(header string, formats ...string) string {
	lines := []string{header}
	for second := range 10 {
		for _, format := range formats {
			lines = append(lines, strings.NewReplacer("%s", fmt.Sprint(second), "%w", fmt.Sprint(200-second%2*100)).Replace(format))
		}
	}
	return strings.Join(lines, "\n")
}

func TestFilesOfRealTools(t *testing.T) {
	const day, half = "2025-02-03T", "1550 to 3100 W"
	for _, c := range []struct {
		content string
		hints   Hints
		options Options
		want    []string
	}{
		{content: "node-column.csv", want: []string{"1860 to 3100 W", `the 2 in "nodename"`}},
		{content: rows("time_s,blade,watts", "%s,a,%w", "%s,b,100"), want: []string{"2070 to 3100 W", "their mean is taken"}},
		{content: rows("time_s,blade,watts", "%s,a,%w", "%s.4,b,100"), hints: Hints{NodeColumn: "Blade"}, want: []string{"2070 to 3100 W"}},
		{content: "gpu-rows.csv", want: []string{"1330 to 3100 W", "summed"}},
		{content: rows("time_s,host,gpu,power", "%s,a,0,%w", "%s,a,1,100", "%s,b,0,100"), want: []string{"2330 to 3100 W"}},
		{content: rows("index,time_s,watts", "%s,%s,%w"), want: []string{half}},
		{content: "limit-column.csv", want: []string{half, `read power from "draw_w"`}},
		{content: rows("timestamp_s, enforced.power.limit [W], power.draw.instant [W]", "%s, 700, %w"), want: []string{half}},
		{content: "absurd-reading.csv", want: []string{"3100 to 3100 W", "line 32"}},
		{content: rows("time_s,node,watts", "%s,a,%w", "%s,b,%w", "%s,c,9999"), want: []string{half, "10, the first on line 4"}},
		{content: rows("time_s,watts", "%s,%w") + "\n10,65535\n11,65535\n12,-1", want: []string{half, "line 12"}},
		{content: rows("time_s,watts", "%s,60") + "\n10,700\n11,690", want: []string{"270 to 3100 W"}},
		{content: "units-in-cells.csv", want: []string{half}},
		{content: rows("time_s,power", "%s,0.%w kW", "%s.5,[N/A]") + "\n10,200W", want: []string{half}},
		{content: "bare-time.csv", hints: Hints{PowerColumn: "BOARD_POWER"}, want: []string{half, "taken to be in s"}},
		{content: rows("Timestamp,Node Power (W)", "173857320%s000000,%w"), want: []string{half, "taken to be in us"}},
		{content: rows("time,watts", "%s000,%w"), hints: Hints{TimeUnit: "ms"}, want: []string{half}},
		{content: "power-with-jobid.csv", want: []string{half}},
		{content: "date-forms.csv", want: []string{half}},
		{content: rows("time,watts", "2025-02-03 09:00:0%s UTC,%w"), want: []string{half}},
		{content: rows("Date;Time;Power", "3 Feb 2025;9:00:0%s;%w"), want: []string{half}},
		{content: rows("time_s,watts"+strings.Repeat(",x", 16), "%s,%w"+strings.Repeat(",1", 16)), want: []string{half}},
		{content: rows("time;watts", "03.02.2025 09:00:0%s;%w"), want: []string{half}},
		{content: rows("time,watts", "%s00 ms,%w"), want: []string{half}},
		{content: rows("time_s;watts", "%s;1\u00a0%w"), want: []string{"2840 to 3100 W"}},
		{content: rows("time_s;watts", "%s;950", "%s.5;1.%w"), want: []string{`line 3: the point in "1.200" seems to mark thousands`}},
		{content: rows("time_s;watts", "%s;%w", "%s.5;60.125", "%s.7;60.5"), want: []string{"930 to 3100 W"}},
		{content: "```csv\n" + rows("time_s,watts", "%s,%w") + "\n```", want: []string{half}},
		{content: rows("time_s,node,watts", "%s,n1,%w") + "\n3,nl,150", want: []string{half, "only one reading is left out; the first is on line 12"}},
		{content: "json-lines.txt", want: []string{"JSON lines are not read"}},

		{content: "cores-as-nodes.swf", want: []string{"8192 nodes", "--cores-per-node"}},
		{content: "cores-as-nodes.swf", hints: Hints{CoresPerNode: 64}, want: []string{"3 jobs, 128 nodes"}},
		{content: "preempted.swf", want: []string{"2 jobs, 128 nodes"}},
		{content: "swf-zone.swf", options: Options{From: "2025-01-06T09:00", Window: time.Hour}, want: []string{"1 jobs, 128 nodes, 2400 node", "09:00:00-08:00"}},
		{content: "repeated-job.psv", want: []string{"2 jobs, 128 nodes"}},
		{
			content: "JobID|Start|End|NNodes\n1|" + day + "00:00|Unknown|64\n1|" + day + "00:00|" + day + "06:00|64",
			want:    []string{"1 jobs, 64 nodes, 384 node-hours"},
		},
		{content: "shared-nodes.psv", want: []string{"2 jobs, 64 nodes"}},
		{
			content: "JobID|Start|End|NNodes|NodeList\n1|" + day + "00:00|" + day + "06:00|64|c[1-64]\n2|" + day + "03:00|" + day + "12:00|64|c[33-96]",
			want:    []string{"96 nodes, 864 node-hours"},
		},
		{content: "suspended.psv", want: []string{"3 jobs, 64 nodes, 1536 node-hours"}},
		{content: "suspended.psv", options: Options{From: "3h", Window: 18 * time.Hour}, want: []string{"1 jobs, 64 nodes"}},
		{ // twice, and by Elapsed alone
			content: "JobID|Start|End|NNodes|Elapsed\n1|" + day + "00:00|" + day + "12:00|64|06:00:00\n" +
				"2|" + day + "01:00|" + day + "04:00|64|03:00:00\n3|" + day + "06:00|" + day + "09:00|64|03:00:00",
			want: []string{"5 jobs, 64 nodes, 768 node-hours"},
		},
		{ // too briefly to have made room for the other
			content: "JobID|Start|End|NNodes|Suspended\n1|" + day + "00:00|" + day + "12:00|64|02:00:00\n2|" + day + "01:00|" + day + "07:00|32|00:00:00",
			want:    []string{"2 jobs, 96 nodes, 832 node-hours"},
		},
		{ // and has not ended
			content: "JobID|Start|End|NNodes|Suspended|NodeList\n1|" + day + "00:00|Unknown|64|06:00:00|c[1-64]\n2|" + day + "01:00|" + day + "07:00|64|00:00:00|c[1-64]",
			want:    []string{"3 jobs, 64 nodes, 1536 node-hours"},
		},
		{ // and has ended by the second export
			content: "JobID|Start|End|NNodes|Suspended\n1|" + day + "00:00|Unknown|64|06:00:00\n1|" + day + "00:00|" + day + "12:00|64|06:00:00",
			want:    []string{"1 jobs, 64 nodes, 384 node-hours"},
		},
		{ // steps, sorted away from their jobs
			content: "JobID|Start|End|NNodes\n6.0|" + day + "00:00|" + day + "06:00|64\n5|" + day + "00:00|" + day + "06:00|64\n" +
				"6|" + day + "00:00|" + day + "06:00|64\n5.0|" + day + "00:01|" + day + "06:00|64",
			want: []string{"2 jobs, 128 nodes"},
		},
		{ // taking turns
			content: "JobID|Start|End|NNodes|Suspended\n1|" + day + "00:00|" + day + "12:00|64|06:00:00\n2|" + day + "00:00|" + day + "12:00|64|06:00:00",
			want:    []string{"2 jobs, 64 nodes, 768 node-hours"},
		},
		{ // an hour that the clocks skipped is no suspension
			content: "JobID|Start|End|NNodes|Elapsed\n1|2025-03-30T01:00|2025-03-30T04:00|64|02:00:00\n2|2025-03-30T01:10|2025-03-30T01:40|64|00:30:00",
			want:    []string{"2 jobs, 128 nodes, 160 node-hours"},
		},
		{
			content: "1 0 0 3600 64 -1 -1 64 -1 -1 2 1 1 1 1 1 -1 -1\n2 3600 0 7200 64 -1 -1 64 -1 -1 1 1 1 1 1 1 -1 -1\n1 -1 7200 3600 64 -1 -1 64 -1 -1 3 1 1 1 1 1 -1 -1",
			want:    []string{"3 jobs, 64 nodes, 256 node-hours"},
		},
		{content: "clock-change.psv", want: []string{"2 jobs, 512 nodes, 371 node-hours"}},
		{content: "JobID|Start|End|NNodes\n1|2024-10-27T02:40|2024-10-27T02:10|64", want: []string{"1 jobs, 64 nodes, 32 node-hours"}},
		{content: "job-csv.csv", want: []string{"2 jobs, 96 nodes"}},
		{content: "Id,StartTime,runtime_s,cores\n7.pbs,1738540800,3600,4096", hints: Hints{CoresPerNode: 64}, want: []string{"1 jobs, 64 nodes, 64 node-hours"}},
		{content: "job_id,start,end,nodes\n1.0," + day + "00:00," + day + "01:00,64.0", want: []string{"1 jobs, 64 nodes"}},
		{content: "JobID|Start|End|NNodes\n1.0|" + day + "00:00|" + day + "01:00|64.0", want: []string{"1 jobs, 64 nodes"}},
		{content: "bar-in-text.psv", want: []string{"2 jobs, 96 nodes"}},
		{
			content: "JobID|JobName|Partition|Constraints|Start|End|NNodes|Comment|\n1|a|big||" + day + "00:00|" + day + "06:00|64||\n" +
				"2|a|b|big|x|y|" + day + "00:00|" + day + "06:00|32|c|d|",
			want: []string{"2 jobs, 96 nodes"},
		},
	} {
		got := outcome(c.content, c.hints, c.options)
		for _, want := range c.want {
			if !strings.Contains(got, want) {
				t.Errorf("%.70q: got %s\nwant %q", c.content, got, want)
			}
		}
	}
}

func TestAHeaderInWordsAndDatesWithSlashes(t *testing.T) {
	want, err := Read(strings.NewReader("JobID|Start|End|NNodes\n7|2024-03-01T08:00:00|2024-03-01T09:00:00|4\n"), Hints{})
	if err != nil {
		t.Fatal(err)
	}
	got, err := Read(strings.NewReader("Job ID|Start|End|N Nodes\n7|2024/03/01 08:00:00|2024/03/01 09:00:00|4\n"), Hints{})
	if err != nil || !reflect.DeepEqual(got.Log, want.Log) {
		t.Errorf("got %+v, %v; want %+v", got.Log, err, want.Log)
	}
}
