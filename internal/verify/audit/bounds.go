package audit

import (
	"slices"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/verify/record"
)

// level is a node's setting and its bound, from one time until the next level's.
// The bound is the highest setting of the last settle: the most that the node may draw.
type level struct {
	from           int64
	setting, bound int32
}

// microseconds rounds up, to the first instant of the record's clock that is not early.
func microseconds(d time.Duration) int64 { return int64((d + time.Microsecond - 1) / time.Microsecond) }

// readLevels turns every node's rows into levels.
func (a *auditor) readLevels() {
	a.levels = make([][]level, a.machine.Nodes)
	a.eachNode(func(_, node int, rows []record.Row) { a.levels[node-1] = a.levelsOf(rows, a.sheets[node-1]) })
}

func (a *auditor) levelsOf(rows []record.Row, sheet datasheet.Sheet) []level {
	s := settling{settle: microseconds(sheet.Settle), levels: make([]level, 1, 2+len(rows))}
	s.levels[0] = level{longAgo, int32(sheet.Min), int32(sheet.Min)}
	for row, tenure := range a.tenures(rows) {
		if tenure.empty() {
			continue
		}
		s.set(tenure.from, int32(row.At(tenure.from)))
		if tenure.holds(row.UntilUS) && row.UntilUS <= a.end {
			s.set(row.UntilUS, row.Floor)
		}
	}
	s.settleUntil(a.end)
	return s.levels
}

// settling builds one node's levels from its settings, which come in time order.
type settling struct {
	settle int64
	levels []level
	fallen []fallenSetting // those that still count: each is lower than the one before it, and lasts longer
}

type fallenSetting struct {
	watts int32
	until int64
}

func (s *settling) setting() int32 { return s.levels[len(s.levels)-1].setting }

func (s *settling) set(at int64, watts int32) {
	s.settleUntil(at)
	old := s.setting()
	if watts < old && s.settle > 0 {
		for len(s.fallen) > 0 && s.fallen[len(s.fallen)-1].watts <= old {
			s.fallen = s.fallen[:len(s.fallen)-1]
		}
		s.fallen = append(s.fallen, fallenSetting{old, at + s.settle})
	}
	s.add(at, watts)
}

func (s *settling) settleUntil(at int64) {
	for len(s.fallen) > 0 && s.fallen[0].until <= at {
		settled := s.fallen[0].until
		s.fallen = s.fallen[1:]
		s.add(settled, s.setting())
	}
}

func (s *settling) add(at int64, setting int32) {
	next := level{at, setting, setting}
	if len(s.fallen) > 0 {
		next.bound = max(setting, s.fallen[0].watts)
	}
	if last := s.levels[len(s.levels)-1]; next.setting != last.setting || next.bound != last.bound {
		s.levels = append(s.levels, next)
	}
}

// sumLevels returns the sum of some nodes' settings or of their bounds, in time order.
func (a *auditor) sumLevels(nodes []int, figure func(level) int32) signal {
	batches := slices.Collect(slices.Chunk(nodes, nodesPerBatch))
	parts := make([]signal, len(batches))
	parallel(len(batches), func(batch int) {
		size := 0
		for _, node := range batches[batch] {
			size += len(a.levels[node-1])
		}
		s := make(signal, 0, size)
		for _, node := range batches[batch] {
			var before int32
			for _, l := range a.levels[node-1] {
				s.add(l.from, power.Watts(figure(l)-before))
				before = figure(l)
			}
		}
		parts[batch] = s
	})
	return a.merge(parts...)
}

func (l level) settingOf() int32 { return l.setting }

func (l level) boundOf() int32 { return l.bound }
