package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/bbolt"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"wattlease/internal/root/consensus"
)

// From format 4 on, bbolt's pages are written only with a new file. Later writes are appended after them, as
// records of Pebble's write-ahead log, and need one sync where bbolt needs two:
//
//	| bbolt's pages | the slot | write 0, which is empty | write 1 | write 2 | zeros |
//
// A crash may tear the last write, which nobody was promised. Damage would look the same, and would silently undo
// saved writes. So each write is also copied to the slot. That says how many there are, and can stand in for the last.
const (
	slotSize = 128 << 10
	// largestCopy is the longest write that the slot takes. Of a longer one it gets only the number, in a second sync.
	largestCopy = slotSize - 1<<10
	// growth is how many zeros are added at a time. A sync is quicker if the file has its blocks already.
	growth = 256 << 10
)

// appended is a consensus.Write without a snapshot, as it is stored.
type appended struct {
	_       struct{} `cbor:",toarray"`
	Number  int
	Label   consensus.Label
	From    uint64 // zero if the record has only its number
	Entries []appendedEntry
}

type appendedEntry struct {
	_    struct{} `cbor:",toarray"`
	Term uint64
	Data []byte
}

var decoder, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode() // these options are valid

// tail appends to a file.
type tail struct {
	file    *os.File
	start   int64 // of the slot
	size    int64 // of the file
	records *record.Writer
	next    int // the number of the next write
}

// beginTail writes bbolt's pages and an empty tail. Whatever else the file held becomes zeros, so that it keeps its blocks.
func beginTail(path string, stored consensus.Stored) (*tail, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	t := &tail{file: file}
	if t.start, err = writePages(file, stored); err != nil {
		return t, err
	}
	if t.size, err = file.Seek(0, io.SeekEnd); err != nil {
		return t, err
	}
	if _, err := file.WriteAt(make([]byte, t.size-t.start), t.start); err != nil {
		return t, err
	}
	t.records = record.NewWriter(io.NewOffsetWriter(file, t.start+slotSize))
	return t, t.append(consensus.Write{})
}

// writePages has bbolt lay out the records in memory, since it could not do so over a file's old contents.
func writePages(to *os.File, stored consensus.Stored) (size int64, _ error) {
	fd, err := unix.MemfdCreate(FileName, unix.MFD_CLOEXEC)
	if err != nil {
		return 0, err
	}
	memory, inMemory := os.NewFile(uintptr(fd), FileName), options
	inMemory.OpenFile = func(string, int, fs.FileMode) (*os.File, error) { return memory, nil }
	db, err := bbolt.Open(FileName, 0o600, &inMemory)
	if err != nil {
		return 0, err
	}
	defer db.Close()
	if err := db.Update(func(tx *bbolt.Tx) error { return initialize(tx, stored) }); err != nil {
		return 0, err
	}
	if err := db.View(func(tx *bbolt.Tx) error { size = tx.Size(); return nil }); err != nil {
		return 0, err
	}
	if err := lengthen(to, size); err != nil {
		return 0, err
	}
	return io.CopyN(to, io.NewSectionReader(memory, 0, size), size)
}

// errNoRoom means that an append has changed nothing. After any other error the tail must not be written again.
var errNoRoom = errors.New("the file cannot grow")

func (t *tail) append(w consensus.Write) error {
	a := appended{Number: t.next, Label: w.Label, From: w.From, Entries: make([]appendedEntry, len(w.Entries))}
	for i, e := range w.Entries {
		a.Entries[i] = appendedEntry{Term: e.GetTerm(), Data: e.GetData()}
	}
	data := a.encode()
	if err := t.makeRoom(len(data)); err != nil {
		return fmt.Errorf("%w: %w", errNoRoom, err)
	}
	if _, err := t.records.WriteRecord(data); err != nil {
		return err
	}
	if len(data) > largestCopy {
		if err := syncData(t.file); err != nil {
			return err
		}
		data = appended{Number: t.next}.encode()
	}
	t.next++
	header := order.AppendUint32(order.AppendUint32(nil, uint32(len(data))), checksum(nil, data))
	if _, err := t.file.WriteAt(append(header, data...), t.start); err != nil {
		return err
	}
	return syncData(t.file)
}

func (a appended) encode() []byte {
	data, _ := cbor.Marshal(a) // all its types can be encoded
	return data
}

func (t *tail) makeRoom(length int) error {
	const framing = 1 << 10 // the records' headers take less than that, and one part in that
	lacking := t.start + slotSize + t.records.Size() + int64(length+length/framing+framing) - t.size
	if lacking <= 0 {
		return nil
	}
	if err := lengthen(t.file, t.size+lacking+growth); err != nil {
		return err
	}
	n, err := t.file.WriteAt(make([]byte, lacking+growth), t.size)
	t.size += int64(n)
	return err
}

func syncData(file *os.File) error {
	if err := unix.Fdatasync(int(file.Fd())); err != nil {
		return &fs.PathError{Op: "sync", Path: file.Name(), Err: err}
	}
	return nil
}

// readTail adds the appended writes to what bbolt's pages hold.
func readTail(file io.ReaderAt, start int64, stored *consensus.Stored) error {
	records, next := record.NewReader(io.NewSectionReader(file, start+slotSize, math.MaxInt64-start-slotSize), 0), 0
	for ; ; next++ {
		var a appended
		data, err := records.Next()
		if err != nil || decoder.NewDecoder(data).Decode(&a) != nil || a.Number != next {
			break
		}
		a.addTo(stored)
	}
	switch last, found := readSlot(file, start); {
	case found && last.Number == next && last.From != 0:
		last.addTo(stored)
	case found && last.Number >= next, next == 0:
		return fmt.Errorf("%w: appended write %d is missing or fails its checksum", errDamaged, next)
	}
	return nil
}

func readSlot(file io.ReaderAt, start int64) (last appended, found bool) {
	slot := make([]byte, slotSize)
	_, _ = file.ReadAt(slot, start) // what cannot be read fails the checksum
	data := bytes.NewBuffer(slot[8:]).Next(int(order.Uint32(slot)))
	found = checksum(nil, data) == order.Uint32(slot[4:]) && decoder.Unmarshal(data, &last) == nil
	return last, found
}

func (a appended) addTo(stored *consensus.Stored) {
	if a.From == 0 {
		return
	}
	w := consensus.Write{Label: a.Label, From: a.From}
	for i, e := range a.Entries {
		w.Entries = append(w.Entries, &raftpb.Entry{Index: new(a.From + uint64(i)), Term: new(e.Term), Data: e.Data})
	}
	extend(stored, w)
}

// extend is Stored.After for a write with no snapshot. It changes the entries in place, and so need not copy them.
func extend(stored *consensus.Stored, w consensus.Write) {
	kept := min(uint64(len(stored.Entries)), w.From-stored.Snapshot.Index-1)
	stored.Label, stored.Entries = w.Label, append(stored.Entries[:kept], w.Entries...)
}
