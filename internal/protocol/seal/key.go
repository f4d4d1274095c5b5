package seal

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"log/slog"
	"strconv"
)

// Key is the cluster's secret, or one party's key derived from it.
type Key [sha256.Size]byte

// NewSecret returns a secret for a new cluster.
func NewSecret() Key {
	var k Key
	_, _ = rand.Read(k[:]) // never fails
	return k
}

// Node derives the key that is good for the named node alone.
func (k Key) Node(name string) Key { return k.derive("node " + name) }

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
