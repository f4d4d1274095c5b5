package main

import (
	"bytes"
	"os"
	"regexp"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// The ops cases watch too many devices for atomic snapshots. They keep each device's writes, and work out afterwards
// the least that it can have been set to at each tick. So a sum that is over a limit was truly over it.

// A spell is one write, from when it was first seen until it was last seen. A floor of 0 is a machine with no power.
type spell struct {
	seen, last, expires, serial int64
	cap, floor                  int32
	enclave                     string
}

// kept reports whether the setting has no deadline.
func (s spell) kept() bool { return s.expires > never/2 }

type watched struct {
	path   string
	mem    []byte
	flips  int64
	spells []spell
}

type watch struct {
	mu      sync.Mutex
	nodes   []watched
	stopped bool
	gap     int64      // the longest between two passes
	stalls  [][2]int64 // about when the host was so busy that agents may have missed readings
}

func (d *watched) word(off int) int64 { return atomic.LoadInt64((*int64)(unsafe.Pointer(&d.mem[off]))) }

func (d *watched) open() {
	f, err := os.Open(d.path)
	if err != nil {
		return
	}
	defer f.Close()
	head := make([]byte, 384)
	if n, _ := f.Read(head); n == 384 && string(head[:8]) == "wattdev1" {
		d.mem, err = syscall.Mmap(int(f.Fd()), 0, 384, syscall.PROT_READ, syscall.MAP_SHARED)
		d.flips = -1
		must(err)
	}
}

// look takes the time at which this pass began.
func (d *watched) look(began int64) {
	cur := &d.spells[len(d.spells)-1]
	if d.mem == nil || d.word(8) == d.flips {
		cur.last = began
		return
	}
	for {
		flips := d.word(8)
		o := 128 + 128*int(flips%2)
		s := spell{cap: int32(d.word(o)), floor: int32(d.word(o + 8)), expires: d.word(o + 24), serial: d.word(o + 32), enclave: cur.enclave}
		if name, _, _ := bytes.Cut(d.mem[o+64:o+128], []byte{0}); string(name) != s.enclave {
			s.enclave = string(name)
		}
		if d.word(8) != flips {
			continue
		}
		if d.flips = flips; s.serial == cur.serial && s.cap == cur.cap && s.floor == cur.floor && s.enclave == cur.enclave && s.kept() == cur.kept() {
			cur.expires, cur.last = s.expires, began
		} else {
			s.seen = now()
			s.last = s.seen
			d.spells = append(d.spells, s)
		}
		return
	}
}

func (w *watch) run(rest time.Duration) {
	for round, last := 0, now(); ; round++ {
		w.mu.Lock()
		if w.stopped {
			w.mu.Unlock()
			return
		}
		began := now()
		if began-last > 100*ms {
			w.stalls = append(w.stalls, [2]int64{last - sec/2, began + sec/2})
		}
		w.gap, last = max(w.gap, began-last), began
		for i := range w.nodes {
			if d := &w.nodes[i]; d.mem == nil && round%8 == 0 {
				d.open()
			}
			w.nodes[i].look(began)
		}
		w.mu.Unlock()
		time.Sleep(rest)
	}
}

// stalled returns for how much of some time the host was that busy.
func (w *watch) stalled(from, to int64) (sum int64) {
	for _, s := range w.stalls {
		sum += overlap(s, [2]int64{from, to})
	}
	return sum
}

// powerDown ends devices whose agent is dead, so that they come back as after a reboot.
func (w *watch) powerDown(nodes []int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, n := range nodes {
		d := &w.nodes[n]
		os.Remove(d.path)
		os.Remove(d.path[:len(d.path)-len("device")] + "history")
		if d.mem != nil {
			must(syscall.Munmap(d.mem))
		}
		d.mem, d.spells = nil, append(d.spells, spell{seen: now(), last: now(), serial: -9})
	}
}

// during returns the spells that may have been in force between two times.
func (d *watched) during(from, to int64) []spell {
	i := sort.Search(len(d.spells), func(i int) bool { return d.spells[i].seen > from })
	j := sort.Search(len(d.spells), func(i int) bool { return d.spells[i].last >= to })
	return d.spells[max(i-1, 0):max(min(j+1, len(d.spells)), i)]
}

// least is the lowest that the device can have been set to between two times.
func (d *watched) least(from, to int64) int32 {
	w, spells := int32(maxW), d.during(from, to)
	for i, s := range spells {
		end := to
		if i+1 < len(spells) {
			end = min(to, spells[i+1].seen)
		}
		if w = min(w, s.cap); s.expires <= end || i > 0 && s.serial > spells[i-1].serial+1 {
			w = min(w, s.floor)
		}
	}
	return w
}

// lapsed reports whether a lease surely ran out between two times.
func (d *watched) lapsed(from, to int64) bool {
	return slices.ContainsFunc(d.during(from, to), func(s spell) bool { return s.cap > s.floor && s.expires < min(s.last, to) })
}

// lapses counts the leases of at least some headroom that may have run out between two times.
func (w *watch) lapses(from, to int64, headroom int32) (n int) {
	for _, d := range w.nodes {
		for i, s := range d.spells {
			if s.cap-s.floor >= headroom && from < s.expires && s.expires < to && (i+1 == len(d.spells) || s.expires < d.spells[i+1].seen) {
				n++
			}
		}
	}
	return n
}

// grid has sums over each block of nodes, at each tick.
type grid struct {
	t0, tick               int64
	n                      int
	sums                   [2][][]int32 // settings and bounds, by block
	draw                   [2][][]int32 // if the traces began as early as they can have, and as late
	doubt                  [][]int32    // by how much more may have been drawn between two looks
	total                  [2][]int64
	floorsOf               [][]int32    // by block
	demand                 [][2][]int32 // of one node, by rack, early and late
	floors, useful, wanted []int64
}

func (g *grid) at(t int64) int   { return int(min(max((t-g.t0+g.tick-1)/g.tick, 0), int64(g.n))) }
func (g *grid) time(i int) int64 { return g.t0 + int64(i)*g.tick }

func (g *grid) sum(measure int, blocks []int) []int64 {
	sum := make([]int64, g.n)
	for _, b := range blocks {
		for i, w := range g.sums[measure][b] {
			sum[i] += int64(w)
		}
	}
	return sum
}

// drawn returns the least and the most joules that some blocks can have drawn between two times.
func (g *grid) drawn(blocks []int, from, to int64) (least, most float64) {
	var early, late, doubt int64
	for _, b := range blocks {
		for i, j := g.at(from), g.at(to); i < j; i++ {
			early, late, doubt = early+int64(g.draw[0][b][i]), late+int64(g.draw[1][b][i]), doubt+int64(g.doubt[b][i])
		}
	}
	return float64(min(early, late)) * secs(g.tick), float64(max(early, late)+doubt) * secs(g.tick)
}

// origins returns, for each run of an agent, two times between which its trace began: when it was handed that, and when it logged its start.
func (h *harness) origins(rack *machine) (list [][2]int64) {
	log, _ := os.ReadFile(h.dir + "/" + rack.name + ".log")
	for i, run := range strings.Split(string(log), "--- started at ")[1:] {
		handed := h.starts[rack][i].Load()
		if handed == 0 {
			continue
		}
		logged := handed
		if m := startLine.FindStringSubmatch(run); m != nil {
			t, err := time.Parse(time.RFC3339, m[1])
			must(err)
			logged = max(handed, h.uptime(t)+ms)
		}
		list = append(list, [2]int64{handed, logged})
	}
	return list
}

var startLine = regexp.MustCompile(`time=(\S+) level=INFO msg="agent started"`)

func (o *ops) buildGrid(end int64) *grid {
	g := &grid{t0: o.t0, tick: o.size.tick, n: int((end - o.t0) / o.size.tick)}
	long := func() []int64 { return make([]int64, g.n) }
	short := func() []int32 { return make([]int32, g.n) }
	g.total, g.floors, g.useful, g.wanted = [2][]int64{long(), long()}, long(), long(), long()
	set, floor, demand, lateDemand, window := short(), short(), short(), short(), make([]int, 0, g.n)
	fill := func(into []int32, from, to int64, w int32) {
		for i, j := g.at(from), g.at(to); i < j; i++ {
			into[i] = w
		}
	}
	for n := range o.watch.nodes {
		rack := o.racks[n/o.size.rack]
		if n%o.size.rack == 0 {
			for _, began := range o.origins(rack) { // a trace starts again with its agent
				for k, s := range rack.trace[:len(rack.trace)-1] {
					fill(demand, began[0]+s.at, began[0]+rack.trace[k+1].at, int32(s.watts))
					fill(lateDemand, began[min(k, 1)]+s.at, began[1]+rack.trace[k+1].at, int32(s.watts))
				}
			}
		}
		if n%o.size.rack == 0 {
			g.demand = append(g.demand, [2][]int32{slices.Clone(demand), slices.Clone(lateDemand)})
		}
		if n%block == 0 {
			g.floorsOf = append(g.floorsOf, short())
			g.sums[0], g.sums[1], g.doubt = append(g.sums[0], short()), append(g.sums[1], short()), append(g.doubt, short())
			g.draw[0], g.draw[1] = append(g.draw[0], short()), append(g.draw[1], short())
		}
		spells := o.watch.nodes[n].spells
		for k, s := range spells {
			next := spell{seen: end, serial: -9}
			if k+1 < len(spells) {
				next = spells[k+1]
			}
			fill(floor, s.seen, next.seen, s.floor)
			fill(set, s.seen, next.seen, min(s.floor, next.floor))
			fill(set, s.seen, s.last+1, s.floor)
			fill(set, s.seen, min(s.last+1, s.expires), s.cap)
			follows := next.serial == s.serial+1 || next.serial == s.serial
			if follows && next.seen < min(s.expires, next.expires) {
				fill(set, s.last+1, next.seen, min(s.cap, next.cap))
			}
			most := max(s.cap, next.cap)
			if !follows {
				most = maxW
			}
			for i := g.at(s.last + 1); i < g.at(next.seen); i++ {
				g.doubt[n/block][i] += max(min(most, demand[i])-set[i], 0)
			}
		}
		if q := o.quarantine; q.has(n) {
			fill(set, q.from, q.to, maxW)
			fill(floor, q.from, q.to, maxW) // like a floor, it cannot be cut
		}
		settle, b := int(sheets[rack.hardware].settle/g.tick), n/block
		window = window[:0]
		for i, first := 0, 0; i < g.n; i++ {
			for len(window) > first && set[window[len(window)-1]] <= set[i] {
				window = window[:len(window)-1]
			}
			window = append(window, i)
			for window[first] < i && window[first] <= i-settle {
				first++
			}
			if floor[i] == 0 {
				continue
			}
			bound, want := set[window[first]], max(demand[i], floor[i])
			g.sums[0][b][i] += set[i]
			g.sums[1][b][i] += bound
			g.draw[0][b][i] += min(bound, demand[i])
			g.draw[1][b][i] += min(bound, lateDemand[i])
			g.total[0][i] += int64(set[i])
			g.total[1][i] += int64(bound)
			g.floors[i] += int64(floor[i])
			g.floorsOf[b][i] += floor[i]
			g.useful[i] += int64(min(set[i], want))
			g.wanted[i] += int64(want)
		}
	}
	o.doubtOverrides(g)
	return g
}

// doubtOverrides adds what overridden devices may have drawn above their grants.
func (o *ops) doubtOverrides(g *grid) {
	for _, h := range o.holds {
		for i := g.at(h.sent); i < g.at(h.gone+o.longestSettle()); i++ {
			g.doubt[h.nodes[0]/block][i] += int32(len(h.nodes)) * (maxW - minW)
		}
	}
	if q := o.quarantine; q != nil {
		for _, t := range [][2]int64{{q.sent, q.from}, {q.to, q.gone + o.longestSettle()}} {
			for i := g.at(t[0]); i < g.at(t[1]); i++ {
				g.doubt[q.block][i] += reserve
			}
		}
	}
}

// logSpells puts a device's writes around one of them into faults.log.
func (o *ops) logSpells(node, i int) {
	spells := o.watch.nodes[node].spells
	for _, s := range spells[max(i-3, 0):min(i+3, len(spells))] {
		o.log("%s from t=%.3f to %.3f: %d W until t=%.3f, floor %d W, from %s", nodeName(node), o.at(s.seen), o.at(s.last), s.cap, o.at(s.expires), s.floor, s.enclave)
	}
}
