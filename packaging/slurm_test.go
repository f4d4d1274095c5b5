package packaging_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/installed"
	"wattlease/internal/testutil/poll"
	"wattlease/internal/verify/lab/layout"
	"wattlease/internal/verify/lab/process"
)

// site is three roots and a two-node Slurm on this machine, joined by the packaged hook.
type site struct {
	*testing.T
	dir, binary, cluster string
	hook                 string // the packaged script, with the site's paths
	ports                layout.Layout
	roots                []*process.Process
	slurmctld            *process.Process
}

const slurmConf = `ClusterName=test
SlurmctldHost=localhost({host})
SlurmctldPort={port0}
CommunicationParameters=NoCtldInAddrAny,NoInAddrAny
SlurmUser={user}
SlurmdUser={user}
AuthInfo=socket={dir}/munge.socket
StateSaveLocation={dir}
SlurmctldPidFile={dir}/slurmctld.pid
SlurmdSpoolDir={dir}/spool-%n
SlurmdPidFile={dir}/%n.pid
ProctrackType=proctrack/pgid
MailProg=/bin/true
SchedulerParameters=batch_sched_delay=0
SuspendProgram={dir}/suspend
ResumeProgram={dir}/resume
SuspendTime=3600
SuspendTimeout=1
NodeName=n0001 NodeHostname=localhost NodeAddr={host} Port={port1}
NodeName=n0002 NodeHostname=localhost NodeAddr={host} Port={port2}
PartitionName=batch Nodes=ALL Default=YES
PartitionName=urgent Nodes=ALL Hidden=YES
PartitionName=debug Nodes=ALL
PartitionName=scavenger Nodes=ALL
`

func (s *site) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) start(name string, args ...string) *process.Process {
	log := filepath.Join(s.dir, name+".log")
	p := process.New(process.Spec{Name: name, Args: args, Log: log}, func(err error) { s.Error(err) })
	s.must(p.Revive())
	s.Cleanup(p.Kill)
	return p
}

// await polls until get returns want.
func (s *site) await(want string, get func() string) {
	s.Helper()
	var got string
	if !poll.Until(func() bool { got = get(); return got == want }) {
		s.Fatalf("got %q, want %q", got, want)
	}
}

func (s *site) startRoots() {
	s.ports = layout.Layout{Roots: 3}
	release, err := s.ports.ClaimLoopback()
	s.must(err)
	s.Cleanup(release)
	args := []string{s.binary, "init", s.cluster, "--nodes", "n[0001-0064]", "--cap", "150kW"}
	for _, addr := range s.ports.RootAddrs(0) {
		args = append(args, "--roots", addr)
	}
	run(s.T, args...)
	s.Setenv("WATTLEASE_CLUSTER", s.cluster)
	s.Setenv("WATTLEASE_TIMEOUT", poll.Patience.String())
	for _, id := range []string{"1", "2", "3"} {
		s.roots = append(s.roots, s.start("root"+id, s.binary, "root", "--id", id, "--create", "--cap", "150kW", "--data", filepath.Join(s.dir, "root"+id)))
	}
	run(s.T, s.binary, "token", "whoami")
}

func (s *site) startSlurm() {
	me, err := user.Current()
	s.must(err)
	host, err := os.Hostname() // NoInAddrAny makes the daemons listen on its address
	s.must(err)
	values := []string{"{dir}", s.dir, "{user}", me.Username, "{host}", host}
	for i := range 3 { // nothing else uses the last of the site's ports for TCP
		values = append(values, fmt.Sprintf("{port%d}", i), fmt.Sprint(s.ports.FirstPort+s.ports.Ports-1-i))
	}
	fill := strings.NewReplacer(values...).Replace
	write(s.T, fill("{dir}/slurm.conf"), fill(slurmConf))
	s.Setenv("SLURM_CONF", fill("{dir}/slurm.conf"))
	write(s.T, fill("{dir}/suspend"), "#!/bin/sh\n")
	write(s.T, fill("{dir}/resume"), "#!/bin/sh\n")
	run(s.T, "mungekey", "--create", "--keyfile", fill("{dir}/munge.key"))
	s.start("munged", "munged", "--foreground", "--force", fill("--socket={dir}/munge.socket"), fill("--key-file={dir}/munge.key"),
		fill("--pid-file={dir}/munge.pid"), fill("--seed-file={dir}/munge.seed"))
	s.await("<nil>", func() string { return fmt.Sprint(exec.Command("munge", "-n", "-S", fill("{dir}/munge.socket")).Run()) })
	s.slurmctld = s.start("slurmctld", "slurmctld", "-D")
	s.start("n0001", "slurmd", "-D", "-N", "n0001")
	s.start("n0002", "slurmd", "-D", "-N", "n0002")
	s.awaitIdle()
}

func (s *site) awaitIdle() {
	s.await("idle", func() string {
		out, _ := exec.Command("sinfo", "--noheader", "--partition=batch", "--format=%T").CombinedOutput() // it fails until slurmctld listens
		return strings.TrimSpace(string(out))
	})
}

// submit starts a job that lasts until it is cancelled or the test ends, and returns once it runs.
func (s *site) submit(options ...string) (id string) {
	script := fmt.Sprintf("touch %[1]s/${SLURM_ARRAY_JOB_ID:-$SLURM_JOB_ID}.runs; exec tail -f /dev/null --pid %[2]d", s.dir, os.Getpid())
	id = run(s.T, append([]string{"sbatch", "--parsable", "--output=/dev/null", "--wrap", script}, options...)...)
	s.await("<nil>", func() string {
		_, err := os.Stat(filepath.Join(s.dir, id+".runs"))
		return fmt.Sprint(err)
	})
	return id
}

func (s *site) cancel(id string) {
	run(s.T, "scancel", id)
	s.await("", func() string { return run(s.T, "squeue", "--noheader", "--jobs", id) })
}

func (s *site) reconcile() error {
	out, err := exec.Command(s.binary, "slurm", "reconcile", "--token-file", filepath.Join(s.cluster, "slurm.token")).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

func (s *site) listJobs() []api.Job {
	var list api.Jobs
	s.must(json.Unmarshal([]byte(run(s.T, s.binary, "job", "list", "--json")), &list))
	return list.Jobs
}

// jobs describes the jobs that the roots know.
func (s *site) jobs() string {
	var jobs []string
	for _, j := range s.listJobs() {
		jobs = append(jobs, fmt.Sprintf("%s %s %s %q", j.ID, j.Priority, j.Members, j.Name))
	}
	slices.Sort(jobs)
	return strings.Join(jobs, "; ")
}

func (s *site) wantJobs(when, want string) {
	s.Helper()
	if got := s.jobs(); got != want {
		s.Fatalf("%s: the roots have %q, want %q", when, got, want)
	}
}

// startSite returns once docs/slurm.md has been followed on a Slurm that was already running.
func startSite(t *testing.T) *site {
	t.Setenv("PATH", os.Getenv("PATH")+":/usr/sbin")
	for _, program := range []string{"munged", "slurmctld", "slurmd", "sbatch"} {
		installed.Program(t, program)
	}
	prefix, binary := install(t)
	s := &site{T: t, dir: prefix, binary: binary, cluster: filepath.Join(prefix, "cluster")}
	s.startRoots()
	s.startSlurm()
	s.followPage()
	return s
}

func TestRealSlurm(t *testing.T) {
	s := startSite(t)
	const forgery = "x\n99|urgent|n0064"
	id := s.submit("--nodes=2", "--partition=urgent", "--job-name", forgery)
	announced := fmt.Sprintf("%s high n[0001-0002] %q", id, forgery)
	s.wantJobs("when the job's script runs", announced)
	t.Setenv("SQUEUE_PARTITION", "batch")
	s.must(s.reconcile())
	s.must(os.Unsetenv("SQUEUE_PARTITION"))
	s.wantJobs("after reconciling under a filter", announced)
	run(t, "scancel", id)
	s.await("", s.jobs)

	lost := s.submit("--nodelist=n0001", "--job-name=lost")
	s.installHook(s.hook)
	for _, root := range s.roots {
		root.Kill()
	}
	missed := s.submit("--nodelist=n0002", "--job-name=missed") // it runs although no root does
	s.cancel(lost)
	s.installPatientHook()
	for _, root := range s.roots {
		s.must(root.Revive())
	}
	s.wantJobs("after an outage", lost+` normal n0001 "lost"`)
	s.must(s.reconcile())
	s.wantJobs("after reconciling", missed+` normal n0002 "missed"`)

	s.slurmctld.Pause()
	if err := s.reconcile(); err == nil || !strings.Contains(err.Error(), "squeue failed") {
		t.Errorf("reconciling without slurmctld: %v", err)
	}
	s.must(s.slurmctld.Resume())
	s.wantJobs("after squeue failed", missed+` normal n0002 "missed"`)
	s.cancel(missed)
	s.await("", s.jobs)
}

func TestArrayTasksKeepTheirIdsOwnersAndNames(t *testing.T) {
	s := startSite(t)
	array := s.submit("--array=1-2", "--partition=scavenger", "--account=physics", "--job-name=sweep")
	first, second := array+`_1 low n0001 "sweep"`, array+`_2 low n0002 "sweep"`
	s.await(first+"; "+second, s.jobs)
	run(t, s.binary, "why", array+"_1")
	wantOwners := func(when string) {
		for _, j := range s.listJobs() {
			if want := (api.JobOwner{User: run(t, "id", "-un"), Account: "physics", Partition: "scavenger"}); j.JobOwner != want {
				t.Errorf("%s: job %s is of %+v, want %+v", when, j.ID, j.JobOwner, want)
			}
		}
	}
	wantOwners("from the hook")
	s.await("RUNNING\nRUNNING", func() string { return run(t, "squeue", "--noheader", "--format=%T") })

	run(t, "scontrol", "suspend", array+"_1")
	s.must(s.reconcile())
	s.wantJobs("while one is suspended", second)
	run(t, "scontrol", "resume", array+"_1")
	s.must(s.reconcile())
	s.wantJobs("after it was resumed", first+"; "+second)
	wantOwners("from squeue")
	run(t, "scancel", array)
	s.await("", s.jobs)

	// Slurm's guide forbids its commands in a prolog. This stand-in, which the hook would find first, would make the job high.
	write(t, filepath.Join(s.cluster, "qos.yaml"), "rush: high\n")
	write(t, filepath.Join(filepath.Dir(s.binary), "squeue"), "#!/bin/sh\necho rush\n")
	id := s.submit("--partition=scavenger", "--nodelist=n0001", "--job-name=rushed")
	s.wantJobs("with a file of QOSs", id+` low n0001 "rushed"`)
}

func TestPowerSavingSwitchesNodes(t *testing.T) {
	s := startSite(t)
	s.start("manager", s.binary, "manager", "--id", "1", "--listen", "127.0.0.1:0")
	agents := map[string]*process.Process{}
	for _, name := range []string{"n0001", "n0002"} {
		agents[name] = s.start("agent-"+name, s.binary, "node", "--name", name, "--devices", t.TempDir(), "--listen", "127.0.0.1:0")
	}
	state := func(name string) string {
		var nodes []api.Node
		s.must(json.Unmarshal([]byte(run(t, s.binary, "node", "list", name, "--json")), &nodes))
		return strings.Replace(nodes[0].State, api.NodeThrottled, api.NodeOK, 1)
	}
	for name := range agents {
		s.await(api.NodeOK, func() string { return state(name) })
	}

	run(t, "scontrol", "update", "nodename=n0001", "state=power_down")
	agents["n0001"].Kill()
	s.await(api.NodeOff, func() string { return state("n0001") })
	s.await("idle~", func() string {
		return run(t, "sinfo", "--noheader", "--nodes=n0001", "--partition=batch", "--format=%T")
	})
	run(t, "scontrol", "update", "nodename=n0001", "state=power_up")
	s.await("n0001\n", func() string {
		powered, _ := os.ReadFile(filepath.Join(s.dir, "powered"))
		return string(powered)
	})
	if got := state("n0001"); got != api.NodeSilent {
		t.Errorf("n0001 was powered while it was %s", got)
	}

	// A node that stays up holds back no other, and one that is only Slurm's is ignored.
	switchNodes := func(args ...string) (string, error) {
		out, err := exec.Command(s.binary, slices.Concat([]string{"slurm"}, args, []string{"--token-file", filepath.Join(s.cluster, "power.token")})...).CombinedOutput()
		return string(out), err
	}
	s.await(api.NodeOff, func() string {
		if out, err := switchNodes("off", "n[0001-0002],login1", "--wait=4s"); err == nil || err.Error() == "exit status 2" {
			t.Fatalf("a running node passed for off, or for bad input: %v, %s", err, out)
		}
		return state("n0001")
	})
	run(t, s.binary, "cap", "set", fmt.Sprint(s.lowestCap(), "W"))
	if out, err := switchNodes("on", "n0001,login1"); err == nil || state("n0001") != api.NodeOff || !strings.Contains(out, "floors") {
		t.Errorf("a node whose floor does not fit may be powered: %v, %s", err, out)
	}
}

func (s *site) lowestCap() int64 {
	var status api.Status
	s.must(json.Unmarshal([]byte(run(s.T, s.binary, "status", "--json")), &status))
	return status.LowestW
}
