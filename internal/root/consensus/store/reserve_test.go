package store

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"wattlease/internal/root/consensus"
)

// smallDisk returns a directory on a file system of that size, which only the calling goroutine sees.
func smallDisk(t *testing.T, size string) string {
	dir := t.TempDir()
	runtime.LockOSThread() // for good, so that the thread ends with the test
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		t.Skip("it needs a mount namespace:", err)
	}
	check(t, unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
	check(t, unix.Mount("tmpfs", dir, "tmpfs", 0, "size="+size))
	t.Cleanup(func() { check(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	return dir
}

// fill takes every block that is free.
func fill(t *testing.T, dir string) {
	file, err := os.OpenFile(filepath.Join(dir, "filler"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	check(t, err)
	defer file.Close()
	for block := make([]byte, 64<<10); err == nil; {
		_, err = file.Write(block)
	}
	if !isFull(err) {
		t.Fatal(err)
	}
}

// writeRounds writes 6 MiB of log, a snapshot and a last entry in each round, and then restarts the store.
func writeRounds(t *testing.T, s *Store, before func()) {
	for round := range 5 {
		for range 100 - 20*round { // so that a file held more before
			before()
			check(t, s.Write(next(s, 1, 60<<10)))
		}
		w := next(s, 0, 0)
		w.Snapshot = &consensus.Snapshot{Position: consensus.Position{Term: 1, Index: w.From - 1}, Data: noise(200<<10, uint64(round))}
		before()
		check(t, s.Write(w))
		before()
		check(t, s.Write(next(s, 1, 10)))
		want := s.stored
		check(t, s.Close())
		before()
		var got consensus.Stored
		if s, got = open(t, s.path); !equal(got, want) || s.Damage != nil {
			t.Fatalf("round %d came back with %d entries, and the damage %v", round, len(got.Entries), s.Damage)
		}
	}
	check(t, s.Close())
}

func TestAFullDiskTakesWritesSnapshotsAndRestarts(t *testing.T) {
	dir := smallDisk(t, "64m")
	s := openIn(t, dir, tailFormat)
	if IsLow(dir) {
		t.Error("a disk that is half free is low")
	}
	if fill(t, dir); !IsLow(dir) {
		t.Error("a full disk is not low")
	}
	writeRounds(t, s, func() { fill(t, dir) })
}

func TestADiskThatIsTooSmallForAReserveStillWorks(t *testing.T) {
	writeRounds(t, openIn(t, smallDisk(t, "20m"), tailFormat), func() {})
}

func TestAReserveThatHasAnotherNameIsNotOverwritten(t *testing.T) {
	dir := smallDisk(t, "64m")
	s := openIn(t, dir, tailFormat)
	check(t, os.Link(s.name(FileName), s.name("kept")))
	fill(t, dir)
	check(t, s.rewrite(s.stored)) // the file that was linked is now the reserve
	if fill(t, dir); s.rewrite(s.stored) == nil {
		t.Error("the linked file was used")
	}
}
