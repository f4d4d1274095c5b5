package joblog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"
)

// A backup holds an archive as the batches of its feed, one after another.

// Flush waits a moment for the last tallies of the jobs that have ended, and puts those in the archive.
func (k *Keeper) Flush(ctx context.Context) {
	k.AwaitTallies(ctx, "")
	_ = k.write(false) // what is not written stays in the backlog
}

// Export returns the batch that follows a cursor, and moves that on. The zero cursor is the start.
func (k *Keeper) Export(cursor *Cursor) (data []byte, more bool, _ error) {
	after, backlog := *cursor, k.backlog()
	b, err := answer(k, func(a *archive) (batch, error) { return a.read(after) })
	if err != nil {
		return nil, false, err
	}
	if cursor.Archive != 0 && cursor.Archive != b.Next.Archive {
		return nil, false, errors.New("the file was replaced while it was being read")
	}
	if !b.More {
		b.Records = append(b.Records, backlog...)
	}
	*cursor = b.Next
	return encode(b), b.More, nil
}

// Import adds all the batches that Export gave at some time to the archive. Of two records of one run, the better stays.
func (k *Keeper) Import(batches io.Reader, taken time.Time) error {
	stream := decoder.NewDecoder(batches)
	for {
		var b batch
		if err := stream.Decode(&b); err != nil {
			return err
		}
		err := k.file.do(func(a *archive) error {
			err := a.update(b.putInto)
			if err == nil && !b.More {
				a.fill(b.Lost.with(taken.UnixMilli(), never))
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("%s: %w", k.file.path, err)
		}
		if !b.More {
			return k.write(true)
		}
	}
}

// Exported describes all the batches of one export.
type Exported struct {
	Runs int
	Lost Lost
}

// CheckExported checks that no batch is missing at the end. A run may come twice, if its record has improved in the backlog or during the export.
func CheckExported(batches io.Reader) (e Exported, _ error) {
	stream, runs := decoder.NewDecoder(batches), map[Key]bool{}
	for more := true; ; {
		var b struct {
			More    bool
			Records []Key
			Lost    Lost
		}
		err := stream.Decode(&b)
		switch {
		case errors.Is(err, io.EOF) && more:
			return e, io.ErrUnexpectedEOF
		case errors.Is(err, io.EOF):
			return e, nil
		case err != nil:
			return e, err
		}
		for _, key := range b.Records {
			if !key.isIdle() {
				runs[key] = true
			}
		}
		e.Runs, e.Lost, more = len(runs), b.Lost, b.More
	}
}
