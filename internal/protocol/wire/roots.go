package wire

import "encoding/binary"

const (
	// MaxRoots is the highest number that a root can have.
	MaxRoots = 7

	// MaxAddress is the longest host:port that a RootList can carry, in bytes.
	MaxAddress = 140
)

// RootsVersion orders the lists of roots that a cluster has had. The zero value is that of a cluster file.
type RootsVersion struct {
	Epoch uint64
	Index uint64 // of the log's entry that last changed the roots, or 0
}

// After reports whether v is later than w.
func (v RootsVersion) After(w RootsVersion) bool {
	return v.Epoch > w.Epoch || v.Epoch == w.Epoch && v.Index > w.Index
}

// Later returns the later of v and w.
func (v RootsVersion) Later(w RootsVersion) RootsVersion {
	if w.After(v) {
		return w
	}
	return v
}

// longest returns how many more bytes v may take than the zero value.
func (v RootsVersion) longest() int {
	if v == (RootsVersion{}) {
		return 0
	}
	return 2 * binary.MaxVarintLen64
}

// RootList says where the roots are.
type RootList struct {
	RootsVersion
	Addresses [MaxRoots]string // each root's host:port, by its number; empty where there is none

	Invited uint8 `cbor:"-" json:",omitempty"` // a bit for each place whose root has been added, and has yet to catch up; halls are not told

	// Proof is made from the version with the roots' own key. A node that shows it cannot have made the version up. Halls are not told, and 0.6.0 has none.
	Proof uint64 `cbor:"-" json:",omitempty"`
}

// Serving returns the addresses without those of invited roots, whose machines may still run anything.
func (l *RootList) Serving() []string {
	serving := l.Addresses
	for i := range serving {
		if l.Invited&(1<<i) != 0 {
			serving[i] = ""
		}
	}
	return serving[:]
}

// Replaces reports whether a process that has that version should take this list. One that
// has only its cluster file goes on with that until the roots change, since it may know them by other addresses.
func (l *RootList) Replaces(v RootsVersion) bool {
	return l.After(v) && (l.Index != 0 || v != RootsVersion{})
}

func (l *RootList) fields(c *codec) {
	c.rootsVersion(&l.RootsVersion)
	for i := range l.Addresses {
		c.text(&l.Addresses[i], MaxAddress)
	}
	number(c, &l.Invited)
	number(c, &l.Proof)
}

// RootsQuery asks a root for its list, if that is later. A process asks only the addresses that it knows,
// or a cluster that has been replaced could put itself back on the list.
type RootsQuery struct {
	Asks     bool
	Unlisted bool // the address that is asked is not on the asker's list, but only in its cluster file
	Has      RootsVersion
}

func (q *RootsQuery) fields(c *codec) {
	c.flags(&q.Asks, &q.Unlisted)
	c.rootsVersion(&q.Has)
}

func (c *codec) rootsVersion(v *RootsVersion) {
	number(c, &v.Epoch)
	number(c, &v.Index)
}

// RootsForNode answers the RootsQuery of an Announce.
type RootsForNode struct {
	Node   string
	Serial uint64
	List   RootList
}

// Route implements Message.
func (m *RootsForNode) Route() Route {
	return Route{KindRootsForNode, RoleRoot, RoleNode, m.Node, m.Serial, 0}
}

func (m *RootsForNode) fields(c *codec) {
	c.node(&m.Node, &m.Serial)
	m.List.fields(c)
}

// RootsForManager answers the RootsQuery of a Hello.
type RootsForManager struct {
	Session
	List RootList
}

// Route implements Message.
func (m *RootsForManager) Route() Route { return m.down(KindRootsForManager) }

func (m *RootsForManager) fields(c *codec) {
	m.Session.fields(c)
	m.List.fields(c)
}

// RootsForHall tells a hall of its site's roots. It comes unasked, since a HallSummary has no room for a RootsQuery.
type RootsForHall struct {
	HallID
	List RootList
}

// Route implements Message.
func (m *RootsForHall) Route() Route {
	return Route{KindRootsForHall, RoleRoot, RoleHall, m.Hall, m.Serial, 0}
}

func (m *RootsForHall) fields(c *codec) {
	c.node(&m.Hall, &m.Serial)
	m.List.fields(c)
}
