package state

// The kinds of event. An event is a Request in which the leader says, in Title, what
// happened with nobody asking. It changes nothing.
const (
	Elected  Kind = "election"
	TookOver Kind = "takeover"
	Fell     Kind = "fall"    // many nodes, to their floors
	Returned Kind = "return"  // many nodes, from their floors
	Contact  Kind = "contact" // a hall and its site have lost it, or found it again
)

// MostNodes is the Name of a fall of more than half of the nodes.
const MostNodes = "most"

var eventKinds = kindTable{
	Elected:  {plan: planEvent},
	TookOver: {plan: planEvent},
	Fell:     {plan: planEvent},
	Returned: {plan: planEvent},
	Contact:  {plan: planEvent, format: Format4},
}

func planEvent(*State, *Request) (func(), *Refusal) { return func() {}, nil }

// MaxEvents are kept apart from the history, so that a night of failovers cannot push operators' changes out of it.
const MaxEvents = 5000

// IsEvent reports whether the cluster sends this kind itself.
func (k Kind) IsEvent() bool {
	_, found := eventKinds[k]
	return found
}
