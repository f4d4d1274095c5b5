package cache

// Append is append for a list that is nearly always short. It keeps the list in room while it fits. Room is an array beside the list
// in the value that owns both, so the list is fetched with that value, at a tenth of the cost. Do not copy the value afterwards.
func Append[T any](room, list []T, item T) []T {
	if len(list) < len(room) && cap(list) != len(room) {
		list = append(room[:0], list...)
	}
	return append(list, item)
}
