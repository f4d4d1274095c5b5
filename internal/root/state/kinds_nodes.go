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

	CreateEnclave Kind = "create_enclave" // Nodes, To
	SplitEnclave  Kind = "split_enclave"  // Name, To
	MergeEnclaves Kind = "merge_enclaves" // Names, To
	EndEnclave    Kind = "end_enclave"    // Name
)

var nodeKinds = kindTable{
	SetFloor:      {plan: (*State).planForNodes},
	SetHardware:   {plan: (*State).planForNodes},
	MoveNodes:     {plan: (*State).planForNodes},
	AddNodes:      {plan: (*State).planForNodes},
	RemoveNodes:   {plan: (*State).planForNodes},
	NodesOff:      {plan: (*State).planForNodes},
	NodesOn:       {plan: (*State).planForNodes},
	RevokeKeys:    {plan: (*State).planForNodes},
	RotateKey:     {plan: (*State).planForNodes},
	CreateEnclave: {plan: (*State).planForNodes},
	SplitEnclave:  {plan: func(s *State, r *Request) (func(), *Refusal) { return s.planSplit(r.Name, r.To) }},
	MergeEnclaves: {plan: func(s *State, r *Request) (func(), *Refusal) { return s.planMerge(r.Names, r.To) }},
	EndEnclave:    {plan: func(s *State, r *Request) (func(), *Refusal) { return s.planEnd(r.Name) }},
}

func (s *State) planForNodes(r *Request) (func(), *Refusal) {
	names, refusal := expand(r.Nodes)
	namesEnclave := r.Kind == MoveNodes || r.Kind == CreateEnclave || r.To != ""
	if refusal == nil && namesEnclave {
		refusal = checkEnclaveName(r.To)
	}
	if refusal != nil {
		return nil, refusal
	}
	switch r.Kind {
	case AddNodes:
		return s.planAdd(names, r)
	case NodesOff:
		return s.planOff(names, r)
	case RevokeKeys, RotateKey:
		return s.planEndKeys(names, r)
	}
	nodes, find := make([]*Node, len(names)), finder{state: s}
	for i, name := range names {
		nodes[i] = cmp.Or(find.member(name), s.off[name])
		if nodes[i] == nil {
			return nil, refuse(NotFound, "node %s is not registered", name)
		}
	}
	switch r.Kind {
	case SetFloor:
		return s.planFloor(nodes, r.Watts)
	case SetHardware:
		return s.planHardware(nodes, r)
	case MoveNodes:
		return s.planMove(nodes, r.To)
	case RemoveNodes:
		return s.planRemove(nodes)
	case NodesOn:
		return s.planOn(nodes, r)
	default:
		return s.planCreate(nodes, r.To)
	}
}
