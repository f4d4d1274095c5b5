package cluster

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"

	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/seal"
)

// keptEpoch is a lease.Memory on disk, with what shows whether the next process belongs to the same cluster.
type keptEpoch struct {
	Epoch   uint64
	Roots   []string // of the cluster file
	KeyHash string
	Serial  uint64 // of the key
}

// passesTo holds through a rotation of the key and a change of some roots. A cluster with all
// new keys has no past to remember, nor has a machine that was moved to other roots, as from a rehearsal.
func (k keptEpoch) passesTo(next keptEpoch) bool {
	return (k.KeyHash == next.KeyHash || k.Serial < next.Serial) && shareARoot(k.Roots, next.Roots)
}

func keyHash(key []byte) string { return fmt.Sprintf("%.8x", sha256.Sum256(key)) }

// Memory returns that of an agent, by its first node's name, or that of the managers, whose name is empty.
func (c *Config) Memory(name string, key seal.Key, serial uint64, log *slog.Logger) lease.Memory {
	file := &cacheFile{path: c.cachePath("epoch", name)}
	own := keptEpoch{Roots: c.Roots, KeyHash: keyHash(key[:]), Serial: serial}
	var latest atomic.Uint64
	memory := lease.Memory{Keep: func(epoch uint64) {
		if latest.Swap(epoch) == epoch { // another node of this process has been here
			return
		}
		go func() {
			if err := file.save(func() any { return keptEpoch{latest.Load(), own.Roots, own.KeyHash, own.Serial} }); err != nil {
				log.Warn("the cluster's epoch cannot be kept, so after a restart this process could follow roots that were replaced", "cause", err)
			}
		}()
	}}
	if kept := new(keptEpoch); file.load(kept) && kept.passesTo(own) {
		memory.Epoch = kept.Epoch
		log.Info("roots of an earlier epoch will not be followed", "epoch", memory.Epoch, "file", file.path)
		if kept.Serial != serial || !slices.Equal(kept.Roots, own.Roots) {
			memory.Keep(kept.Epoch)
		}
	}
	return memory
}
