package state

import "cmp"

// The kinds of request about nodes and their enclaves.
const (
	SetFloor    Kind = "set_floor"    // Nodes, Watts
	SetHardware Kind = "set_hardware" // Nodes, and any of Min, Max and Device
	MoveNodes   Kind = "move"         // Nodes, To
	AddNodes    Kind = "add_nodes"    // Nodes, and any of To, Min, Max and Device
	RemoveNodes Kind = "remove_nodes" // Nodes
	NodesOff    Kind = "nodes_off"    // Nodes, Spare
	NodesOn     Kind = "nodes_on"     // Nodes
	RevokeKeys  Kind = "revoke_keys"  // Nodes
	RotateKey   Kind = "rotate_key"   // Nodes, of which there is one

	TestDevices  Kind = "test_devices"  // Nodes
	ClearDevices Kind = "clear_devices" // Nodes

	CreateEnclave Kind = "create_enclave" // Nodes, To
	SplitEnclave  Kind = "split_enclave"  // Name, To
	MergeEnclaves Kind = "merge_enclaves" // Names, To
	EndEnclave    Kind = "end_enclave"    // Name
)

func nodeKinds() kindTable {
	return kindTable{
		SetFloor: {
			terms: terms{Operators, atCluster, routine, bounded, bySensors, everyNode}, traits: hasWatts,
			plan: forNodes((*State).planFloor), bounds: boundsNodes, was: wasFloor,
		},
		SetHardware: {
			terms: terms{Operators, atCluster, routine, bounded, bySensors, everyNode},
			plan:  forNodes((*State).planHardware), bounds: boundsNodes, was: wasHardware,
		},
		RemoveNodes: {
			terms: terms{Operators, atCluster, routine, bounded, byLedger, everyNode},
			plan:  forNodes((*State).planRemove), bounds: boundsNothing,
		},
		NodesOn: {
			terms: terms{Switchers, atCluster, routine, halfAgain, bySensors, everyNode},
			plan:  forNodes((*State).planOn), bounds: boundsNothing,
		},
		AddNodes: {
			terms: terms{Operators, atCluster, routine, bounded, bySensors, mostNodes},
			plan:  forNames((*State).planAdd), bounds: boundsNothing,
		},
		NodesOff: {
			terms: terms{Switchers, atCluster, routine, twiceAsMany, byLedger, everyNode},
			plan:  forNames((*State).planOff), bounds: boundsNothing,
		},
		RevokeKeys: {
			terms: terms{Admins, atCluster, routine, bounded, byLedger, everyNode},
			plan:  forNames((*State).planEndKeys), bounds: boundsNothing,
		},
		RotateKey: {
			terms: terms{Admins, atCluster, routine, bounded, byLedger, everyNode},
			plan:  forNames((*State).planEndKeys), bounds: boundsNothing,
		},
		TestDevices: {
			terms: terms{Operators, atCluster, routine, unbounded, byLedger, everyNode}, format: Format6,
			plan: forNodes((*State).planTest), bounds: boundsNothing,
		},
		ClearDevices: {
			terms: terms{Operators, atCluster, routine, unbounded, byLedger, everyNode}, format: Format6,
			plan: forNames((*State).planClear), bounds: boundsNothing,
		},
		MoveNodes: {
			terms: terms{Operators, atCluster, routine, bounded, byLedger, everyNode},
			plan:  (*State).planMoves, bounds: boundsNothing, was: wasEnclave,
		},
		CreateEnclave: {
			terms: terms{Operators, atCluster, routine, bounded, bySensors, everyNode},
			plan:  (*State).planMoves, bounds: boundsNothing, was: wasEnclave,
		},
		SplitEnclave: {
			terms: terms{Operators, atCluster, routine, bounded, bySensors, everyNode},
			plan:  (*State).planMoves, bounds: boundsNothing, visits: visitsAll,
		},
		MergeEnclaves: {
			terms: terms{Operators, atCluster, routine, bounded, bySensors, everyNode},
			plan:  (*State).planMoves, bounds: boundsNothing, visits: visitsAll,
		},
		EndEnclave: {
			terms: terms{Operators, atCluster, routine, bounded, bySensors, everyNode},
			plan:  (*State).planMoves, bounds: boundsNothing, visits: visitsAll,
		},
	}
}

// forNames returns the planner of a request whose nodes need not be registered.
func forNames(plan func(*State, []string, *Request) (func(), *Refusal)) planner {
	return func(s *State, r *Request) (func(), *Refusal) {
		names, refusal := r.nodeNames()
		if refusal != nil {
			return nil, refusal
		}
		return plan(s, names, r)
	}
}

// forNodes returns the planner of a request about registered nodes.
func forNodes(plan func(*State, []*Node, *Request) (func(), *Refusal)) planner {
	return func(s *State, r *Request) (func(), *Refusal) {
		nodes, refusal := s.nodesOf(r)
		if refusal != nil {
			return nil, refusal
		}
		return plan(s, nodes, r)
	}
}

// nodeNames also checks the name of any enclave that the nodes are to go to.
func (r *Request) nodeNames() ([]string, *Refusal) {
	names, refusal := expand(r.Nodes)
	namesEnclave := r.Kind == MoveNodes || r.Kind == CreateEnclave || r.To != ""
	if refusal == nil && namesEnclave {
		refusal = checkEnclaveName(r.To)
	}
	return names, refusal
}

func (s *State) nodesOf(r *Request) ([]*Node, *Refusal) {
	names, refusal := r.nodeNames()
	if refusal != nil {
		return nil, refusal
	}
	nodes, find := make([]*Node, len(names)), finder{state: s}
	for i, name := range names {
		nodes[i] = cmp.Or(find.member(name), s.off[name])
		if nodes[i] == nil {
			return nil, refuse(NotFound, "node %s is not registered", name)
		}
	}
	return nodes, nil
}
