package state

// The kinds of request about who may call the API.
const (
	AddToken    Kind = "add_token"    // Account
	RevokeToken Kind = "revoke_token" // Name

	ConfirmTokens Kind = "confirm_tokens" // and nodes' keys, after a recovery; Nodes are those that are gone
)

var tokenKinds = kindTable{
	AddToken:      {plan: func(s *State, r *Request) (func(), *Refusal) { return s.planAddToken(r.Account, r.Actor) }},
	RevokeToken:   {plan: func(s *State, r *Request) (func(), *Refusal) { return s.planRevokeToken(r.Name, r.Actor) }},
	ConfirmTokens: {plan: (*State).planConfirmTokens},
}
