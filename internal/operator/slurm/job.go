package slurm

import (
	"strings"
	"unicode/utf8"

	"wattlease/internal/operator/api"
)

// The most of a text that is sent, in bytes. A longer one would get the notice refused.
const (
	maxName  = 256
	maxOwner = 64
)

// job is a job in Slurm's words, from the hook's environment or from squeue. Both must lead
// to the same notice, or each job would be started anew by its first reconciliation.
type job struct {
	number, array, task      string
	part                     string // 50+1, if it is a part of a heterogeneous job
	partition, nodes         string
	user, account, qos, name string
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
	return api.JobNotice{ID: j.id(), Name: shorten(j.name, maxName), Nodes: j.nodes, Priority: class.priority.String(), JobOwner: owner, JobRange: api.RangeOf(class.JobRange)}
}

func ownerField(value string) string {
	if value == "(null)" { // as Slurm prints what is not set
		return ""
	}
	return shorten(value, maxOwner)
}

func onlyDigits(s string) bool { return strings.Trim(s, "0123456789") == "" }

func shorten(value string, most int) string {
	value = strings.ToValidUTF8(value, string(utf8.RuneError))
	return strings.ToValidUTF8(value[:min(len(value), most)], "")
}
