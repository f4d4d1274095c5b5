package cli

import (
	"cmp"
	"context"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

type jobCmd struct {
	List     jobListCmd     `cmd:"" default:"withargs" help:"Show the running jobs, the most throttled first, or find ended ones, as in: job list --since yesterday --user ana"`
	Show     jobShowCmd     `cmd:"" help:"Show a job's energy and what throttled it, while it runs or for at least 35 days afterwards."`
	Priority jobPriorityCmd `cmd:"" help:"Change a running job's priority. It lasts until the job ends, whatever the scheduler says."`
	Set      jobSetCmd      `cmd:"" help:"Give a running job its own range for each node, as in: job set 4711 --min 2.8kW --max 3kW"`
	Check    jobCheckCmd    `cmd:"" help:"Say what a job would get if it started now, and who would lose. Exits 0 if it would get its want, and 1 if not."`
	Start    jobStartCmd    `cmd:"" help:"Announce that a job has started."`
	End      jobEndCmd      `cmd:"" help:"Announce that a job has just ended. It is billed until now."`
	Clear    jobClearCmd    `cmd:"" help:"Clear away a job that is long over, and that a restore has brought back. It is billed only for the time in which it is known to have run."`
}

type jobPriorityCmd struct {
	changing
	ID       string `arg:"" help:"The job's id."`
	Priority string `arg:"" name:"class" enum:"high,normal,low" help:"Low jobs go short first: ${enum}."`
}

func (cmd *jobPriorityCmd) Run(ctx context.Context) error {
	return apply(ctx, &cmd.changing, (*client.Client).SetJobPriority, api.SetJobPriority{Change: cmd.change(), ID: cmd.ID, Priority: cmd.Priority})
}

type jobStartCmd struct {
	changing
	ID       string      `arg:"" help:"The job's id."`
	Nodes    string      `arg:"" help:"A hostlist of nodes or circuits."`
	Priority string      `enum:"high,normal,low" default:"normal" help:"Low jobs go short first: ${enum}."`
	Name     string      `blank:"" help:"Shown beside the id."`
	Min      power.Watts `placeholder:"POWER" help:"What each node gets before any priority, as far as it wants that."`
	Max      power.Watts `placeholder:"POWER" help:"The most that each node gets."`
	Lockstep bool        `help:"Its nodes wait for each other. If a circuit holds some back, the rest get no more than they can use."`

	User      string `blank:"" help:"Whose it is."`
	Account   string `blank:"" help:"What its energy is charged to."`
	QOS       string `blank:"" name:"qos" help:"Its quality of service, as the scheduler names it."`
	Partition string `blank:"" help:"The scheduler's partition that it runs in."`

	GPUs float64 `name:"gpus" placeholder:"N" help:"How many it holds on each node. Jobs that share a node divide its energy by these."`
	CPUs float64 `name:"cpus" placeholder:"N" help:"The same, for nodes on which no job has a GPU."`
}

// byHand gets a notice into the history, which leaves out those that give no reason.
const byHand = "announced by hand"

func (cmd *jobStartCmd) Run(ctx context.Context) error {
	cmd.Reason = cmp.Or(cmd.Reason, byHand)
	job := api.JobNotice{ID: cmd.ID, Name: cmd.Name, Nodes: cmd.Nodes, Priority: cmd.Priority}
	job.JobRange = api.RangeOf(power.JobRange{Min: cmd.Min, Max: cmd.Max, Lockstep: cmd.Lockstep})
	job.JobOwner = api.JobOwner{User: cmd.User, Account: cmd.Account, QOS: cmd.QOS, Partition: cmd.Partition}
	if share := (api.Share{GPUs: cmd.GPUs, CPUs: cmd.CPUs}); share != (api.Share{}) {
		job.Shares = []api.Share{share}
	}
	return apply(ctx, &cmd.changing, (*client.Client).StartJob, api.StartJob{Change: cmd.change(), JobNotice: job})
}

type jobEndCmd struct {
	changing
	ID string `arg:"" help:"The job's id."`
}

func (cmd *jobEndCmd) Run(ctx context.Context) error {
	cmd.Reason = cmp.Or(cmd.Reason, byHand)
	return apply(ctx, &cmd.changing, (*client.Client).EndJob, api.EndJob{Change: cmd.change(), ID: cmd.ID})
}

type jobClearCmd jobEndCmd

func (cmd *jobClearCmd) Run(ctx context.Context) error {
	cmd.Reason = cmp.Or(cmd.Reason, byHand)
	return apply(ctx, &cmd.changing, (*client.Client).ClearJob, api.ClearJob{Change: cmd.change(), ID: cmd.ID})
}
