// Package fault is the layer below the protocol through which the lab loses
// datagrams and bends clocks. Only the lab's own children are wired to it.
package fault

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"wattlease/internal/base/clock"
	"wattlease/internal/verify/lab/swap"
)

const (
	pageFile  = "board"
	rulesFile = "rules.json"
	mostRoots = 256
)

// page is the memory that a lab shares with its children.
type page struct {
	generation atomic.Uint64 // of the rules file
	zero       atomic.Int64
	_          [48]byte // keeps the counters off the cache line that everyone reads
	roots      [mostRoots]Traffic
	agents     [1024]Traffic // many, so that few processes share a cache line
}

// Traffic counts a process's messages, over all its restarts.
type Traffic struct {
	Datagrams atomic.Uint64 // of the lease protocol, sent and received
	Peer      atomic.Uint64 // to and from other roots
	_         [48]byte
}

// Rules are the faults that children apply to themselves.
type Rules struct {
	Cuts     []*Cut
	Degrades []*Degrade
	Drifts   []Drift // past ones too, as they have moved clocks for good
	Hangs    []Hang
}

// Board carries Rules from a lab to its children. Nothing polls it and nobody is
// woken: a child compares one shared word whenever it moves a datagram or reads
// its clock, so a change binds every child, a stopped one too, once Change returns.
type Board struct {
	dir     string
	page    *page
	mu      sync.Mutex
	current atomic.Pointer[edition]
}

type edition struct {
	generation uint64
	Rules
}

// Open maps the board in dir, and creates it if need be.
func Open(dir string) (*Board, error) {
	file, err := os.OpenFile(filepath.Join(dir, pageFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	const size = int(unsafe.Sizeof(page{}))
	if err := file.Truncate(int64(size)); err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", file.Name(), err)
	}
	b := &Board{dir: dir, page: (*page)(unsafe.Pointer(&memory[0]))}
	b.current.Store(&edition{})
	return b, nil
}

// SetZero publishes the scenario's time zero, on the true clock.
func (b *Board) SetZero(t clock.Time) { b.page.zero.Store(int64(t)) }

// Zero returns time zero, or clock.Never while it is not set.
func (b *Board) Zero() clock.Time {
	if t := b.page.zero.Load(); t != 0 {
		return clock.Time(t)
	}
	return clock.Never
}

// Traffic returns the counters of root n, counted from 1.
func (b *Board) Traffic(n int) *Traffic { return &b.page.roots[n-1] }

// AgentDatagrams returns how many datagrams this machine's agents have sent and received.
func (b *Board) AgentDatagrams() (sum uint64) {
	for i := range b.page.agents {
		sum += b.page.agents[i].Datagrams.Load()
	}
	return sum
}

// Change edits the rules. Only the lab calls it, and edit must replace a slice
// rather than shift its elements.
func (b *Board) Change(edit func(*Rules)) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	next := *b.current.Load()
	next.generation++
	edit(&next.Rules)
	data, err := json.Marshal(next.Rules)
	if err != nil {
		return err
	}
	if err := swap.File(filepath.Join(b.dir, rulesFile), data); err != nil {
		return err
	}
	b.current.Store(&next)
	b.page.generation.Store(next.generation)
	return nil
}

// rules returns the rules in force.
func (b *Board) rules() *edition {
	generation := b.page.generation.Load()
	if e := b.current.Load(); e.generation >= generation {
		return e
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if e := b.current.Load(); e.generation >= generation {
		return e
	}
	e := &edition{generation: generation}
	data, err := os.ReadFile(filepath.Join(b.dir, rulesFile))
	if err == nil {
		err = json.Unmarshal(data, &e.Rules)
	}
	if err != nil { // going on would make the record lie
		panic("read the lab's faults: " + err.Error())
	}
	b.current.Store(e)
	return e
}
