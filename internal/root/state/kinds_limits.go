package state

// The kinds of request about the whole machine's watts.
const (
	SetCap   Kind = "set_cap"  // Watts, Ramp
	SetFeed  Kind = "set_feed" // Watts
	Restored Kind = "restore"  // not a request, but a recovery's line in the history; Watts is its cap

	AddLimit      Kind = "add_limit"      // Name, Watts, Share, Times, Ramp, Circuit
	ChangeLimit   Kind = "change_limit"   // Name, and any of Watts, Share, Times and Ramp
	RemoveLimit   Kind = "remove_limit"   // Name
	ConfirmLimits Kind = "confirm_limits" // after a recovery
	SetLoad       Kind = "set_load"       // Name, Watts, Terms
	RemoveLoad    Kind = "remove_load"    // Name
	SetRamp       Kind = "set_ramp"       // Ramp, Band
)

var limitKinds = kindTable{
	SetCap:        {plan: (*State).planCap},
	SetFeed:       {plan: func(s *State, r *Request) (func(), *Refusal) { return s.planFeed(r.Watts) }},
	AddLimit:      {plan: (*State).planSchedule},
	ChangeLimit:   {plan: (*State).planChangeLimit, format: Format4},
	RemoveLimit:   {plan: (*State).planSchedule},
	ConfirmLimits: {plan: (*State).planSchedule},
	SetLoad:       {plan: (*State).planSchedule},
	RemoveLoad:    {plan: (*State).planSchedule},
	SetRamp:       {plan: (*State).planSchedule},
}
