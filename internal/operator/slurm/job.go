package slurm

import (
	"errors"
	"fmt"
	"strconv"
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
	id                       string // as squeue and sacct show it; see package jobid
	number                   string // Slurm's own, which a task has beside its id
	cores                    string // a number, or one for each node, as in 4(x2),2
	partition, nodes         string
	user, account, qos, name string
}

func (j job) notice(priorities Priorities) api.JobNotice {
	owner := api.JobOwner{User: ownerField(j.user), Account: ownerField(j.account), QOS: ownerField(j.qos), Partition: ownerField(j.partition)}
	notice := api.JobNotice{ID: j.id, Name: shorten(j.name, maxName), Nodes: j.nodes, Priority: priorities.of(owner).String(), Cores: sumCores(j.cores), JobOwner: owner}
	if number, err := strconv.ParseUint(j.number, 10, 32); err == nil && strings.Contains(j.id, "_") {
		notice.Number = uint32(number)
	}
	return notice
}

// sumCores returns 0 for what it cannot read, and the job then has an equal part of a shared node.
func sumCores(list string) (sum uint32) {
	for item := range strings.SplitSeq(list, ",") {
		cores, nodes := uint32(0), uint32(1)
		if read, _ := fmt.Sscanf(item, "%d(x%d)", &cores, &nodes); read == 0 {
			return 0
		}
		sum += cores * nodes
	}
	return sum
}

// refusesNewFields reports whether the roots are of a version that knows no cores or numbers, as they are during an upgrade.
func refusesNewFields(err error) bool {
	problem, ok := errors.AsType[*api.Problem](err)
	return ok && problem.Code == api.CodeInvalid && (strings.Contains(problem.Message, "cores") || strings.Contains(problem.Message, "number"))
}

func ownerField(value string) string {
	if value == "(null)" { // as Slurm prints what is not set
		return ""
	}
	return shorten(value, maxOwner)
}

func shorten(value string, most int) string {
	value = strings.ToValidUTF8(value, string(utf8.RuneError))
	return strings.ToValidUTF8(value[:min(len(value), most)], "")
}
