// Package seal turns messages into authenticated datagrams and back.
//
// A datagram is a version byte, the sender's run (8 bytes), a counter (8 bytes),
// the encoded message, and the first 16 bytes of the HMAC-SHA256 of all that.
// The key is that of the node or manager that the message's route names.
//
// Messages gain fields and kinds within one version. Across versions this layout
// stays, as do a message's first two parts, its kind and its node or manager, so
// that a peer of another version can be told from a stranger.
package seal

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"math/rand/v2"

	"wattlease/internal/base/text"
	"wattlease/internal/protocol/wire"
)

const (
	// MaxDatagram is the longest datagram, in bytes. It fits any IPv6 path.
	MaxDatagram = 1200

	version    = 2
	headerSize = 1 + 8 + 8
	tagSize    = 16

	_ = uint(MaxDatagram - headerSize - wire.MaxMessage - tagSize) // every message fits
)

// The reasons for which Open refuses a datagram.
var (
	ErrOversized    = errors.New("oversized")
	ErrVersion      = errors.New("unknown version")
	ErrKind         = errors.New("unknown kind")
	ErrMalformed    = errors.New("malformed")
	ErrMisaddressed = errors.New("misaddressed")
	ErrSignature    = errors.New("bad signature")
	ErrReplayed     = errors.New("replayed")
)

// VersionError is the reason for refusing an authentic datagram of another version.
// One that is not authentic gets ErrVersion.
type VersionError struct {
	Sender  string // such as "node n0001", "manager 3" or "a root"
	Version uint8
}

func (e VersionError) Error() string {
	age := "an older"
	if e.Version > version {
		age = "a newer"
	}
	return fmt.Sprintf("%s runs %s wattlease, with datagram version %d where this one has %d", e.Sender, age, e.Version, version)
}

// channel is the state kept for one key. Counting for each key, not for each
// sender, keeps a receiver's window small however many others the sender has.
type channel struct {
	mac   hash.Hash
	sent  uint64
	heard windows
}

// Sealer seals and opens one process's datagrams. It is not safe for concurrent use.
type Sealer struct {
	role     wire.Role
	manager  uint32 // this manager's id
	secret   *Key   // nil on a node
	run      uint64
	nodes    map[string]*channel
	managers map[uint32]*channel
	encoder  wire.Encoder
	decoder  wire.Decoder
	sum      [sha256.Size]byte
}

// ForNodes returns the Sealer of an agent that holds the keys of these nodes.
func ForNodes(keys map[string]Key) *Sealer {
	s := newSealer(wire.RoleNode, nil)
	for name, key := range keys {
		s.nodes[name] = &channel{mac: hmac.New(sha256.New, key[:])}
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

func newSealer(role wire.Role, secret *Key) *Sealer {
	return &Sealer{
		role: role, secret: secret,
		run:   rand.Uint64(),
		nodes: map[string]*channel{}, managers: map[uint32]*channel{},
	}
}

// Seal appends m's datagram to buf. It fails if m is too long, or is not this
// process's to send.
func (s *Sealer) Seal(buf []byte, m wire.Message) ([]byte, error) {
	route := m.Route()
	c, known := s.channel(route)
	if c == nil || route.From != s.role {
		return buf, ErrMisaddressed
	}
	if !known {
		s.keep(route, c)
	}
	c.sent++
	start := len(buf)
	buf = append(buf, version)
	buf = binary.BigEndian.AppendUint64(buf, s.run)
	buf = binary.BigEndian.AppendUint64(buf, c.sent)
	buf = s.encoder.Append(buf, m)
	if len(buf)-start > headerSize+wire.MaxMessage {
		return buf[:start], ErrOversized
	}
	return append(buf, s.tag(c, buf[start:])...), nil
}

// Open returns the message in an authentic, fresh datagram that is meant for
// this process. The message is valid until the next call.
func (s *Sealer) Open(datagram []byte) (wire.Message, error) {
	switch {
	case len(datagram) > MaxDatagram:
		return nil, ErrOversized
	case len(datagram) <= headerSize+tagSize:
		return nil, ErrMalformed
	case datagram[0] != version:
		return nil, s.otherVersion(datagram)
	}
	m, err := s.decoder.Decode(body(datagram))
	if errors.Is(err, wire.ErrUnknownKind) {
		return nil, ErrKind
	} else if err != nil {
		return nil, ErrMalformed
	}
	route := m.Route()
	c, err := s.verify(route, datagram)
	if err != nil {
		return nil, err
	}
	limits := managerMemory
	if usesNodeKey(route) {
		limits = nodeMemory
	}
	run, counter := binary.BigEndian.Uint64(datagram[1:]), binary.BigEndian.Uint64(datagram[9:])
	if !c.heard.of(run, limits).admit(counter) {
		return nil, ErrReplayed
	}
	return m, nil
}

func body(datagram []byte) []byte { return datagram[headerSize : len(datagram)-tagSize] }

// verify checks that a datagram is meant for this process, and signed with its route's key.
func (s *Sealer) verify(route wire.Route, datagram []byte) (*channel, error) {
	if route.To != s.role {
		return nil, ErrMisaddressed
	}
	c, known := s.channel(route)
	if c == nil {
		return nil, ErrMisaddressed
	}
	signed, tag := datagram[:len(datagram)-tagSize], datagram[len(datagram)-tagSize:]
	if !hmac.Equal(tag, s.tag(c, signed)) {
		return nil, ErrSignature
	}
	if !known { // only now, so that forged names take no memory
		s.keep(route, c)
	}
	return c, nil
}

// otherVersion names the sender only if it holds a key. Otherwise any stray
// datagram could make operators look for a machine that was never upgraded.
func (s *Sealer) otherVersion(datagram []byte) error {
	route := s.decoder.Route(body(datagram))
	if _, err := s.verify(route, datagram); err != nil {
		return ErrVersion
	}
	return VersionError{Sender(route), datagram[0]}
}

// Sender names who sends on a route, as a VersionError does.
func Sender(route wire.Route) string {
	switch {
	case route.From == wire.RoleNode:
		return "node " + text.Printable(route.Node)
	case route.To == wire.RoleNode:
		return "a manager"
	case route.From == wire.RoleManager:
		return fmt.Sprint("manager ", route.Manager)
	}
	return "a root"
}

func usesNodeKey(r wire.Route) bool { return r.From == wire.RoleNode || r.To == wire.RoleNode }

// channel returns the state for the route's key, or nil if that key is not this
// process's to use. A channel that is not yet known has still to be kept.
func (s *Sealer) channel(r wire.Route) (c *channel, known bool) {
	if usesNodeKey(r) {
		c = s.nodes[r.Node]
	} else {
		c = s.managers[r.Manager]
	}
	if c != nil || s.secret == nil {
		return c, true
	}
	var key Key
	switch {
	case usesNodeKey(r):
		key = s.secret.Node(r.Node)
	case s.role == wire.RoleRoot || r.Manager == s.manager:
		key = s.secret.manager(r.Manager)
	default:
		return nil, true
	}
	return &channel{mac: hmac.New(sha256.New, key[:])}, false
}

func (s *Sealer) keep(r wire.Route, c *channel) {
	if usesNodeKey(r) {
		s.nodes[r.Node] = c
	} else {
		s.managers[r.Manager] = c
	}
}

func (s *Sealer) tag(c *channel, signed []byte) []byte {
	c.mac.Reset()
	c.mac.Write(signed)
	return c.mac.Sum(s.sum[:0])[:tagSize]
}
