package state

// The kinds of request about circuits.
const (
	AddCircuit      Kind = "add_circuit"      // Name, Nodes, Watts
	SetLimit        Kind = "set_limit"        // Name, Watts
	RemoveCircuit   Kind = "remove_circuit"   // Name
	ImportCircuits  Kind = "import_circuits"  // Circuits, Prune
	ConfirmCircuits Kind = "confirm_circuits" // after a recovery
)

var circuitKinds = kindTable{
	AddCircuit:      {plan: (*State).planCircuits},
	SetLimit:        {plan: func(s *State, r *Request) (func(), *Refusal) { return s.planLimit(r.Name, r.Watts) }},
	RemoveCircuit:   {plan: func(s *State, r *Request) (func(), *Refusal) { return s.planRemoveCircuit(r.Name) }},
	ImportCircuits:  {plan: (*State).planCircuits},
	ConfirmCircuits: {plan: always((*State).confirmCircuits)},
}
