package main

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

type atomicInt = atomic.Int64

// write is one state of a device, as docs/device.md lays it out.
type write struct {
	seen                int64 // it was in force by then
	cap, floor, expires int64
	serial, manager     int64
	flips               int64
	enclave             string
}

func (w *write) at(t int64) int64 {
	if t < w.expires {
		return w.cap
	}
	return w.floor
}

type device struct {
	name, path string
	rack       *machine
	twin       bool // a second machine under one name: only its headroom is counted
	off        bool // its machine is powered off, so it counts for nothing
	stuck      bool // it is quarantined, so the cases of halls count it at its highest setting
	mem        []byte
	flips      int64
	cur        write
	writes     []write
	node       int
	settle     int64
	tails      []step // earlier settings, each with the time until which it surely counts in the bound
	lastSeen   int64  // the device had not left cur before this
}

type datasheet struct {
	write, settle, sample, window int64
	bias                          float64
}

// edge is for how long a reading can blur a job's start or end, or a change of the draw.
func (s datasheet) edge() int64 { return max(s.sample, s.window) }

// sheets has the figures of docs/scenarios.md.
var sheets = map[string]datasheet{
	"ideal":  {0, 0, 50 * ms, 0, 0},
	"inband": {20 * ms, 100 * ms, 100 * ms, 100 * ms, 0.002},
	"bmc":    {500 * ms, sec, sec, sec, 0.01},
	"gpu":    {120 * ms, sec, 200 * ms, sec, 0.05},
	slowest:  {500 * ms, 2 * sec, 50 * ms, 0, 0},
}

// slowest is the slowest device that is allowed. The cluster file does not have it, so only its agents can tell the roots.
const slowest = "write=500ms,settle=2s"

// bound is the highest setting in the last settle. It errs low, by the time between two snapshots.
func (d *device) bound(t int64) int64 {
	w := d.cur.floor
	if d.cur.seen < d.cur.expires && t < d.cur.expires+d.settle {
		w = d.cur.cap
	}
	live := d.tails[:0]
	for _, s := range d.tails {
		if t < s.at {
			w, live = max(w, s.watts), append(live, s)
		}
	}
	d.tails = live
	return w
}

// blocks has sums over each block of nodes.
type blocks struct{ setting, bound, draw, want [nBlocks]int32 }

type sample struct {
	t, sum         int64
	bounds, floors int64
	blocks         *blocks
	useful, wanted int64 // settings as far as they are wanted; demands, or floors if higher
}

type sampler struct {
	smu     sync.Mutex
	devices []*device
	samples []sample
	stopped bool
}

func (h *harness) watch(rack *machine, node int, twin bool) {
	name := fmt.Sprintf("n%03d", node+1)
	h.smu.Lock()
	defer h.smu.Unlock()
	h.devices = append(h.devices, &device{name: name, path: rack.devices + "/" + name + ".device", node: node, settle: sheets[rack.hardware].settle, rack: rack, twin: twin, flips: -1, cur: write{cap: minW, floor: minW}})
}

func (d *device) word(off int) int64 { return atomic.LoadInt64((*int64)(unsafe.Pointer(&d.mem[off]))) }

func (d *device) open() {
	f, err := os.Open(d.path)
	if err != nil {
		return
	}
	defer f.Close()
	head := make([]byte, 384)
	if n, _ := f.Read(head); n == 384 && string(head[:8]) == "wattdev1" {
		d.mem, err = syscall.Mmap(int(f.Fd()), 0, 384, syscall.PROT_READ, syscall.MAP_SHARED)
		must(err)
	}
}

// refresh reports whether the device has changed.
func (d *device) refresh() bool {
	if d.mem == nil || d.word(8) == d.flips {
		return false
	}
	for {
		flips := d.word(8)
		o := 128 + 128*int(flips%2)
		w := write{cap: d.word(o), floor: d.word(o + 8), expires: d.word(o + 24), serial: d.word(o + 32), manager: d.word(o + 40), enclave: d.cur.enclave}
		if name, _, _ := bytes.Cut(d.mem[o+64:o+128], []byte{0}); string(name) != w.enclave {
			w.enclave = string(name)
		}
		if d.word(8) == flips {
			w.seen, w.flips = now(), flips
			if d.settle > 0 {
				if d.tails = append(d.tails, step{d.lastSeen + d.settle, d.cur.floor}); d.cur.seen < d.cur.expires {
					d.tails = append(d.tails, step{min(d.lastSeen, d.cur.expires) + d.settle, d.cur.cap})
				}
			}
			d.flips, d.cur, d.writes = flips, w, append(d.writes, w)
			return true
		}
	}
}

// sample takes atomic snapshots: a time counts only if no device changed between the pass before it and the pass after.
func (h *harness) sample() {
	for round := 0; ; round++ {
		h.smu.Lock()
		if h.stopped {
			h.smu.Unlock()
			return
		}
		var t int64
		for changed := true; changed; {
			t, changed = now(), false
			for _, d := range h.devices {
				if d.mem == nil && round%50 == 0 {
					d.open()
				}
				changed = d.refresh() || changed
			}
		}
		s := sample{t: t}
		var rack *machine
		var demand int64
		var b blocks
		for _, d := range h.devices {
			w, bound := d.cur.at(t), d.bound(t)
			if d.lastSeen = t; d.off {
				continue
			}
			if d.twin {
				s.sum, s.bounds = s.sum+w-d.cur.floor, s.bounds+bound-d.cur.floor
				continue
			}
			if d.rack != rack {
				rack = d.rack
				for _, st := range rack.trace[:len(rack.trace)-1] {
					if st.at > max(t-rack.started.Load(), 0) {
						break
					}
					demand = st.watts
				}
			}
			need := max(demand, d.cur.floor)
			s.sum, s.useful, s.wanted = s.sum+w, s.useful+min(w, need), s.wanted+need
			s.bounds, s.floors = s.bounds+bound, s.floors+d.cur.floor
			k := d.node / blockSize
			b.setting[k], b.bound[k], b.draw[k] = b.setting[k]+int32(w), b.bound[k]+int32(bound), b.draw[k]+int32(min(bound, demand))
			b.want[k] += int32(need)
		}
		if n := len(h.samples); n > 0 && *h.samples[n-1].blocks == b {
			s.blocks = h.samples[n-1].blocks
		} else {
			s.blocks = new(blocks)
			*s.blocks = b
		}
		h.samples = append(h.samples, s)
		h.smu.Unlock()
		ts := syscall.NsecToTimespec(int64(400 * time.Microsecond))
		_ = syscall.Nanosleep(&ts, nil) // a signal only brings the next look forward
	}
}

func (h *harness) stopSampling() { h.smu.Lock(); h.stopped = true; h.smu.Unlock() }

func (h *harness) latest() sample {
	h.smu.Lock()
	defer h.smu.Unlock()
	return h.samples[len(h.samples)-1]
}

// device returns what a node's device holds now.
func (h *harness) device(node int) write {
	h.smu.Lock()
	defer h.smu.Unlock()
	h.devices[node].refresh()
	return h.devices[node].cur
}

// longestAtFloor returns the longest time, since from, that any of these nodes had no headroom.
func (h *harness) longestAtFloor(first, end int, from int64) (worst int64, node string, nodes int) {
	h.smu.Lock()
	defer h.smu.Unlock()
	for _, d := range h.devices[first:end] {
		until, longest := from, int64(0) // it had headroom until then
		for i, w := range d.writes {
			if w.cap == w.floor {
				continue
			}
			longest = max(longest, w.seen-until)
			last := w.expires
			if i+1 < len(d.writes) {
				last = min(last, d.writes[i+1].seen)
			}
			until = max(until, last)
		}
		if longest = max(longest, now()-until); longest > worst {
			worst, node = longest, d.name
		}
		if longest > 0 {
			nodes++
		}
	}
	return
}

func (h *harness) power(first, end int, on bool) {
	h.smu.Lock()
	defer h.smu.Unlock()
	for _, d := range h.devices[first:end] {
		d.off = !on
	}
}

// powerDown ends a rack's agent and its devices, so that it comes back as after a reboot.
func (h *harness) powerDown(rack *machine) {
	h.kill(rack)
	h.smu.Lock()
	defer h.smu.Unlock()
	for _, d := range h.devices {
		if d.rack != rack {
			continue
		}
		os.Remove(d.path)
		os.Remove(strings.TrimSuffix(d.path, ".device") + ".history")
		d.off, d.mem, d.flips, d.tails = true, nil, -1, nil
		d.cur = write{seen: now(), cap: minW, floor: minW, flips: -9}
		d.writes = append(d.writes, d.cur)
	}
}

func (h *harness) powerUp(rack *machine) {
	h.power(rack.id*rackSize, (rack.id+1)*rackSize, true)
	h.start(rack)
}

func (h *harness) logWrites(node int, from int64) {
	h.smu.Lock()
	defer h.smu.Unlock()
	for _, w := range h.devices[node].writes {
		if w.seen > from {
			h.log("%s at t=%.3f: write %d, %d W until t=%.3f, from %s and manager %d", h.devices[node].name, h.at(w.seen), w.serial, w.cap, h.at(w.expires), w.enclave, w.manager)
		}
	}
}
