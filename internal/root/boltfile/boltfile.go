// Package boltfile checks the structure of a bbolt file before bbolt reads it.
//
// Bbolt believes its pages. A damaged one can send it round a loop until the stack overflows, or
// make it allocate without end, and no recover catches either. Its own Tx.Check has the same faults.
// Keys and values are not checked here: they need checksums of their own.
package boltfile

import (
	"encoding/binary"
	"errors"
	"hash/fnv"
	"io"
	"math"
	"os"
	"runtime/debug"
	"slices"
	"syscall"
)

// ErrDamaged is wrapped by every error that is the fault of the file's content.
var ErrDamaged = errors.New("damaged")

// The layout is that of version 2 of bbolt's files, in the machine's own byte order.
type (
	pageHeader struct {
		ID          uint64
		Kind, Count uint16
		Overflow    uint32 // how many further pages belong to this one
	}
	meta struct {
		Magic, Version, PageSize, Flags uint32
		Root                            bucket
		FreeList, Pages, Transaction    uint64
	}
	bucket struct {
		Root, Sequence uint64 // with no Root, the bucket's one page follows
	}
	branchElement struct {
		Offset, KeySize uint32
		Child           uint64
	}
	leafElement struct {
		Flags, Offset, KeySize, ValueSize uint32
	}
)

const (
	branchPage, leafPage, freeListPage = 0x01, 0x02, 0x10

	holdsBucket = 0x01           // a leafElement's flag
	noFreeList  = math.MaxUint64 // in place of its page
	countIsLong = math.MaxUint16 // the free list's true count comes before its items

	metaPages = 2 // they begin the file, and are written in turn

	headerSize, elementSize, bucketSize, idSize = 16, 16, 16, 8
)

// Check returns nil if bbolt can safely open the file at path, and would find its newest
// transaction. Nothing may write the file meanwhile. It takes one byte of memory for each page.
// If buckets are named, only those are checked, and no other may be read.
func Check(path string, buckets ...string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	m, err := newestMeta(file)
	if err != nil {
		return err
	}
	if m.PageSize == 0 || m.Pages > uint64(info.Size())/uint64(m.PageSize) {
		return Damaged("the file is cut short")
	}
	w := walk{file: file, pageSize: int64(m.PageSize), used: make([]bool, m.Pages), due: []uint64{m.Root.Root}, buckets: buckets}
	_, err = w.freeList(m.FreeList)
	for err == nil && len(w.due) > 0 {
		err = w.nextPage()
	}
	return err
}

// Guard returns damage as an error. Bbolt panics on a damaged page, and faults on a sector that cannot be read or a file that was cut short.
func Guard(do func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = Damaged("%v", cause)
		}
	}()
	return do()
}

// read decodes the data at an offset.
func read(from io.ReaderAt, offset int64, into any) error {
	err := binary.Read(io.NewSectionReader(from, offset, math.MaxInt64-offset), binary.NativeEndian, into)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return Damaged("a page ends before its content")
	}
	if errors.Is(err, syscall.EIO) {
		return Damaged("%v", err)
	}
	return err
}

// newestMeta wants both meta pages sound. Bbolt would use the other one, and so silently undo the last write.
func newestMeta(file io.ReaderAt) (newest meta, err error) {
	for id := range uint64(metaPages) {
		var page struct {
			Header   pageHeader
			Meta     meta
			Checksum uint64
		}
		if err := read(file, int64(id)*int64(newest.PageSize), &page); err != nil {
			return newest, err
		}
		sum := fnv.New64a()
		if err := binary.Write(sum, binary.NativeEndian, page.Meta); err != nil {
			return newest, err
		}
		if page.Header.ID != id || page.Checksum != sum.Sum64() {
			return newest, Damaged("meta page %d fails its checksum", id)
		}
		if page.Meta.Transaction >= newest.Transaction {
			newest = page.Meta
		}
	}
	return newest, nil
}

// walk visits every page that a meta page leads to.
type walk struct {
	file     io.ReaderAt
	pageSize int64
	used     []bool   // by page
	due      []uint64 // pages of buckets that are still to visit
	buckets  []string // the only ones to visit; nil for all
}

// use notes that a page has an owner. No page has two, so there is no loop.
func (w *walk) use(id uint64) error {
	if id < metaPages || id >= uint64(len(w.used)) || w.used[id] {
		return Damaged("page %d is out of range, or is used twice", id)
	}
	w.used[id] = true
	return nil
}

// open uses a page and its overflow, and returns them.
func (w *walk) open(id uint64) (page *io.SectionReader, h pageHeader, err error) {
	if err := w.use(id); err != nil {
		return nil, h, err
	}
	start := int64(id) * w.pageSize
	if err = read(w.file, start, &h); err == nil && h.ID != id {
		err = Damaged("page %d calls itself %d", id, h.ID)
	}
	for more := uint64(1); err == nil && more <= uint64(h.Overflow); more++ {
		err = w.use(id + more)
	}
	return io.NewSectionReader(w.file, start, (1+int64(h.Overflow))*w.pageSize), h, err
}

// freeList uses the pages that are free, and returns them.
func (w *walk) freeList(id uint64) ([]uint64, error) {
	if id == noFreeList {
		return nil, nil
	}
	page, h, err := w.open(id)
	if err != nil {
		return nil, err
	}
	count, start := uint64(h.Count), int64(headerSize)
	if count == countIsLong {
		if err := read(page, start, &count); err != nil {
			return nil, err
		}
		start += idSize
	}
	if h.Kind != freeListPage || count > uint64(len(w.used)) {
		return nil, Damaged("page %d is no free list", id)
	}
	free := make([]uint64, count)
	err = read(page, start, free)
	for i := 0; err == nil && i < len(free); i++ {
		err = w.use(free[i])
	}
	return free, err
}

func (w *walk) nextPage() error {
	last := len(w.due) - 1
	page, h, err := w.open(w.due[last])
	w.due = w.due[:last]
	switch {
	case err != nil:
		return err
	case h.Kind == branchPage && h.Count > 0:
		return w.branch(page, h)
	default:
		return w.leaf(page, h)
	}
}

func (w *walk) branch(page *io.SectionReader, h pageHeader) error {
	elements := make([]branchElement, h.Count)
	if err := read(page, headerSize, elements); err != nil {
		return err
	}
	for i, e := range elements {
		if keyStart(i, e.Offset)+int64(e.KeySize) > page.Size() {
			return Damaged("a key lies outside page %d", h.ID)
		}
		w.due = append(w.due, e.Child)
	}
	return nil
}

func (w *walk) leaf(page *io.SectionReader, h pageHeader) error {
	if h.Kind != leafPage {
		return Damaged("page %d is of the wrong kind", h.ID)
	}
	elements := make([]leafElement, h.Count)
	err := read(page, headerSize, elements)
	for i := 0; err == nil && i < len(elements); i++ {
		e := elements[i]
		valueStart := keyStart(i, e.Offset) + int64(e.KeySize)
		switch {
		case e.KeySize == 0 || valueStart+int64(e.ValueSize) > page.Size():
			err = Damaged("a record has no key, or lies outside page %d", h.ID)
		case e.Flags&holdsBucket != 0 && w.visits(io.NewSectionReader(page, keyStart(i, e.Offset), int64(e.KeySize))):
			err = w.bucket(io.NewSectionReader(page, valueStart, int64(e.ValueSize)))
		}
	}
	return err
}

func (w *walk) visits(bucketName io.Reader) bool {
	name, err := io.ReadAll(bucketName)
	return err != nil || w.buckets == nil || slices.Contains(w.buckets, string(name))
}

// keyStart returns where an element's key lies in its page. The offset counts from the element.
func keyStart(element int, offset uint32) int64 {
	return headerSize + int64(element)*elementSize + int64(offset)
}

func (w *walk) bucket(value *io.SectionReader) error {
	var b bucket
	if err := read(value, 0, &b); err != nil {
		return err
	}
	if b.Root != 0 {
		w.due = append(w.due, b.Root)
		return nil
	}
	var h pageHeader
	page := io.NewSectionReader(value, bucketSize, value.Size()-bucketSize)
	if err := read(page, 0, &h); err != nil {
		return err
	}
	if h.ID != 0 { // reading ignores this, but a write would free that page
		return Damaged("a page within a bucket's record calls itself %d", h.ID)
	}
	return w.leaf(page, h)
}
