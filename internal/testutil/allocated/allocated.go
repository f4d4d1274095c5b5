// Package allocated lets a test bound the memory that something takes.
package allocated

import "runtime"

// By returns the bytes that the whole process allocates while f runs, so its test must not be parallel.
func By(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}
