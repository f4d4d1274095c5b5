package seal

import (
	"slices"
	"testing"

	"wattlease/internal/protocol/wire"
)

func TestQuickTagsAreUsedOnlyWhileThePeerKnowsThem(t *testing.T) {
	agent, manager := node("a"), ForManager(secret, 1)
	pass := func(from, to *Sealer, m wire.Message, quick bool) {
		t.Helper()
		data := sealed(t, from, m)
		if expect(t, to, data, nil); IsQuick(data) != quick {
			t.Fatalf("%T has a quick tag: %t", m, !quick)
		}
	}
	report, grant := &wire.Report{Node: "a"}, &wire.Grant{Node: "a"}
	pass(agent, manager, report, false)
	pass(manager, agent, &wire.Call{Node: "a"}, false)
	pass(agent, manager, report, true)
	pass(manager, agent, grant, true)

	// A sealer that has heard no call behaves as an older release does.
	pass(ForManager(secret, 2), agent, grant, false)
	pass(agent, manager, report, false)
	pass(manager, agent, grant, false)
}

func TestAQuickTagCoversEveryByteAndIsGoodForOneKey(t *testing.T) {
	agent, manager := node("a"), ForManager(secret, 1)
	expect(t, agent, sealed(t, manager, &wire.Call{Node: "a"}), nil)
	data := sealed(t, agent, &wire.Report{Node: "a", Draw: 2000})
	for i := range data {
		altered := slices.Clone(data)
		altered[i] ^= quickMark
		if _, err := manager.Open(altered); err == nil {
			t.Errorf("it opened with byte %d changed", i)
		}
	}
	expect(t, ForManager(Key{2}, 1), data, ErrSignature)
	expect(t, manager, data, nil)
	expect(t, manager, data, ErrReplayed)
}

func TestAHandleStandsOnlyForTheKeyThatItCameWith(t *testing.T) {
	manager, old, current := ForManager(secret, 1), node("a"), ForNodes(map[string]Key{"a": secret.NodeKey("a", 7)})
	m, err := manager.Open(sealed(t, old, &wire.Report{Node: "a"}))
	if err != nil || m.(*wire.Report).Handle == 0 {
		t.Fatal(m, err)
	}
	handle := m.(*wire.Report).Handle
	expect(t, old, sealed(t, manager, &wire.Grant{Node: "a", Handle: handle}), nil)
	expect(t, current, sealed(t, manager, &wire.Grant{Node: "a", Serial: 7, Handle: handle}), nil)
}
