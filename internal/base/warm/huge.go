package warm

import (
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// HugePages asks Linux for huge pages under the heap, both for what it holds and for as many bytes more as it is likely to
// grow by. Among hundreds of processes, the page tables are no more in the cache than the pages are, and with these
// there are few. It costs some megabytes. It is only advice, and a kernel that will not take it changes nothing.
func HugePages(growth uintptr) {
	// Advice holds only for memory that is mapped already. A large block is mapped just above the rest, and is not touched.
	top := uintptr(unsafe.Pointer(unsafe.SliceData(make([]byte, growth)))) &^ (hugePageBytes - 1)
	debug.FreeOSMemory()
	for page := top - growth&^(hugePageBytes-1); page < top+growth; page += hugePageBytes {
		for _, advice := range []uintptr{unix.MADV_HUGEPAGE, unix.MADV_COLLAPSE} { // for what is yet to be used, and what is in use
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, hugePageBytes, advice)
		}
	}
}
