package warm

import (
	"os"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The pages on either side may not be read, so a byte too many ends the test with a fault.
func TestNothingOutsideAValueIsRead(t *testing.T) {
	size := os.Getpagesize()
	pages, err := unix.Mmap(-1, 0, 3*size, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(pages) }()
	page := pages[size : 2*size]
	if err := unix.Mprotect(page, unix.PROT_READ|unix.PROT_WRITE); err != nil {
		t.Fatal(err)
	}
	for length := range 3 * lineBytes {
		Keep(Ends(page[:length]) + Ends(page[size-length:]))
	}
	Up((*[100]byte)(page[size-100:]))
	page[0], page[lineBytes], page[lineBytes+1], page[99] = 1, 2, 4, 8
	if sum := load(unsafe.Pointer(&page[0]), 100); sum != 11 {
		t.Errorf("the bytes read sum to %d, which is not one from each line and the last", sum)
	}
	if sum := Ends(page[:100]); sum != 9 {
		t.Errorf("the ends sum to %d", sum)
	}
}

func TestEachItemIsLoadedAtBothDepthsBeforeItsTurn(t *testing.T) {
	var items []int
	for count := range 3 * batch {
		var worked []int
		loaded := make([][]Depth, count)
		Each(items, func(item int, depth Depth) { loaded[item] = append(loaded[item], depth) }, func(i, item int) {
			if worked = append(worked, item); i != item || !slices.Equal(loaded[item], []Depth{Own, Pointed}) {
				t.Errorf("item %d of %d was loaded at depths %v", item, count, loaded[item])
			}
		})
		if !slices.Equal(worked, items) {
			t.Errorf("%v were worked on, of %d", worked, count)
		}
		items = append(items, count)
	}
}
