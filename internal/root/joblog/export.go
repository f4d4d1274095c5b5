package joblog

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/fxamacker/cbor/v2"
)

// A backup holds an archive as the batches of its feed, one after another.

// Flush waits a moment for the last tallies of the jobs that have ended, and puts those in the archive.
func (k *Keeper) Flush(ctx context.Context) {
	k.AwaitTallies(ctx, "")
	k.write(false)
}

// Export returns the batch that follows a cursor, and moves that on. The zero cursor is the start.
func (k *Keeper) Export(cursor *Cursor) (data []byte, more bool, _ error) {
	var b batch
	err := k.file.use(func(a *archive) (err error) {
		b, err = a.read(*cursor)
		return err
	})
	*cursor = b.Next
	return encode(b), b.More, err
}

// Import adds all the batches that Export gave to the archive. Of two records of one run, the better stays.
func (k *Keeper) Import(batches io.Reader) error {
	stream := decoder.NewDecoder(batches)
	for more := true; more; {
		var b batch
		if err := stream.Decode(&b); err != nil {
			return err
		}
		if err := k.file.use(func(a *archive) error { return a.update(b.putInto) }); err != nil {
			return fmt.Errorf("%s: %w", k.file.path, err)
		}
		more = b.More
	}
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
