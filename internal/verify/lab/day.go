package lab

import (
	"fmt"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

const (
	shortestDay, longestDay = time.Second, time.Hour

	nodesPerCore = 160
	fewestNodes  = 320
	mostNodes    = 9600
)

// Day returns the demo's scenario, sized to a number of cores: a big job ends, the
// cap is cut, a manager and the root leader are killed, and a second big job starts.
func Day(cores int, length time.Duration) (*scenario.Scenario, error) {
	if length < shortestDay || length > longestDay {
		return nil, fmt.Errorf("the day must take from %v to %v, not %v", shortestDay, longestDay, length)
	}
	nodes := min(max(cores*nodesPerCore, fewestNodes), mostNodes)
	total := func(each power.Watts) power.Watts { return each * power.Watts(nodes) }
	at := func(percent int) time.Duration {
		return (length * time.Duration(percent) / 100).Truncate(time.Millisecond)
	}
	s := &scenario.Scenario{Name: "demo", Duration: length, Machine: scenario.NewMachine(nodes, total(2500))}
	s.Machine.NodesPerProcess, s.Machine.EnclaveSize, s.Machine.Managers = 32, min(nodes/5, 160), 2+nodes/1000

	// Jobs take the machine in fortieths.
	job := func(id string, first, count int, priority power.Priority, high, low power.Watts, start, end int) {
		period := time.Duration(2000+137*first) * time.Millisecond
		j := scenario.Job{
			ID: id, Priority: priority, Start: at(start), End: at(end), Spread: 0.03, Noise: 0.02,
			Power: []scenario.Step{{Power: high}, {At: period * 3 / 4, Power: low}}, Period: period,
		}
		for n := first*nodes/40 + 1; n <= (first+count)*nodes/40; n++ {
			j.Nodes = append(j.Nodes, n)
		}
		s.Jobs = append(s.Jobs, j)
	}
	job("climate", 0, 16, power.Normal, 3050, 2850, 0, 20)
	job("training", 0, 16, power.Normal, 3100, 2000, 32, 100)
	job("forecast", 16, 3, power.High, 2900, 2700, 0, 100)
	for i, id := range []string{"fusion", "genome", "lattice", "turbine", "catalyst", "quake", "galaxy"} {
		job(id, 19+2*i, 2, power.Normal, 3000-60*power.Watts(i), 2300, 0, 100)
	}
	job("backfill", 33, 3, power.Low, 2900, 2600, 0, 100)
	job("sweep", 36, 3, power.Low, 2700, 1900, 0, 100)

	s.Events = []scenario.Event{
		{At: at(45), Do: scenario.SetCap, Cap: total(1875)},
		{At: at(58), Do: scenario.Kill, Disk: scenario.DiskKept, For: at(10), Target: []scenario.Target{{Kind: scenario.TargetEnclaveManager, Enclave: "e001"}}},
		{At: at(72), Do: scenario.Kill, Disk: scenario.DiskKept, For: at(10), Target: []scenario.Target{{Kind: scenario.TargetLeader}}},
		{At: at(86), Do: scenario.SetCap, Cap: total(2500)},
	}
	return s, nil
}
