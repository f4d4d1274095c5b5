package workload

import (
	"fmt"
	"math"
	"strings"
	"testing"
)

// queueWith reads two jobs of 2 nodes and 1,000 s, with one more column. The first waited 600 s.
func queueWith(column, first, second string) (*Queue, error) {
	file, err := Read(strings.NewReader("JobID|Submit|Start|End|NNodes|"+column+"\n"+
		"1|2026-03-01T09:50:00|2026-03-01T10:00:00|2026-03-01T10:16:40|2|"+first+"\n"+
		"2|Unknown|2026-03-01T11:00:00|2026-03-01T11:16:40|2|"+second+"\n"), Hints{ForQueue: true})
	if err != nil {
		return nil, err
	}
	return QueueOf(file, QueueOptions{})
}

func TestAQueueHasItsJobsWaitsAndMeasuredPower(t *testing.T) {
	for _, c := range [][3]string{
		{"ConsumedEnergyRaw", "1800000", "0"}, {"ConsumedEnergyRaw", "1800000", "18446744073709551614"}, {"ConsumedEnergy", "1.80M", ""},
		{"Energy (kWh)", "0.5", "N/A"}, {"Energy K Wh", "0.5", ""}, {"avg_node_power", "900", ""}, {"mean_draw_kW", "1.8", "1800 W"},
		{"all_nodes_energy_kWh", "0.5", ""}, {"sum_node_power", "1800", ""}, {"total_power_per_node", "900", ""},
		{"total power (W/node)", "900", ""}, {"node_power_all_sockets", "900", ""},
	} {
		q, err := queueWith(c[0], c[1], c[2])
		if err != nil {
			t.Errorf("%q: %v", c, err)
			continue
		}
		if first, second := q.Jobs[0], q.Jobs[1]; math.Round(first.Demand(0)) != 900 || math.Round(second.Demand(0)) != 900 || second.At != 4200 || q.Span != 5200 {
			t.Errorf("%q: the jobs demand %v and %v in %+v", c, first.Demand(0), second.Demand(0), q)
		}
	}
}

func TestEnergyThatCouldBeMisreadIsRefused(t *testing.T) {
	for cause, c := range map[string][2]string{"does not end in its unit": {"energy", "5"}, "check the unit": {"energy_J", "0.5"}, "has a comma": {"energy_kWh", "0,5"}} {
		if _, err := queueWith(c[0], c[1], ""); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q: got %v, want %q", c, err, cause)
		}
	}
}

func TestOneStrayJobChangesNeitherThePeriodNorThePower(t *testing.T) {
	row := func(id, submit, start, end, nodes, watts int) string {
		const began = 1_700_000_000
		return fmt.Sprintf("%d,%d,%d,%d,%d,%d\n", id, began+submit, began+start, began+end, nodes, watts)
	}
	for name, stray := range map[string]string{
		"late start": row(0, 99_000, 300_000, 301_000, 1, 1000), "early start": row(0, -900_000, -900_000, 100, 1, 1000),
		"long wait": row(0, -900_000, 0, 1000, 1, 1000), "wrapped counter": row(0, 0, 0, 1000, 1, 150_000),
	} {
		log := "job,submit,start,end,nodes,avg_node_power\n" + stray
		for i := range 200 {
			log += row(i+1, i*500, i*500, i*500+500, 10, 1000)
		}
		if q := mustQueue(t, log); q.Span != 100_000 || q.Highest != 1000 {
			t.Errorf("%s: the period is %v s, and a node demands up to %v", name, q.Span, q.Highest)
		}
	}
}

func TestAFewJobsWithOneNodesEnergyDoNotSetTheIdleDraw(t *testing.T) {
	log := "job,start,end,nodes,avg_node_power\n"
	for i := range 40 {
		log += fmt.Sprintf("%d,%d,%d,10,%d\n", i, 1_700_000_000+i*500, 1_700_000_500+i*500, min(300+i*3000, 3000))
	}
	if q := mustQueue(t, log); q.Idle < 1000 {
		t.Errorf("an idle node draws %v", q.Idle)
	}
}

func TestThePeriodDoesNotBeginWhileAllTheLogsJobsStillWait(t *testing.T) {
	log := "job,submit,start,end,nodes\n"
	for i := range 200 {
		start := 1_700_000_000 + i*500
		log += fmt.Sprintf("%d,%d,%d,%d,10\n", i, start-20_000, start, start+500)
	}
	if q := mustQueue(t, log); q.Span != 100_000 {
		t.Errorf("the period is %v s", q.Span)
	}
}

func TestASharedNodeDrawsWhatItsColumnSays(t *testing.T) {
	const jobs = "\n1,1700000000,1700001000,1,n1,500\n2,1700000500,1700002000,1,n1,1000\n3,1700000800,1700001200,1,n1,500"
	for column, want := range map[string]string{
		"share_power_W": "1100 1100", "whole_power_W": "500 1000", "avg_node_power": "500 1000", "power_W": "Begin its name with share_",
	} {
		file, err := Read(strings.NewReader("job,start,end,nodes,nodelist,"+column+jobs), Hints{ForQueue: true})
		if err != nil {
			t.Fatal(err)
		}
		q, err := QueueOf(file, QueueOptions{})
		got := fmt.Sprint(err)
		if err == nil {
			got = fmt.Sprint(q.Jobs[0].Demand(0), q.Jobs[1].Demand(0))
		}
		if !strings.Contains(got, want) {
			t.Errorf("%s: got %s, want %s", column, got, want)
		}
	}
}
