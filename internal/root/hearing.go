package root

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/root/state"
)

const (
	// lately is longer than a running agent that gets no grants leaves between announcements.
	lately = 5 * time.Second
	// firstAnnouncement is longer than an agent takes from its last grant to the first of those.
	firstAnnouncement = 7 * time.Second
	// afterRecovery allows for the old epoch's grants too, and for two more announcements:
	// a backup may lack the address at which a machine could be probed.
	afterRecovery = 20 * time.Second
)

// hearing records which agents have announced themselves to this root. Followers listen too,
// so that an election does not begin the wait for a `node off` anew.
//
// Its time starts at 0 and runs only while the root does. Otherwise a root that was
// paused for 5 s would take every agent for silent, before it had read its socket.
type hearing struct {
	time     clock.Time
	advanced clock.Time // on the root's clock

	// Who was heard, in two generations so that old names are dropped in one step.
	current, previous map[speaker]sighting
	rotated           clock.Time

	released    map[string]clock.Time // when running nodes left their enclaves, and so had their last grants
	lastRelease clock.Time
}

// speaker is a node's own machine, or any of the strays under its name.
type speaker struct {
	node  string
	stray bool
}

type sighting struct {
	at clock.Time
	id uint64
}

func (h *hearing) advance(now clock.Time) {
	if h.advanced != 0 {
		h.time = h.time.Add(min(now.Sub(h.advanced), maxLeap))
	}
	h.advanced = now
	if h.time.Sub(h.lastRelease) >= firstAnnouncement {
		h.released = nil
	}
}

func (h *hearing) note(who speaker, id uint64) {
	if h.current == nil || h.time.Sub(h.rotated) > lately {
		h.previous, h.current, h.rotated = h.current, map[speaker]sighting{}, h.time
	}
	h.current[who] = sighting{h.time, id}
}

// recently returns the ID of the machine that was last heard, if that was lately.
func (h *hearing) recently(who speaker) (id uint64, heard bool) {
	last, heard := h.current[who]
	if !heard {
		last, heard = h.previous[who]
	}
	return last.id, heard && h.time.Sub(last.at) < lately
}

func (h *hearing) noteReleases(steps []state.Progress) {
	for _, p := range steps {
		if !p.Step.Answering {
			continue
		}
		if h.released == nil {
			h.released = map[string]clock.Time{}
		}
		h.released[p.Step.Node], h.lastRelease = h.time, h.time
	}
}

// justReleased reports whether a node's agent ran as it left its enclave, and may not have
// announced itself yet. Neither a manager nor the leader hears it in between.
func (h *hearing) justReleased(node string) bool {
	at, released := h.released[node]
	return released && h.time.Sub(at) < firstAnnouncement
}

// longEnough reports whether each running agent with no manager has announced itself to this root.
func (h *hearing) longEnough(recovering bool) bool {
	if recovering {
		return h.time.Sub(0) >= afterRecovery
	}
	return h.time.Sub(0) >= firstAnnouncement
}
