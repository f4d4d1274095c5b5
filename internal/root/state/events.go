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

func eventKinds() kindTable {
	event := kindSpec{terms: terms{TheRoots, atEither, routine, unbounded, bySensors, everyNode}, plan: planNothing, bounds: boundsNothing}
	ofHalls := event
	ofHalls.format = Format4
	return kindTable{Elected: event, TookOver: event, Fell: event, Returned: event, Contact: ofHalls}
}

// MaxEvents are kept apart from the history, so that a night of failovers cannot push operators' changes out of it.
const MaxEvents = 5000
