package state

import "testing"

func TestTheFirstEntryOfFormat4SwitchesTheStateForGood(t *testing.T) {
	const newKind Kind = "new"
	kinds[newKind] = kinds[Contact] // of format 4
	defer delete(kinds, newKind)

	s := New()
	s.Apply(1, Command{Format: Format3, Genesis: &Genesis{Limits: Limits{Min: 100, Max: 300}, Cap: 20_000, Nodes: "n[1-64]"}})
	backup := s.Snapshot()
	if refusal := s.Check(&Request{Kind: newKind}); refusal == nil || refusal.Code != UpgradeUnfinished || FormatOf(backup) != 3 {
		t.Fatalf("before the switch, a snapshot has format %d, and a new kind gets the refusal %v", FormatOf(backup), refusal)
	}

	s.Apply(2, Command{Format: Format4, Update: &Update{}})
	s.Apply(3, Command{Format: Format3, Genesis: &Genesis{Recover: true}}) // as from a root that had not applied the switch
	restored := New()
	restored.Apply(1, Command{Format: Format4, Genesis: &Genesis{Backup: backup}})
	for _, s := range []*State{s, must(Restore(s.Snapshot())), restored} {
		if refusal := s.Check(&Request{Kind: newKind}); refusal != nil || s.Format() != Format4 {
			t.Errorf("after the switch, the format is %d, and a new kind gets the refusal %v", s.Format(), refusal)
		}
	}
}
