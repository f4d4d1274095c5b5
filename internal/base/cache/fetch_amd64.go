package cache

import "unsafe"

// fetch asks for each line, and waits for none. Go has no word for that instruction.
//
//go:noescape
func fetch(start unsafe.Pointer, size uintptr)
