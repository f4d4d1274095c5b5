package power

// Priority decides which jobs go short when the cap cannot feed them all.
// The zero value is Normal.
type Priority uint8

// The priorities. Their numbers are stored on disk.
const (
	Normal Priority = iota
	High
	Low
)
