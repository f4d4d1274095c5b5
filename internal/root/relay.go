package root

import (
	"bytes"
	"encoding/binary"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/root/state"
)

// relayPerSecond bounds what one follower adds to the leader's work while a whole machine starts.
const relayPerSecond = 4096

// relay passes on the announcements that a follower hears again, since their agents have not been served and the
// leader may hear none of them. An election would cure that too, but one agent with a lossy link could keep causing them.
type relay struct {
	waiting   []state.Announcement
	allowance int // announcements that may be passed on until refillAt
	refillAt  clock.Time
}

// add may drop an announcement, since its agent sends it again.
func (y *relay) add(now clock.Time, a state.Announcement) {
	if now >= y.refillAt {
		y.allowance, y.refillAt = relayPerSecond, now.Add(time.Second)
	}
	if y.allowance > 0 {
		y.allowance, y.waiting = y.allowance-1, append(y.waiting, a)
	}
}

// relayToLeader sends the epoch in which the announcements were heard, and then a log entry that has them.
func (r *Root) relayToLeader() {
	if len(r.relay.waiting) > 0 {
		command := state.Command{Format: state.OldestSharedFormat, Update: &state.Update{Heard: state.Group(r.relay.waiting)}}
		r.log.Tell(append(r.epochPrefix(), command.Encode()...))
		r.relay.waiting = nil
	}
}

func (r *Root) epochPrefix() []byte { return binary.BigEndian.AppendUint64(nil, r.state.Epoch) }

// Told implements consensus.Machine. A recovery believes nothing that was heard before it.
func (r *Root) Told(data []byte) {
	data, sameEpoch := bytes.CutPrefix(data, r.epochPrefix())
	if !sameEpoch || r.leader == nil {
		return
	}
	if command, err := state.DecodeCommand(data); err == nil && command.Update != nil {
		for _, a := range command.Update.Announcements() {
			r.hear(r.leader.passed, a, false) // an orphan's complaint would count once for each root
		}
	}
}
