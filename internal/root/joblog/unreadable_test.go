package joblog

import (
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/root/boltfile"
)

func newFile(t *testing.T) *file {
	f := &file{path: filepath.Join(t.TempDir(), FileName), log: slog.New(slog.DiscardHandler), now: func() int64 { return 1 }}
	t.Cleanup(func() { _ = f.close() })
	return f
}

func TestASoundFileOutlastsStorageThatCannotBeRead(t *testing.T) {
	f := newFile(t)
	if err := createArchive(f.path, head{Native: true}, 0, leaveEmpty); err != nil {
		t.Fatal(err)
	}
	for _, ofNewFile := range []error{boltfile.Damaged("it cannot be read"), syscall.EIO} {
		next := boltfile.Damaged("it cannot be read")
		checkFile = func(string, ...string) (err error) {
			err, next = next, ofNewFile
			return err
		}
		if f.use(leaveEmpty) == nil {
			t.Error("a use has succeeded")
		}
	}
	checkFile = boltfile.Check
	if err := f.use(leaveEmpty); err != nil || !f.archive.latest.Native || f.wasDamaged() {
		t.Errorf("the first file is not in use again: %v", err)
	}
}

func TestASecondDamagedFileDoesNotDeleteTheFirst(t *testing.T) {
	f := newFile(t)
	for _, content := range []string{"a day's", "the records of a year", "a week's"} {
		if f.abandon(); os.RemoveAll(f.path) != nil || os.WriteFile(f.path, []byte(content), 0o600) != nil || f.use(leaveEmpty) != nil {
			t.Fatal("the file was not replaced")
		}
	}
	for suffix, want := range map[string]string{".damaged": "the records of a year", ".damaged.1": "a day's", ".damaged.2": "a week's"} {
		if kept, _ := os.ReadFile(f.path + suffix); string(kept) != want {
			t.Errorf("%s has %q", suffix, kept)
		}
	}
}

func TestACopyThatCannotBeWrittenIsAProblem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := &Keeper{}
		k.file.closed = true
		fetch := func(Cursor) ([]byte, error) { return encode(rawBatch{}), nil }
		if k.fetchRange(fetch, head{}, lack{}, Cursor{}, nil) == nil || k.Problems()[0] == "" {
			t.Error("no problem is named")
		}
		if time.Sleep(pollGap); k.Problems()[0] != "" {
			t.Error("the problem outlasts the tries")
		}
	})
}
