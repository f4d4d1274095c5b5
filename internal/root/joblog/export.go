package joblog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"

	"wattlease/internal/protocol/lease"
)

// A backup holds an archive as the batches of its feed, one after another.

// Export reads the batch that follows a cursor, moves that on, and returns what encodes the batch. The zero cursor is the start. Call AwaitWhole first.
func (k *Keeper) Export(cursor *Cursor) (encoded func() []byte, more bool, _ error) {
	b, err := k.read(*cursor)
	if err == nil && cursor.Archive != 0 && b.anew {
		err = errors.New("the file was found damaged, and has been replaced")
	}
	if err := cmp.Or(err, b.Lacks.check()); err != nil {
		return nil, false, err
	}
	*cursor = b.Next
	return func() []byte { return encode(b) }, b.More, nil
}

// Import adds all the batches that Export gave to the archive, or none if that is nil. It is for a restore, and comes before any call of Applied.
func (k *Keeper) Import(batches io.Reader) error {
	var backup position
	var newest int64
	stream := decoder.NewDecoder(filling{batches})
	for more := batches != nil; more; {
		var b batch
		if err := stream.Decode(&b); err != nil {
			return err
		}
		backup, more = cmp.Or(backup, position{Last: b.Last, Seen: b.At}), b.More
		for _, r := range b.Records {
			newest = max(newest, r.Ended)
		}
		put := func(c *change) {
			if !more {
				backup.Seen = cmp.Or(backup.Seen, newest) // a backup of format 1 has no date here
				c.takeBackup(backup, b.Lacks)
			}
			c.putAll(&b)
		}
		if err := k.file.use(func(a *archive) error { return a.update(put) }); err != nil {
			return fmt.Errorf("%s: %w", k.file.path, err)
		}
	}
	// The log begins anew, perhaps in a lower epoch than that of a file that was kept.
	k.withFollower(func(f *follower) {
		f.position, f.former.Fence = position{backup.Last, max(f.Seen, backup.Seen), f.Clock}, lease.Fence{}
	})
	return nil
}

// takeBackup notes that the archive has all that one had which got as far as some position.
func (c *change) takeBackup(backup position, lacks lack) {
	if len(lacks.Periods) == 0 {
		c.Lacks.After = max(c.Lacks.After, backup.Last)
	}
	lacks.add(0, Period{backup.Seen, math.MaxInt64})
	c.Lacks.fill(lacks)
	c.Native = c.Native || backup.Last != 0
	c.position = position{backup.Last, max(c.Seen, backup.Seen), c.Clock} // or a root that is killed now would take all the past for missed
}

// filling reads as much as it is asked for. The decoder goes through an unfinished batch again after each read, and gzip gives 32 kB at a time.
type filling struct{ from io.Reader }

func (f filling) Read(room []byte) (filled int, err error) {
	for filled < len(room) && err == nil {
		var n int
		n, err = f.from.Read(room[filled:])
		filled += n
	}
	return filled, err
}

// CountExported checks that no batch is missing at the end, and returns how many runs of jobs they hold.
func CountExported(batches io.Reader) (runs int, _ error) {
	stream := decoder.NewDecoder(filling{batches})
	for more := true; ; {
		var b rawBatch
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
