package signin

import "testing"

func TestAnEmptyKeyAcceptsNothing(t *testing.T) {
	if _, signed := Key(nil).Open(Key(nil).Sign(Session{})); signed {
		t.Error("a root that could not read its key would take anybody's session")
	}
}

func BenchmarkOpen(b *testing.B) {
	key := Key("a key")
	token := key.Sign(Session{Person: Person{"ana", "operator"}, At: 1 << 40, Expires: 1 << 41, Epoch: 1 << 40, Revision: 1 << 30})
	for b.Loop() {
		key.Open(token)
	}
}
