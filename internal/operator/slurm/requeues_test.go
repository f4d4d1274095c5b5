package slurm

import (
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/operator/api"
)

func TestRequeuesAreReadOnlyWhereThereIsNoAccounting(t *testing.T) {
	held := api.RequeuedJob{ID: "1", JobOwner: api.JobOwner{Partition: "batch"}, NodeCount: 4, HeldAnew: true, Among: "n[1-9]"}
	for storage, want := range map[string][]api.RequeuedJob{"none": {held}, "slurmdbd": nil} {
		standIns(t, map[string]string{
			"scontrol": "echo AccountingStorageType = accounting_storage/" + storage,
			"squeue":   "echo 1 1 4 job requeued in held state; echo 2 0 1 Priority",
			"sinfo":    "echo 'batch n[1-9]'",
		})
		synctest.Test(t, func(t *testing.T) {
			var got []api.RequeuedJob
			for _, j := range readRequeues(t.Context(), []queuedJob{{job: job{number: "1", partition: "batch"}, submitted: time.Now()}, {job: job{number: "2"}, submitted: time.Now()}}) {
				got = append(got, j.RequeuedJob)
			}
			expect(t, got, want)
		})
	}
}

func TestARequeueThatIsTooOldToDateIsLeftOut(t *testing.T) {
	for age, want := range map[time.Duration]bool{time.Hour: true, 30 * time.Hour: false} {
		if j := (queuedJob{phase: ended, submitted: time.Now().Add(-age), stop: time.Now()}); j.mayBeRequeued() != want {
			t.Errorf("after %v, it is sent is %v", age, !want)
		}
	}
}

func TestAnEpilogPutsTheDateOfARequeueInDoubt(t *testing.T) {
	queue := []queuedJob{{job: job{number: "1"}, submitted: time.Unix(970, 0)}, {job: job{number: "2"}, submitted: time.Unix(800, 0)}}
	running := &api.Job{Started: time.Unix(900, 0)}
	for scontrol, want := range map[string]bool{"echo 'Epilog = (null)'": false, "echo 'Epilog = /e'": true, "echo 'Epilog[0] = /e'": true, "exit 1": true} {
		standIns(t, map[string]string{"scontrol": scontrol})
		synctest.Test(t, func(t *testing.T) {
			list := api.ReconcileJobs{Ended: []api.EndedJob{{ID: "1"}, {ID: "2"}}}
			doubtLateRequeues(t.Context(), &list, queue, map[string]*api.Job{"1": running, "2": running})
			expect(t, list.Ended, []api.EndedJob{{ID: "1", Held: want}, {ID: "2"}})
		})
	}
}
