package sim

import (
	"math"
	"slices"
	"strings"
	"testing"

	"wattlease/internal/root/joblog"
	"wattlease/internal/verify/scenario"
)

// energyErrors plays a day. For each job that ended 11 s before the day did,
// it gives the record, and by how much that is off the auditor's energy, beyond the device's bias
// and, for a job of under 100 samples, one reading at each end.
func energyErrors(t *testing.T, s *scenario.Scenario, each func(r joblog.Record, off float64)) {
	bills, err := newPlayback(s, 1, nil).bills()
	if err != nil {
		t.Fatal(err)
	}
	for _, b := range bills {
		job := s.Jobs[slices.IndexFunc(s.Jobs, func(j scenario.Job) bool { return j.ID == b.ID })]
		if sheet := s.Machine.Sheet(job.Nodes[0]); job.End < s.Duration-lastTallies {
			short := 0.0
			if job.End-job.Start < 100*sheet.Sample {
				short = 2 * sheet.Sample.Seconds() * float64(sheet.Max) * float64(len(job.Nodes)) / b.Truth.DrawJ
			}
			each(b.Record, math.Abs(float64(b.Sums.Joules)/b.Truth.DrawJ-1)-sheet.Bias-short)
		}
	}
}

// Managers and leaders die just before jobs start and end, and nodes move in between.
const dayOfFailovers = `
machine: {nodes: 256, cap: 600kW, enclave_size: 64, managers: 3, follow_jobs: true, device: DEVICE}
duration: 40s
jobs:
  - {id: a, start: 1s, end: 12s, power: [[0s, 3000W], [2s, 1500W]], period: 3s, noise: 0.02, nodes: "n[0001-0040,0100-0139]"}
  - {id: b, start: 6.05s, end: 18.05s, power: 3000W, nodes: "n[0141-0256]"}
  - {id: c, start: 12.05s, end: 24.05s, power: 2800W, nodes: "n[0001-0100]"}
events:
  - {at: 6s, do: kill, target: "root:leader", for: 2s}
  - {at: 11.95s, do: kill, target: "manager:e001", for: 2s}
  - {at: 18s, do: kill, target: "root:leader", for: 2s}
  - {at: 24s, do: kill, target: ["root:leader", "manager:e001"], for: 3s}
`

// Job a ends, and b starts on its nodes, while they are cut off for long enough to fall to their floors. Clocks drift, and a manager sleeps on tallies.
const dayOfPartitions = `
machine: {nodes: 128, cap: 350kW, enclave_size: 64, managers: 3, device: DEVICE}
duration: 40s
jobs:
  - {id: a, start: 1s, end: 11.5s, power: [[0s, 3000W], [2s, 1500W]], period: 3s, noise: 0.02, nodes: "n[0001-0064]"}
  - {id: b, start: 12s, end: 22.5s, power: 2900W, noise: 0.02, nodes: "n[0001-0064]"}
  - {id: c, start: 5s, end: 20s, power: 2800W, nodes: "n[0065-0128]"}
events:
  - {at: 2s, do: drift, target: "n[0001-0032]", rate: -0.05, for: 26s}
  - {at: 8s, do: drift, target: "n[0065-0128]", rate: 0.05, for: 26s}
  - {at: 11s, do: cut, target: "n[0001-0064]", for: 5s}
  - {at: 20.1s, do: pause, target: "manager:e002", for: 3s}
  - {at: 22s, do: cut, target: "n[0001-0016]", for: 2s}
`

// Its nodes hear of b only after its end, and nothing of c and d while those run. All roots restart just before e ends.
const dayOfShortJobs = `
machine: {nodes: 64, cap: 200kW, enclave_size: 64, managers: 2, device: DEVICE}
duration: 40s
jobs:
  - {id: a, start: 1s, end: 5s, power: 3000W, nodes: "n[0001-0064]"}
  - {id: b, start: 6s, end: 6.3s, power: 1500W, nodes: "n[0001-0064]"}
  - {id: c, start: 12.2s, end: 12.5s, power: 3000W, nodes: "n[0001-0064]"}
  - {id: d, start: 12.5s, end: 14s, power: 1500W, nodes: "n[0001-0064]"}
  - {id: e, start: 14s, end: 26s, power: 2800W, nodes: "n[0001-0064]"}
events:
  - {at: 5.5s, do: degrade, target: "manager:all", delay: 300ms, for: 3s}
  - {at: 12s, do: cut, target: "n[0001-0064]", for: 3s}
  - {at: 25s, do: kill, target: "root:all", for: 500ms}
`

func TestAShortJobIsChargedForItsOwnTimeHoweverLateItsNodesHearOfIt(t *testing.T) {
	checkEnergy(t, dayOfShortJobs)
}

func TestAJobsEnergyIsTheAuditorsThroughFailovers(t *testing.T) { checkEnergy(t, dayOfFailovers) }

func TestAJobsEnergyIsTheAuditorsThroughPartitionsAndDrift(t *testing.T) {
	checkEnergy(t, dayOfPartitions)
}

func checkEnergy(t *testing.T, text string) {
	for _, device := range []string{"ideal", "inband"} {
		t.Run(device, func(t *testing.T) {
			t.Parallel()
			day, err := scenario.Parse([]byte(strings.Replace(text, "DEVICE", device, 1)))
			if err != nil {
				t.Fatal(err)
			}
			judged := 0
			energyErrors(t, day, func(r joblog.Record, off float64) {
				judged++
				t.Logf("job %s is off by %.2f%%, and was throttled by %v", r.ID, 100*off, r.Holds)
				if off > 0.01 || r.Sums.Gap > 0 || r.Measured > r.Sums.Had {
					t.Errorf("job %s has %+v", r.ID, r.Sums)
				}
			})
			if judged != len(day.Jobs) {
				t.Errorf("%d jobs were judged", judged)
			}
		})
	}
}
