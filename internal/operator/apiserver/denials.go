package apiserver

import (
	"log/slog"
	"sync"
	"time"

	"wattlease/internal/base/limit"
)

// countGap spaces the lines that count one token's denials beyond its rate.
const countGap = 10 * time.Second

// denialLog bounds the denials that are written down. Each token has its own rate, so none can hide another's attempts.
type denialLog struct {
	log  *slog.Logger
	rate *limit.Budget

	mu      sync.Mutex
	leftOut map[string]int // by token, since its last count
}

func newDenialLog(log *slog.Logger) *denialLog {
	return &denialLog{log: log, rate: limit.NewBudget(limit.Rate{PerSecond: 1, Burst: 99}), leftOut: map[string]int{}}
}

// admit reports whether a denial may be written down. If not, it is counted.
func (d *denialLog) admit(actor string) bool {
	if _, taken := d.rate.Take(actor, 1, 0); taken {
		return true
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.leftOut[actor]++; d.leftOut[actor] == 1 {
		time.AfterFunc(countGap, func() { d.writeCount(actor) })
	}
	return false
}

func (d *denialLog) writeCount(actor string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.log.Warn("more calls were denied than can be logged", "actor", actor, "count", d.leftOut[actor])
	delete(d.leftOut, actor)
}

func (d *denialLog) writeCall(actor, path string) {
	d.log.Warn("a call was denied", "actor", actor, "path", path)
}
