package cache

import (
	"slices"
	"testing"
)

func TestAListOutgrowsItsRoomAndReturnsToIt(t *testing.T) {
	var room [3]int
	var list []int
	for i := range 5 {
		list = Append(room[:], list, i)
	}
	if !slices.Equal(list, []int{0, 1, 2, 3, 4}) {
		t.Fatalf("the long list is %v", list)
	}
	if list = Append(room[:], slices.Delete(list, 0, 3), 5); !slices.Equal(list, []int{3, 4, 5}) || &list[0] != &room[0] {
		t.Fatalf("the short list is %v, and the room has %v", list, room)
	}
}
