// Package filelock keeps a file or a directory to one user at a time.
package filelock

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// ErrHeld means that the file is locked already, by this process or another.
var ErrHeld = errors.New("it is locked")

// Take locks an open file until Close is called or the process dies. It does not wait.
func Take(file *os.File) error {
	err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return ErrHeld
	}
	return err
}

// Close unlocks a file and closes it. Closing alone is not enough: a child that this process is
// starting has a copy of every descriptor until its exec, and the lock would last as long as that copy.
func Close(file *os.File) error {
	_ = unix.Flock(int(file.Fd()), unix.LOCK_UN) // it fails only if the file is not open, and Close says so
	return file.Close()
}
