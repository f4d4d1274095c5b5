package store

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"wattlease/internal/root/consensus"
)

// Takeovers and elections write the log, so a full disk must not stop it. The data file therefore holds in advance
// all the blocks that it needs until the next snapshot, and a second file, the reserve, holds as many. When the disk has
// no room for a new data file, the reserve is overwritten instead, and the two exchange names. No block is ever freed
// on the way, since whatever filled the disk would take it.

// reserveName is the reserve's name in a data directory. It is never read.
const reserveName = FileName + ".reserve"

// leastRoom is well above the 6 MiB by which a log with a small snapshot grows at most.
const leastRoom = 16 << 20

// roomFor returns the room for a file with such a snapshot. Its log grows to 1.5 times that, and the rest lets the state grow.
func roomFor(snapshot []byte) int64 { return leastRoom + 4*int64(len(snapshot)) }

func isFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

// holdRoom creates a file if need be, and gives it blocks without changing its length. It reports only a full disk,
// since some file systems cannot do this at all.
func holdRoom(path string, room int64) (full bool) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return isFull(err)
	}
	defer file.Close()
	return isFull(unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, room))
}

// lengthen comes before every write that would pass a file's end. If such a write is cut short, as is usual when ext4 is
// nearly full, the kernel frees all the blocks that holdRoom gave the file past its end.
func lengthen(file *os.File, length int64) error {
	info, err := file.Stat()
	if err != nil || info.Size() >= length {
		return err
	}
	return file.Truncate(length)
}

// hasReserve reports whether the reserve is worth using.
func (s *Store) hasReserve() bool { return s.roomIn(reserveName) >= leastRoom }

// roomIn returns the bytes that a file has on the disk, or 0 if it has another name too, under which somebody may keep it.
func (s *Store) roomIn(name string) int64 {
	const blockSize = 512
	var stat unix.Stat_t
	if unix.Lstat(s.name(name), &stat) != nil || stat.Nlink != 1 {
		return 0
	}
	return stat.Blocks * blockSize
}

// reserveHasMoreRoom is asked when the data file cannot grow. That file lacks its room if something has freed its blocks.
func (s *Store) reserveHasMoreRoom() bool {
	return s.hasReserve() && s.roomIn(reserveName) > s.roomIn(FileName)+growth
}

// chooseDraft returns the file in which the next data file is written.
func (s *Store) chooseDraft(stored consensus.Stored) (name string, _ error) {
	if stored.Format < tailFormat || !holdRoom(s.name(newName), roomFor(stored.Snapshot.Data)) || !s.hasReserve() {
		return newName, nil
	}
	// Until the last exchange is synced, a power cut could make the reserve the data file again.
	return reserveName, errors.Join(os.RemoveAll(s.name(newName)), s.dir.Sync())
}

// renewReserve follows each new data file. On a disk that is too small for both, the data file's room comes first.
func (s *Store) renewReserve(stored consensus.Stored) {
	if stored.Format < tailFormat {
		return
	}
	room := roomFor(stored.Snapshot.Data)
	if full := holdRoom(s.name(FileName), room) || holdRoom(s.name(reserveName), room); full && !s.hasReserve() {
		_ = os.Remove(s.name(reserveName)) // it would only waste what blocks it has
	}
}

// install makes a draft the data file.
func (s *Store) install(draft string) error {
	if draft == reserveName {
		err := unix.Renameat2(unix.AT_FDCWD, s.name(draft), unix.AT_FDCWD, s.name(FileName), unix.RENAME_EXCHANGE)
		if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, unix.EINVAL) { // there is no data file, or no such call
			return err
		}
	}
	return os.Rename(s.name(draft), s.name(FileName))
}

// IsLow reports whether a directory's disk has under 2 GiB free, and under a quarter of its size.
func IsLow(dir string) bool {
	var system unix.Statfs_t
	return unix.Statfs(dir, &system) == nil && system.Bavail < system.Blocks/4 && system.Bavail*uint64(system.Bsize) < 2<<30
}
