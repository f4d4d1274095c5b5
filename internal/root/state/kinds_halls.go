package state

// The kinds of request that a site takes about its halls.
const (
	AddHall    Kind = "add_hall"    // Name, Watts
	SetBase    Kind = "set_base"    // Name, Watts
	SetMinimum Kind = "set_minimum" // Name, Watts
	RemoveHall Kind = "remove_hall" // Name, Force, NoLoan
)

// The kinds of request that a cluster takes about its site.
const (
	JoinSite  Kind = "join_site"  // Ticket
	LeaveSite Kind = "leave_site" // Force
)

func hallKinds() kindTable {
	return kindTable{
		AddHall: {
			terms: terms{Admins, atSite, mayLower, unbounded, bySensors, everyNode}, format: Format4,
			plan: (*State).planAddHall, bounds: boundsNothing,
		},
		SetBase: {
			terms: terms{Operators, atSite, mayLower, unbounded, bySensors, everyNode}, format: Format4,
			plan: (*State).planBase, bounds: boundsHall, was: wasBase,
		},
		SetMinimum: {
			terms: terms{Operators, atSite, routine, unbounded, byLedger, namedNodes}, format: Format6,
			plan: (*State).planMinimum, bounds: boundsNothing, was: wasMinimum,
		},
		RemoveHall: {
			terms: terms{Admins, atSite, mayLower, unbounded, bySensors, everyNode}, format: Format4,
			plan: (*State).planRemoveHall, bounds: boundsNothing, was: wasBase,
		},
		JoinSite: {
			terms: terms{Admins, atCluster, mayLower, unbounded, bySensors, everyNode}, format: Format4,
			plan: (*State).planJoin, bounds: boundsAll,
		},
		LeaveSite: {
			terms: terms{Admins, atCluster, mayLower, unbounded, bySensors, everyNode}, format: Format4,
			plan: (*State).planLeave, bounds: boundsAll,
		},
	}
}
