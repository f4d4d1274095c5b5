package state

// The kinds of request that a site takes about its halls.
const (
	AddHall    Kind = "add_hall"    // Name, Watts
	SetBase    Kind = "set_base"    // Name, Watts
	RemoveHall Kind = "remove_hall" // Name, Force
)

// The kinds of request that a cluster takes about its site.
const (
	JoinSite  Kind = "join_site"  // Ticket
	LeaveSite Kind = "leave_site" // Force
)

var hallKinds = kindTable{
	AddHall:    {plan: (*State).planAddHall, format: Format4},
	SetBase:    {plan: (*State).planBase, format: Format4},
	RemoveHall: {plan: (*State).planRemoveHall, format: Format4},
}

var tieKinds = kindTable{
	JoinSite:  {plan: (*State).planJoin, format: Format4},
	LeaveSite: {plan: (*State).planLeave, format: Format4},
}

// siteKinds has the kinds that a site takes. It has no nodes, and so no jobs or circuits.
var siteKinds = joinKinds(limitKinds, tokenKinds, eventKinds, rootKinds, hallKinds)

// AskAHall is a site's answer to a call about nodes or jobs.
const AskAHall = "this is a site, which has halls and no nodes; name a hall's directory with --cluster"

// checkLevel refuses a request that belongs to the other level of the tree.
func (s *State) checkLevel(kind Kind) *Refusal {
	_, forSite := siteKinds[kind]
	_, aboutHalls := hallKinds[kind]
	switch {
	case s.IsSite && kind == SetRamp: // a hall's draw rises to its base without asking
		return refuse(Invalid, "a site cannot bound how fast its halls' draw rises; set a ramp in each hall")
	case s.IsSite && !forSite:
		return refuse(Invalid, AskAHall)
	case !s.IsSite && aboutHalls:
		return refuse(Invalid, "this cluster is not a site; name the site's directory with --cluster")
	}
	return nil
}
