package joblog

import (
	"bytes"
	"encoding/binary"
	"slices"

	"wattlease/internal/root/billing"
)

// longestSuffix is how many bytes an id may have after the prefix by which it is found. Slurm's task numbers have at most 10.
const longestSuffix = 16

// IDsWithPrefix returns the first ids of recorded jobs that go on from a prefix, the shortest first.
func (k *Keeper) IDsWithPrefix(prefix string, most int) (ids []string) {
	_ = k.view(func(c *contents) { // whoever asks for a job's runs hears of a file that cannot be read
		cursor := c.jobs.Bucket.Cursor()
		for length := len(prefix) + 1; length <= len(prefix)+longestSuffix; length++ { // a key begins with that length
			header := binary.AppendUvarint(nil, uint64(length))
			wanted := slices.Concat(header, []byte(prefix))
			for key, _ := cursor.Seek(wanted); bytes.HasPrefix(key, wanted) && len(key) > len(header)+length && len(ids) < most; {
				id := string(key[len(header):][:length])
				ids = append(ids, id)
				key, _ = cursor.Seek(jobKey(billing.Key{ID: id, Started: -1})) // past its other runs
			}
		}
	})
	return ids
}
