//go:build !amd64

package cache

import (
	"runtime"
	"unsafe"
)

const lineSize = 64

// fetch reads a byte of each line. The reads overlap each other, but little of the work after them.
func fetch(start unsafe.Pointer, size uintptr) {
	sum := *(*byte)(unsafe.Add(start, size-1))
	for offset := uintptr(0); offset < size; offset += lineSize {
		sum += *(*byte)(unsafe.Add(start, offset))
	}
	runtime.KeepAlive(sum) // or the compiler would leave the loads out
}
