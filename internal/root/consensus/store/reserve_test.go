package store

import (
	"os"
	"path/filepath"
	"runtime/debug"
	"testing"

	"wattlease/internal/root/consensus"
	"wattlease/internal/testutil/disks"
)

var filling = make([]byte, 1<<20)

// fill takes every block that is free.
func fill(t *testing.T, dir string) {
	file, err := os.OpenFile(filepath.Join(dir, "filler"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	check(t, err)
	defer file.Close()
	for _, size := range []int{1 << 20, 4 << 10} {
		for err = nil; err == nil; {
			_, err = file.Write(filling[:size])
		}
		if !isFull(err) {
			t.Fatal(err)
		}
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
	dir := disks.InMemory(t, "64m")
	s := openIn(t, dir, tailFormat)
	if IsLow(dir) {
		t.Error("a disk that is half free is low")
	}
	if fill(t, dir); !IsLow(dir) {
		t.Error("a full disk is not low")
	}
	writeRounds(t, s, func() { fill(t, dir) })
}

func TestAFullExt4OrXFSTakesThemToo(t *testing.T) {
	for kind, size := range map[string]string{"ext4": "512M", "xfs": "300M"} { // a smaller ext4 has blocks of 1 KiB
		t.Run(kind, func(t *testing.T) {
			dir := disks.NewImage(t, kind, size).Dir
			s := openIn(t, dir, tailFormat)
			fill(t, dir)
			for range 10 {
				debug.FreeOSMemory() // so that the zeros come from pages that were never touched, and their copy is cut short
				check(t, s.Write(next(s, 1, 300<<10)))
				if room := min(s.roomIn(FileName), s.roomIn(reserveName)); room < leastRoom {
					t.Fatalf("a file has only %d bytes left", room)
				}
			}
			writeRounds(t, s, func() { fill(t, dir) })
		})
	}
}

func TestADataFileThatHasLostItsRoomMovesToTheReserve(t *testing.T) {
	dir := disks.InMemory(t, "64m")
	s := openIn(t, dir, tailFormat)
	check(t, os.Truncate(s.name(FileName), s.tail.size))
	for range 100 {
		fill(t, dir)
		check(t, s.Write(next(s, 1, 60<<10)))
	}
	check(t, s.Close())
}

func TestADiskThatIsTooSmallForAReserveStillWorks(t *testing.T) {
	writeRounds(t, openIn(t, disks.InMemory(t, "20m"), tailFormat), func() {})
}

func TestAReserveThatHasAnotherNameIsNotOverwritten(t *testing.T) {
	dir := disks.InMemory(t, "64m")
	s := openIn(t, dir, tailFormat)
	check(t, os.Link(s.name(FileName), s.name("kept")))
	fill(t, dir)
	check(t, s.rewrite(s.stored)) // the file that was linked is now the reserve
	if fill(t, dir); s.rewrite(s.stored) == nil {
		t.Error("the linked file was used")
	}
}
