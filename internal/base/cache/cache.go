// Package cache brings memory into the processor's cache before it is used. It changes no result.
//
// A process with thousands of nodes finds each one's state in main memory. Ordinary code waits for one
// line of it after another, about 100 ns each. Asked for together, a dozen lines come in the same time.
package cache

import (
	"runtime"
	"unsafe"
)

const lineSize = 64

// Warm fetches a value.
func Warm[T any](p *T) { fetch(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// WarmAll fetches the elements of a short slice.
func WarmAll[T any](s []T) {
	if len(s) > 0 {
		fetch(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

func fetch(start unsafe.Pointer, size uintptr) {
	sum := *(*byte)(unsafe.Add(start, size-1))
	for offset := uintptr(0); offset < size; offset += lineSize {
		sum += *(*byte)(unsafe.Add(start, offset))
	}
	runtime.KeepAlive(sum) // or the compiler would leave the loads out
}
