package wire

// OldestRelease is the oldest that may run beside this version. Earlier ones seal their messages alike,
// but those that introduce a peer end before the fields that this release added.
const OldestRelease = "0.6.0"

// age is part of each such message.
type age struct{ tooOld bool }

// note stands before the first of those fields.
func (a *age) note(c *codec) {
	if c.decoding {
		a.tooOld = len(c.buf) == 0
	}
}

// IsTooOld reports whether a decoded message shows that its sender is older than OldestRelease.
func IsTooOld(m Message) bool {
	switch m := m.(type) {
	case *Announce:
		return m.age.tooOld
	case *Hello:
		return m.age.tooOld
	case *HallSummary:
		return m.age.tooOld
	case *HallPing: // a HallSummary gained no field
		return m.age.tooOld
	case *HallOffer:
		return m.age.tooOld
	}
	return false
}
