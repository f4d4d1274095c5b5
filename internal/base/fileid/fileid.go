// Package fileid tells a file from a copy of it.
package fileid

import (
	"os"

	"golang.org/x/sys/unix"
)

// ID stays the same when a file is written or renamed. Marks store it field by field.
type ID struct {
	Inode uint64
	Born  int64 // zero where the file system does not say; else Unix nanoseconds
}

// Of returns an open file's ID.
func Of(file *os.File) (ID, error) {
	var stat unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &stat)
	return ID{stat.Ino, stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec)}, err
}
