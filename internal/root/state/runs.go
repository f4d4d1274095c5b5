package state

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"math"

	"wattlease/internal/base/power"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/bookkeeping"
)

// A run is what a job has between one start and its end. It keeps one date and one tag, whatever
// notices and lists repeat it, rename it or resize it. Agents count energy under that tag.

// runs is what the state knows of jobs beside those that run. Entries of formats 1 and 2 leave it empty.
type runs struct {
	// The tags after LastTag and before TagsUntil are unused. Each epoch begins
	// elsewhere, since nodes may still count under tags that a recovery has lost.
	LastTag, TagsUntil uint32
	TagEpoch           uint64

	// RecoveredAt dates the last recovery, in Unix milliseconds. Its epoch may be later, since that must outrank the one before.
	RecoveredAt int64 `cbor:",omitempty"`

	Relisted   uint64        `cbor:",omitempty"`            // revision of the last list that ended a job
	RelistedBy int64         `cbor:",omitempty" format:"6"` // the markOf that list, if it did so in a part and nothing had overtaken it
	Deferred   []deferredJob `cbor:",omitempty"`            // replaced whole

	Pins []endedPins `cbor:",omitempty" format:"7"` // replaced whole

	LastList bookkeeping.LastList `cbor:",omitzero"`
	Bookmark string               `cbor:",omitempty"` // how far the scheduler's accounting has been read, in its reader's words
}

// nextTag returns one that no running job has, and that none has had for four billion starts.
func (s *State) nextTag() uint64 {
	r := &s.Runs
	if r.TagEpoch != s.Epoch {
		r.LastTag = crc32.ChecksumIEEE(binary.BigEndian.AppendUint64(nil, s.Epoch)) / 2
		r.TagsUntil, r.TagEpoch = r.LastTag+1, s.Epoch
	}
	for r.LastTag++; r.LastTag == r.TagsUntil; {
		r.LastTag, r.TagsUntil = r.LastTag%math.MaxUint32+1, math.MaxUint32
		for _, j := range s.jobs {
			if tag := wire.JobTag(j.Key()); tag >= r.LastTag {
				r.TagsUntil = min(r.TagsUntil, tag)
			}
		}
	}
	return uint64(r.LastTag)
}

// jobOf returns the job that a start or a list's line describes, with what it takes over from the running job of its id.
// It takes over nothing from another owner's. It is the same run if a start repeats that job's nodes, or a list keeps one.
func (s *State) jobOf(line ListedJob, asked power.JobRange, shares []Share, places []int, at, ran int64, listed bool) *Job {
	j := &Job{Name: line.Name, Title: line.Title, Owner: line.Owner, Priority: line.Priority, Range: asked, Shares: shares, At: at, RanBefore: ran}
	j.On(s.seatsAt(places), line.Nodes)
	old := s.jobs[j.Name]
	if old == nil {
		if ran != 0 {
			s.restorePins(j)
		}
		return j
	}
	if j.At == old.At { // records tell runs apart by their dates
		j.At++
	}
	if !j.Owner.MayBe(old.Owner) {
		return j
	}
	j.KeepPins(old)
	sameRun := j.HasNodesOf(old) || listed && j.Meets(old)
	if sameRun {
		j.At, j.Tag, j.RanBefore = old.At, old.Key(), old.RanBefore
	}
	if sameRun || listed {
		j.Title, j.Owner = cmp.Or(j.Title, old.Title), j.Owner.Or(old.Owner)
		if shares == nil {
			j.Shares = old.Shares
		}
	}
	return j
}
