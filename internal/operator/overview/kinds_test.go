package overview

import (
	"testing"

	"wattlease/internal/root/state"
)

func TestEveryKindOfRequestIsPutIntoWords(t *testing.T) {
	for _, kind := range state.Kinds() {
		r := state.Request{Kind: kind, Title: "an event", Account: &state.Account{}, Ticket: &state.Ticket{}}
		if Describe(&r) == string(kind) {
			t.Errorf("%s has no wording", kind)
		}
	}
}
