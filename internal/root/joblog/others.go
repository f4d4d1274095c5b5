package joblog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"wattlease/internal/protocol/lease"
	"wattlease/internal/root/billing"
)

const (
	// A root asks each other how it stands this often, and that often while it lacks records.
	pollGap, seekGap = 3 * time.Second, 100 * time.Millisecond

	// wholeWait is for how long a reader waits for records that are being fetched.
	wholeWait = 4 * time.Second
)

// ErrAllDamaged lasts until an operator acts, so that no backup without the past replaces one that has it.
var ErrAllDamaged = errors.New("no root has whole records, since " + FileName + " was damaged or deleted. Restore a backup, or remove " +
	FileName + damagedSuffix + " from the roots' data directories to go on without the lost jobs. If it was only the storage that failed, stop the roots and rename those files back")

// ErrForeign says that the other root holds another cluster. Nothing is copied from it, and nothing waits for it.
var ErrForeign = errors.New("that root holds another cluster's data")

// Fetch returns the result of another root's Feed.
type Fetch func(Cursor) ([]byte, error)

// other describes one root, as it was last asked.
type other struct {
	standing
	foreign, unreachable bool

	former    bool   // its log has yet to reach format 4, so it may run a program that reads the special cursors otherwise
	epoch     uint64 // of its last record
	inherited bool   // it has been asked for its running jobs in that epoch
	jumps     int    // the follower's by then

	// This archive has had that lack since it followed this entry, so a root that has come as far knows what it lacks of that time itself.
	lack  lack
	since lease.Fence
	tried bool // all that the other root has of that lack has been fetched
	left  lack // what the other root lacked itself at that time
}

// known returns what this root knows of the others.
func (k *Keeper) known() map[int]other {
	k.mu.Lock()
	defer k.mu.Unlock()
	return maps.Clone(k.others)
}

func (k *Keeper) remember(id int, o other) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.others[id] = o
}

// Meet names another root. It comes before any other use of the keeper that needs that root.
func (k *Keeper) Meet(id int) { k.remember(id, other{}) }

// Feed returns this root's records that follow a cursor, and how it stands.
func (k *Keeper) Feed(after Cursor) []byte {
	if after == standingOnly {
		if runs := k.formerRuns(); runs != nil {
			return runs
		}
	}
	fence := k.fence()
	unwritten := k.Save(false)
	b, err := k.read(after)
	if err != nil {
		return encode(rawBatch{Next: after, standing: standing{Problem: err.Error()}})
	}
	b.Damaged, b.Problem = k.file.wasDamaged(), k.Problems()[0]
	if unwritten == nil {
		b.Fence = fence
	}
	if after == runningOnly {
		// The log has all that the copies of this epoch have.
		b.Running = slices.DeleteFunc(k.Inheritances(), func(i billing.Inheritance) bool { return i.Epoch != 0 && i.Epoch == epochOf(b.Last) })
		if b.Proofs, err = k.Proofs(); err != nil {
			b.Problem = err.Error()
		}
		if err = k.view(func(c *contents) { b.Readings = c.storedReadings() }); err != nil {
			b.Problem = err.Error()
		}
	}
	return encode(b)
}

// read checks the whole file at the start of its feed and at the end, so no copy is finished from a damaged one.
func (k *Keeper) read(after Cursor) (b rawBatch, err error) {
	at := k.date()
	if after == standingOnly || after == runningOnly {
		var h head
		h, err = k.head()
		b = h.emptyBatch(after)
	} else if err = k.view(func(c *contents) { b = c.batchAfter(after) }); err == nil && (b.anew || !b.More) {
		err = k.file.check()
	}
	b.At = at
	return b, err
}

func (k *Keeper) fence() (fence lease.Fence) {
	k.withFollower(func(f *follower) { fence = f.fence })
	return fence
}

func (k *Keeper) head() (head, error) {
	h, err := k.file.head()
	k.whole.Store(err == nil && !h.Lacks.Sought)
	return h, err
}

// Copying reports whether other roots may have records that this one has yet to fetch. It is up to 3 s old, and never waits for the disk.
func (k *Keeper) Copying() (copying bool) {
	k.withFollower(func(f *follower) { copying = f.missed.Sought })
	return copying || !k.whole.Load()
}

// ErrRemoved is the cause that ends a Copy whose root has left the cluster and is to be waited for no more.
var ErrRemoved = errors.New("the root has been removed")

// Copy watches another root, and fetches from it what this one lacks, until ctx ends. Call Meet first.
func (k *Keeper) Copy(ctx context.Context, id int, fetch Fetch) {
	var polled time.Time
	repeat(ctx, seekGap, func() {
		if time.Since(polled) >= pollGap || k.wantsFrom(id) {
			polled, _ = time.Now(), k.CopyFrom(id, fetch) // the next round tries again
			if k.Copying() {
				_ = k.Whole() // now, since a root may be down by the time that somebody asks
			}
		}
	})
	if errors.Is(context.Cause(ctx), ErrRemoved) {
		k.mu.Lock()
		defer k.mu.Unlock()
		delete(k.others, id)
	}
}

func (k *Keeper) wantsFrom(id int) bool {
	h, err := k.head()
	o := k.known()[id]
	return err == nil && !o.foreign && (o.mayHave(h.Lacks) || h.Last != 0 && !h.hasMerged(id))
}

func (o other) mayHave(l lack) bool { return l.Sought && (!o.tried || !o.lack.covers(l)) }

// CopyFrom asks one root how it stands, and fetches any records that it may have and this one lacks.
func (k *Keeper) CopyFrom(id int, fetch Fetch) error {
	_ = k.Save(false) // so that the head has all that was missed; it logs its errors
	h, err := k.head()
	if err != nil {
		return err
	}
	o, fence := k.known()[id], k.fence() // after the head, so that it is past any snapshot whose lack is in there
	if !o.lack.covers(h.Lacks) || o.since == (lease.Fence{}) {
		o.since, o.tried = fence, false
	}
	k.withFollower(func(f *follower) { o.inherited, o.jumps = o.inherited && o.jumps == f.jumps, f.jumps })
	ask := standingOnly
	if o.former {
		ask = h.Cursors[id]
	} else if !o.inherited {
		ask = runningOnly
	}
	status, err := fetch.batch(ask)
	k.withFollower(func(f *follower) {
		f.heard.add(status.Running...)
		f.heardProofs.add(status.Proofs...)
		f.proofs.add(status.Proofs...)
		if !status.Readings.IsEmpty() {
			f.heardReadings[id] = status.Readings
		}
	})
	o.lack, o.standing, o.foreign = h.Lacks, status.standing, errors.Is(err, ErrForeign)
	o.unreachable = err != nil || status.Problem != ""
	defer func() { k.remember(id, o) }()
	if o.unreachable {
		return err
	}
	o.noteProgress(ask == runningOnly)
	merged, err := k.mergeFormer(id, fetch, h, status.standing)
	if err != nil {
		return err
	}
	if !h.Lacks.Sought && !status.Lacks.Sought && !status.Fence.Less(fence) && !status.Lacks.includes(h.Lacks.Periods) {
		return k.amend(h, func(c *change) { c.Lacks.add(0, c.Lacks.Periods[0]) }) // a file has turned up with records that had been given up
	}
	if !o.mayHave(h.Lacks) || o.since == (lease.Fence{}) || status.Fence.Less(o.since) {
		return nil
	}
	start := Cursor{Place: h.Lacks.After}
	if h.Lacks.After == 0 {
		start = merged
	}
	if err := k.fetchRange(fetch, h, status.Lacks, start, func(*change, Cursor) bool { return true }); err != nil {
		return err
	}
	o.tried, o.left = true, status.Lacks
	return k.amend(h, func(c *change) {
		if h.Lacks.covers(c.Lacks) {
			c.Lacks.fill(status.Lacks)
		}
	})
}

// noteProgress decides from a root's new standing what must be asked of it again.
func (o *other) noteProgress(sentRunning bool) {
	o.former = o.Last == 0
	o.inherited = !o.former && (sentRunning || o.inherited && o.epoch == epochOf(o.Last))
	o.epoch = epochOf(o.Last)
	if !o.Lacks.covers(o.left) || !o.Lacks.includes(o.left.Periods) { // it has since got records from a third
		o.tried = false
	}
}

func (fetch Fetch) batch(after Cursor) (b batch, _ error) {
	data, err := fetch(after)
	if err == nil {
		err = decoder.Unmarshal(data, &b)
	}
	return b, err
}

// fetchRange copies another root's records from a cursor on, for as long as goOn says. That is called within each batch's transaction.
// It fails if that root comes to lack more than theirs, which it said before the copy: its file has then been replaced.
func (k *Keeper) fetchRange(fetch Fetch, h head, theirs lack, after Cursor, goOn func(c *change, next Cursor) bool) error {
	for more := true; more; {
		b, err := fetch.batch(after)
		if err != nil || b.Problem != "" || !theirs.covers(b.Lacks) || !theirs.includes(b.Lacks.Periods) {
			return errors.Join(err, errCopying)
		}
		began := time.Now()
		err = k.amend(h, func(c *change) {
			after, more = b.Next, goOn(c, b.Next) && b.More
			c.putAll(&b)
		})
		if k.noteCopy(err); err != nil {
			return err
		}
		if more {
			time.Sleep(min(time.Since(began)/2, time.Second)) // which leaves the disk to the log
		}
	}
	return nil
}

// failedCopy is the last write of another root's records, if it failed. It counts only while it is recent:
// no root copies from one with a problem, so two such would otherwise wait for each other.
type failedCopy struct {
	problem string
	at      time.Time
}

func (k *Keeper) noteCopy(err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.copying = (failedCopy{}); err != nil && !errors.Is(err, errCopying) {
		k.copying = failedCopy{err.Error(), time.Now()}
	}
}

// amend changes the archive, unless its file has been replaced since it had that head.
func (k *Keeper) amend(h head, edit func(*change)) error {
	return k.file.use(func(a *archive) error {
		return a.update(func(c *change) {
			if !c.has(Cursor{h.ID, h.Place}) {
				c.fail(errCopying)
				return
			}
			edit(c)
		})
	})
}

// Whole returns nil if the archive has every record that this root's log has brought, but for periods that it names as lost.
func (k *Keeper) Whole() error {
	if err := k.Save(false); err != nil {
		return fmt.Errorf("the newest cannot be written, and would be missing: %w", err)
	}
	_ = k.view(func(*contents) {}) // which sets a damaged file aside; the head then says what is lacking
	h, err := k.head()
	roots, damaged := k.known(), k.file.wasDamaged()
	switch {
	case err != nil:
		return err
	case h.Last != 0 && !h.hasMergedEnough(roots):
		return errCopying
	case !h.Lacks.Sought:
		return nil
	}
	for _, o := range roots {
		if !o.foreign && (!o.tried || !o.lack.covers(h.Lacks)) {
			return errCopying
		}
		damaged = damaged || o.Damaged
	}
	if h.Lacks.beginsAtZero() && !h.Lacks.PastGivenUp && damaged {
		return ErrAllDamaged
	}
	err = k.amend(h, func(c *change) {
		if !h.Lacks.covers(c.Lacks) {
			c.fail(errCopying)
		}
		c.Lacks.Sought = false // no root has those jobs, so answers name the periods from now on
	})
	k.whole.Store(err == nil)
	return err
}

// AwaitWhole is Whole, but waits a few seconds for records that are being fetched.
func (k *Keeper) AwaitWhole(ctx context.Context) error {
	for began := time.Now(); ; time.Sleep(seekGap / 4) {
		err := k.Whole()
		mayPass := errors.Is(err, errCopying) || errors.Is(err, ErrAllDamaged) && !k.file.wasDamaged() // the others' word may be old
		if !mayPass || ctx.Err() != nil || time.Since(began) > wholeWait {
			return err
		}
	}
}

// Problems says why each root cannot write its records, or "", with this one's under 0.
func (k *Keeper) Problems() map[int]string {
	k.mu.Lock()
	defer k.mu.Unlock()
	problems := map[int]string{0: k.problem}
	if k.problem == "" && time.Since(k.copying.at) < pollGap {
		problems[0] = k.copying.problem
	}
	for id, o := range k.others {
		problems[id] = o.Problem
	}
	return problems
}
