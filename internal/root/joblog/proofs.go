package joblog

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"wattlease/internal/root/state"
)

// The file also has a copy of the limits' proofs, in the table meta. The log has them too, so they are in no feed and no backup.
// After a recovery the leader puts back those that the log has lost.

const proofPrefix = "limit" // before every pageKey

// proofs has the fullest copy of each proof, under its key in the file. The keys are in order of time.
type proofs map[string]state.LimitProof

func (all *proofs) add(more ...state.LimitProof) {
	for _, p := range more {
		if *all == nil {
			*all = proofs{}
		}
		key := string(binary.BigEndian.AppendUint64([]byte(proofPrefix), uint64(p.Tally.From))) + p.Tally.Name
		(*all)[key] = fullerProof((*all)[key], p)
	}
}

// fullerProof returns the copy that has measured more, with the earliest recovery that either knows of.
func fullerProof(old, p state.LimitProof) state.LimitProof {
	if p.Tally.Span.Millis < old.Tally.Span.Millis {
		old, p = p, old
	}
	if old.Resumed != 0 && (p.Resumed == 0 || old.Resumed < p.Resumed) {
		p.Resumed = old.Resumed
	}
	return p
}

func (c *contents) storedProofs() []state.LimitProof {
	return storedUnder[state.LimitProof](c, proofPrefix)
}

// storedUnder returns the values in the table meta whose keys have a prefix.
func storedUnder[T any](c *contents, prefix string) (stored []T) {
	for key, data := range c.meta.from([]byte(prefix)) {
		if !bytes.HasPrefix(key, []byte(prefix)) {
			break
		}
		var value T
		c.meta.read(key, data, &value)
		stored = append(stored, value)
	}
	return stored
}

// noteRecovery marks the proofs from before that second. A later restore may lose the log's own record of it.
func (c *change) noteRecovery(resumed int64) {
	var marked proofs
	for _, p := range c.storedProofs() {
		if p.Open && p.Resumed == 0 && p.Tally.From/1000 < resumed {
			p.Resumed = resumed
			marked.add(p)
		}
	}
	c.putProofs(marked)
}

// putProofs keeps as many as the log does.
func (c *change) putProofs(all proofs) {
	for key, p := range all {
		var old state.LimitProof
		if c.meta.get([]byte(key), &old) == 0 {
			c.Proofs++
		}
		c.meta.put([]byte(key), encode(fullerProof(old, p)))
	}
	for ; c.Proofs > state.MaxSpells; c.Proofs-- {
		oldest, _ := c.meta.Bucket.Cursor().Seek([]byte(proofPrefix))
		c.meta.delete(oldest)
	}
}

// Proofs returns what this root's file and the others' have of the limits' periods, the oldest first.
func (k *Keeper) Proofs() (sorted []state.LimitProof, _ error) {
	var all proofs
	k.withFollower(func(f *follower) { all = maps.Clone(f.heardProofs) })
	err := k.view(func(c *contents) { all.add(c.storedProofs()...) })
	if err != nil {
		return nil, err
	}
	for _, key := range slices.Sorted(maps.Keys(all)) {
		sorted = append(sorted, all[key])
	}
	return sorted, nil
}
