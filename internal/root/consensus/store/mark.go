package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"wattlease/internal/base/fileid"
	"wattlease/internal/base/filelock"
)

// ErrNoMark means that there is no mark, and that none can be made.
var ErrNoMark = errors.New("no mark can be kept")

// Mark is the file outside the data directory that holds the stamp of the last write:
// see consensus.Stamps. It is not safe for concurrent use.
type Mark struct {
	file     *os.File
	identity fileid.ID // a copy of a mark may be as old as the data directory that it came with, so it counts as no mark
}

// markRecord is the whole file. It fits one sector, and is overwritten in place, which
// needs no free space and one sync.
type markRecord struct {
	Stamp    uint64
	Identity fileid.ID
	Checksum uint32
}

// OpenMark opens or creates a mark, locks it, and returns its stamp. That is zero if the
// file is new, damaged or a copy.
func OpenMark(path string) (m *Mark, stamp uint64, err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		if _, absent := os.Lstat(path); errors.Is(absent, fs.ErrNotExist) {
			return nil, 0, fmt.Errorf("%w: %w", ErrNoMark, err)
		}
		// A mark that is left behind would later match an old copy of the disk.
		return nil, 0, fmt.Errorf("%w; make this root's mark writable, or delete it", err)
	}
	m = &Mark{file: file}
	if stamp, err = m.claim(); err != nil {
		return nil, 0, errors.Join(fmt.Errorf("mark %s: %w", path, err), filelock.Close(file))
	}
	return m, stamp, nil
}

// claim also writes the stamp back. A new file gets its room only then, and a full disk has none to give.
func (m *Mark) claim() (stamp uint64, err error) {
	if err := lockFile(m.file); err != nil {
		return 0, err
	}
	if stamp, err = m.read(); err != nil {
		return 0, err
	}
	if err = m.Set(stamp); err != nil && stamp == 0 { // with no stamp it says nothing, and can be left
		err = fmt.Errorf("%w: %w", ErrNoMark, err)
	}
	return stamp, err
}

func (m *Mark) read() (stamp uint64, err error) {
	if m.identity, err = fileid.Of(m.file); err != nil {
		return 0, err
	}
	// After a crash the file's name or content may be only in the kernel's cache, and a
	// power cut must not bring back an older mark than the one that this run starts from.
	dir, err := os.Open(filepath.Dir(m.file.Name()))
	if err != nil {
		return 0, err
	}
	if err := errors.Join(m.file.Sync(), dir.Sync(), dir.Close()); err != nil {
		return 0, err
	}
	var found markRecord
	err = binary.Read(m.file, order, &found)
	switch {
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return 0, nil
	case err != nil || found != m.record(found.Stamp):
		return 0, err
	}
	return found.Stamp, nil
}

func (m *Mark) record(stamp uint64) markRecord {
	return markRecord{stamp, m.identity, checksum(nil, number(stamp))}
}

// Set stores a stamp and syncs it.
func (m *Mark) Set(stamp uint64) error {
	if err := binary.Write(io.NewOffsetWriter(m.file, 0), order, m.record(stamp)); err != nil {
		return err
	}
	return syncData(m.file)
}

// Close closes the file.
func (m *Mark) Close() error { return filelock.Close(m.file) }
