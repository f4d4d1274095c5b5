package state

import (
	"compress/gzip"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
)

// releasedEntry is what a release made of one entry: commit 541ef50 for format 2, f1db4f7 for format 3, 536f375 for
// format 4, and e078e9ea for format 5. Each fixture has logs of that release's making: those of some of its simulator's seeds, and random ones.
// That of format 4 also has those of its tests, of which some switch from format 3, and the entries of tests of
// format 5's rules, given to the release as entries of format 4. Later ones have those of their tests; see journal/formats.md.
type releasedEntry struct {
	Index    uint64
	Entry    []byte // nil where a log starts from a snapshot
	Refusal  Code
	Digest   uint32 // of the snapshot after it, if that was taken
	Snapshot []byte // after some entries, and after the last
}

func releasedLogsPath(format Format) string {
	return fmt.Sprintf("testdata/format-%d-logs.cbor.gz", format)
}

func readReleasedLogs(path string) (logs [][]releasedEntry) {
	file := must(os.Open(path))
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

var sortingEncoder = must(cbor.CanonicalEncOptions().EncMode())

// digest does not depend on the order of fields.
func digest(s *State) uint32 {
	return crc32.ChecksumIEEE(must(sortingEncoder.Marshal(fieldsOf(s.Snapshot()))))
}

// Roots that are upgraded replay the old log from snapshots at different places, and beside roots that are
// not. If an entry did anything else than it did then, they would differ, or undo a saved change.
func TestReleasedLogsGiveTheStateThatTheyGave(t *testing.T) {
	for format := Format2; format <= Released; format++ {
		for number, log := range readReleasedLogs(releasedLogsPath(format)) {
			t.Run(fmt.Sprintf("format %d log %d", format, number), func(t *testing.T) {
				t.Parallel()
				replayReleased(t, log)
			})
		}
	}
}

func replayReleased(t *testing.T, log []releasedEntry) {
	replicas := []*State{New()}
	for _, old := range log {
		if old.Entry == nil {
			replicas = nil
		}
		for _, s := range replicas {
			var got Code
			if refusal := s.Apply(old.Index, must(DecodeCommand(old.Entry))).Refusal; refusal != nil {
				got = refusal.Code
			}
			if got != old.Refusal {
				t.Fatalf("entry %d: the refusal is %q, and was %q: %s", old.Index, got, old.Refusal, must(cbor.Diagnose(old.Entry)))
			}
		}
		if old.Digest != 0 && !t.Failed() && digest(replicas[0]) != old.Digest {
			t.Errorf("the state is first seen to differ after entry %d", old.Index)
		}
		if old.Snapshot == nil {
			continue
		}
		restored := must(Restore(old.Snapshot))
		want, format := fieldsOf(restored.Snapshot()), max(Format(FormatOf(old.Snapshot)), Format3)
		if lost := lostFields("", fieldsOf(old.Snapshot), want); lost != nil {
			t.Fatalf("entry %d: reading the snapshot changes %v", old.Index, lost)
		}
		for _, s := range replicas {
			got := fieldsOf(s.Snapshot())
			if differ := append(lostFields("", want, got), lostFields("", got, want)...); differ != nil || s.Format() != format {
				t.Fatalf("entry %d: the replayed state has format %d, and differs from the snapshot in %v", old.Index, s.Format(), differ)
			}
		}
		replicas = append(replicas, restored)
	}
}

// A kind that a released format lacks must say so in its table, or it would reach roots that refuse it.
func TestReleasedLogsSaveEveryKindThatIsNotNewer(t *testing.T) {
	for format := Format3; format <= Released; format++ {
		saved := map[Kind]bool{}
		for _, old := range slices.Concat(readReleasedLogs(releasedLogsPath(format))...) {
			if old.Entry == nil || old.Refusal != "" {
				continue
			}
			if r := must(DecodeCommand(old.Entry)).Request; r != nil {
				saved[r.Kind] = true
			}
		}
		for name, kind := range kinds {
			if saved[name] == (kind.format > format) {
				t.Errorf("%s is declared with format %d, and its presence in format %d is %v", name, kind.format, format, saved[name])
			}
		}
	}
}

func TestAnEntryOfALaterFormatIsNotRead(t *testing.T) {
	if _, err := DecodeCommand(encode(Command{Format: Newest + 1, Update: &Update{}})); err == nil {
		t.Fatal("it would be applied by rules that are not its own")
	}
}
