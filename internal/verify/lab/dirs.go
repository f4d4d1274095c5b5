package lab

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"wattlease/internal/verify/record"

	"golang.org/x/sys/unix"
)

const (
	tempPattern = "wattlease-lab-*"
	logsDir     = "logs" // in a record
	lockFile    = "lock" // in a scratch directory
)

// claimOut makes a record's directory. It never touches one that holds anything.
func claimOut(dir string) error {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	entries, err := os.ReadDir(dir)
	if err == nil && len(entries) == 0 {
		err = os.Mkdir(filepath.Join(dir, logsDir), 0o750) // of two labs, only one succeeds
	}
	if len(entries) > 0 || errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s is not empty, and nothing in it was changed; remove it or choose another --out", dir)
	}
	return err
}

// TempOut returns a place for a record that is not to be kept.
func TempOut() (dir string, remove func(), err error) {
	dir, remove, err = newScratch(os.TempDir())
	return filepath.Join(dir, "record"), remove, err
}

// memoryDir returns where to put keys and devices: if it can, on no disk, where
// a killed lab would leave its secrets, and a slow disk would hold up hardware.
func memoryDir(nodes int) string {
	const shared, bytesPerNode = "/dev/shm", 3 * 4096
	var room unix.Statfs_t
	if unix.Access(shared, unix.W_OK) == nil && unix.Statfs(shared, &room) == nil && room.Bavail*uint64(room.Bsize) > uint64(nodes)*bytesPerNode {
		return shared
	}
	return os.TempDir()
}

// newScratch makes a private directory in parent. A killed lab cannot remove its
// own, so each lab holds a lock in it, and removes those whose locks are free.
func newScratch(parent string) (dir string, remove func(), err error) {
	if parent, err = filepath.Abs(parent); err == nil {
		err = os.MkdirAll(parent, 0o750)
	}
	if err != nil {
		return "", nil, err
	}
	for _, name := range record.Glob(parent, tempPattern+"/"+lockFile) {
		removeIfAbandoned(filepath.Join(parent, filepath.Dir(name)))
	}
	if dir, err = os.MkdirTemp(parent, tempPattern); err != nil {
		return "", nil, err
	}
	lock, err := os.CreateTemp(dir, "")
	remove = func() {
		_ = os.RemoveAll(dir) // the next lab tries again
		lock.Close()
	}
	if err == nil { // locked before it has its name
		err = errors.Join(unix.Flock(int(lock.Fd()), unix.LOCK_EX), os.Rename(lock.Name(), filepath.Join(dir, lockFile)))
	}
	if err != nil {
		remove()
	}
	return dir, remove, err
}

func removeIfAbandoned(dir string) {
	var info unix.Stat_t
	if unix.Lstat(dir, &info) != nil || info.Mode&unix.S_IFMT != unix.S_IFDIR || int(info.Uid) != os.Getuid() {
		return
	}
	lock, err := os.Open(filepath.Join(dir, lockFile))
	if err != nil {
		return
	}
	defer lock.Close()
	if unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil {
		_ = os.RemoveAll(dir) // the next lab tries again
	}
}
