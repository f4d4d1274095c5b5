package state

// The kinds of request about the whole machine's watts.
const (
	SetCap   Kind = "set_cap"  // Watts, Ramp
	SetFeed  Kind = "set_feed" // Watts
	Restored Kind = "restore"  // not a request, but a recovery's line in the history; Watts is its cap

	AddLimit      Kind = "add_limit"      // Name, Watts, Share, Times, Ramp, Circuit
	ChangeLimit   Kind = "change_limit"   // Name, and any of Watts, Share, Times and Ramp
	RemoveLimit   Kind = "remove_limit"   // Name
	ConfirmLimits Kind = "confirm_limits" // after a recovery, or a reboot with no caches
	SetLoad       Kind = "set_load"       // Name, Watts, Terms
	RemoveLoad    Kind = "remove_load"    // Name
	SetRamp       Kind = "set_ramp"       // Ramp, Band
)

func limitKinds() kindTable {
	return kindTable{
		SetCap: {
			terms: terms{CapSetters, atEither, lowering, unbounded, bySensors, everyNode}, traits: hasWatts | setsLimit,
			plan: (*State).planCap, bounds: boundsAll, was: wasCap,
		},
		SetFeed: {
			terms:  terms{Admins, atEither, mayLower, unbounded, bySensors, everyNode},
			plan:   func(s *State, r *Request) (func(), *Refusal) { return s.planFeed(r.Watts) },
			bounds: boundsNothing, was: wasFeed,
		},
		AddLimit: {
			terms: terms{Limiters, atEither, lowering, unbounded, bySensors, everyNode}, traits: hasWatts | setsLimit | needsTime,
			plan: (*State).planSchedule, bounds: boundsByLimit, was: wasNamedLimit,
		},
		ChangeLimit: {
			terms: terms{Limiters, atEither, lowering, unbounded, bySensors, everyNode}, traits: setsLimit | needsTime, format: Format4,
			plan: (*State).planChangeLimit, bounds: boundsByLimit, was: wasNamedLimit,
		},
		RemoveLimit: {
			terms: terms{Limiters, atEither, mayLower, unbounded, bySensors, everyNode}, traits: needsTime,
			plan: (*State).planSchedule, bounds: boundsNothing, was: wasNamedLimit,
		},
		ConfirmLimits: {
			terms: terms{Operators, atEither, mayLower, unbounded, bySensors, everyNode},
			plan:  (*State).planConfirmLimits, bounds: boundsNothing,
		},
		SetLoad: {
			terms: terms{Meters, atEither, mayLower, unbounded, bySensors, everyNode}, traits: needsTime,
			plan: (*State).planSchedule, bounds: boundsAll, was: wasLoad,
		},
		RemoveLoad: {
			terms: terms{Operators, atEither, mayLower, unbounded, bySensors, everyNode},
			plan:  (*State).planSchedule, bounds: boundsNothing, was: wasLoad,
		},
		SetRamp: {
			terms: terms{Operators, atEither, mayLower, unbounded, bySensors, everyNode},
			plan:  (*State).planSchedule, bounds: boundsAll, was: wasRamp,
		},
	}
}
