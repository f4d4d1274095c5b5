package clock

// Dues says when each of many things is next due. The times lie side by side, so a look at all of them touches little memory.
type Dues []Time

// Split appends the indexes of those that are due by a time to ready, and returns when the first of the others is, or Never.
func (d Dues) Split(by Time, ready []int) (_ []int, next Time) {
	next = Never
	for i, due := range d {
		if due <= by {
			ready = append(ready, i)
		} else {
			next = min(next, due)
		}
	}
	return ready, next
}
