// Package cache brings memory into the processor's cache before it is used. It changes no result.
//
// A process with thousands of nodes finds each one's state in main memory. Ordinary code waits for one line
// of it after another, about 100 ns each. Asked for together, they come together.
package cache

import (
	"iter"
	"runtime"
	"unsafe"
)

const lineSize = 64

// fetch reads a byte of each line. The reads overlap each other, and those of the next few calls.
func fetch(start unsafe.Pointer, size uintptr) {
	sum := *(*byte)(unsafe.Add(start, size-1))
	for offset := uintptr(0); offset < size; offset += lineSize {
		sum += *(*byte)(unsafe.Add(start, offset))
	}
	runtime.KeepAlive(sum) // or the compiler would leave the loads out
}

// Warm fetches a value.
func Warm[T any](p *T) { fetch(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// WarmAll fetches the elements of a short slice.
func WarmAll[T any](s []T) {
	if len(s) > 0 {
		fetch(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// WarmText fetches a short string.
func WarmText(s string) { WarmAll(unsafe.Slice(unsafe.StringData(s), len(s))) }

// Part is what to fetch of an item. Where its lists are is known only once its value has come.
type Part int

// The parts, in the order in which they are fetched.
const (
	Value Part = iota
	Lists
)

// batchSize is how many items are fetched together. More would push the first out of the cache before their turns.
const batchSize = 16

// Ahead yields the items in order, and has each batch of them fetched first. Go has no prefetch, and a plain read holds up
// the work after it until its line has come. So reads overlap only with each other, and not if they are spread among the work.
func Ahead[T any](items []T, expect func(T, Part)) iter.Seq[T] {
	return func(yield func(T) bool) {
		for i, item := range items {
			if i%batchSize == 0 {
				expectAll(items[i:min(i+batchSize, len(items))], expect)
			}
			if !yield(item) {
				return
			}
		}
	}
}

func expectAll[T any](batch []T, expect func(T, Part)) {
	for part := range Lists + 1 {
		for _, item := range batch {
			expect(item, part)
		}
	}
}
