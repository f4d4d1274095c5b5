package sim

import (
	"math"
	"strings"
	"testing"
	"time"

	"wattlease/internal/root/billing"
	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/scenario"
)

// recordsOf describes a job's runs as the committed log has them.
func (w *world) recordsOf(id string) []billing.Record {
	book := w.log.state.Book()
	records := book.Unsaved(id, book.Now)
	for _, r := range book.RunsOf(id) {
		if r.Ended != 0 && r.Stale == 0 {
			records = append(records, *r.Saved)
		}
	}
	return records
}

// energyErrors plays a day. For each job of 100 samples or more that ended 11 s before the day did,
// it gives the record, and by how much that is off the auditor's energy, beyond the device's bias.
func energyErrors(t *testing.T, s *scenario.Scenario, each func(r billing.Record, off float64)) {
	k := newPlayback(s, 1, nil)
	record, _, err := k.play()
	if err != nil {
		t.Fatal(err)
	}
	analysis, err := audit.Score(record)
	if err != nil {
		t.Fatal(err)
	}
	for i, job := range s.Jobs {
		sheet, records := s.Machine.Sheet(job.Nodes[0]), k.recordsOf(job.ID)
		if job.End-job.Start >= 100*sheet.Sample && job.End < s.Duration-11*time.Second && len(records) > 0 {
			each(records[0], math.Abs(float64(records[0].Sums.Joules)/analysis.Jobs[i].DrawJ-1)-sheet.Bias)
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

// Most datagrams are lost while a job ends, and for 15 s more.
const dayOfLoss = `
machine: {nodes: 64, cap: 200kW, enclave_size: 64, managers: 1, device: DEVICE}
duration: 60s
jobs:
  - {id: a, start: 1s, end: 14s, power: 2500W, nodes: "n[0001-0064]"}
events:
  - {at: 13s, do: degrade, target: "n[0001-0064]", loss: 0.6, for: 16s}
`

func TestAJobsEnergyIsTheAuditorsThroughLoss(t *testing.T) { checkEnergy(t, dayOfLoss) }

func TestAJobsEnergyIsTheAuditorsThroughFailovers(t *testing.T) {
	t.Parallel()
	checkEnergy(t, dayOfFailovers)
}

func TestAJobsEnergyIsTheAuditorsThroughPartitionsAndDrift(t *testing.T) {
	t.Parallel()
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
			energyErrors(t, day, func(r billing.Record, off float64) {
				judged++
				t.Logf("job %s is off by %.2f%%, and was throttled by %v", r.ID, 100*off, r.Holds)
				if off > 0.01 || r.Sums.Gap > 0 {
					t.Errorf("job %s has %+v", r.ID, r.Sums)
				}
			})
			if judged != len(day.Jobs) {
				t.Errorf("%d jobs were judged", judged)
			}
		})
	}
}

// A rhythm of two samples shows each sensor the same two instants of it.
const dayOfRhythm = `
machine: {nodes: 64, cap: 250kW, enclave_size: 64, managers: 1, nodes_per_process: 64, device: DEVICE}
duration: 25s
jobs:
  - {id: a, start: 1s, end: 12s, power: [[0s, 3000W], [30ms, 1500W]], period: 100ms, nodes: "n[0001-0064]"}
`

func TestAJobsEnergyIsTheAuditorsWhateverItsRhythm(t *testing.T) { checkEnergy(t, dayOfRhythm) }

// Jobs a and b are always throttled, and their nodes hear 6 s late that one has given way to the other.
// Job c is throttled by the cap until just before its end. Its nodes hear of that late, but before their leases run out.
const dayOfThrottledEdges = `
machine: {nodes: 128, cap: 240kW, enclave_size: 64, managers: 1}
duration: 25s
jobs:
  - {id: a, start: 1s, end: 12s, power: 3000W, nodes: "n[0001-0064]"}
  - {id: b, start: 12s, end: 22s, power: 3000W, nodes: "n[0001-0064]"}
  - {id: c, start: 1s, end: 8s, power: [[0s, 3100W], [6s, 1300W]], nodes: "n[0065-0128]"}
events:
  - {at: 7.9s, do: cut, target: "n[0001-0064]", for: 10s}
  - {at: 7.9s, do: cut, target: "n[0065-0128]", for: 1500ms}
`

func TestTimeThrottledIsThatBetweenTheNotices(t *testing.T) {
	day, err := scenario.Parse([]byte(dayOfThrottledEdges))
	if err != nil {
		t.Fatal(err)
	}
	k := newPlayback(day, 1, nil)
	if _, _, err := k.play(); err != nil {
		t.Fatal(err)
	}
	for id, want := range map[string]float64{"a": 11, "b": 10, "c": 6} {
		r := k.recordsOf(id)[0]
		if got := float64(r.Sums.Throttled) / 64_000; math.Abs(got-want) > 0.3 {
			t.Errorf("job %s was throttled for %v s, and has %.2f s: %+v", id, want, got, r.Holds)
		}
	}
}

// Each kill comes seconds after the agents' last tallies. Those of job b stay away.
const dayOfKilledAgents = `
machine: {nodes: 64, cap: 200kW, enclave_size: 64, managers: 1}
duration: 30s
jobs:
  - {id: a, start: 1s, end: 17.2s, power: 2500W, nodes: "n[0001-0032]"}
  - {id: b, start: 1s, end: 18s, power: 2500W, nodes: "n[0033-0064]"}
events:
  - {at: 17s, do: kill, target: "n[0001-0032]", for: 100ms}
  - {at: 17s, do: kill, target: "n[0033-0064]", for: 12s}
`

func TestAKilledAgentLosesOnlyWhatItCountedSinceItsLastRenewal(t *testing.T) {
	day, err := scenario.Parse([]byte(dayOfKilledAgents))
	if err != nil {
		t.Fatal(err)
	}
	judged := 0
	energyErrors(t, day, func(r billing.Record, _ float64) {
		if judged++; r.Measured < 32*15_400 {
			t.Errorf("job %s has %d ms of each node's first 16 s", r.ID, r.Measured/32)
		}
	})
	if judged != 2 {
		t.Errorf("%d jobs were judged", judged)
	}
}
