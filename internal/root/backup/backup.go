// Package backup defines the file in which a cluster's saved state is kept. It is a series of
// gzip members, whose checksums catch a damaged copy: a snapshot, and then perhaps the jobs' records.
package backup

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"time"

	"wattlease/internal/root/joblog"
	"wattlease/internal/root/state"
)

// maxBytes is over three times the snapshot of a cluster at its limits, or the fullest archive of jobs. It is half of what one root can send another.
const maxBytes = 1 << 30

// recordsFollow is the first member's comment. Without it, a file that was cut off just after that member would seem whole.
const recordsFollow = "the records of jobs follow"

// Backup is a file's content.
type Backup struct {
	Taken time.Time
	State *state.State
	Jobs  int // runs that it has records of

	Snapshot []byte // State, as the file has it

	records []byte // compressed
}

// PackState returns the start of a file, or all of one that has no records.
func PackState(snapshot []byte, taken time.Time, withRecords bool) []byte {
	header := gzip.Header{ModTime: taken, Name: nameFor(taken)}
	if withRecords {
		header.Comment = recordsFollow
	}
	return pack(header, snapshot)
}

// nameFor repeats the time in the header, which no checksum covers. Older files have no name there.
func nameFor(taken time.Time) string { return fmt.Sprint("wattlease-", taken.Unix()) }

// PackRecords returns what comes next in a file, for one batch of joblog.Keeper.Export.
func PackRecords(batch []byte) []byte { return pack(gzip.Header{}, batch) }

func pack(header gzip.Header, data []byte) []byte {
	var member bytes.Buffer
	zip, _ := gzip.NewWriterLevel(&member, gzip.BestSpeed) // the level is valid
	zip.Header = header
	_, _ = zip.Write(data) // a buffer takes everything
	_ = zip.Close()
	return member.Bytes()
}

// Unpack checks a whole file.
func Unpack(file []byte) (Backup, error) {
	unread := bytes.NewBuffer(file)
	zip, err := gzip.NewReader(unread)
	if err != nil {
		return Backup{}, fmt.Errorf("this is not a file that `wattlease backup` wrote: %w", err)
	}
	zip.Multistream(false)
	b := Backup{Taken: zip.ModTime}
	snapshot, err := io.ReadAll(io.LimitReader(zip, maxBytes))
	switch {
	case err != nil:
	case zip.Name != "" && zip.Name != nameFor(b.Taken):
		err = gzip.ErrHeader
	case zip.Comment == recordsFollow:
		b.records = unread.Bytes()
		b.Jobs, err = b.countJobs()
	case zip.Comment != "" || unread.Len() > 0:
		err = gzip.ErrHeader
	}
	if err != nil {
		return Backup{}, fmt.Errorf("the backup is damaged or cut off, so use another copy: %w", err)
	}
	b.Snapshot = snapshot
	b.State, err = state.Restore(snapshot)
	if err == nil && !b.State.Created() {
		err = errors.New("the backup holds no cluster")
	}
	return b, err
}

func (b *Backup) countJobs() (int, error) {
	records := b.Records()
	if records == nil {
		return 0, io.ErrUnexpectedEOF
	}
	return joblog.CountExported(records)
}

// Records returns what joblog.Keeper.Import takes, or nil if the backup has none.
func (b *Backup) Records() io.Reader {
	zip, err := gzip.NewReader(bytes.NewReader(b.records))
	if err != nil {
		return nil
	}
	return io.LimitReader(zip, maxBytes)
}
