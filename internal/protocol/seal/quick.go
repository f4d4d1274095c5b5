package seal

import (
	"encoding/binary"

	"github.com/dchest/siphash"

	"wattlease/internal/protocol/wire"
)

// Nearly all messages are reports and grants, and HMAC would take a tenth of a manager's time. So those two carry
// a quick tag where both ends know it: SipHash-2-4 of 128 bits, under a key that is derived from the node's.
// A peer that knows that tag also knows their packed layout.
//
// Either tag is always accepted. A manager offers the quick one in its calls, and after that each end answers
// as it was last spoken to. So a peer that knows only HMAC gets nothing else once it has called or reported.

// quickMark is added to the version byte of a message that has a quick tag.
const quickMark = 0x80

// quickTags is a channel's state for them.
type quickTags struct {
	agreed  bool
	derived bool
	key     [2]uint64
}

// follow takes in an authentic, fresh message.
func (q *quickTags) follow(m wire.Message, quick bool) {
	switch m := m.(type) {
	case *wire.Call:
		q.agreed = m.QuickTags
	case *wire.Report, *wire.Grant:
		q.agreed = quick
	}
}

// suit reports whether a message gets a quick tag, and has a call offer them.
func (q *quickTags) suit(m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Call:
		m.QuickTags = true
	case *wire.Report, *wire.Grant:
		return q.agreed
	}
	return false
}

// IsQuick reports whether a sealed message has a quick tag.
func IsQuick(sealed []byte) bool { return sealed[0] == version+quickMark }

// tag returns the tag that a message's first byte calls for. It is valid until the next call.
func (s *Sealer) tag(c *channel, signed []byte) []byte {
	if !IsQuick(signed) {
		return s.signer.tag(&c.key, signed)
	}
	q := &c.quick
	if !q.derived {
		key := c.key.derive("quick tags")
		q.key, q.derived = [2]uint64{binary.LittleEndian.Uint64(key[:]), binary.LittleEndian.Uint64(key[8:])}, true
	}
	low, high := siphash.Hash128(q.key[0], q.key[1], signed)
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(s.signer.sum[:0], low), high)
}
