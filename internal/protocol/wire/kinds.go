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
	_ // no number is used again
	KindDraws
	KindPartDraws
	_
	_
	_
	KindRelayedProbe
	KindRelayedAnnounce
	KindLapses
	KindQuestions
	KindAnswers
	KindHallSummary
	KindHallOffer
	KindRootsForNode
	KindRootsForManager
	KindRootsForHall
	KindDrawn
	KindHallDrawn
	KindPacesFound
	KindPacesToKeep
	KindHallPing
	KindHallPong
	KindRunning
	KindCeilingForHall
	KindJobParts
	KindWholeJobs
	KindHallJobParts
	KindOtherHallsJobParts
	KindHallAsk
)

// blanks returns a new message of each kind, indexed by it.
func blanks() []Message {
	return []Message{
		KindAnnounce: &Announce{}, KindCall: &Call{}, KindReport: &Report{}, KindGrant: &Grant{},
		KindHello: &Hello{}, KindWelcome: &Welcome{}, KindSummary: &Summary{}, KindOffer: &Offer{},
		KindRevoke: &Revoke{}, KindRoster: &Roster{}, KindProgress: &Progress{}, KindReadings: &Readings{},
		KindJobs: &Jobs{}, KindProbe: &Probe{}, KindRootsForNode: &RootsForNode{}, KindRootsForManager: &RootsForManager{},
		KindSurvey: &Survey{}, KindPing: &Ping{}, KindPong: &Pong{}, KindReached: &Reached{},
		KindDraws: &Draws{}, KindPartDraws: &PartDraws{}, KindQuestions: &Questions{}, KindAnswers: &Answers{},
		KindRelayedProbe: &RelayedProbe{}, KindRelayedAnnounce: &RelayedAnnounce{}, KindLapses: &Lapses{},
		KindHallSummary: &HallSummary{}, KindHallOffer: &HallOffer{}, KindRootsForHall: &RootsForHall{},
		KindDrawn: &Drawn{}, KindHallDrawn: &HallDrawn{}, KindPacesFound: &PacesFound{}, KindPacesToKeep: &PacesToKeep{},
		KindHallPing: &HallPing{}, KindHallPong: &HallPong{}, KindRunning: &Running{}, KindCeilingForHall: &CeilingForHall{},
		KindJobParts: &JobParts{}, KindWholeJobs: &WholeJobs{}, KindHallJobParts: &HallJobParts{}, KindOtherHallsJobParts: &OtherHallsJobParts{},
		KindHallAsk: &HallAsk{},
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
	RoleHall // a root, towards its site
)

// Route says between whom a message travels. Node is set when either end is a
// node or a hall, and otherwise Manager; that party's key signs the message.
type Route struct {
	Kind     Kind
	From, To Role
	Node     string
	Serial   uint64 // which of the node's keys it is: 0 until that has been revoked or replaced
	Manager  uint32
}

// HasNode reports whether the route names its key by Node and Serial.
func (r Route) HasNode() bool {
	return r.From == RoleNode || r.To == RoleNode || r.From == RoleHall || r.To == RoleHall
}

// Handle is one process's own number for a node's key, counted from 1, and is never sent. The process's sealer sets it in the
// reports and grants that it opens. An answer that repeats it spares the search for a name among thousands; 0 has that search made.
type Handle uint32

// Message is a pointer to one of this package's message types.
type Message interface {
	Route() Route
	fields(c *codec)
}
