package redfish

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/redfish/bmc"
)

const (
	timingGap = 100 * time.Millisecond // between reads
	// longestTiming is the longest settle that a device may have.
	longestTiming = time.Minute
	// A node has settled once its readings have stayed within the limit for steadyFor.
	steadyFor = 3 * time.Second
)

// Timed is one cut of a busy node.
type Timed struct {
	From     power.Watts `json:"from_w"` // its draw
	To       power.Watts `json:"to_w"`
	WriteMS  int64       `json:"write_ms"`  // until the cut read back
	SettleMS int64       `json:"settle_ms"` // from then until the sensor showed it

	underWay map[*bmc.Limit]power.Watts // the writes that may yet land
}

// timeWrite cuts a node halfway to its lowest setting, and then puts its limits back. It gives the sheet half as much again as it has
// measured, since one cut is a small sample. It takes the node's record, so that no agent on this machine is undone.
func timeWrite(ctx context.Context, dir string, t *Target, s *shape, sheet *datasheet.Sheet) (timed *Timed, err error) {
	file, _, err := openRecord(dir, t.Name)
	if err != nil {
		return nil, fmt.Errorf("%w, so it cannot be timed", err)
	}
	defer file.close()
	before, err := s.read(ctx, bmc.SlowCall)
	if err != nil {
		return nil, err
	}
	draw, _ := s.measured(before)
	timed = &Timed{From: draw + s.rest}
	if timed.To = (s.Min + min(timed.From, s.allowed(before))) / 2; float64(timed.From) < 1.1*float64(timed.To) {
		return nil, fmt.Errorf("it draws %v, too near its lowest setting of %v for a cut to show; run a steady load on it", timed.From, s.Min)
	}
	own := originals{}
	for i, l := range s.Limits {
		own[l.Path] = before[i].Value
	}
	earlier, err := loadOriginals(dir, t.Name)
	if err := errors.Join(err, own.keep(dir, t.Name)); err != nil { // for `device restore`, if this process is killed
		return nil, err
	}
	cut := timed
	defer func() {
		cut.awaitLanding(context.WithoutCancel(ctx), t.Late)
		if undone := undoTiming(context.WithoutCancel(ctx), dir, t.Name, s, own, earlier == nil); undone != nil {
			err = errors.Join(err, fmt.Errorf("it may still be cut to %v: %w", cut.To, undone))
		}
	}()
	if err := timed.cut(ctx, s, before, sheet.Sensor); err != nil {
		return nil, err
	}
	margin := func(ms int64) time.Duration { return roundUp(time.Duration(ms) * time.Millisecond * 3 / 2) }
	sheet.Write, sheet.Settle = max(sheet.Write, margin(timed.WriteMS)), max(margin(timed.SettleMS), time.Second)
	for _, l := range s.Limits {
		sheet.Settle = max(sheet.Settle, roundUp(l.Delay))
	}
	return timed, nil
}

// awaitLanding returns once each write of the cut has read back, or can no longer land. One that landed later would undo the undoing.
func (t *Timed) awaitLanding(ctx context.Context, late time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, late)
	defer cancel()
	for l, watts := range t.underWay {
		for ; ctx.Err() == nil; sleep(ctx, timingGap) {
			if state, err := l.Read(ctx); err == nil && holds(state, watts) {
				break
			}
		}
	}
}

// undoTiming forgets the original limits again if it was the first to save them.
func undoTiming(ctx context.Context, dir, node string, s *shape, own originals, first bool) (err error) {
	for _, l := range s.Limits {
		err = errors.Join(err, putBack(ctx, l, own[l.Path]))
	}
	if err == nil && first {
		return os.Remove(originalsPath(dir, node))
	}
	return err
}

func (t *Timed) cut(ctx context.Context, s *shape, before view, sensor datasheet.Sensor) error {
	began := time.Now()
	t.underWay = map[*bmc.Limit]power.Watts{}
	for i, l := range s.Limits {
		call, cancel := context.WithTimeout(context.WithoutCancel(ctx), longestTiming)
		watts := min(s.share(l, t.To), allows(l, before[i]))
		fate, err := l.Set(call, watts)
		if fate != bmc.Void {
			t.underWay[l] = watts
		}
		if cancel(); err != nil {
			return err
		}
	}
	var landed, obeyed time.Time
	for ; ctx.Err() == nil; sleep(ctx, timingGap) {
		v, err := s.read(ctx, bmc.SlowCall)
		if err != nil {
			return err
		}
		if landed.IsZero() && s.allowed(v) <= t.To {
			landed, t.underWay = time.Now(), nil
		}
		r := s.reading(v, sensor.MostDrawn)
		switch within := !landed.IsZero() && sensor.LeastDrawn(r.Draw) <= t.To; {
		case within && obeyed.IsZero():
			obeyed = time.Now()
		case within && time.Since(obeyed) >= steadyFor:
			if t.WriteMS, t.SettleMS = landed.Sub(began).Milliseconds(), obeyed.Sub(landed).Milliseconds(); r.Draw+r.Tied < t.To*3/4 {
				return fmt.Errorf("its draw fell to %v, far under the limit of %v, so the load may have ended; run a steady one", r.Draw, t.To)
			}
			return nil
		case within:
		case landed.IsZero() && time.Since(began) > longestTiming:
			return fmt.Errorf("a limit of %v was accepted, but did not read back in %v", t.To, longestTiming)
		case !landed.IsZero() && time.Since(landed) > longestTiming:
			return fmt.Errorf("a limit of %v reads back, but the node still draws %v after %v; its capping may need a licence, or to be activated", t.To, r.Draw, longestTiming)
		default:
			obeyed = time.Time{}
		}
	}
	return errors.New("interrupted")
}
