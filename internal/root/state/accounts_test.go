package state

import "testing"

func TestOnlyALastingAdminReplacesTheFirstTokenOfARecreatedCluster(t *testing.T) {
	s := new(State)
	s.CreatedAgain, s.Accounts = true, []Account{{Name: "admin", Role: AdminRole, InDoubt: true}}
	for account, refused := range map[Account]bool{{Role: AdminRole}: false, {Role: AdminRole, Expires: 1}: true, {Role: gridRole}: true} {
		if _, refusal := s.planAddToken(&account, KeyHolder); (refusal != nil) != refused {
			t.Errorf("%+v got %v", account, refusal)
		}
	}
}
