package main

import "wattlease/internal/operator/cli"

// commands is the whole command line, in the order of the help.
type commands struct {
	cli.Commands // those that only call the API

	Page pageCommand `cmd:"" group:"Operating" help:"Serve the live page to a browser on this machine."`
	Root struct {
		Run     rootCommand     `cmd:"" default:"withargs" help:"Run one root. The word 'run' may be left out."`
		List    cli.RootList    `cmd:"" help:"Ask each root what it is. This needs no majority and no token."`
		CanStop cli.RootCanStop `cmd:"" help:"Say whether a root may be stopped or rebooted now, in the exit code too. This needs no token."`
		Add     cli.RootAdd     `cmd:"" help:"Add a root to the running cluster."`
		Remove  cli.RootRemove  `cmd:"" help:"Take a root out of the running cluster."`
		Replace replaceCommand  `cmd:"" help:"Ready this machine to stand in for a root whose disk or machine has died."`
	} `cmd:"" group:"Operating" help:"Run, list, add and remove roots, or replace one whose disk has died."`
	Restore restoreCommand `cmd:"" group:"Operating" help:"Run an empty root from a backup."`

	Completion completionCommand `cmd:"" group:"Setting up" help:"Print the lines that turn on completion in bash, zsh or fish."`
	Init       initCommand       `cmd:"" group:"Setting up" help:"Write a new cluster's file, certificates and keys."`
	NodeKey    nodeKeyCommand    `cmd:"" group:"Setting up" help:"Write the keys of nodes that were added after init."`
	Manager    managerCommand    `cmd:"" group:"Setting up" help:"Run a manager, which splits enclaves' leases among their nodes."`
	Slurm      struct {
		Hook      slurmHookCommand      `cmd:"" help:"Report the job that slurmctld starts or ends. Give Slurm the slurm-hook script, which never fails, and not this command."`
		Reconcile slurmReconcileCommand `cmd:"" help:"Make the list of jobs that of squeue."`
		Off       slurmOffCommand       `cmd:"" help:"For the end of SuspendProgram: free each node's floor once it has gone down."`
		On        slurmOnCommand        `cmd:"" help:"For the start of ResumeProgram: reserve the nodes' floors. Power them up only if this succeeds."`
	} `cmd:"" group:"Setting up" help:"Tell the cluster of Slurm's jobs, and of the nodes that it powers down and up."`
	Meter   meterCommands  `cmd:"" group:"Setting up" help:"Run the reader that holds the cap at the building's meter, or check its file of meters."`
	Version versionCommand `cmd:"" group:"Setting up" help:"Print the version."`

	Site siteCommands     `cmd:"" group:"Several clusters on one feed" help:"Make a site, whose cap several clusters share as its halls, or join or leave one."`
	Hall cli.HallCommands `cmd:"" group:"Several clusters on one feed" help:"List, add and remove a site's halls, or change one's base."`

	Audit  auditCommand `cmd:"" group:"Trying and testing" help:"Check a run's record against the promises, and score it. Exits 0 if they held, 1 if one broke or a request missed its expect, and 2 if it cannot be judged."`
	Demo   demoCommand  `cmd:"" group:"Trying and testing" help:"Start a real cluster on this machine, play a day on it, and audit it."`
	Plan   planCommand  `cmd:"" group:"Trying and testing" help:"Model what a cap would cost in work and waiting, from a log of jobs. This needs no cluster."`
	Device struct {
		Check   deviceCheckCommand   `cmd:"" passthrough:"" help:"Find a real node's parts, or with --redfish FILE the limits on BMCs, and print the type for the cluster file. It only reads."`
		Adopt   deviceAdoptCommand   `cmd:"" help:"Move nodes that are capped through their BMCs to this machine's agent. Stop the old one for good first."`
		Restore deviceRestoreCommand `cmd:"" help:"Give such nodes back their own limits, once the cluster has made room for them."`
		Mock    mockCommands         `cmd:"" help:"Run mock BMCs, give them faults, or read them."`
		Show    deviceShowCommand    `cmd:"" help:"Print devices' settings, whether their agents run or not."`
		Hold    deviceHoldCommand    `cmd:"" help:"Make nodes obey this limit and not their grants, as if another controller had taken them over."`
		Release deviceReleaseCommand `cmd:"" help:"Make held nodes obey their grants again."`
	} `cmd:"" group:"Trying and testing" help:"Check real power hardware, look after BMCs or mock them, or read and override the simulated."`
	Lab struct {
		Generate generateCommand   `cmd:"" help:"Print a scenario drawn from a seed: a named day, or jobs with operators' requests and faults."`
		Import   importCommand     `cmd:"" help:"Print a scenario made from an SWF log, a table of jobs such as sacct --parsable2 prints, or a power CSV."`
		Run      labRunCommand     `cmd:"" help:"Play a scenario on real processes, write its record, and audit it."`
		Prepare  labPrepareCommand `cmd:"" help:"Write the cluster directory for a run that spans machines."`
		Child    labChildCommand   `cmd:"" hidden:""`
		Report   reportCommand     `cmd:"" help:"Write a run's plots, promises, scores and jobs to report.html in its record."`
	} `cmd:"" group:"Trying and testing" help:"Run scenarios on real processes, and make new ones."`
}

// newCommands adds the agent to the operators' subcommands of `node`.
func newCommands() *commands {
	all := &commands{}
	all.Node.Plugins = append(all.Node.Plugins, &struct {
		Run nodeAgentCommand `cmd:"" default:"withargs" help:"Run this node's agent. The word 'run' may be left out."`
	}{})
	return all
}
