// Package regroup decides which nodes should change enclave so that each job
// spans few enclaves. It is policy alone: it proposes moves, and the root
// checks and carries them out like an operator's.
//
// A moved node spends a moment at its floor, so a job is gathered once, when it
// starts, and no later step parts its nodes again. That is also why regrouping
// cannot oscillate: without new jobs it only brings the number of enclaves back
// into a band, always from one side.
package regroup

import "wattlease/internal/protocol/lease"

// The bounds of an enclave's size, and the mean size that regrouping aims for.
const (
	MinSize  = lease.MinEnclave
	MaxSize  = lease.MaxEnclave
	meanSize = 256
)

const (
	// batchNodes ends a batch, and so bounds the nodes that are at their floors for it. The step that crosses it is finished first.
	batchNodes = 512
	// batchesPerHome is when a job that cannot be gathered is given up, so that its nodes are not moved for ever.
	batchesPerHome = 8
	// jobsPerPlan and splitTries bound the work of a Plan that finds little to move.
	jobsPerPlan = 256
	splitTries  = 4
)

// Enclave is what the planner must know of every enclave.
type Enclave struct {
	Name string
	Size int
	// Busy keeps nodes from being moved in or out, as while an earlier move is under way.
	Busy bool
}

// Machine is the planner's view of the cluster. A node on its way to another
// enclave counts as being there. The slices are only read, and plans are
// deterministic if their order is.
type Machine interface {
	// Enclaves lists every enclave. One that is ending has size 0, which keeps its name taken.
	Enclaves() []Enclave
	// Members lists an enclave's nodes.
	Members(enclave string) []string
	// EnclaveOf names a node's enclave.
	EnclaveOf(node string) string
	// JobOf names the job that a node runs, or is empty for an idle node.
	JobOf(node string) string
	// NodesOf lists a job's nodes, and none once it has ended.
	NodesOf(job string) []string
}

// Move sends nodes to an enclave, which is new if the machine lacks the name.
type Move struct {
	Nodes []string
	To    string
}

// Planner remembers the jobs that are still to be gathered. The zero value is ready to use.
type Planner struct {
	waiting []waitingJob
	// splitFrom rotates the search for an enclave to split.
	splitFrom int
}

type waitingJob struct {
	name    string
	batches int // that have worked on it
	// partlyGathered means that only its nodes in busy enclaves are left to do.
	partlyGathered bool
}

// Started queues a job. A new leader calls it for every running job, which
// moves nothing for those that are gathered already.
func (p *Planner) Started(job string) { p.waiting = append(p.waiting, waitingJob{name: job}) }

// Waiting counts the queued jobs.
func (p *Planner) Waiting() int { return len(p.waiting) }

// Plan returns the next batch of moves. Applied in order, each one leaves every
// enclave that it touches ended or within bounds. A batch may name a node
// twice, and then only its last destination matters.
func (p *Planner) Plan(machine Machine) []Move {
	d := newDraft(machine)
	for range min(len(p.waiting), jobsPerPlan) {
		if d.full() {
			break
		}
		job := p.waiting[0]
		p.waiting = p.waiting[1:]
		if !d.gather(&job) {
			p.waiting = append(p.waiting, job)
		}
	}
	if !d.full() {
		p.keepCount(d)
	}
	return d.moves
}
