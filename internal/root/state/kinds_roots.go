package state

// The kinds of request about the roots themselves. The state only checks and records them, since package consensus keeps the list of roots.
const (
	AddRoot    Kind = "add_root"    // Name is its number, and To its address
	RemoveRoot Kind = "remove_root" // Name is its number
)

var rootKinds = kindTable{
	AddRoot:    {plan: (*State).planRootChange, format: Format4},
	RemoveRoot: {plan: (*State).planRootChange, format: Format4},
}

func (s *State) planRootChange(*Request) (func(), *Refusal) { return func() {}, nil }
