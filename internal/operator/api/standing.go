package api

// Standing says whether the ceiling or a circuit's limit is enforced, or else why it is not.
type Standing string

// The standings of a limit.
const (
	Enforced    Standing = "enforced"
	Over        Standing = "over"        // floors and leases add up to more
	Disobeyed   Standing = "disobeyed"   // devices draw more than they were granted
	Probation   Standing = "probation"   // they have stopped, but only lately
	Recovering  Standing = "recovering"  // the roots are listening for machines that they may have lost
	Unconfirmed Standing = "unconfirmed" // sensors have yet to show the cuts
	Watched     Standing = "watched"     // some nodes are only watched
)
