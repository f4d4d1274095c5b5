package state

import (
	"cmp"
	"fmt"
)

// Command is one log entry. One of its pointers is set.
type Command struct {
	Format  int      `cbor:",omitempty"` // see versions.go; 0 stands for the newest
	Genesis *Genesis `cbor:",omitempty"`
	Request *Request `cbor:",omitempty"`
	Update  *Update  `cbor:",omitempty"`
}

// Encode returns the command as it is stored in the log.
func (c Command) Encode() []byte {
	c.Format = cmp.Or(c.Format, Format)
	if c.Format == OldestSharedFormat {
		return encode(c)
	}
	// A reader of format 2 does not look at the number. A byte too many stops it, where it would go on under its own rules.
	return append(encode(c), 0)
}

// DecodeCommand reads what Encode wrote.
func DecodeCommand(data []byte) (Command, error) {
	var c Command
	if _, err := decoder.UnmarshalFirst(data, &c); err != nil {
		return c, fmt.Errorf("log entry: %w", err)
	}
	if c.Format > Format {
		return c, fmt.Errorf("a log entry has format %d, and this version reads formats 1 to %d: run a newer wattlease", c.Format, Format)
	}
	c.Format = max(c.Format, 1) // that format stored no number
	return c, nil
}

// Apply carries out the log entry at index. The result is a Request's.
func (s *State) Apply(index uint64, c Command) Result {
	if c.Format == 1 {
		return s.applyFormat1(index, c)
	}
	if c.Genesis != nil {
		s.begin(index, c.Genesis)
	}
	return s.enact(index, c, s.plan, s.update)
}

// planner checks a request, and returns the function that carries it out.
type planner func(*Request) (func(), *Refusal)

// enact carries out an entry's request or update, and then what follows from any entry.
func (s *State) enact(index uint64, c Command, plan planner, update func(*Update)) Result {
	if !s.Created() {
		return Result{Refusal: refuse(Invalid, "the cluster has not been created yet")}
	}
	s.Revision = s.Base + index
	s.raiseFormat(cmp.Or(c.Format, Format))
	s.jobChanges = JobChanges{}
	var result Result
	switch {
	case c.Request != nil:
		s.advanceTime(c.Request.Now)
		s.jobChanges.At = c.Request.At
		result = s.request(c.Request, plan)
	case c.Update != nil:
		s.advanceTime(c.Update.Now)
		update(c.Update)
	}
	s.followStages()
	s.markAdvised(c.Request)
	// The entry that takes headroom away lowers the offers too. If the leader did so afterwards, and died
	// first, its successor would renew the old offers under a cap that was reported saved.
	fitOffers(s.Enclaves, s.Headroom())
	s.fitCircuitOffers()
	// Any sooner, a floor would rise by watts that other nodes still have.
	if s.capBudget().hasRoom() && !s.frozen() {
		s.reserveFloors()
	}
	s.prunePending()
	s.touched = nil
	return result
}
