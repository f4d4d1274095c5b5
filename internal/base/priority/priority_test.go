package priority

import (
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

const leastNice, nicest = -20, 19

// niceness returns that of a thread, or for 0 of the calling one.
func niceness(t *testing.T, thread int) int {
	inverted, err := unix.Getpriority(unix.PRIO_PROCESS, thread)
	if err != nil {
		t.Fatal(err)
	}
	return 20 - inverted
}

// mayBecome reports whether a thread may take a niceness, by trying on one that ends afterwards.
func mayBecome(nice int) bool {
	allowed := make(chan bool)
	go func() {
		runtime.LockOSThread()
		allowed <- unix.Setpriority(unix.PRIO_PROCESS, 0, nice) == nil
	}()
	return <-allowed
}

// parkThreads returns the IDs of threads that last as long as the test.
func parkThreads(t *testing.T, count int) (threads []int) {
	var parked sync.WaitGroup
	t.Cleanup(parked.Wait)
	ids := make(chan int)
	for range count {
		parked.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			ids <- unix.Gettid()
			<-t.Context().Done()
		})
		threads = append(threads, <-ids)
	}
	return threads
}

func TestEveryThreadMovesOnceByTheAmountUnlessThatIsRefused(t *testing.T) {
	threads := parkThreads(t, 3)
	for _, lessNice := range []int{Manager, -Manager} { // the second needs no privilege
		before := niceness(t, 0)
		want := min(max(before-lessNice, leastNice), nicest)
		if !mayBecome(want) {
			want = before
		}
		Raise(lessNice)
		for _, thread := range threads {
			if got := niceness(t, thread); got != want {
				t.Errorf("after Raise(%d) a thread went from %d to %d, want %d", lessNice, before, got, want)
			}
		}
	}
}

func TestAManagerHurriesAndThenReturnsToItsOwnPriority(t *testing.T) {
	threads, before := parkThreads(t, 2), niceness(t, 0)
	defer set(before)
	hurry := ForManager()
	for _, c := range []struct {
		on       bool
		lessNice int
	}{{true, Root}, {true, Root}, {false, Manager}} {
		want := max(before-c.lessNice, leastNice)
		if !mayBecome(want) {
			want = niceness(t, threads[0])
		}
		hurry(c.on)
		for _, thread := range threads {
			if got := niceness(t, thread); got != want {
				t.Errorf("hurrying: %t, a thread has %d, want %d", c.on, got, want)
			}
		}
	}
}
