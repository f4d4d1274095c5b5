package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"go.etcd.io/bbolt"
	"go.etcd.io/raft/v3/raftpb"

	"wattlease/internal/root/boltfile"
	"wattlease/internal/root/consensus"
)

// A file's format is that of its layout or of its newest entry, whichever is higher. So an older program can
// open it until it gets an entry that is new to that program. Every later version must keep the "format" record as it is.
const (
	layoutFormat = 3
	tailFormat   = 4 // the first in which writes are appended

	// Format is the highest that this version reads.
	Format = 7
)

var (
	metaBucket = []byte("meta")
	formatKey  = []byte("format") // a number
	headKey    = []byte("head")   // head

	logBucket      = []byte("log")      // index: term, data
	snapshotBucket = []byte("snapshot") // offset: data
)

// chunkSize keeps a snapshot from needing one long run of free pages, which
// bbolt would grow the file to find. A chunk with its headers fills 16 pages.
const chunkSize = 64<<10 - 64

// head says what the other buckets must hold, so that a lost record is noticed.
type head struct {
	Lineage, Term uint64
	Soundness     consensus.Soundness
	Stamps        consensus.Stamps
	extent
	Seat consensus.Seat // a head of format 2 ends before this
	Runs consensus.Runs
}

func (h head) label() consensus.Label {
	return consensus.Label{Seat: h.Seat, Lineage: h.Lineage, Term: h.Term, Soundness: h.Soundness, Stamps: h.Stamps, Runs: h.Runs}
}

type extent struct {
	Snapshot     consensus.Position
	SnapshotSize uint64
	Last         uint64 // index
}

// headOfFormat1 has no stamps, and does not say whether the disk is whole.
type headOfFormat1 struct {
	Lineage, Term uint64
	extent
}

// upgrade takes a disk with a log for a whole one. A disk with only a term is one that
// was lost, and admitted again just before it stopped.
func (old headOfFormat1) upgrade() head {
	h := head{Lineage: old.Lineage, Term: old.Term, extent: old.extent}
	if old.Last > 0 {
		h.Soundness = consensus.Whole
	}
	return h
}

var (
	errDamaged = boltfile.ErrDamaged
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	order      = binary.BigEndian
)

func number(n uint64) []byte { return order.AppendUint64(nil, n) }

func checksum(key, value []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, value)
}

// put stores a record: its parts, then a checksum of the key and the parts.
func put(bucket *bbolt.Bucket, key []byte, parts ...[]byte) error {
	record := slices.Concat(append(parts, make([]byte, crc32.Size))...)
	value := record[:len(record)-crc32.Size]
	return bucket.Put(key, order.AppendUint32(value, checksum(key, value)))
}

// get returns what put stored, valid during the transaction.
func get(bucket *bbolt.Bucket, key []byte) ([]byte, error) {
	record := bucket.Get(key)
	end := len(record) - crc32.Size
	if end < 0 || order.Uint32(record[end:]) != checksum(key, record[:end]) {
		return nil, fmt.Errorf("%w: record %x is missing or fails its checksum", errDamaged, key)
	}
	return record[:end], nil
}

// initialize fills a new file.
func initialize(tx *bbolt.Tx, stored consensus.Stored) error {
	for _, name := range [][]byte{metaBucket, logBucket, snapshotBucket} {
		if _, err := tx.CreateBucket(name); err != nil {
			return err
		}
	}
	return write(tx, head{}, writeOf(stored))
}

// writeOf returns the write that takes an empty disk to this one.
func writeOf(stored consensus.Stored) consensus.Write {
	return consensus.Write{Label: stored.Label, Snapshot: &stored.Snapshot, From: stored.Snapshot.Index + 1, Entries: stored.Entries}
}

func headOf(stored consensus.Stored) head { return head{}.after(writeOf(stored)) }

// hasTail goes by one more byte in the "format" record, which has a checksum. A record of its own could be lost unnoticed.
func hasTail(tx *bbolt.Tx) bool {
	value, _ := get(tx.Bucket(metaBucket), formatKey) // it has been read once already
	return len(value) > 8
}

// after returns the head once w is stored.
func (h head) after(w consensus.Write) head {
	h = head{w.Lineage, w.Term, w.Soundness, w.Stamps, h.extent, w.Seat, w.Runs}
	h.Last = w.From + uint64(len(w.Entries)) - 1
	if w.Snapshot != nil {
		h.Snapshot, h.SnapshotSize = w.Snapshot.Position, uint64(len(w.Snapshot.Data))
	}
	return h
}

// write applies w to a file whose head is old.
func write(tx *bbolt.Tx, old head, w consensus.Write) error {
	next, log := old.after(w), tx.Bucket(logBucket)
	log.FillPercent = 1 // keys only ever go on the end
	for index := old.Snapshot.Index + 1; index <= min(old.Last, next.Snapshot.Index); index++ {
		if err := log.Delete(number(index)); err != nil {
			return err
		}
	}
	for index := next.Last + 1; index <= old.Last; index++ {
		if err := log.Delete(number(index)); err != nil {
			return err
		}
	}
	for _, e := range w.Entries {
		if err := put(log, number(e.GetIndex()), number(e.GetTerm()), e.GetData()); err != nil {
			return err
		}
	}
	if w.Snapshot != nil {
		if err := writeSnapshot(tx, w.Snapshot.Data); err != nil {
			return err
		}
	}
	encoded, err := binary.Append(nil, order, next)
	if err != nil {
		return err
	}
	meta, format := tx.Bucket(metaBucket), number(uint64(max(w.Format, layoutFormat)))
	if w.Format >= tailFormat {
		format = append(format, 1)
	}
	return errors.Join(put(meta, formatKey, format), put(meta, headKey, encoded))
}

func writeSnapshot(tx *bbolt.Tx, data []byte) error {
	if err := tx.DeleteBucket(snapshotBucket); err != nil {
		return err
	}
	bucket, err := tx.CreateBucket(snapshotBucket)
	for offset := 0; err == nil && offset < len(data); offset += chunkSize {
		err = put(bucket, number(uint64(offset)), data[offset:min(offset+chunkSize, len(data))])
	}
	return err
}

func read(tx *bbolt.Tx) (stored consensus.Stored, err error) {
	format, err := readFormat(tx.Bucket(metaBucket))
	if err != nil {
		return stored, err
	}
	h, err := readHead(tx.Bucket(metaBucket), format)
	if err != nil {
		return stored, err
	}
	stored = consensus.Stored{Label: h.label(), Snapshot: consensus.Snapshot{Position: h.Snapshot}}
	if format > layoutFormat {
		stored.Format = format
	}
	for chunks := tx.Bucket(snapshotBucket); uint64(len(stored.Snapshot.Data)) < h.SnapshotSize; {
		chunk, err := get(chunks, number(uint64(len(stored.Snapshot.Data))))
		if err != nil {
			return stored, err
		}
		stored.Snapshot.Data = append(stored.Snapshot.Data, chunk...)
	}
	for log, index := tx.Bucket(logBucket), h.Snapshot.Index+1; index <= h.Last; index++ {
		value, err := get(log, number(index))
		if err != nil {
			return stored, err
		}
		stored.Entries = append(stored.Entries,
			&raftpb.Entry{Index: new(index), Term: new(order.Uint64(value)), Data: slices.Clone(value[8:])})
	}
	return stored, nil
}

func readFormat(meta *bbolt.Bucket) (uint8, error) {
	value, err := get(meta, formatKey)
	if err != nil {
		return 0, err
	}
	format := order.Uint64(value)
	if format > Format {
		return 0, fmt.Errorf("it has format %d, and this program reads up to format %d: run a newer wattlease", format, Format)
	}
	return uint8(format), nil
}

func readHead(meta *bbolt.Bucket, format uint8) (h head, err error) {
	value, err := get(meta, headKey)
	if err != nil {
		return h, err
	}
	if format == 1 {
		var old headOfFormat1
		_, err = binary.Decode(value, order, &old)
		return old.upgrade(), err
	}
	padded := make([]byte, binary.Size(h)) // so the fields that an older head lacks are zero
	copy(padded, value)
	_, err = binary.Decode(padded, order, &h)
	h.Soundness = min(h.Soundness, consensus.Whole) // format 2 had two kinds of whole disk
	return h, err
}
