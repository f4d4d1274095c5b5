package datasheet

import (
	"fmt"
	"slices"
)

// Mode says what a node's settings act on.
type Mode uint8

// The modes.
const (
	Simulate Mode = iota // a simulated device
	Watch                // nothing: a guard reads real parts, and works out what the settings would withhold
	Enforce              // real parts, which a guard caps
)

var modeNames = []string{"simulate", "watch", "enforce"}

// ParseMode reads what String writes.
func ParseMode(name string) (Mode, error) {
	i := slices.Index(modeNames, name)
	if i < 0 {
		return 0, fmt.Errorf("%.40q is not simulate, watch or enforce", name)
	}
	return Mode(i), nil
}

func (m Mode) String() string {
	if int(m) >= len(modeNames) {
		return "unknown"
	}
	return modeNames[m]
}

// Hold returns the hold that counts for a node in this mode. No real part falls by itself while its
// machine hangs, so a real node is never reclaimed unless its site has named a time.
func (m Mode) Hold(given Hold) Hold {
	if given == 0 && m != Simulate {
		return NeverReclaim
	}
	return given
}
