package wire

// Kind is a message's type on the wire.
type Kind uint8

// The kinds.
const (
	KindAnnounce Kind = iota + 1
	KindCall
	KindReport
	KindGrant
	KindHello
	KindWelcome
	KindSummary
	KindOffer
	KindRevoke
	KindRoster
	KindProgress
	KindReadings
	KindJobs
	KindProbe
	KindSurvey
	KindPing
	KindPong
	KindReached
	KindTallies
	KindDraws
	KindPartDraws
	KindTallied
	KindReceipt
	KindCopied
	KindRelayedProbe
	KindRelayedAnnounce
	KindLapses
)

// blanks returns a new message of each kind, indexed by it.
func blanks() []Message {
	return []Message{
		KindAnnounce: &Announce{}, KindCall: &Call{}, KindReport: &Report{}, KindGrant: &Grant{},
		KindHello: &Hello{}, KindWelcome: &Welcome{}, KindSummary: &Summary{}, KindOffer: &Offer{},
		KindRevoke: &Revoke{}, KindRoster: &Roster{}, KindProgress: &Progress{}, KindReadings: &Readings{},
		KindJobs: &Jobs{}, KindProbe: &Probe{},
		KindSurvey: &Survey{}, KindPing: &Ping{}, KindPong: &Pong{}, KindReached: &Reached{},
		KindTallies: &Tallies{}, KindDraws: &Draws{}, KindPartDraws: &PartDraws{}, KindTallied: &Tallied{}, KindReceipt: &Receipt{},
		KindCopied: &Copied{}, KindRelayedProbe: &RelayedProbe{}, KindRelayedAnnounce: &RelayedAnnounce{}, KindLapses: &Lapses{},
	}
}

// blank is only read.
var blank = blanks()

func (k Kind) known() bool { return int(k) < len(blank) && blank[k] != nil }

// Role is a kind of process.
type Role uint8

// The roles.
const (
	RoleNode Role = iota + 1
	RoleManager
	RoleRoot
)

// Route says between whom a message travels. Node is set when either end is a
// node, and otherwise Manager; that party's key signs the message.
type Route struct {
	Kind     Kind
	From, To Role
	Node     string
	Serial   uint64 // which of the node's keys it is: 0 until that has been revoked or replaced
	Manager  uint32
}

// HasNode reports whether either end is a node.
func (r Route) HasNode() bool { return r.From == RoleNode || r.To == RoleNode }

// Message is a pointer to one of this package's message types.
type Message interface {
	Route() Route
	fields(c *codec)
}
