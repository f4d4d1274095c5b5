// Package backup defines the file in which a cluster's saved state is kept: a
// snapshot under gzip, whose checksum catches a damaged or cut-off copy.
package backup

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"time"

	"wattlease/internal/root/state"
)

// maxSnapshot is many times the snapshot of the largest cluster.
const maxSnapshot = 512 << 20

// Backup is a file's content.
type Backup struct {
	Taken time.Time
	State *state.State
}

// Pack makes a file's bytes from a snapshot.
func Pack(snapshot []byte, taken time.Time) []byte {
	var file bytes.Buffer
	zip, _ := gzip.NewWriterLevel(&file, gzip.BestSpeed) // the level is valid
	zip.ModTime = taken
	_, _ = zip.Write(snapshot) // a buffer takes everything
	_ = zip.Close()
	return file.Bytes()
}

// Unpack reads and checks a whole file.
func Unpack(file io.Reader) (Backup, error) {
	zip, err := gzip.NewReader(file)
	if err != nil {
		return Backup{}, fmt.Errorf("this is not a file that `wattlease backup` wrote: %w", err)
	}
	snapshot, err := io.ReadAll(io.LimitReader(zip, maxSnapshot))
	if err != nil {
		return Backup{}, fmt.Errorf("the backup is damaged or cut off, so use another copy: %w", err)
	}
	s, err := state.Restore(snapshot)
	if err == nil && !s.Created() {
		err = errors.New("the backup holds no cluster")
	}
	return Backup{zip.ModTime, s}, err
}
