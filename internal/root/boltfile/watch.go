package boltfile

import (
	"errors"
	"hash/crc32"
	"io"
	"syscall"
)

// pagesPerRead keeps the buffer within a processor's cache.
const pagesPerRead = 64

// Watch notices damage to a file that bbolt has open, many times faster than Check. Bbolt never writes
// a page while that is in use, so a checksum that is taken once holds until the page is freed.
type Watch struct {
	file     io.ReaderAt
	pageSize int
	live     []bool   // by page
	sums     []uint32 // of the live pages
}

// NewWatch takes the file as it is now for sound.
func NewWatch(file io.ReaderAt) (*Watch, error) {
	w := &Watch{file: file}
	return w, w.Follow()
}

// Follow must be called after each transaction that writes. It takes in the pages that are new.
func (w *Watch) Follow() error {
	m, err := newestMeta(w.file)
	if err != nil {
		return err
	}
	free := walk{file: w.file, pageSize: int64(m.PageSize), used: make([]bool, m.Pages)}
	ids, err := free.freeList(m.FreeList)
	if err != nil {
		return err
	}
	live := make([]bool, m.Pages)
	for id := range live {
		live[id] = true
	}
	for _, id := range ids {
		live[id] = false
	}
	before := w.live
	w.pageSize, w.live = int(m.PageSize), live
	w.sums = append(w.sums, make([]uint32, max(len(live)-len(w.sums), 0))...)
	isNew := func(id int) bool { return id < metaPages || live[id] && (id >= len(before) || !before[id]) }
	return w.sumPages(isNew, func(id int, sum uint32) { w.sums[id] = sum })
}

// Verify returns an error if a page that is in use has changed.
func (w *Watch) Verify() error {
	var damage error
	err := w.sumPages(func(id int) bool { return w.live[id] }, func(id int, sum uint32) {
		if sum != w.sums[id] {
			damage = Damaged("page %d has changed since it was written", id)
		}
	})
	return errors.Join(err, damage)
}

// sumPages reads the wanted pages, neighbours together.
func (w *Watch) sumPages(wanted func(id int) bool, take func(id int, sum uint32)) error {
	buffer := make([]byte, min(pagesPerRead, len(w.live))*w.pageSize)
	for first := 0; first < len(w.live); {
		count := 0
		for count < pagesPerRead && first+count < len(w.live) && wanted(first+count) {
			count++
		}
		_, err := w.file.ReadAt(buffer[:count*w.pageSize], int64(first)*int64(w.pageSize))
		if errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
			return Damaged("page %d cannot be read: %v", first, err)
		} else if err != nil {
			return err
		}
		for i := range count {
			take(first+i, crc32.Checksum(buffer[i*w.pageSize:][:w.pageSize], castagnoli))
		}
		first += max(count, 1)
	}
	return nil
}
