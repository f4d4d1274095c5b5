package overview

import (
	"slices"

	"wattlease/internal/root/state"
)

// NodesPerVisit is how many nodes a few milliseconds of the root's loop copy.
const NodesPerVisit = 8192

// copied says which version of an enclave's members a Detail has.
type copied struct {
	enclave               *state.Enclave
	members               int
	roster, jobs, changed uint64 // revisions
}

// NewDetail makes room for that many nodes.
func NewDetail(nodes int) *Detail { return &Detail{members: make([]member, nodes)[:0]} }

// Prepare copies about NodesPerVisit nodes, which Capture then skips unless their enclaves change.
// Copying a large cluster in one visit to the loop would outlast the election timeout.
func (d *Detail) Prepare(s *state.State) { d.copyMembers(s, NodesPerVisit) }

// copyMembers brings the members up to date, by whole enclaves, until it has copied most or more.
func (d *Detail) copyMembers(s *state.State, most int) {
	first := 0
	for i, e := range s.Enclaves {
		if most <= 0 {
			return
		}
		version := copied{e, len(e.Members), e.Roster, e.Jobs, s.Changed}
		end := first + len(e.Members)
		if i == len(d.copied) || d.copied[i].members != version.members {
			// This enclave is new or has another size, so it and all later ones must be copied anew.
			d.copied = append(d.copied[:i], copied{})
			d.members = slices.Grow(d.members[:first], len(e.Members))[:end]
		}
		if d.copied[i] != version {
			for k, n := range e.Members {
				d.members[first+k] = memberOf(n, i)
			}
			d.copied[i] = version
			most -= len(e.Members)
		}
		first = end
	}
	d.copied, d.members = d.copied[:len(s.Enclaves)], d.members[:first]
}

func memberOf(n *state.Node, enclave int) member {
	return member{
		name: n.Name, target: n.Target, nodeJobs: jobsOfNode(n), floor: n.TargetFloor(), reserved: n.Reserved, enclave: int32(enclave),
		limits: n.Range(), highest: n.HighestSetting(), registered: n.Sheet, reported: n.Hardware, circuit: n.Circuit, hold: n.Hold(),
		floorPending: n.FloorSince != 0, moving: n.Leaving != 0, goingOff: n.Stage().IsSaidOff(), addr: n.Addr, version: n.Version,
		testing: n.Testing, passed: n.Passed, partly: n.Partly,
	}
}
