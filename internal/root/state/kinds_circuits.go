package state

// The kinds of request about circuits.
const (
	AddCircuit      Kind = "add_circuit"      // Name, Nodes, Watts
	SetLimit        Kind = "set_limit"        // Name, Watts
	RemoveCircuit   Kind = "remove_circuit"   // Name
	ImportCircuits  Kind = "import_circuits"  // Circuits, Prune
	ConfirmCircuits Kind = "confirm_circuits" // after a recovery
)

func circuitKinds() kindTable {
	return kindTable{
		AddCircuit: {
			terms: terms{Operators, atCluster, mayLower, bounded, bySensors, everyNode}, traits: hasWatts | rewires,
			plan: (*State).planCircuits, bounds: boundsCircuit,
		},
		SetLimit: {
			terms: terms{CapSetters, atCluster, lowering, unbounded, bySensors, everyNode}, traits: hasWatts | setsLimit,
			plan:   func(s *State, r *Request) (func(), *Refusal) { return s.planLimit(r.Name, r.Watts) },
			bounds: boundsCircuit, was: wasCircuit, visits: visitsIfRaised,
		},
		RemoveCircuit: {
			terms: terms{Operators, atCluster, mayLower, unbounded, bySensors, everyNode}, traits: rewires,
			plan:   func(s *State, r *Request) (func(), *Refusal) { return s.planRemoveCircuit(r.Name) },
			bounds: boundsNothing, was: wasCircuit, visits: visitsCircuit,
		},
		ImportCircuits: {
			terms: terms{Operators, atCluster, mayLower, bounded, bySensors, everyNode}, traits: rewires,
			plan: (*State).planCircuits, bounds: boundsCircuits, was: wasCircuits, visits: visitsPruned,
		},
		ConfirmCircuits: {
			terms: terms{Operators, atCluster, mayLower, unbounded, bySensors, everyNode},
			plan:  always((*State).confirmCircuits), bounds: boundsNothing,
		},
	}
}
