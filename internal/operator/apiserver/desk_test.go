package apiserver_test

import (
	"context"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/operator/api"
	"wattlease/internal/root"
	"wattlease/internal/root/billing"
	"wattlease/internal/testutil/clustertest"
)

func TestABookThatIsStuckHoldsUpOnlyNoticesAndBills(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r, ctx := start(t), t.Context()
		r.StartNodes()
		must(r.Admin.StartJob(ctx, api.StartJob{JobNotice: api.JobNotice{ID: "7", Nodes: "n[001-064]"}}))
		began, stuck := time.Now(), make(chan struct{})
		time.Sleep(3 * time.Second)
		for id := range r.Roots {
			_ = r.Server(id).Do(ctx, func(_ clock.Time, r *root.Root) { r.State().WithBook(func(*billing.Book) { <-stuck }) })
		}
		time.Sleep(10 * time.Second)
		lower := must(r.Admin.Status(ctx)).FloorsW + 50_000
		must(r.Admin.WaitDone(ctx, must(r.Admin.SetCap(ctx, api.SetCap{CapW: lower})).Revision))
		r.Await("the lower cap, with leases", func(s api.Status) bool { return s.SettingW <= lower && s.SettingW > lower-5000 })
		brief, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if _, err := r.Admin.StartJob(brief, api.StartJob{JobNotice: api.JobNotice{ID: "8", Nodes: "n065"}}); err == nil {
			t.Error("a notice was added to the work of a book that is stuck")
		}

		close(stuck)
		time.Sleep(3 * time.Second)
		must(r.Admin.EndJob(ctx, api.EndJob{ID: "7"}))
		ran := time.Since(began).Seconds()
		r.awaitJob("7", "a whole bill", func(j api.JobReport) bool { return !j.Running && j.GapS == 0 && j.MeasuredS > ran-0.1 })
	})
}
