package cache

import (
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

// hugeHeap is how much of the heap gets huge pages: enough for a manager of 10,000 nodes.
const hugeHeap = 128 << 20

// UseHugePages asks Linux to back the heap with pages of 2 MB, so that fetching a node seldom needs a walk of the page tables too.
// Most kernels do that only on request, and Go makes none. So this marks a stretch of the heap and frees it, and Go then fills
// that stretch first. What is never filled takes no memory.
var UseHugePages = sync.OnceFunc(func() {
	_ = unix.Madvise(make([]byte, hugeHeap), unix.MADV_HUGEPAGE) // a kernel without them refuses, and nothing is lost
	runtime.GC()
})
