package state

import "testing"

func TestAChangeThatFollowsItsTokensRevocationInTheLogIsDenied(t *testing.T) {
	a := newAsked(t)
	old, renewed := Account{Name: "slurm", Hash: [32]byte{1}}, Account{Name: "slurm", Hash: [32]byte{2}}
	lowering := func(id string, by Account) Request {
		return Request{ID: id, Kind: SetCap, Watts: a.Cap - 1, Actor: by.Name, Token: by.Fingerprint()}
	}
	a.ask(Request{Kind: AddToken, Account: &old}, "")
	saved := a.ask(lowering("first", old), "")
	a.ask(Request{Kind: RevokeToken, Name: "slurm"}, "")
	before := a.Cap

	a.ask(lowering("second", old), Denied)
	a.ask(Request{Kind: AddToken, Account: &renewed}, "")
	a.ask(lowering("second", old), Denied)
	if retried := a.ask(lowering("first", old), ""); retried != saved || a.Cap != before || len(a.Denials) != 1 {
		t.Fatalf("the retry got revision %d for %d; the cap went from %v to %v, with %d denials", retried, saved, before, a.Cap, len(a.Denials))
	}
	a.ask(lowering("second", renewed), "")
}
