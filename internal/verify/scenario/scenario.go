// Package scenario reads and writes the description of a run: a machine, its
// jobs, and the requests and faults that befall it. It also computes demand,
// which only simulated hardware and the auditor may know.
package scenario

import (
	"slices"
	"time"

	"wattlease/internal/base/power"
)

// Scenario is one run. Its times count from time zero, and its nodes are
// numbers that count from 1.
type Scenario struct {
	Name     string
	Duration time.Duration
	Machine  Machine
	Jobs     []Job
	Events   []Event // in time order, once parsed
}

// Job is a workload on a set of nodes, from Start up to End.
type Job struct {
	ID          string
	Nodes       []int // ascending
	Start, End  time.Duration
	Priority    power.Priority
	Unannounced bool          // the cluster is told nothing of it
	Power       []Step        // ascending, the first at 0
	Period      time.Duration // after which the steps repeat; 0 for never
	Spread      float64       // fixed difference between nodes, as a fraction
	Noise       float64       // difference that changes every 500 ms, as a fraction
	Skew        time.Duration // its nodes take each step up to this much late

	Range power.JobRange // for each of its nodes

	Sync  time.Duration // the work between two barriers; 0 if its demand follows the clock
	Wait  power.Watts   // the most that a node demands while it waits at a barrier; 0 for no limit
	Curve float64       // a node's speed is the fed part of its demand above idle, to this power; 0 stands for 1
}

// MinSync is the least work between two barriers.
const MinSync = 50 * time.Millisecond

// Synchronous reports whether the job advances at its slowest node's pace.
func (j *Job) Synchronous() bool { return j.Sync > 0 }

// Synchronous reports whether any job is.
func (s *Scenario) Synchronous() bool {
	return slices.ContainsFunc(s.Jobs, func(j Job) bool { return j.Synchronous() })
}

// Class is the priority that the job is served at: the cluster cannot know that
// of a job that it was never told of.
func (j *Job) Class() power.Priority {
	if j.Unannounced {
		return power.Normal
	}
	return j.Priority
}

// Step is a job's power per node from At after its start.
type Step struct {
	At    time.Duration
	Power power.Watts
}

// Action is what an event does.
type Action string

// The operators' requests, then the faults.
const (
	SetCap   Action = "set_cap"
	SetFloor Action = "set_floor"
	SetLimit Action = "set_limit"
	Move     Action = "move"
	Kill     Action = "kill"
	Pause    Action = "pause"
	Hang     Action = "hang"
	Cut      Action = "cut"
	Degrade  Action = "degrade"
	Drift    Action = "drift"

	MeterFault Action = "meter_fault"
)

// IsRequest tells an operator's request from a fault.
func (a Action) IsRequest() bool {
	return slices.Contains([]Action{SetCap, SetFloor, SetLimit, Move}, a)
}

// Outcome is how a request ended for its client.
type Outcome string

// The outcomes. A scenario can expect only the first two.
const (
	OK      Outcome = "ok"
	Refused Outcome = "refused"
	Unknown Outcome = "unknown"
)

// Disk is what a killed root finds when it comes back.
type Disk string

// The disks.
const (
	DiskKept  Disk = "kept"
	DiskEmpty Disk = "empty"
	DiskOld   Disk = "old" // its copy from time zero
)

// The bounds of Event.Rate.
const (
	MaxDrift     = 0.05
	StoppedClock = -1.0
)

// Event is a request or a fault. Fields that its action does not take are zero.
type Event struct {
	At time.Duration
	Do Action

	Cap     power.Watts
	Nodes   []int // ascending
	Floor   power.Watts
	To      string
	Circuit string
	Limit   power.Watts
	Expect  Outcome // empty when any outcome will do

	Target          []Target
	From            []Target      // of a cut; empty for every other process
	For             time.Duration // 0 for the rest of the run
	Disk            Disk
	OneWay          bool
	Loss, Duplicate float64
	Delay, Jitter   time.Duration
	Rate            float64
	Meter           MeterFaultKind
}
