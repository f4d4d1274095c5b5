package scheduler

import "time"

// ClockOffset returns the least difference between the clocks that explains an answer's time. A slow answer therefore moves no date.
func ClockOffset(asked, theirs, answered time.Time) time.Duration {
	return min(theirs.Sub(asked), max(theirs.Sub(answered), 0))
}

// MiddleOf returns the best guess at a time of which a scheduler has dropped the fraction of a second.
func MiddleOf(second time.Time) time.Time { return second.Add(time.Second / 2) }

// MillisecondsSince returns the age of a time, within the range that the roots take.
func MillisecondsSince(then, now time.Time, most time.Duration) int64 {
	return min(max(now.Sub(then), 0), most).Milliseconds()
}
