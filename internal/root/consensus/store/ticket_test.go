package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"wattlease/internal/root/consensus"
)

var someTicket = consensus.Ticket{Saved: 3, Writing: 5, Runs: consensus.Runs{7, 8, 9}, Term: 4, Bar: consensus.Position{Term: 2, Index: 6}}

// keptTicket returns the path of a file in memory that holds someTicket.
func keptTicket(t testing.TB) string {
	dir, err := os.MkdirTemp("/dev/shm", "ticket") //nolint:usetesting // it must be a tmpfs
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	path := filepath.Join(dir, "ticket")
	f, _, err := OpenTicket(path)
	if err == nil {
		err = errors.Join(f.Set(someTicket), f.Close())
	}
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func TestATicketIsGoodOnlyInItsOwnFileAndBoot(t *testing.T) {
	for name, c := range map[string]struct {
		change func(path string, data []byte) error
		want   consensus.Ticket
	}{
		"untouched": {func(string, []byte) error { return nil }, someTicket},
		"copied": {change: func(path string, data []byte) error {
			return errors.Join(os.WriteFile(path+".copy", data, 0o600), os.Rename(path+".copy", path))
		}},
		"another boot": {change: func(path string, data []byte) error {
			return os.WriteFile(path, bytes.Replace(data, []byte("-"), []byte("0"), 1), 0o600)
		}},
		"cut short": {change: func(path string, data []byte) error { return os.Truncate(path, int64(len(data)-1)) }},
	} {
		path := keptTicket(t)
		data, err := os.ReadFile(path)
		if err = errors.Join(err, c.change(path, data)); err != nil {
			t.Fatal(err)
		}
		f, got, err := OpenTicket(path)
		if err != nil || got != c.want || f.Close() != nil {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestATicketThatOthersCanWriteIsRefused(t *testing.T) {
	path := keptTicket(t)
	if err := os.Chmod(path, 0o666); err != nil {
		t.Fatal(err)
	}
	if _, got, err := OpenTicket(path); err == nil {
		t.Errorf("got %+v", got)
	}
}

func BenchmarkTicket(b *testing.B) {
	f, _, err := OpenTicket(keptTicket(b))
	for err == nil && b.Loop() {
		err = f.Set(someTicket)
	}
	if err != nil {
		b.Fatal(err)
	}
}
