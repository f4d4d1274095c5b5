// Package warm brings memory that is about to be used into the processor's cache. It changes no result.
//
// A process that serves thousands of nodes finds none of them there. Ordinary code then waits for one
// line of memory after another, where lines that are read in a tight loop all arrive in the time of one.
package warm

import "unsafe"

// lineBytes is what a processor loads at a time.
const lineBytes = 64

// batch is how many items are loaded together. Fewer would each wait for memory, and more would not fit the nearest cache.
const batch = 16

// Depth says which part of an item to load.
type Depth int

// An item's own memory must have arrived before its pointers can be followed without a wait.
const (
	Own Depth = iota
	Pointed
)

// Each calls work for the items in order, with their indexes. Before each few, it calls load for them at each depth.
func Each[T any](items []T, load func(T, Depth), work func(int, T)) {
	for first := 0; first < len(items); first += batch {
		some := items[first:min(first+batch, len(items))]
		for depth := Own; depth <= Pointed; depth++ {
			for _, item := range some {
				load(item, depth)
			}
		}
		for i, item := range some {
			work(first+i, item)
		}
	}
}

// Up loads all of a value.
func Up[T any](value *T) { load(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// Ends loads the first and the last line of a short slice, if the result is given to Keep. It takes
// so few instructions that the processor gets many slices ahead while it waits for the first.
func Ends[T any](s []T) byte {
	if len(s) == 0 {
		return 0
	}
	first := unsafe.Pointer(&s[0])
	return *(*byte)(first) + *(*byte)(unsafe.Add(first, uintptr(len(s))*unsafe.Sizeof(s[0])-1))
}

// Keep stops the compiler from dropping the loads behind a sum of Ends.
//
//go:noinline
func Keep(byte) {}

// load reads a byte of each line. The compiler would drop the reads if it could see that nobody
// uses their sum, and for that same reason it is no race if another goroutine writes meanwhile.
//
//go:noinline
//go:norace
func load(from unsafe.Pointer, bytes uintptr) (sum byte) {
	if bytes == 0 {
		return 0
	}
	for at := uintptr(0); at < bytes; at += lineBytes {
		sum += *(*byte)(unsafe.Add(from, at))
	}
	return sum + *(*byte)(unsafe.Add(from, bytes-1))
}
