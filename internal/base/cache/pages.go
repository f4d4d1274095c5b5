package cache

import (
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hugeHeap is how much of the heap gets huge pages: enough for a manager of 10,000 nodes.
const hugeHeap = 128 << 20

const hugePage = 2 << 20

// UseHugePages asks Linux to back the heap with pages of 2 MB, so that fetching a node seldom needs a walk of the page tables too.
// Most kernels do that only on request, and Go makes none. So this marks a stretch of the heap and frees it, and Go then fills
// that stretch first. What is never filled takes no memory. The heap so far lies just below it, and is gathered into such pages at once.
var UseHugePages = sync.OnceFunc(func() {
	var before runtime.MemStats
	runtime.ReadMemStats(&before)
	stretch := make([]byte, hugeHeap)
	_ = unix.Madvise(stretch, unix.MADV_HUGEPAGE) // a kernel without them refuses, and nothing is lost
	end := uintptr(unsafe.Pointer(&stretch[0]))
	for page := (end - uintptr(before.HeapSys)) &^ (hugePage - 1); page < end; page += hugePage {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, hugePage, unix.MADV_COLLAPSE) // it changes no contents, wherever it points
	}
	runtime.GC()
})
