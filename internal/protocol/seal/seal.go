// Package seal signs messages and checks them.
//
// A sealed message is a version byte, the sender's run (8 bytes), its own length (2 bytes),
// a counter (6 bytes), the encoded message, and the first 16 bytes of the HMAC-SHA256 of
// all that, or a quick tag of it. The key is that of the node or manager that the message's route names.
// Any key that a node has ever had opens here: the state machines know which serial is valid.
//
// A datagram is one or more of them. Each stands alone, so nodes that share an agent share
// datagrams, and still no node's key is good for another.
//
// Messages gain fields and kinds within one version. Across versions this layout
// stays, as do a message's first parts, its kind and its node and serial or its manager, so
// that a peer of another version can be told from a stranger.
package seal

import (
	"crypto/hmac"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"wattlease/internal/base/cache"
	"wattlease/internal/base/text"
	"wattlease/internal/protocol/wire"
)

const (
	// MaxDatagram is the longest datagram, in bytes. It fits any IPv6 path.
	MaxDatagram = 1200

	version                     = 2
	runAt, lengthAt, headerSize = 1, 9, 17
	counterBits                 = 48 // after the length. They last a century at 80,000 messages a second
	tagSize                     = 16

	_ = uint(MaxDatagram - headerSize - wire.MaxMessage - tagSize) // every message fits
)

// The reasons for which Open refuses a message.
var (
	ErrOversized    = errors.New("oversized")
	ErrVersion      = errors.New("unknown version")
	ErrKind         = errors.New("unknown kind")
	ErrMalformed    = errors.New("malformed")
	ErrMisaddressed = errors.New("misaddressed")
	ErrSignature    = errors.New("bad signature")
	ErrReplayed     = errors.New("replayed")
)

// VersionError is the reason for refusing an authentic message of another version.
// One that is not authentic gets ErrVersion.
type VersionError struct {
	Sender  string // such as "node n0001", "manager 3" or "a root"
	Version uint8

	Node   string // the sender, if it is a node
	Serial uint64 // of that node's key
}

func versionError(route wire.Route, version uint8) VersionError {
	e := VersionError{Sender: Sender(route), Version: version}
	if route.From == wire.RoleNode {
		e.Node, e.Serial = route.Node, route.Serial
	}
	return e
}

// TooOld returns the reason for refusing a message of which wire.IsTooOld is true.
func TooOld(m wire.Message) VersionError { return versionError(m.Route(), version) }

func (e VersionError) Error() string {
	if e.Version == version {
		return fmt.Sprintf("%s runs a wattlease older than %s", e.Sender, wire.OldestRelease)
	}
	age := "an older"
	if e.Version > version {
		age = "a newer"
	}
	return fmt.Sprintf("%s runs %s wattlease, with datagram version %d where this one has %d", e.Sender, age, e.Version, version)
}

// channel is the state kept for one key. Counting for each key, not for each
// sender, keeps a receiver's window small however many others the sender has.
type channel struct {
	node   string // "" for a manager's key
	handle wire.Handle
	key    Key
	sent   uint64
	quick  quickTags
	heard  windows

	// A node's keys each keep their own counters. If they shared them, a revoked key could
	// push the valid one's messages out of the window.
	serial uint64
	other  *channel // of the same node, with another serial
}

// Sealer seals and opens one process's messages. It is not safe for concurrent use.
type Sealer struct {
	role     wire.Role
	manager  uint32 // this manager's id
	secret   *Key   // nil on a node
	run      uint64
	nodes    map[string]*channel
	byHandle []*channel    // the nodes'
	hints    []wire.Handle // see hintFor. Its length is a power of two
	managers map[uint32]*channel
	site     *channel // nil unless this is a root of a hall
	encoder  wire.Encoder
	decoder  wire.Decoder
	signer   signer
}

// ForNodes returns the Sealer of an agent that holds the keys of these nodes. Their handles are in the order of their names.
func ForNodes(keys map[string]Key) *Sealer {
	s := newSealer(wire.RoleNode, nil)
	for _, name := range slices.Sorted(maps.Keys(keys)) {
		s.keepNode(&channel{node: name, key: keys[name]})
	}
	return s
}

// ForManager returns the Sealer of one manager.
func ForManager(secret Key, id uint32) *Sealer {
	s := newSealer(wire.RoleManager, &secret)
	s.manager = id
	return s
}

// ForRoot returns the Sealer of a root.
func ForRoot(secret Key) *Sealer { return newSealer(wire.RoleRoot, &secret) }

// UseSiteKey gives a hall's root the key that its site has derived for the hall, as for a node.
func (s *Sealer) UseSiteKey(key Key) {
	if s.site == nil || s.site.key != key {
		s.site = &channel{key: key}
	}
}

func newSealer(role wire.Role, secret *Key) *Sealer {
	return &Sealer{
		role: role, secret: secret,
		run: rand.Uint64(), hints: make([]wire.Handle, 1),
		nodes: map[string]*channel{}, managers: map[uint32]*channel{},
	}
}

// Seal appends m to buf, sealed. It fails if m is too long, or is not this process's to send.
func (s *Sealer) Seal(buf []byte, m wire.Message) ([]byte, error) {
	route := m.Route()
	c, known := s.channelFor(route, m)
	if c == nil || !route.SentBy(s.role) {
		return buf, ErrMisaddressed
	}
	if !known {
		s.keep(route, c)
	}
	start, quick := len(buf), c.quick.suit(m)
	if buf = append(buf, make([]byte, headerSize)...); quick {
		buf = s.encoder.AppendPacked(buf, m)
	} else {
		buf = s.encoder.Append(buf, m)
	}
	signed := buf[start:]
	if len(signed) > headerSize+wire.MaxMessage {
		return buf[:start], ErrOversized
	}
	c.sent++
	if signed[0] = version; quick {
		signed[0] += quickMark
	}
	binary.BigEndian.PutUint64(signed[runAt:], s.run)
	binary.BigEndian.PutUint64(signed[lengthAt:], uint64(len(signed)+tagSize)<<counterBits|c.sent)
	return append(buf, s.tag(c, signed)...), nil
}

// Split takes the first sealed message off a datagram. If the datagram makes no sense,
// that is all of it, and Open refuses it. Version 1 has 0 for the length, and one message.
func Split(datagram []byte) (first, rest []byte) {
	if len(datagram) < headerSize || len(datagram) > MaxDatagram {
		return datagram, nil
	}
	length := int(binary.BigEndian.Uint16(datagram[lengthAt:]))
	if length <= headerSize+tagSize || length > len(datagram) {
		return datagram, nil
	}
	return datagram[:length], datagram[length:]
}

// Node returns the name of the node that a sealed message claims to be to or from, if any.
func Node(sealed []byte) []byte {
	if len(sealed) <= headerSize {
		return nil
	}
	_, node, _ := wire.Peek(sealed[headerSize:]) // nil on an error
	return node
}

// Kind returns the kind that a sealed message claims to be, or 0.
func Kind(sealed []byte) wire.Kind {
	if len(sealed) <= headerSize {
		return 0
	}
	return wire.KindOf(sealed[headerSize])
}

// Open returns a sealed message if it is authentic, fresh and meant for this process.
// The message is valid until the next call.
func (s *Sealer) Open(sealed []byte) (wire.Message, error) {
	switch {
	case len(sealed) > MaxDatagram:
		return nil, ErrOversized
	case len(sealed) <= headerSize+tagSize:
		return nil, ErrMalformed
	}
	route, c, err := s.verify(sealed)
	switch known := sealed[0] == version || IsQuick(sealed); {
	case !known && err == nil:
		return nil, versionError(route, sealed[0])
	case !known:
		// Its sender is not named, or any stray datagram could make operators look for
		// a machine that was never upgraded.
		return nil, ErrVersion
	case err != nil:
		return nil, err
	}
	s.decoder.Known = c.node
	m, err := s.decoder.Decode(Body(sealed))
	if err != nil {
		return nil, ErrMalformed
	}
	limits := managerMemory
	if route.HasNode() {
		limits = nodeMemory
	}
	run, counter := binary.BigEndian.Uint64(sealed[runAt:]), binary.BigEndian.Uint64(sealed[lengthAt:])%(1<<counterBits)
	if !c.heard.of(run, limits).admit(counter) {
		return nil, ErrReplayed
	}
	if handle := handleIn(m); handle != nil {
		*handle = c.handle
	}
	c.quick.follow(m, IsQuick(sealed))
	return m, nil
}

// Body returns the encoding within a sealed message, or nil if that is too short to have one.
func Body(sealed []byte) []byte {
	if len(sealed) < headerSize+tagSize {
		return nil
	}
	return sealed[headerSize : len(sealed)-tagSize]
}

// verify checks that a message is meant for this process, and signed with its route's key.
func (s *Sealer) verify(sealed []byte) (wire.Route, *channel, error) {
	route, node, err := wire.Peek(Body(sealed))
	switch {
	case errors.Is(err, wire.ErrUnknownKind):
		return route, nil, ErrKind
	case err != nil:
		return route, nil, ErrMalformed
	case !route.ReadBy(s.role):
		return route, nil, ErrMisaddressed
	}
	if sealed[0] == 1 { // that version had no serials
		route.Serial = 0
	}
	c, known := s.channelFrom(route, node)
	if c == nil {
		return route, nil, ErrMisaddressed
	}
	signed, tag := sealed[:len(sealed)-tagSize], sealed[len(sealed)-tagSize:]
	if !hmac.Equal(tag, s.tag(c, signed)) {
		return route, nil, ErrSignature
	}
	if !known { // only now, so that forged names take no memory
		s.keep(route, c)
	}
	route.Node = c.node
	return route, c, nil
}

// Sender names who sends on a route, as a VersionError does.
func Sender(route wire.Route) string {
	switch {
	case route.From == wire.RoleNode:
		return "node " + text.Printable(route.Node)
	case route.From == wire.RoleHall:
		return "hall " + text.Printable(route.Node)
	case route.To == wire.RoleHall:
		return "the site"
	case route.From == wire.RoleManager && route.To == wire.RoleNode:
		return "a manager"
	case route.From == wire.RoleManager:
		return fmt.Sprint("manager ", route.Manager)
	}
	return "a root"
}

// channelOf returns the state for the key of a route with that node, or nil if that key is
// not this process's to use. own is this process's end. A channel that is not yet known has still to be kept.
func channelOf[Name string | []byte](s *Sealer, r wire.Route, own wire.Role, node Name) (c *channel, known bool) {
	if own == wire.RoleHall {
		return s.site, true
	}
	if r.HasNode() {
		c = s.nodes[string(node)]
	} else {
		c = s.managers[r.Manager]
	}
	if c != nil {
		cache.Warm(c)
	}
	if s.secret == nil { // an agent has one key for each node
		return c, true
	}
	for c != nil && c.serial != r.Serial {
		c = c.other
	}
	switch {
	case c != nil:
		return c, true
	case r.HasNode():
		name := string(node)
		return &channel{node: name, serial: r.Serial, key: s.secret.NodeKey(name, r.Serial)}, false
	case s.role == wire.RoleRoot || r.Manager == s.manager:
		return &channel{key: s.secret.manager(r.Manager)}, false
	}
	return nil, true
}

func (s *Sealer) keep(r wire.Route, c *channel) {
	if r.HasNode() {
		s.keepNode(c)
	} else {
		s.managers[r.Manager] = c
	}
}
