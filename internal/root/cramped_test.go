package root

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/root/bookkeeping"
	"wattlease/internal/root/state"
)

func TestAFloodOfJobsWaitsOnlyWhileADiskIsLow(t *testing.T) {
	d, low := newDesk(datasheet.Device{}), true
	d.config.Date = func() (time.Time, time.Duration) {
		return time.UnixMilli(1_800_000_000_000).Add(time.Duration(d.now)), 0
	}
	d.config.NeedsLowDisk = func() bool { return low }
	d.wait(time.Second)
	submit := func(request state.Request) (err error) {
		d.Submit(request, func(_ state.Result, failure error) { err = failure })
		d.step()
		d.commit()
		return err
	}
	list := func(round, jobs int) error {
		request := state.Request{Kind: state.ReconcileJobs}
		for i := range jobs {
			request.Jobs = append(request.Jobs, state.ListedJob{Name: fmt.Sprint(round, "-", i), Nodes: "n1"})
		}
		return submit(request)
	}
	round := 0
	for ; list(round, 400) == nil; round++ {
		if round > 40 {
			t.Fatal("the book takes any number of runs that nobody has measured")
		}
	}
	if err := list(round, 1); round < 20 || !errors.Is(err, ErrCramped) {
		t.Fatalf("list %d: %v", round, err)
	}
	if err := errors.Join(list(round, 0), submit(state.Request{Kind: state.SetCap, Watts: 4000})); err != nil || d.state.Cap != 4000 {
		t.Errorf("what needs no room got %v, and the cap is %v", err, d.state.Cap)
	}
	if low = false; list(round, 400) != nil {
		t.Error("jobs wait although the disks have room")
	}
}

// The loop that takes notices also renews leases and sends Raft's heartbeats.
func TestALowDiskHasNoNoticeWaitForTheBook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, book := newDesk(datasheet.Device{}), bookkeeping.NewDesk()
		d.config.NeedsLowDisk = func() bool { return true }
		d.wait(time.Second)
		d.state.KeepBookAt(book)
		book.Post(func() { time.Sleep(time.Minute) })
		d.Submit(state.Request{Kind: state.StartJob, Name: "7", Nodes: "n1"}, func(state.Result, error) {})
		if _, busy := book.Lag(); !busy {
			t.Error("the notice was taken only once the book was idle")
		}
		book.Wait()
	})
}
