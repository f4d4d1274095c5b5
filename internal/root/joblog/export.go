package joblog

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/fxamacker/cbor/v2"

	"wattlease/internal/protocol/lease"
)

// A backup holds an archive as the batches of its feed, one after another.

// Export returns the batch that follows a cursor, and moves that on. The zero cursor is the start. Call Gather first.
func (k *Keeper) Export(cursor *Cursor) (data []byte, more bool, _ error) {
	b, err := k.read(*cursor)
	if err == nil && cursor.Archive != 0 && b.anew {
		err = errors.New("the file was found damaged, and has been replaced")
	}
	if err := cmp.Or(err, b.Lacks.check()); err != nil {
		return nil, false, err
	}
	*cursor = b.Next
	return encode(b), b.More, nil
}

// Import adds all the batches that Export gave to the archive. Of two records of one run, the better stays.
// It comes before any call of Applied.
func (k *Keeper) Import(batches io.Reader) error {
	k.follower.Since = lease.Fence{} // the log begins anew, perhaps in a lower epoch than that of a file that was kept
	stream := decoder.NewDecoder(batches)
	var taken, newest int64
	for more := true; more; {
		var b batch
		if err := stream.Decode(&b); err != nil {
			return err
		}
		taken, more = cmp.Or(taken, b.At), b.More
		for _, r := range b.Records {
			newest = max(newest, r.Ended)
		}
		put := func(c *change) error {
			if !more {
				b.Lacks.add(Period{cmp.Or(taken, newest), never}) // a backup of format 1 has no date here
				c.Lacks.fill(b.Lacks)
			}
			return b.putInto(c)
		}
		if err := k.file.use(func(a *archive) error { return a.update(put) }); err != nil {
			return fmt.Errorf("%s: %w", k.file.path, err)
		}
	}
	if k.unfinished != nil {
		k.unfinished.From = cmp.Or(taken, newest)
	}
	k.withBook(func(b *Book, _ int64) {
		if !b.Exact && k.unfinished == nil { // a file of format 1 was put back, whose book will not note what it has skipped
			k.unfinished = &Period{From: max(cmp.Or(taken, newest), b.Seen)}
		}
	})
	return nil
}

// CountExported checks that no batch is missing at the end, and returns how many runs of jobs they hold.
func CountExported(batches io.Reader) (runs int, _ error) {
	stream := decoder.NewDecoder(batches)
	for more := true; ; {
		var b struct {
			More    bool
			Records []cbor.RawMessage
		}
		err := stream.Decode(&b)
		switch {
		case errors.Is(err, io.EOF) && more:
			return runs, io.ErrUnexpectedEOF
		case errors.Is(err, io.EOF):
			return runs, nil
		case err != nil:
			return runs, err
		}
		runs, more = runs+len(b.Records), b.More
	}
}
