package datagram

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"wattlease/internal/protocol/seal"
	"wattlease/internal/testutil/poll"
)

// asVersion signs a datagram of node a's again, as another version would.
func asVersion(version byte, data []byte) []byte {
	const tagSize = 16
	key := secret.Node("a")
	mac := hmac.New(sha256.New, key[:])
	data[0] = version
	mac.Write(data[:len(data)-tagSize])
	copy(data[len(data)-tagSize:], mac.Sum(nil))
	return data
}

func TestAPeerOfAnotherVersionIsListedAndAStrangerIsNot(t *testing.T) {
	e, old, stranger := start(t, Config{}, nil), newPeer(t, loopback), newPeer(t, loopback)
	forged := stranger.report(1)
	forged[0] = 9
	stranger.send(e.Addr(), forged, stranger.report(3))
	stranger.grant()
	old.send(e.Addr(), asVersion(1, old.report(1)), asVersion(1, old.report(2)))
	poll.Until(func() bool { return e.Stats().Dropped["other version"] == 2 })
	s := e.Stats()
	if len(s.Mismatches) != 1 || s.Dropped["other version"] != 2 || s.Dropped["unknown version"] != 1 || s.Received != 1 {
		t.Fatalf("%+v", s)
	}
	if m := s.Mismatches[0]; m.Peer != old.addr() || m.VersionError != (seal.VersionError{Sender: "node a", Version: 1, Node: "a"}) {
		t.Errorf("%+v", m)
	}
	upgraded := newPeer(t, loopback) // the same node, on another port
	upgraded.send(e.Addr(), upgraded.report(4))
	upgraded.grant()
	if listed := e.Stats().Mismatches; len(listed) != 0 {
		t.Errorf("after its upgrade: %+v", listed)
	}
}

func TestMismatchesAreFewAndRecent(t *testing.T) {
	var c counters
	now := time.Now()
	for i := range 1000 {
		c.noteMismatch(Mismatch{VersionError: seal.VersionError{Sender: fmt.Sprint(i)}, heard: now})
	}
	if len(c.mismatches) != maxMismatches {
		t.Errorf("%d are kept", len(c.mismatches))
	}
	c.noteMismatch(Mismatch{VersionError: seal.VersionError{Sender: "last"}, heard: now.Add(2 * mismatchFor)})
	if len(c.mismatches) != 1 || c.mismatches[0].Sender != "last" {
		t.Errorf("%+v", c.mismatches)
	}
}

func TestADaysFloodFillsNoLog(t *testing.T) {
	c, now, lines := counters{dropped: map[string]*drops{}}, time.Now(), 0
	for range 24 * 3600 {
		now = now.Add(time.Second)
		if _, warn := c.count("malformed", now); warn {
			lines++
		}
	}
	if lines < 24 || lines > 40 {
		t.Errorf("%d lines", lines)
	}
	if _, warn := c.count("bad signature", now); !warn {
		t.Error("the flood hid another reason")
	}
}
