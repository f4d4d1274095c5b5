package workload

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	_ "wattlease/internal/testutil/fixedseed"
	"wattlease/internal/verify/scenario"
)

// In swfLog a node has 4 processors, and job 3 overfills the machine.
const swfLog = `; MaxNodes: 100
; MaxProcs: 400
1 1000 0 200 240 -1 -1 240 900 -1 1 -1 -1 -1 -1 -1 -1 -1
2 1000 100 300 -1 -1 -1 157 900 -1 1 -1 -1 -1 -1 7 -1 -1
3 1100 50 100 80 -1 -1 80 900 -1 0 -1 -1 -1 -1 -1 -1 -1
4 1200 -1 -1 40 -1 -1 40 900 -1 5 -1 -1 -1 -1 -1 -1 -1
`

const sacctLog = `JobID|JobName|Partition|NNodes|Start|End
10_1|"quoted|urgent|1K|2024-03-01T10:00:00|2024-03-01T10:05:00
10_1.batch|batch||1|2024-03-01T10:00:00|2024-03-01T10:05:00
11|waits|batch|3|None|2024-03-01T10:01:00
12|requeued|batch|8|2024-03-01T10:01:00|2024-03-01T10:02:00
12|requeued|batch|8|2024-03-01T10:03:00|Unknown
`

// In powerCSV two nodes differ by 2% from their mean, and one misses a reading.
const powerCSV = `time_ms,node,watts
1000,a,3060
1010,b,2940
3000,a,6120
3010,b,5880
5000,a,nan
5010,b,5880
7000,a,4080
7010,b,3920
`

// importText imports, and passes the result through the scenario's own checks.
func importText(content string, o Options) (*scenario.Scenario, error) {
	file, err := Read(strings.NewReader(content), Hints{})
	if err != nil {
		return nil, err
	}
	s, _, err := Import(file, o)
	if err != nil {
		return nil, err
	}
	document, err := scenario.Marshal(s)
	if err == nil {
		s, err = scenario.Parse(document)
	}
	if err != nil {
		panic(fmt.Sprintf("imported an invalid scenario: %v\n%s", err, document))
	}
	return s, nil
}

func mustImport(t *testing.T, content string, o Options) *scenario.Scenario {
	t.Helper()
	s, err := importText(content, o)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func wantJobs(t *testing.T, s *scenario.Scenario, want ...string) {
	t.Helper()
	var got []string
	for _, j := range s.Jobs {
		got = append(got, fmt.Sprintf("%s %v-%v %d %v", j.ID, j.Start, j.End, len(j.Nodes), j.Priority))
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("jobs are\n%q, want\n%q", got, want)
	}
}

func TestSWF(t *testing.T) {
	s := mustImport(t, swfLog, Options{SpeedUp: 10, Priorities: map[string]power.Priority{"7": power.Low}})
	wantJobs(t, s, "1 0s-20s 60 normal", "2 10s-40s 40 low", "3 20s-30s 20 normal")
	// 2,600 node-seconds at 1,745 W above the floor in 60 s, times 0.85, on 120 kW of floors.
	if s.Machine.Nodes != 100 || s.Machine.Cap != 185*power.Kilowatt {
		t.Errorf("machine is %+v", s.Machine)
	}
}

func TestTheMachineHasTheDeviceAskedFor(t *testing.T) {
	bmc, _ := datasheet.Named("bmc")
	for _, content := range []string{swfLog, powerCSV} {
		for asked, want := range map[datasheet.Device]datasheet.Device{{}: datasheet.Ideal, bmc: bmc} {
			if got := mustImport(t, content, Options{Device: asked}).Machine.Device; got != want {
				t.Errorf("got %+v, want %+v", got, want)
			}
		}
	}
}

func TestWindowCutsAndScalesJobs(t *testing.T) {
	for _, from := range []string{"260s", "1970-01-01T00:21"} {
		s := mustImport(t, swfLog, Options{From: from, Window: 100 * time.Second, SpeedUp: 2, Nodes: 1000})
		wantJobs(t, s, "2 0s-50s 400 normal")
	}
}

func TestSacct(t *testing.T) {
	s := mustImport(t, sacctLog, Options{Window: 10 * time.Minute, Priorities: map[string]power.Priority{"urgent": power.High}})
	wantJobs(t, s, "10_1 0s-30s 1024 high", "12 6s-12s 8 normal", "12-2 18s-1m0s 8 normal")
}

func TestShapeIsRescaledAndKeepsItsOwnSpeed(t *testing.T) {
	traced, err := Read(strings.NewReader(powerCSV), Hints{})
	if err != nil {
		t.Fatal(err)
	}
	want := []scenario.Step{{Power: 1550}, {At: 2 * time.Second, Power: 3100}, {At: 6 * time.Second, Power: 2070}}
	for name, s := range map[string]*scenario.Scenario{
		"alone":      mustImport(t, powerCSV, Options{}),
		"with a log": mustImport(t, swfLog, Options{SpeedUp: 10, Shape: traced.Shape}),
	} {
		if job := s.Jobs[0]; !reflect.DeepEqual(job.Power, want) || job.Period != 8*time.Second || job.Spread != 0.04 || job.Noise != 0 {
			t.Errorf("%s: the first job is %+v", name, job)
		}
	}
}

func TestEachRunOfATraceGetsJobs(t *testing.T) {
	s := mustImport(t, "cap_w,time_s,board_power_w,cpu_power_w\n9,0,1000,1\n9,1,1000,1\n9,0.1,2000,1\n9,1.1,2000,1\n", Options{})
	if a, b := s.Jobs[0].Power, s.Jobs[1].Power; a[0].Power != 1550 || b[0].Power != 3100 {
		t.Errorf("the first jobs draw %v and %v", a, b)
	}
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	for kind, sample := range map[string]struct{ content, separator string }{
		"swf": {swfLog, " "}, "sacct": {strings.ReplaceAll(sacctLog, `"`, ""), "|"}, "power": {powerCSV, ","},
	} {
		clean := mustImport(t, sample.content, Options{SpeedUp: 10})
		for change, content := range map[string]string{
			"CRLF":       strings.ReplaceAll(sample.content, "\n", "\r\n"),
			"BOM":        "\ufeff" + sample.content,
			"blank rows": "\n" + strings.ReplaceAll(sample.content, "\n", "\n\n"),
			"tabs":       strings.ReplaceAll(sample.content, sample.separator, "\t"),
			"semicolons": strings.ReplaceAll(sample.content, sample.separator, ";"),
		} {
			if got, err := importText(content, Options{SpeedUp: 10}); err != nil || !reflect.DeepEqual(got, clean) {
				t.Errorf("%s with %s: got %+v, %v", kind, change, got, err)
			}
		}
	}
}

func TestRefusalsNameTheCause(t *testing.T) {
	for _, c := range []struct {
		content string
		options Options
		want    string
	}{
		{"\r\n", Options{}, "empty"},
		{"some words\n", Options{}, "not a format"},
		{"; MaxProcs: 4,360\n" + swfLog, Options{}, "line 1: the number has a thousands mark"},
		{"time_s,node,watts\n0,a,5\n1,,5\n", Options{}, "line 3: the reading names no node"},
		{swfLog + "5 1 2\n", Options{}, "line 7: a job has 18 fields, not 3"},
		{swfLog, Options{From: "100h"}, "no job runs in that window"},
		{swfLog, Options{Cap: 1000}, "the lowest cap that fits is 120kW"},
		{swfLog, Options{Window: time.Second, SpeedUp: 100}, "lasts 0.01 s"},
		{swfLog, Options{Priorities: map[string]power.Priority{"typo": power.High}}, `partition "typo"`},
		{"JobID|Start\n", Options{}, "a column is missing"},
		{sacctLog + "13|a|batch|1|None|None|b\n", Options{}, "line 7: the row has 7 fields"},
		{"job_id,start_time,end_time,ncpus\n", Options{}, "--cores-per-node"},
		{"time_s,power_limit_w\n0,5\n1,5\n", Options{}, "--power-column"},
		{"{\n  \"jobs\": [\n", Options{}, "JSON"},
		{sacctLog + "13|a|batch|1|01/02/2024 10:00|None\n", Options{}, "line 7: Start"},
		{"time,watts\n100,5\n200,5\n", Options{}, "does not name its unit; give --time-unit"},
		{"time_ms,watts\n1,5\n3,5\n", Options{}, "check the unit"},
		{"time_s;watts\n1;5,5\n", Options{}, "has a comma"},
		{"time_s,watts\n3,5\n2,5\n1,5\n", Options{}, "line 3: the time goes back"},
		{"time_s,cpu_power,gpu_power\n1,5,5\n", Options{}, "--power-column"},
		{"time_s,watts\n0,5\n1,5\n2,5\n99999999,5\n", Options{}, "over the limit"},
	} {
		if _, err := importText(c.content, c.options); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q: got %v, want %q", c.content, err, c.want)
		}
	}
}

// The scenario's parser refuses two jobs on one node, which importText turns into a panic.
func TestOverfullLogsNeverShareANode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log := "; MaxNodes: 100\n"
		for id := range rapid.IntRange(1, 40).Draw(t, "jobs") {
			start, length, nodes := rapid.IntRange(0, 60).Draw(t, "start"), rapid.IntRange(1, 30).Draw(t, "length"), rapid.IntRange(1, 120).Draw(t, "nodes")
			log += fmt.Sprintf("%d %d 0 %d %d%s\n", id, start, length, nodes, strings.Repeat(" -1", 13))
		}
		if s, err := importText(log, Options{SpeedUp: 1}); err != nil || len(s.Jobs) == 0 {
			t.Fatalf("got %+v, %v", s, err)
		}
	})
}

func FuzzImport(f *testing.F) {
	for _, sample := range []string{swfLog, sacctLog, powerCSV} {
		f.Add(sample)
	}
	f.Fuzz(func(t *testing.T, content string) {
		if s, err := importText(content, Options{SpeedUp: 10}); (s == nil) == (err == nil) {
			t.Fatalf("got %+v, %v", s, err)
		}
	})
}
