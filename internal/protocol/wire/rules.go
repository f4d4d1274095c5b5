package wire

// Rules is a version of what the roots may ask of a manager. A manager skips the messages and the fields that it
// does not know, without a word. So it names its rules in each Hello, and the leader relies on it for nothing newer.
type Rules uint8

// The versions of the rules.
const (
	// FirstRules are those of a manager that names none.
	FirstRules Rules = iota
	// RelayRules add RelayedProbe.
	RelayRules
	// HoldRules add Member.Hold, and jobs' ranges.
	HoldRules

	NewestRules = HoldRules
)
