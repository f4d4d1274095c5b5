// Package cache brings memory into the processor's cache before it is used. It changes no result.
//
// A process with thousands of nodes finds each one's state in main memory. Ordinary code waits for one line
// of it after another, about 100 ns each. Asked for together and ahead, they come while other work is done.
package cache

import (
	"iter"
	"runtime"
	"unsafe"
)

const lineSize = 64

// fetch reads a byte of each line. The reads overlap each other, and some of the work after them.
func fetch(start unsafe.Pointer, size uintptr) {
	sum := *(*byte)(unsafe.Add(start, size-1))
	for offset := uintptr(0); offset < size; offset += lineSize {
		sum += *(*byte)(unsafe.Add(start, offset))
	}
	runtime.KeepAlive(sum) // or the compiler would leave the loads out
}

// Warm starts to fetch a value.
func Warm[T any](p *T) { fetch(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// WarmAll starts to fetch the elements of a short slice.
func WarmAll[T any](s []T) {
	if len(s) > 0 {
		fetch(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// WarmText starts to fetch a short string.
func WarmText(s string) { WarmAll(unsafe.Slice(unsafe.StringData(s), len(s))) }

// Ahead yields the items in order, and passes each to expect two turns before its own.
// That leaves one turn to fetch a value, and one to fetch what it points to.
func Ahead[T any](items []T, expect func(T)) iter.Seq[T] {
	const lead = 2
	return func(yield func(T) bool) {
		for i := -lead; i < len(items); i++ {
			if i+lead < len(items) {
				expect(items[i+lead])
			}
			if i >= 0 && !yield(items[i]) {
				return
			}
		}
	}
}
