package state

import (
	"crypto/sha256"
	"fmt"
	"testing"
)

func TestOnlyALastingAdminReplacesTheFirstTokenOfARecreatedCluster(t *testing.T) {
	s := new(State)
	s.CreatedAgain, s.Accounts = true, []Account{{Name: "admin", Role: AdminRole, InDoubt: true}}
	for account, refused := range map[Account]bool{{Role: AdminRole}: false, {Role: AdminRole, Expires: 1}: true, {Role: gridRole}: true} {
		if _, refusal := s.planAddToken(&account, KeyHolder); (refusal != nil) != refused {
			t.Errorf("%+v got %v", account, refusal)
		}
	}
}

func TestTheLongestExpiredTokenGivesUpItsPlace(t *testing.T) {
	s := New()
	s.format = Newest
	for i := range maxAccounts {
		name := fmt.Sprintf("t%04d", i)
		s.Accounts = append(s.Accounts, Account{Name: name, Hash: sha256.Sum256([]byte(name)), Expires: int64(5000 - i)})
	}
	if _, refusal := s.planAddToken(&Account{Name: "next", At: 4000}, "admin"); refusal == nil {
		t.Fatal("a token that still works gave up its place")
	}
	add, refusal := s.planAddToken(&Account{Name: "next", At: 4500}, "admin")
	if refusal != nil {
		t.Fatal(refusal.Message)
	}
	add()
	if _, kept := s.findAccount("t0999"); kept || len(s.Accounts) != maxAccounts || s.Accounts[0].Name != "next" {
		t.Errorf("there are %d tokens, and the oldest is kept: %v", len(s.Accounts), kept)
	}
}

func TestKeysAreConfirmedOnlyOnceEachUnknownRevokedNameIsExplained(t *testing.T) {
	s := New()
	s.format, s.Doubts = Newest, DoubtKeys
	revoke, _ := s.planEndKeys([]string{"n65", "rack7"}, &Request{Kind: RevokeKeys})
	revoke()
	for gone, refused := range map[string]bool{"": true, "n65": true, "n[": true, "n65,rack7": false} {
		if _, refusal := s.planConfirmTokens(&Request{Kind: ConfirmTokens, Nodes: gone}); (refusal != nil) != refused {
			t.Errorf("with %q gone: %v", gone, refusal)
		}
	}
}
