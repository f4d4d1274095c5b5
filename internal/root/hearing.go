package root

import (
	"cmp"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/root/state"
)

// Each of these is as short as the agent's timings allow, since a `node off` waits for it.
const (
	// heardFor is how long an announcement shows that a machine runs. An agent with no grants sends one every 4 s.
	heardFor = 5 * time.Second
	// firstAnnouncement covers the 6 s that an agent takes from its last grant to the first of those.
	firstAnnouncement = 7 * time.Second
	// afterRecovery allows for the old epoch's grants too, and for two more announcements:
	// a backup may lack the address at which a machine could be probed.
	afterRecovery = 20 * time.Second
)

// hearing records which agents have announced themselves to this root. Followers listen too,
// so that an election does not begin the wait for a `node off` anew.
type hearing struct {
	clock.Listening // advanced by each of the root's steps

	// Who was heard, in two generations so that old names are dropped in one step.
	current, previous map[speaker]lastHeard
	rotated           clock.Time

	sightings sightings

	released    map[string]clock.Time // when running nodes left their enclaves, and so had their last grants
	lastRelease clock.Time

	overheard overhearing
	newcomers newcomers
	recovery  recoveryWait
}

// speaker is a node's own machine, or all the strays under its name together.
type speaker struct {
	node  string
	stray bool
}

type lastHeard struct {
	at clock.Time
	id uint64
}

func (h *hearing) step(now clock.Time) {
	h.Advanced = cmp.Or(h.Advanced, now)
	h.Advance(now)
	if h.Since(h.lastRelease) >= firstAnnouncement {
		h.released = nil
	}
}

func (h *hearing) note(who speaker, id uint64) {
	if h.current == nil || h.Since(h.rotated) > heardFor {
		h.previous, h.current, h.rotated = h.current, map[speaker]lastHeard{}, h.Time
	}
	h.current[who] = lastHeard{h.Time, id}
}

// recently returns the ID of the machine that was last heard, if that was within heardFor.
func (h *hearing) recently(who speaker) (id uint64, heard bool) {
	last, heard := h.current[who]
	if !heard {
		last, heard = h.previous[who]
	}
	return last.id, heard && h.Since(last.at) < heardFor
}

// noteRequest takes a request that has been applied.
func (h *hearing) noteRequest(r *state.Request, result state.Result) {
	if (r.Kind == state.RevokeKeys || r.Kind == state.RotateKey) && result.Refusal == nil {
		h.overheard.keyEnded = h.Time
	}
}

// noteReleases takes the steps of an entry. Only that of a release has Answering set.
func (h *hearing) noteReleases(steps []state.Progress) {
	for _, p := range steps {
		if !p.Step.Answering {
			continue
		}
		if h.released == nil {
			h.released = map[string]clock.Time{}
		}
		h.released[p.Step.Node], h.lastRelease = h.Time, h.Time
	}
}

// justReleased reports whether a node's agent ran as it left its enclave, and may not have
// announced itself yet. Neither a manager nor the leader hears it in between.
func (h *hearing) justReleased(node string) bool {
	at, released := h.released[node]
	return released && h.Since(at) < firstAnnouncement
}

// longEnough reports whether each running agent with no manager has announced itself to this root. After a
// recovery, one that the old epoch's manager still serves is heard by nobody, and its floor would be freed.
// That wait runs from the recovery's entry, which resets the hearing, and may outlast the recovery's own.
func (h *hearing) longEnough(recovering bool) bool {
	if recovering || h.recovery.begun() {
		return h.Since(0) >= afterRecovery
	}
	return h.Since(0) >= firstAnnouncement
}
