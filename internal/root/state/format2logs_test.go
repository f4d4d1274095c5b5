package state

import (
	"compress/gzip"
	"os"
	"testing"
)

// releasedEntry is what commit 541ef50 made of one entry. The fixture has logs of its making:
// those of some of its simulator's seeds, and random ones that have every kind of request.
type releasedEntry struct {
	Index    uint64
	Entry    []byte
	Refusal  Code
	Snapshot []byte // after some entries, and after the last
}

func readReleasedLogs() (logs [][]releasedEntry) {
	file := must(os.Open("testdata/format-2-logs.cbor.gz"))
	defer file.Close()
	must(0, decoder.NewDecoder(must(gzip.NewReader(file))).Decode(&logs))
	return logs
}

// fieldsOf decodes a snapshot without today's types, and leaves out its format.
func fieldsOf(snapshot []byte) (fields map[any]any) {
	must(0, decoder.Unmarshal(snapshot, &fields))
	delete(fields, "Format")
	return fields
}

// Roots that are upgraded replay the old log from snapshots at different places. If an
// entry did anything else than it did then, they would differ, or undo a saved change.
func TestLogsOfFormat2GiveTheStateThatTheyGave(t *testing.T) {
	for number, log := range readReleasedLogs() {
		replicas := []*State{New()}
		for _, old := range log {
			for _, s := range replicas {
				var got Code
				if refusal := s.Apply(old.Index, must(DecodeCommand(old.Entry))).Refusal; refusal != nil {
					got = refusal.Code
				}
				if got != old.Refusal {
					t.Fatalf("log %d, entry %d: the refusal is %q, and was %q", number, old.Index, got, old.Refusal)
				}
			}
			if old.Snapshot == nil {
				continue
			}
			restored := must(Restore(old.Snapshot))
			want := fieldsOf(restored.Snapshot())
			if lost := lostFields("", fieldsOf(old.Snapshot), want); lost != nil {
				t.Fatalf("log %d, entry %d: reading the snapshot changes %v", number, old.Index, lost)
			}
			for _, s := range replicas {
				got := fieldsOf(s.Snapshot())
				if differ := append(lostFields("", want, got), lostFields("", got, want)...); differ != nil {
					t.Fatalf("log %d, entry %d: the replayed state and the snapshot differ in %v", number, old.Index, differ)
				}
			}
			replicas = append(replicas, restored)
		}
	}
}

func TestAnEntryOfALaterFormatIsNotRead(t *testing.T) {
	if _, err := DecodeCommand(encode(Command{Format: Newest + 1, Update: &Update{}})); err == nil {
		t.Fatal("it would be applied by rules that are not its own")
	}
}
