package state

import (
	"fmt"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/ledger"
)

// Command is one log entry. One of its pointers is set.
type Command struct {
	Format  int      `cbor:",omitempty"` // set by Encode; format 1 had no such field
	Genesis *Genesis `cbor:",omitempty"`
	Request *Request `cbor:",omitempty"`
	Update  *Update  `cbor:",omitempty"`

	format1 bool // it was read from a log entry of that format
}

// Encode returns the command as it is stored in the log.
func (c Command) Encode() []byte {
	c.Format = Format
	return encode(c)
}

// DecodeCommand reads what Encode wrote.
func DecodeCommand(data []byte) (Command, error) {
	var c Command
	if err := decoder.Unmarshal(data, &c); err != nil {
		return c, fmt.Errorf("log entry: %w", err)
	}
	c.format1 = c.Format == 0
	if c.Request != nil {
		c.Request.format1 = c.format1
	}
	if c.Genesis != nil {
		c.Genesis.format1 = c.format1
	}
	return c, nil
}

// Apply carries out the log entry at index. The result is a Request's.
func (s *State) Apply(index uint64, c Command) Result {
	if c.Genesis != nil {
		s.begin(index, c.Genesis)
	}
	if !s.Created() {
		return Result{Refusal: refuse(Invalid, "the cluster has not been created yet")}
	}
	s.Revision, s.format1 = s.Base+index, c.format1
	var result Result
	switch {
	case c.Request != nil:
		result = s.request(c.Request)
	case c.Update != nil:
		s.update(c.Update)
	}
	s.format1 = false
	s.fitOffers()
	held := s.Held()
	if s.needed+held <= s.Cap && !s.Recovering {
		s.reserveFloors()
	}
	s.prunePending(s.reserved + held)
	return result
}

// fitOffers runs in the same entry that takes headroom away, so that a lowering
// takes effect even if no root runs afterwards.
func (s *State) fitOffers() {
	var offered power.Watts
	for _, e := range s.Enclaves {
		offered += e.Offer
	}
	if offered > s.Headroom() {
		for _, e := range s.Enclaves {
			e.Offer = ledger.Scale(e.Offer, s.Headroom(), offered)
		}
	}
}
