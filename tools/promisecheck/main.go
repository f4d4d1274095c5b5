// promisecheck is a black-box check of wattlease's promises. It shares no code with the product.
//
//	promisecheck BINARY SEED CASE      (promisecheck list names the cases)
//
// It needs root, iproute2 and nftables. It runs in its own network, mount and PID namespaces, so no process,
// link or rule outlives it. Every root, manager and agent has a network namespace behind a router,
// and a cut is a blackhole rule in that router. Exit: 0 held, 1 broken, 2 could not be judged.
package main

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

const (
	minW, maxW = 1200, 3100
	rackSize   = 32
	nRacks     = 15
	nNodes     = rackSize * nRacks
	blockSize  = 16 // circuits are made of whole blocks
	nBlocks    = nNodes / blockSize
	nSpare     = 8 // the last nodes, which the chaos clients remove and add
	sec        = int64(time.Second)
	ms         = int64(time.Millisecond)
	never      = int64(1) << 62
)

// headStart is by how much the checker's priority is above that which its programs start with. Busy managers raise their own by 10, and would starve it.
const headStart = 15

func main() {
	if len(os.Args) == 2 && os.Args[1] == "list" {
		for _, c := range cases {
			fmt.Printf("%-20s %s\n", c.name, c.about)
		}
		return
	}
	if len(os.Args) != 4 {
		fmt.Println("usage: promisecheck BINARY SEED CASE | promisecheck list")
		os.Exit(2)
	}
	if os.Getenv("PROMISECHECK_INSIDE") == "" {
		runtime.LockOSThread()
		self, _ := os.Executable()
		cmd := exec.Command("nice", append([]string{"-n", fmt.Sprint(-headStart), self}, os.Args[1:]...)...)
		cmd.Env = append(os.Environ(), "PROMISECHECK_INSIDE=1")
		cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
		cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWPID, Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
		if err := cmd.Run(); cmd.ProcessState == nil {
			fmt.Println("VERDICT: ERROR cannot make namespaces:", err)
			os.Exit(2)
		}
		os.Exit(cmd.ProcessState.ExitCode())
	}
	stop := make(chan os.Signal, 1)
	signal.Notify(stop, syscall.SIGTERM, syscall.SIGINT)
	go func() { fatal("stopped from outside: %v", <-stop) }()
	seed, err := strconv.ParseInt(os.Args[2], 10, 64)
	must(err)
	bin, err := filepath.Abs(os.Args[1])
	must(err)
	for _, c := range cases {
		if c.name != os.Args[3] {
			continue
		}
		dir, err := os.MkdirTemp(os.Getenv("PROMISECHECK_OUT"), fmt.Sprintf("promisecheck-%s-%d-", c.name, seed))
		must(err)
		h := &harness{bin: bin, seed: seed, dir: dir, t0: now(), rng: rand.New(rand.NewSource(seed)), faults: map[string]int{}}
		h.deadline = time.AfterFunc(240*time.Second, func() { fatal("the case did not end in time; see %s", dir) })
		h.journal, err = os.Create(dir + "/faults.log")
		must(err)
		c.run(h)
		os.Exit(h.verdict(c.name))
	}
	fatal("no such case")
}

func fatal(f string, a ...any) { fmt.Printf("VERDICT: ERROR "+f+"\n", a...); os.Exit(2) }
func must(err error) {
	if err != nil {
		fatal("%v", err)
	}
}

// scan reads the numbers at the start of some text. Those that it lacks keep their values.
func scan(text string, into ...any) { _, _ = fmt.Sscan(text, into...) }

func readClock(id uintptr) int64 {
	var ts syscall.Timespec
	_, _, _ = syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, id, uintptr(unsafe.Pointer(&ts)), 0)
	return ts.Nano()
}

var suspended = max(readClock(7)-readClock(1), 0)

// now is the uptime of docs/device.md.
func now() int64           { return readClock(4) + suspended }
func sleep(s float64)      { time.Sleep(time.Duration(s * 1e9)) }
func secs(d int64) float64 { return float64(d) / 1e9 }

type step struct {
	at    int64
	watts int64
}

type machine struct {
	kind, name, ip string
	id             int
	cluster        string // its cluster directory
	devices        string
	bin            string // if not the one under test
	hardware       string // a rack's kind of device
	nodes          string
	args           []string // of a meter's reader, or an agent of BMCs
	added          bool     // by root add
	trace          []step   // the last step only marks the end
	runs           int      // so far; every other restart of an agent is at a new port
	started        atomicInt
	ending         atomicInt // 1 once it has been told to end
	cmd            *exec.Cmd
	done           chan struct{}
}

type harness struct {
	bin, dir string
	prefix   string // of its machines' names, if the case has several clusters
	mixIn    string // if set, managers and agents start with this binary half of the time
	seed, t0 int64
	rng      *rand.Rand
	journal  *os.File
	deadline *time.Timer
	judge    func()                     // if set, it checks and saves the record
	damage   func(*machine, *rand.Rand) // if set, it is one more thing that can happen to a dead root's disk
	starts   map[*machine][]*atomicInt  // for each run of an agent, when it was handed its trace; 0 if it never asked

	roots, managers, racks []*machine
	resized                atomic.Pointer[[]*machine]
	firstCap               int64
	firstRev               uint64
	followJobs             bool
	padding                string
	foundFloors            int64 // what devices' own minimums add to the registered floors
	nextIP, nextRule       int

	waits   waits
	watcher *watch // what reads the devices, if the sampler does not
	sampler
	api
	site

	mu       sync.Mutex
	faults   map[string]int
	cutoffs  []*cutoff
	healthy  [][2]int64
	findings []finding
	unjudged []finding
	notes    []string
}

func (h *harness) at(t int64) float64 { return secs(t - h.t0) }
func (h *harness) log(f string, a ...any) {
	fmt.Fprintf(h.journal, "%8.3f %s\n", h.at(now()), fmt.Sprintf(f, a...))
}
func (h *harness) note(f string, a ...any) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.notes = append(h.notes, fmt.Sprintf("[%.1fs] ", h.at(now()))+fmt.Sprintf(f, a...))
}
func (h *harness) count(kind string, detail ...any) {
	h.mu.Lock()
	h.faults[kind]++
	h.mu.Unlock()
	h.log("%s %v", kind, detail)
}

func ip(script string, args ...string) {
	cmd := exec.Command("ip", append(args, "-batch", "-")...)
	cmd.Stdin = strings.NewReader(script)
	if out, err := cmd.CombinedOutput(); err != nil {
		fatal("ip: %v: %s", err, out)
	}
}

func (h *harness) newMachine(kind string, id int) *machine {
	h.nextIP++
	m := &machine{kind: kind, id: id, name: fmt.Sprint(h.prefix, kind, id), ip: fmt.Sprint("10.20.0.", h.nextIP), cluster: h.dir + "/cluster", devices: "/run/devices"}
	v := fmt.Sprint("v", h.nextIP)
	ip(fmt.Sprintf("netns add %[1]s\nlink add name %[2]s type veth peer name eth0 netns %[1]s\naddr add 10.20.255.1/32 dev %[2]s\nlink set dev %[2]s up\nroute add %[3]s/32 dev %[2]s\n", m.name, v, m.ip))
	ip(fmt.Sprintf("link set dev lo up\naddr add %s/32 dev eth0\nlink set dev eth0 up\nroute add default via 10.20.255.1 dev eth0 onlink\n", m.ip), "-n", m.name)
	return m
}

type options struct {
	roots, managers int
	cap             int64
	followJobs      bool
	trace           func(rack int) []step // nil: every node wants its highest setting
	before          func()                // runs before any process starts
	hardware        func(rack int) string // nil: ideal
	bin             string                // an older binary to start with
}

func hosts(from, to int) string { return fmt.Sprintf("n[%03d-%03d]", from+1, to) }
func rackHosts(r int) string    { return hosts(r*rackSize, (r+1)*rackSize) }

func (h *harness) enterNamespaces() {
	must(syscall.Mount("proc", "/proc", "proc", 0, ""))
	must(syscall.Mount("tmpfs", "/run", "tmpfs", 0, ""))
	for k, v := range map[string]string{"ip_forward": "1", "conf/all/rp_filter": "0", "conf/default/rp_filter": "0"} {
		must(os.WriteFile("/proc/sys/net/ipv4/"+k, []byte(v), 0)) // of this namespace only
	}
	ip("link set dev lo up\n")
	h.starts = map[*machine][]*atomicInt{}
}

// rootCount is how many roots a case has that works with any number: $PROMISECHECK_ROOTS, or else what the seed picks.
func (h *harness) rootCount() int {
	if n, err := strconv.Atoi(os.Getenv("PROMISECHECK_ROOTS")); err == nil {
		return n
	}
	return []int{4, 3, 6, 4, 5}[h.seed%5]
}

// boot hand-starts a cluster of 480 nodes in 6 enclaves, as docs/cluster.md says.
func (h *harness) boot(o options) {
	if o.roots == 0 {
		o.roots = 3
	}
	if o.managers == 0 {
		o.managers = 3
	}
	if o.cap == 0 {
		o.cap = 1_000_000
	}
	h.enterNamespaces()
	var addrs []string
	for i := 1; i <= o.roots; i++ {
		h.roots = append(h.roots, h.newMachine("root", i))
		addrs = append(addrs, h.roots[i-1].ip)
	}
	for i := 1; i <= o.managers; i++ {
		h.managers = append(h.managers, h.newMachine("manager", i))
	}
	for i := range nRacks {
		m := h.newMachine("rack", i)
		m.nodes, m.trace = rackHosts(i), []step{{0, maxW}, {sec, maxW}}
		if o.trace != nil {
			m.trace = o.trace(i)
		}
		if m.hardware = "ideal"; o.hardware != nil {
			m.hardware = o.hardware(i)
		}
		h.racks = append(h.racks, m)
	}
	args := []string{"init", h.dir + "/cluster", "--nodes", hosts(0, nNodes), "--cap", fmt.Sprint(o.cap, "W"), "--roots", strings.Join(addrs, ","), "--enclave-size", "80"}
	if h.firstCap, h.followJobs = o.cap, o.followJobs; o.followJobs {
		args = append(args, "--follow-jobs")
	}
	first := h.bin
	if o.bin != "" {
		first = o.bin
		for _, m := range join(h.roots, h.managers, h.racks) {
			m.bin = o.bin
		}
	}
	for _, m := range h.racks {
		if m.hardware != "ideal" && m.hardware != slowest {
			args = append(args, "--type", fmt.Sprintf("name=%s nodes=%s device=%s", m.name, m.nodes, m.hardware))
		}
	}
	if help, _ := exec.Command(first, "init", "--help").Output(); bytes.Contains(help, []byte("--feed")) {
		args = append(args, "--feed", "10MW")
	}
	if out, err := exec.Command(first, args...).CombinedOutput(); err != nil {
		fatal("init: %v: %s", err, out)
	}
	h.connect()
	if o.before != nil {
		o.before()
	}
	for _, m := range h.roots {
		h.create(m)
	}
	for _, m := range join(h.managers, h.racks) {
		h.start(m)
	}
	for i := range nNodes {
		h.watch(h.racks[i/rackSize], i, false)
	}
	go h.sample()
	if !h.rootsReady(20) {
		fatal("the cluster did not start; see %s", h.dir)
	}
	h.firstRev = h.capNow().Revision
	sleep(3)
}

func join(lists ...[]*machine) (all []*machine) {
	for _, l := range lists {
		all = append(all, l...)
	}
	return all
}
func one(m ...*machine) []*machine { return m }
func except(list []*machine, not ...*machine) (rest []*machine) {
next:
	for _, m := range list {
		for _, n := range not {
			if m == n {
				continue next
			}
		}
		rest = append(rest, m)
	}
	return rest
}

func (h *harness) data(m *machine) string { return h.dir + "/data-" + m.name }

// memory is where a root keeps its ticket.
func (m *machine) memory() string { return "/run/memory-" + m.name }

// reboot is for roots that are down. It takes their tickets, which a mere restart of the process keeps.
func (h *harness) reboot(list ...*machine) {
	for _, m := range list {
		must(os.RemoveAll(m.memory()))
		h.count("reboot", m.name)
	}
}

func (h *harness) powerCut(list ...*machine) { h.kill(list...); h.reboot(list...) }

// stop ends processes as systemd would.
func (h *harness) stop(list ...*machine) {
	h.signal(syscall.SIGTERM, list...)
	for _, m := range list {
		<-m.done
		h.count("stop "+m.kind, m.name)
	}
}

// present returns the roots as they are now. Only root add and root remove make that differ from h.roots.
func (h *harness) present() []*machine {
	if list := h.resized.Load(); list != nil {
		return *list
	}
	return h.roots
}

func (h *harness) start(m *machine, extra ...string) {
	if h.mixIn != "" && m.kind != "root" {
		m.bin = []string{"", h.mixIn}[rand.Intn(2)]
	}
	var args []string
	switch m.kind {
	case "root":
		args = []string{"root", "--id", fmt.Sprint(m.id), "--data", h.data(m)}
		if len(extra) > 0 && extra[0] == "restore" {
			args[0], extra = "restore", slices.Concat(extra[1:], []string{"--live"})
		}
	case "manager":
		args = []string{"manager", "--id", fmt.Sprint(m.id)}
	case "reader", "agent":
		args = m.args
	default:
		var b bytes.Buffer
		for _, s := range m.trace[:len(m.trace)-1] {
			fmt.Fprintf(&b, "%.3f,%d\n", secs(s.at), s.watts)
		}
		last := m.trace[len(m.trace)-2]
		fmt.Fprintf(&b, "100000,%d\n", last.watts) // so the trace never repeats
		must(os.WriteFile(h.dir+"/"+m.name+".csv", b.Bytes(), 0o644))
		args = []string{"node", "--name", m.nodes, "--listen", fmt.Sprint(m.ip, ":", 7401+m.runs/2), "--devices", m.devices, "--trace", h.offerTrace(m, b.Bytes())}
		if m.hardware == slowest {
			args = append(args, "--device", slowest)
		}
	}
	out, err := os.OpenFile(h.dir+"/"+m.name+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	must(err)
	defer out.Close()
	fmt.Fprintf(out, "--- started at %.3f with %v\n", h.at(now()), extra)
	cmd := exec.Command("nice", append(append([]string{"-n", fmt.Sprint(headStart), "ip", "netns", "exec", m.name, cmp.Or(m.bin, h.bin)}, args...), extra...)...)
	must(os.MkdirAll(m.memory(), 0o700))
	cmd.Env = []string{"WATTLEASE_CLUSTER=" + m.cluster, "PATH=" + os.Getenv("PATH"), "RUNTIME_DIRECTORY=" + m.memory(), "CACHE_DIRECTORY=" + h.dir + "/cache/" + m.name}
	if m.added { // another root may have had its number
		cmd.Env = append(cmd.Env, "WATTLEASE_MARK="+h.dir+"/mark-"+m.name)
	}
	cmd.Stdout, cmd.Stderr = out, out
	m.started.Store(now())
	h.disturb(m)
	must(cmd.Start())
	if m.kind == "rack" {
		h.waits.follow(m, cmd.Process.Pid)
	}
	done := make(chan struct{})
	m.cmd, m.done, m.runs = cmd, done, m.runs+1
	m.ending.Store(0)
	go func() {
		if _ = cmd.Wait(); m.ending.Load() == 0 {
			h.broke("crash", "at t=%.2f %s ended, and the case had not stopped it: %v", h.at(now()), m.name, cmd.ProcessState)
		}
		close(done)
	}()
	h.log("start %s %v %s", m.name, extra, m.bin)
}

// offerTrace returns a pipe from which an agent reads its trace. The trace's time begins once it has been read,
// which on a busy host is seconds after the process was started.
func (h *harness) offerTrace(m *machine, trace []byte) string {
	handed := new(atomicInt)
	h.mu.Lock()
	h.starts[m] = append(h.starts[m], handed)
	pipe := fmt.Sprint("/run/trace-", m.name, "-", len(h.starts[m]))
	h.mu.Unlock()
	must(syscall.Mkfifo(pipe, 0o600))
	go func() {
		f, err := os.OpenFile(pipe, os.O_WRONLY, 0)
		must(err)
		_, _ = f.Write(trace) // the agent may have been killed
		handed.Store(now())
		m.started.Store(now())
		f.Close()
	}()
	return pipe
}

func (m *machine) dead() bool {
	select {
	case <-m.done:
		return true
	default:
		return false
	}
}

func (h *harness) signal(sig syscall.Signal, list ...*machine) {
	for _, m := range list {
		if sig == syscall.SIGKILL || sig == syscall.SIGTERM {
			m.ending.Store(1)
		}
		_ = m.cmd.Process.Signal(sig) // it may have ended
		h.disturb(m)
	}
}
func (h *harness) kill(list ...*machine) {
	h.signal(syscall.SIGKILL, list...)
	for _, m := range list {
		<-m.done
		h.count("kill "+m.kind, m.name)
	}
}
func (h *harness) pause(list ...*machine) {
	h.signal(syscall.SIGSTOP, list...)
	for _, m := range list {
		h.count("pause "+m.kind, m.name)
	}
}
func (h *harness) resume(list ...*machine) {
	h.signal(syscall.SIGCONT, list...)
	h.log("resume %v", names(list))
}
func (h *harness) startAll(list ...*machine) {
	for _, m := range list {
		h.start(m)
	}
}
func names(list []*machine) (s []string) {
	for _, m := range list {
		s = append(s, m.name)
	}
	return s
}

// cut drops what a sends to b, and the reverse too if both. It returns the cure.
func (h *harness) cut(a, b []*machine, both bool) (heal func()) {
	h.mu.Lock()
	h.nextRule++
	pref := 100 + h.nextRule
	h.mu.Unlock()
	rules := map[string]bool{}
	for _, x := range a {
		for _, y := range except(b, x) {
			rules[fmt.Sprintf("pref %d from %s to %s blackhole\n", pref, x.ip, y.ip)] = true
			if both {
				rules[fmt.Sprintf("pref %d from %s to %s blackhole\n", pref, y.ip, x.ip)] = true
			}
		}
	}
	script := func(verb string) (s string) {
		for r := range rules {
			s += "rule " + verb + " " + r
		}
		return s
	}
	ip(script("add"))
	h.count(map[bool]string{true: "cut", false: "one-way cut"}[both], names(a), names(b))
	return func() { ip(script("del")); h.log("heal %v %v", names(a), names(b)) }
}

// lose drops a share of the packets between a and b, each way. It returns the cure.
func (h *harness) lose(a, b []*machine, percent int) (heal func()) {
	h.mu.Lock()
	h.nextRule++
	table := fmt.Sprint("ip loss", h.nextRule)
	h.mu.Unlock()
	var script strings.Builder
	fmt.Fprintf(&script, "add table %[1]s; add chain %[1]s f { type filter hook forward priority 0 ; }", table)
	for _, ends := range [][2][]*machine{{a, b}, {b, a}} {
		var ips [2][]string
		for i, list := range ends {
			for _, m := range list {
				ips[i] = append(ips[i], m.ip)
			}
		}
		fmt.Fprintf(&script, "; add rule %s f ip saddr { %s } ip daddr { %s } numgen random mod 100 <= %d drop", table, strings.Join(ips[0], ","), strings.Join(ips[1], ","), percent-1)
	}
	nft(script.String())
	h.count("loss", names(a), names(b), percent)
	return func() { nft("delete table " + table); h.log("end of loss %v %v", names(a), names(b)) }
}

// delay queues what a machine sends, or is sent, behind a narrow link. The cure lets the whole queue through, late.
func (h *harness) delay(m *machine, outbound bool, rate string) (heal func()) {
	tc := func(verb, rest string) {
		args := fmt.Sprintf("qdisc %s dev v%s root %s", verb, m.ip[strings.LastIndex(m.ip, ".")+1:], rest)
		if outbound {
			args = fmt.Sprintf("-n %s qdisc %s dev eth0 root %s", m.name, verb, rest)
		}
		if out, err := exec.Command("tc", strings.Fields(args)...).CombinedOutput(); err != nil {
			fatal("tc: %v: %s", err, out)
		}
	}
	tc("add", "tbf burst 4kb limit 8mb rate "+rate)
	h.count("delay "+m.kind, m.name, "outbound", outbound, rate)
	return func() {
		tc("change", "tbf burst 1mb limit 8mb rate 1gbit")
		sleep(0.3)
		tc("del", "")
		h.log("end of delay %s", m.name)
	}
}

func (h *harness) wipe(m *machine) {
	_ = syscall.Unmount(h.data(m), 0) // if it is a small disk
	must(os.RemoveAll(h.data(m)))
	h.count("empty disk", m.name)
}

// image copies a root's disk while the root is stopped.
func (h *harness) image(m *machine) []byte {
	h.signal(syscall.SIGSTOP, m)
	sleep(0.02)
	b, _ := os.ReadFile(h.data(m) + "/root.db")
	h.signal(syscall.SIGCONT, m)
	return b
}
func (h *harness) rollBack(m *machine, image []byte) {
	must(os.RemoveAll(h.data(m)))
	must(os.MkdirAll(h.data(m), 0o700))
	must(os.WriteFile(h.data(m)+"/root.db", image, 0o600))
	h.count("old disk", m.name)
}

// machineImage copies all of a root's files, its mark and records too. It returns what rolls the machine back to them.
func (h *harness) machineImage(m *machine) (rollBack func()) {
	h.signal(syscall.SIGSTOP, m)
	sleep(0.05)
	files := map[string][]byte{}
	list, _ := filepath.Glob(h.data(m) + "/*")
	for _, name := range append(list, fmt.Sprint(m.cluster, "/roots/mark-", m.id)) {
		files[name], _ = os.ReadFile(name)
	}
	h.signal(syscall.SIGCONT, m)
	return func() {
		must(os.RemoveAll(h.data(m)))
		must(os.MkdirAll(h.data(m), 0o700))
		for name, data := range files {
			must(os.WriteFile(name, data, 0o600)) // the mark keeps its inode
		}
		h.reboot(m)
		h.count("machine rolled back", m.name)
	}
}

// cutoff is a time in which some nodes must be at their floors by from+limit.
type cutoff struct {
	racks           []*machine
	manager         int // if not 0, only what this manager granted is concerned
	from, to, limit int64
	why             string
}

// expectFloor is called once a fault is in force, and what it returns before the fault is undone.
func (h *harness) expectFloor(racks []*machine, manager int, limit float64, why string) (end func()) {
	c := &cutoff{racks, manager, now(), never, int64(limit * 1e9), why}
	h.mu.Lock()
	h.cutoffs = append(h.cutoffs, c)
	h.mu.Unlock()
	return func() { h.mu.Lock(); c.to = now(); h.mu.Unlock() }
}

type finding struct{ key, text string }

func (h *harness) broke(key, f string, a ...any) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.findings = append(h.findings, finding{key, fmt.Sprintf(f, a...)})
}

// cannotJudge records what a stall of the checker itself has left open. Such a run does not pass.
func (h *harness) cannotJudge(key, f string, a ...any) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.unjudged = append(h.unjudged, finding{key, fmt.Sprintf(f, a...)})
}

// checkStalls: no run passes in which the devices went unread for over a second.
func (h *harness) checkStalls() {
	var longest int64
	for i := 1; i < len(h.samples); i++ {
		longest = max(longest, h.samples[i].t-h.samples[i-1].t)
	}
	if w := h.watcher; w != nil {
		w.mu.Lock()
		longest = max(longest, w.gap)
		w.mu.Unlock()
	}
	if longest > sec {
		h.cannotJudge("stall", "the devices went unread for %.2f s on end", secs(longest))
	}
}

// report prints the first three findings of each key, logs them all, and returns their counts.
func (h *harness) report(label string, list []finding) string {
	shown, keys := map[string]int{}, []string{}
	for _, f := range list {
		fmt.Fprintf(h.journal, "%s %s: %s\n", label, f.key, f.text)
		if shown[f.key]++; shown[f.key] == 1 {
			keys = append(keys, f.key)
		}
		if shown[f.key] <= 3 {
			fmt.Printf("%s %s: %s\n", label, f.key, f.text)
		}
	}
	for i, key := range keys {
		keys[i] = fmt.Sprintf("%s x%d", key, shown[key])
	}
	return strings.Join(keys, ", ")
}

func (h *harness) verdict(name string) int {
	h.stopSampling()
	if h.judge != nil {
		h.judge()
	} else {
		if !strings.HasPrefix(name, "selftest") {
			h.check()
		}
		h.save()
	}
	if name != "selftest" { // which holds the sampler up on purpose
		h.checkStalls()
	}
	for _, n := range h.notes {
		fmt.Println("note:", n)
	}
	total, kinds := 0, []string{}
	for k, n := range h.faults {
		total, kinds = total+n, append(kinds, fmt.Sprint(k, "=", n))
	}
	sort.Strings(kinds)
	fmt.Printf("faults: %d (%s)\ncalls: %d; record: %s\n", total, strings.Join(kinds, ", "), h.calls.Load(), h.dir)
	broken, open := h.report("BROKEN", h.findings), h.report("NOT JUDGED", h.unjudged)
	if broken != "" {
		if open != "" {
			open = "; not judged: " + open
		}
		fmt.Printf("VERDICT: FAIL %s seed %d: %s (%d findings)%s\n", name, h.seed, broken, len(h.findings), open)
		return 1
	}
	if open != "" {
		fmt.Printf("VERDICT: NOT JUDGED %s seed %d: the checker stalled, so these are not judged: %s\n", name, h.seed, open)
		return 2
	}
	fmt.Printf("VERDICT: PASS %s seed %d\n", name, h.seed)
	return 0
}

// create starts a root of a new cluster.
func (h *harness) create(m *machine) { h.start(m, "--create", "--cap", fmt.Sprint(h.firstCap, "W")) }
