package process

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestRoom(t *testing.T) {
	proc := fstest.MapFS{"sys/kernel/pid_max": {Data: []byte("32768\n")}, "loadavg": {Data: []byte("0.52 1.10 2.00 3/25768 9999\n")}}
	if got := Room(proc); got != 1000 {
		t.Errorf("7,000 free ids make room for %d children", got)
	}
	if got := Room(fstest.MapFS{}); got != math.MaxInt {
		t.Errorf("with no /proc there is room for %d children", got)
	}
}
