package state

import (
	"cmp"
	"fmt"
	"reflect"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/bookkeeping"
	"wattlease/internal/root/feedlog"
)

// Command is one log entry. One of its pointers is set.
type Command struct {
	Format  Format   `cbor:",omitempty"` // zero means Newest, but in the log it means format 1, which had no such field
	Genesis *Genesis `cbor:",omitempty"`
	Request *Request `cbor:",omitempty"`
	Update  *Update  `cbor:",omitempty"`

	Proofs       []LimitProof      `cbor:",omitzero" format:"5"` // in place of a pointer
	LostReadings *feedlog.Copy     `cbor:",omitempty" format:"7"`
	Disks        DiskVerdict       `cbor:",omitzero" format:"7"` // likewise
	LaterRoots   wire.RootsVersion `cbor:",omitzero" format:"7"` // with Disks: the latest list of roots that a cache has proved

	Bills *billing.Entry `cbor:",omitempty" format:"4"`
	Clock billing.Clock  `cbor:",omitzero" format:"4"` // zero if the leader had not heard the time

	Saved uint64 `cbor:",omitempty"` // the last revision that its leader knew to be saved

}

// Encode returns the command as it is stored in the log.
func (c Command) Encode() []byte {
	c.Format = cmp.Or(c.Format, Newest)
	return encode(c)
}

// DecodeCommand reads what Encode wrote.
func DecodeCommand(data []byte) (Command, error) {
	var c Command
	if err := decoder.Unmarshal(data, &c); err != nil {
		return c, fmt.Errorf("log entry: %w", err)
	}
	if c.Format > Newest {
		return c, fmt.Errorf("the log entry has format %d, and this version reads formats 1 to %d", c.Format, Newest)
	}
	c.Format = cmp.Or(c.Format, Format1)
	for later := c.Format + 1; later <= Newest; later++ {
		dropFieldsOf(later, reflect.ValueOf(&c))
	}
	return c, nil
}

// Apply carries out the log entry at index. The result is a Request's.
//
// Roots replay their logs, so an entry must always do what it did when it was written: a stricter
// rule would otherwise undo a saved change. Each entry is therefore applied by the rules of its own Format.
// Those of formats 1 and 2 are in format1.go and format2*.go, and no other file knows of them.
func (s *State) Apply(index uint64, c Command) Result { return s.ApplyOutliving(nil, index, c) }

// ApplyOutliving is Apply for a root, which goes on after a bug in its bookkeeping; see bookkeeping.Fault.
func (s *State) ApplyOutliving(fault bookkeeping.Fault, index uint64, c Command) Result {
	format := cmp.Or(c.Format, Newest)
	if format < Format3 {
		return s.applyOld(index, c)
	}
	if s.Created() {
		s.raiseFormat(format)
	}
	if c.Genesis != nil {
		c.Genesis.format = format
		s.begin(index, c.Genesis)
	}
	if !s.Created() {
		return uncreated()
	}
	s.Revision = s.Base + index
	s.Saved, s.jobChanges = max(s.Saved, c.Saved), JobChanges{Began: c.Genesis != nil && !c.Genesis.Again}
	var result Result
	before, was := s.capBudget(), s.Machine
	switch {
	case c.Request != nil:
		s.advanceTime(c.Request.Now)
		s.jobChanges.At = c.Request.At
		result = s.request(c.Request)
	case c.Update != nil:
		s.advanceTime(c.Update.Now)
		s.update(c.Update)
	case len(c.Proofs) > 0:
		s.takeProofs(c.Proofs)
	case c.LostReadings != nil:
		s.FeedLog.PutBack(*c.LostReadings)
	case c.Disks != 0:
		s.judgeDisks(c.Disks)
		s.noteLaterRoots(c.LaterRoots)
	}
	s.followLosses(c.Request != nil)
	s.resumeRaises()
	s.followTie(before.reserved)
	s.raiseBasesFromLoans()
	s.followReserves()
	// The entry that takes headroom away lowers the offers too. If the leader did so afterwards, and died
	// first, its successor would renew the old offers under a cap that was reported saved.
	fitOffers(s.Enclaves, s.Headroom())
	s.fitCircuitOffers()
	s.followCeiling(before)
	s.followLoads(s.Schedule.Loaded - was.Schedule.Loaded)
	if !s.frozen() {
		s.reserveFloors()
		s.reserveBases()
	}
	s.prunePending()
	s.followBounds(s.touched)
	fault.Survives(func() { s.logCeilings(&was, c.Clock) }) // if it fails, that time has no ceiling on record
	s.keepBook(fault, &c)
	s.touched, s.leasesFit, s.raisesFit = nil, false, false
	return result
}

func uncreated() Result {
	return Result{Refusal: refuse(Invalid, "the cluster has not been created yet")}
}
