package state

// The kinds of request about who may call the API.
const (
	AddToken    Kind = "add_token"    // Account
	RevokeToken Kind = "revoke_token" // Name, which may be a person's
	SignOut     Kind = "sign_out"     // ends the session that sent it

	ConfirmTokens Kind = "confirm_tokens" // and nodes' keys, after a recovery; Nodes are those that are gone
)

func tokenKinds() kindTable {
	return kindTable{
		AddToken: {
			terms: terms{Admins, atEither, routine, unbounded, bySensors, everyNode}, traits: noConflict,
			plan:   func(s *State, r *Request) (func(), *Refusal) { return s.planAddToken(r.Account, r.Actor) },
			bounds: boundsNothing,
		},
		RevokeToken: {
			terms: terms{Admins, atEither, pressing, unbounded, bySensors, everyNode}, traits: noConflict,
			plan:   func(s *State, r *Request) (func(), *Refusal) { return s.planRevokeToken(r.Name, r.Actor) },
			bounds: boundsNothing,
		},
		SignOut: {
			terms: terms{Everyone, atEither, routine, unbounded, bySensors, everyNode}, traits: noConflict, format: Format6,
			plan:   func(s *State, r *Request) (func(), *Refusal) { return s.planEndSessions(r.Actor, r.Token) },
			bounds: boundsNothing,
		},
		ConfirmTokens: {
			terms: terms{Admins, atEither, routine, unbounded, bySensors, everyNode},
			plan:  (*State).planConfirmTokens, bounds: boundsNothing,
		},
	}
}
