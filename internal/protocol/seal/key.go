package seal

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"log/slog"
	"strconv"

	"wattlease/internal/protocol/wire"
)

// Key is the cluster's secret, or one party's key derived from it.
type Key [sha256.Size]byte

// NewSecret returns a secret for a new cluster.
func NewSecret() Key {
	var k Key
	_, _ = rand.Read(k[:]) // never fails
	return k
}

// Node derives the named node's first key, which is good for that node alone.
func (k Key) Node(name string) Key { return k.NodeKey(name, 0) }

// NodeKey derives any of a node's keys. None of them tells anything of another.
func (k Key) NodeKey(name string, serial uint64) Key {
	if serial == 0 {
		return k.derive("node " + name)
	}
	return k.derive("key " + strconv.FormatUint(serial, 10) + " of node " + name)
}

// ProveRoots returns a wire.RootList's Proof.
func (k Key) ProveRoots(v wire.RootsVersion) uint64 {
	sum := k.derive(fmt.Sprintf("list of roots %d %d", v.Epoch, v.Index))
	return binary.BigEndian.Uint64(sum[:])
}

func (k Key) manager(id uint32) Key {
	return k.derive("manager " + strconv.FormatUint(uint64(id), 10))
}

func (k Key) derive(party string) Key {
	mac := hmac.New(sha256.New, k[:])
	mac.Write([]byte(party))
	return Key(mac.Sum(nil))
}

// String keeps a key out of messages.
func (Key) String() string { return "(secret)" }

// LogValue keeps a key out of logs.
func (k Key) LogValue() slog.Value { return slog.StringValue(k.String()) }

// Wrap hides another key under this secret and a name, or reveals one that it has hidden.
func (k Key) Wrap(name string, other Key) Key {
	pad := k.derive("wrapping of " + name)
	subtle.XORBytes(other[:], other[:], pad[:])
	return other
}
