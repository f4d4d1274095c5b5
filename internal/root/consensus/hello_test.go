package consensus

import (
	"slices"
	"testing"
)

func TestAHelloThatEndsBeforeUnheardKeepsItsMembership(t *testing.T) {
	membership := founding(firstIDs(3))
	encoded, err := Message{hello: &hello{Holds: true}, membership: &membership}.AppendBinary(nil)
	must(err)
	end := len(encoded) - len(membership.encode())
	var m Message
	must(m.UnmarshalBinary(slices.Delete(encoded, end-1, end)))
	if !m.hello.Holds || m.hello.Unheard != 0 || *m.membership != membership {
		t.Errorf("it is read as %+v, with %+v", m.hello, m.membership)
	}
}
