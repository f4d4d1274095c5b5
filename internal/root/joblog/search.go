package joblog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/bbolt"

	"wattlease/internal/root/state"
)

// Query picks the runs that have ended. A name that is empty matches any.
type Query struct {
	Title       string // a part of it, with a to z in either case
	Owner       state.Owner
	From, Until int64  // of their ends; Until is left out
	After       *Place // only those that are listed after it
	Most        int
}

// Place is that of a run in a list, which has the last to end first.
type Place struct {
	Ended int64
	Key
}

// Place returns the run's.
func (r *Record) Place() Place { return Place{r.Ended, r.Key} }

func (p Place) compare(other Place) int {
	return cmp.Or(cmp.Compare(other.Ended, p.Ended), cmp.Compare(other.Started, p.Started), cmp.Compare(p.ID, other.ID))
}

// Found is the start of the list that a Query asks for.
type Found struct {
	Runs   []Record
	More   bool
	Sealed Day // the days up to this one have only their totals
	Lost   Lost
}

// Search lists runs. Those that have only just ended need a Flush.
func (k *Keeper) Search(q Query) (Found, error) {
	backlog := k.backlog()
	return answer(k, func(a *archive) (found Found, _ error) {
		lost, _ := a.state()
		found.Lost = lost.during(q.From, q.Until)
		err := a.viewWith(backlog, func(tx *bbolt.Tx) error {
			h, err := readHead(tx)
			s := search{Query: q, title: lower(nil, []byte(q.Title)), jobs: tx.Bucket(jobsBucket).Cursor()}
			err = cmp.Or(err, s.walk(tx.Bucket(endedBucket).Cursor()))
			s.trim()
			found.Runs, found.More, found.Sealed = s.runs[:min(len(s.runs), q.Most)], len(s.runs) > q.Most, h.Sealed
			return err
		})
		return found, err
	})
}

// search is a Query under way.
type search struct {
	Query
	title, scratch []byte
	jobs           *bbolt.Cursor
	runs           []Record
}

// walk goes back day by day until it has enough. It reads a day to its end, since that is in order of id.
func (s *search) walk(ended *bbolt.Cursor) error {
	until := s.Until
	if s.After != nil {
		until = min(until, s.After.Ended+1)
	}
	day := DayOf(time.UnixMilli(until - 1))
	key, _ := ended.Seek(binary.BigEndian.AppendUint32(nil, uint32(day+1)))
	if key == nil {
		key, _ = ended.Last()
	} else {
		key, _ = ended.Prev()
	}
	for first := DayOf(time.UnixMilli(s.From)); key != nil; key, _ = ended.Prev() {
		next := Day(binary.BigEndian.Uint32(key))
		if next < first || next != day && len(s.runs) > s.Most {
			break
		}
		day = next
		if err := s.consider(key[4:]); err != nil {
			return err
		}
	}
	return nil
}

// consider decodes a record only if its bytes have the names somewhere, since decoding is most of the cost.
func (s *search) consider(key []byte) error {
	at, value := s.jobs.Seek(key)
	if !bytes.Equal(at, key) {
		return fmt.Errorf("%w: it lists a job that it does not have", errDamaged)
	}
	has := func(name string) bool { return bytes.Contains(value, []byte(name)) }
	if !has(s.Owner.User) || !has(s.Owner.Account) || !has(s.Owner.Partition) || !s.hasTitle(value) {
		return checkValue(key, value)
	}
	var stored storedRecord
	if err := decodeValue(key, value, &stored); err != nil || !s.matches(&stored.Record) {
		return err
	}
	if s.runs = append(s.runs, stored.Record); len(s.runs) > 2*s.Most {
		s.trim()
	}
	return nil
}

func (s *search) matches(r *Record) bool {
	is := func(name, wanted string) bool { return wanted == "" || name == wanted }
	return !r.isIdle() && s.From <= r.Ended && r.Ended < s.Until && (s.After == nil || s.After.compare(r.Place()) < 0) &&
		is(r.Owner.User, s.Owner.User) && is(r.Owner.Account, s.Owner.Account) && is(r.Owner.Partition, s.Owner.Partition) && s.hasTitle([]byte(r.Title))
}

func (s *search) hasTitle(text []byte) bool {
	if len(s.title) == 0 {
		return true
	}
	s.scratch = lower(s.scratch[:0], text)
	return bytes.Contains(s.scratch, s.title)
}

// lower appends text in lower case. Unlike bytes.ToLower it takes any bytes, and allocates nothing.
func lower(to, text []byte) []byte {
	for _, c := range text {
		if 'A' <= c && c <= 'Z' {
			c += 'a' - 'A'
		}
		to = append(to, c)
	}
	return to
}

// trim keeps one run more than is asked for, which shows that the list goes on.
func (s *search) trim() {
	slices.SortFunc(s.runs, func(a, b Record) int { return a.Place().compare(b.Place()) })
	s.runs = s.runs[:min(len(s.runs), s.Most+1)]
}
