package datagram

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

const neighbourCheckGap = 2 * time.Second

// ProcDir is where the kernel describes itself. Only tests change it.
var ProcDir = procfs.DefaultMountPoint

// NeighbourAdvice says what to do about a neighbour table that is too small.
const NeighbourAdvice = "datagrams to and from the machines that do not fit are lost; " +
	"raise the sysctl net.ipv4.neigh.default.gc_thresh3, and its twin for ipv6, to twice the number of nodes"

// neighbourTable is the kernel's table of the machines on its own subnets, for one
// IP version. When it is full, sending to another machine fails with no error.
type neighbourTable struct {
	entries, limit uint64
	overflows      uint64 // since the machine started
}

// readNeighbourTable fails in a container with its own network, which is not shown the table.
func readNeighbourTable(procDir, family, statFile string) (neighbourTable, error) {
	proc, err := procfs.NewFS(procDir)
	if err != nil {
		return neighbourTable{}, err
	}
	limit, err := proc.SysctlInts("net." + family + ".neigh.default.gc_thresh3")
	if err != nil {
		return neighbourTable{}, err
	}
	files, err := proc.NetStat()
	if err != nil {
		return neighbourTable{}, err
	}
	i := slices.IndexFunc(files, func(f procfs.NetStat) bool { return f.Filename == statFile && len(f.Stats["entries"]) > 0 })
	if i < 0 || len(limit) != 1 {
		return neighbourTable{}, fmt.Errorf("%s does not describe the %s neighbour table", procDir, family)
	}
	// There is a row for each CPU. Each repeats the entries, and has its own overflows.
	table := neighbourTable{entries: files[i].Stats["entries"][0], limit: uint64(limit[0])}
	for _, n := range files[i].Stats["table_fulls"] {
		table.overflows += n
	}
	return table, nil
}

// neighbourWatch judges one table by its use and not by the cluster's size, since
// nodes behind a router take no entry.
type neighbourWatch struct {
	family, statFile string

	last     neighbourTable
	tooSmall uint64 // the limit that has proved so, or 0
}

// observe takes in a reading. A limit that has proved too small stays so until it is
// raised: the table empties between failovers, which is when it is needed.
func (w *neighbourWatch) observe(table neighbourTable) {
	overflowed := w.last.limit == table.limit && table.overflows > w.last.overflows
	nearlyFull := table.entries >= table.limit*3/4
	switch {
	case overflowed || nearlyFull:
		w.tooSmall = table.limit
	case table.limit > w.tooSmall:
		w.tooSmall = 0
	}
	w.last = table
}

// NeighbourLimit returns the size of this machine's neighbour table if that is too
// small, and otherwise 0. Any goroutine may call it.
func (l *Loop) NeighbourLimit() uint64 { return l.counters.neighbourLimit.Load() }

// watchNeighbours keeps NeighbourLimit up to date until ctx ends.
func (l *Loop) watchNeighbours(ctx context.Context) {
	watches := []*neighbourWatch{{family: "ipv4", statFile: "arp_cache"}, {family: "ipv6", statFile: "ndisc_cache"}}
	for ctx.Err() == nil {
		var limit uint64
		for _, w := range watches {
			if table, err := readNeighbourTable(ProcDir, w.family, w.statFile); err == nil {
				w.observe(table)
			}
			limit = max(limit, w.tooSmall)
		}
		old := l.counters.neighbourLimit.Swap(limit)
		if limit != 0 && limit != old {
			l.config.Log.Warn("this machine's neighbour table is too small: "+NeighbourAdvice, slog.Uint64("gc_thresh3", limit))
		}
		select {
		case <-time.After(neighbourCheckGap):
		case <-ctx.Done():
		}
	}
}
