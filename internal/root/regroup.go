package root

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/policy/regroup"
	"wattlease/internal/root/state"
)

// regroupGap spaces batches of regrouping moves. A shorter one gathers a job sooner, with more nodes at their floors at once.
const regroupGap = 100 * time.Millisecond

// regrouper makes enclaves follow jobs, if the cluster is set to.
type regrouper struct {
	planner regroup.Planner
	planned clock.Time
}

func (r *regrouper) begin(s *state.State) {
	for _, j := range slices.SortedFunc(s.Jobs(), func(a, b *state.Job) int { return cmp.Compare(a.Started, b.Started) }) {
		r.started(s, j.Name)
	}
}

func (r *regrouper) started(s *state.State, job string) {
	if s.FollowJobs {
		r.planner.Started(job)
	}
}

// plan returns the next batch, with each node's last destination only.
func (r *regrouper) plan(l *leader, now clock.Time) (moves []state.Move) {
	if !l.state.FollowJobs || now.Sub(r.planned) < regroupGap {
		return nil
	}
	r.planned = now
	place := map[string]int{}
	for _, m := range r.planner.Plan(plannerView{l, now}) {
		for _, node := range m.Nodes {
			if i, again := place[node]; again {
				moves[i].To = m.To
			} else {
				place[node], moves = len(moves), append(moves, state.Move{Node: node, To: m.To})
			}
		}
	}
	return moves
}

// plannerView implements regroup.Machine.
type plannerView struct {
	*leader
	now clock.Time
}

// Enclaves marks as busy those where a move could get stuck, and leave nodes
// waiting at their floors.
func (m plannerView) Enclaves() []regroup.Enclave {
	enclaves := make([]regroup.Enclave, len(m.enclaves))
	for i, e := range m.enclaves {
		moving := e.Size != len(e.Members) || e.hasLeavers()
		busy := moving || !placementSource{e}.Status(m.now).RunsSmoothly() || e.answering() != e.Size
		enclaves[i] = regroup.Enclave{Name: e.Name, Size: e.Size, Busy: busy}
	}
	return enclaves
}

func (m plannerView) Members(enclave string) (names []string) {
	if e := m.state.Enclave(enclave); e != nil {
		for _, n := range e.Members {
			names = append(names, n.Name)
		}
	}
	return names
}

func (m plannerView) EnclaveOf(node string) string {
	n := m.state.Node(node)
	return cmp.Or(n.Target, n.Enclave)
}

func (m plannerView) JobOf(node string) string {
	if j := m.state.Node(node).Job(); j != nil {
		return j.Name
	}
	return ""
}

func (m plannerView) NodesOf(job string) (names []string) {
	if j := m.state.Job(job); j != nil {
		for n := range j.Nodes() {
			names = append(names, n.Name)
		}
	}
	return names
}
