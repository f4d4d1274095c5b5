package slurm

import (
	"strings"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/scheduler"
)

// job is a job in Slurm's words, from the hook's environment or from squeue. Both must lead
// to the same notice, or each job would be started anew by its first reconciliation.
type job struct {
	number, array, task      string
	part                     string // 50+1, if it is a part of a heterogeneous job
	partition, nodes         string
	user, account, qos, name string
	share                    api.Share // is zero if it has its nodes whole, or nothing has said
}

// id is what squeue and sacct show: 11_1 for an array's task, 50+1 for a part of a heterogeneous job, and otherwise the number.
func (j job) id() string {
	if whole, offset, _ := strings.Cut(j.part, "+"); whole != "" && offset != "" {
		return j.part
	}
	if j.task == "" || j.task == "N/A" {
		return j.number
	}
	return j.array + "_" + j.task
}

func (j job) notice(priorities Priorities) api.JobNotice {
	owner := api.JobOwner{User: ownerField(j.user), Account: ownerField(j.account), QOS: ownerField(j.qos), Partition: ownerField(j.partition)}
	if owner.User == "nobody" { // as Slurm 22.05 calls a user whom it cannot look up. A later list may have the name
		owner.User = ""
	}
	class := priorities.of(owner)
	notice := api.JobNotice{ID: j.id(), Name: scheduler.Shorten(j.name, scheduler.MaxName), Nodes: j.nodes, Priority: class.Priority.String(), JobOwner: owner, JobRange: api.RangeOf(class.JobRange)}
	if j.share != (api.Share{}) {
		notice.Shares = []api.Share{j.share}
	}
	return notice
}

func ownerField(value string) string {
	if value == "(null)" { // as Slurm prints what is not set
		return ""
	}
	return scheduler.Shorten(value, scheduler.MaxOwner)
}

func onlyDigits(s string) bool { return strings.Trim(s, "0123456789") == "" }
