package wire

// Rules is a version of what the roots may ask of a manager. A manager skips the messages and the fields that it
// does not know, without a word. So it names its rules in each Hello, and the leader relies on it for nothing newer.
// An agent names its own in each Announce and Report.
type Rules uint8

// The versions of the rules.
const (
	// Format6Rules are those of the programs that came with the roots' format 6.
	Format6Rules Rules = 3
	// Format7Rules are those of the programs that came with format 7.
	Format7Rules Rules = 4

	NewestRules = Format7Rules
)
