package meterd

import (
	"context"
	"sync"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/meter"
)

// table is a file's circuits, as a reader follows them.
type table struct {
	*meter.Table
	sender
	reviewed bool
	doubted  map[*meter.Circuit]bool
	lost     map[*meter.Circuit]bool
	missing  news
}

// followCircuits starts the polls of the circuits' meters and feeds.
func (r *reader) followCircuits(ctx context.Context, f *File, running *sync.WaitGroup) {
	var circuits []*meter.Circuit
	for i, e := range f.Circuits {
		phase := float64(i) / float64(len(f.Circuits)) // thousands of polls at one instant would overrun a switch's queue
		c := e.follow(r.clock.Now())
		circuits = append(circuits, c)
		if m := e.Meter; m != nil {
			r.resumeCatch("circuit", c.Meter)
			running.Go(func() { r.poll(ctx, m.Sources, m.Sample/2, phase, readInto(c.Meter)) })
		}
		for feed, sources := range e.FeedSources {
			running.Go(func() {
				r.poll(ctx, sources, feedPeriod(sources), phase, func(began, now clock.Time, values []meter.Value, err error) {
					c.Feeds.Read(began, now, feed, values, err)
				})
			})
		}
	}
	r.table = &table{Table: meter.NewTable(f.Group, circuits, &r.cluster), doubted: map[*meter.Circuit]bool{}, lost: map[*meter.Circuit]bool{}}
	running.Go(func() { r.review(ctx) })
}

// feedPeriod is shorter for a scraped feed, whose samples are already old when they come.
func feedPeriod(sources Sources) time.Duration {
	if sources.areScraped() {
		return meter.FeedPoll / 2
	}
	return meter.FeedPoll
}

// follow returns the state machine of a circuit that has not been read.
func (e *CircuitEntry) follow(now clock.Time) *meter.Circuit {
	var terms *meter.Terms
	var feeds *meter.Feeds
	if e.Meter != nil {
		terms = &e.Meter.Terms
	}
	if e.Feeds != nil {
		feeds = new(*e.Feeds)
	}
	return meter.NewCircuit(now, e.Name, terms, feeds)
}

// review has a loop of its own, so that a large answer delays no news of a lost feed.
func (r *reader) review(ctx context.Context) {
	var heard clock.Time
	for range ticks(ctx, meter.ReviewEvery) {
		draw, now, err := r.ask(ctx, int(min(r.clock.Now().Sub(heard), time.Minute)/time.Second)+2, true)
		r.mu.Lock()
		if err == nil { // the turns report an outage
			if heard = now; !r.table.reviewed {
				r.logFeeds(draw)
			}
			r.table.Review(now, draw)
			r.table.reviewed = true
		}
		r.mu.Unlock()
	}
}

func (r *reader) logFeeds(draw api.Draw) {
	for _, c := range r.table.Circuits {
		if c.Feeds != nil {
			settings, all := FitsOneFeed(draw)
			r.log.Info("once a feed's loss can be read, its circuit fits the other in time", "settings", settings, "draw", all)
			return
		}
	}
}

// FitsOneFeed returns by when a circuit's settings, and its draw, fit one feed once the other's loss can be read. Slow writes make that later.
func FitsOneFeed(d api.Draw) (settings, draw time.Duration) {
	settle := time.Duration(d.SettleMS) * time.Millisecond
	settings = max(meter.FeedCut, meter.FeedPoll+time.Duration(d.LoweringMS)*time.Millisecond-settle)
	return settings, settings + settle
}

// turnOfTable sends the table if that is due.
func (r *reader) turnOfTable(ctx context.Context, now clock.Time, running *sync.WaitGroup) {
	t := r.table
	if t == nil || t.sending || !t.reviewed || now.Sub(r.began) < 2*meter.FeedPoll { // until then, a feed may not have been asked
		return
	}
	if request, due := t.Next(now); due {
		t.sending = true
		running.Go(func() { r.send(ctx, now, &t.sender, request, t.Saved) })
	}
	var missing []string
	for _, c := range t.Circuits {
		if c.Missing {
			missing = append(missing, c.Name)
		}
	}
	if list := hostlist.Compress(missing); t.missing.changesTo(list) && list != "" {
		r.log.Error("the cluster has no such circuits, so their meters hold nothing back", "circuits", brief(list))
	}
	r.logTrouble(t.doubted, "meters are not believed, so their loads are at their fallbacks", "meters are believed again", func(c *meter.Circuit) error { return c.Doubt(now) })
	r.logTrouble(t.lost, "feeds are lost, so their circuits are held to one", "feeds are back", func(c *meter.Circuit) error { return c.Loss(now) })
}

// logTrouble writes one line for all the circuits whose trouble has begun since the last call, and one for those where it has ended.
func (r *reader) logTrouble(troubled map[*meter.Circuit]bool, began, ended string, trouble func(*meter.Circuit) error) {
	var news, mended []string
	var first error
	for _, c := range r.table.Circuits {
		switch err := trouble(c); {
		case err != nil && !troubled[c]:
			if news, troubled[c] = append(news, c.Name), true; first == nil {
				first = err
			}
		case err == nil && troubled[c]:
			mended = append(mended, c.Name)
			delete(troubled, c)
		}
	}
	if news != nil {
		r.log.Warn(began, "circuits", brief(hostlist.Compress(news)), "first", news[0], "cause", first)
	}
	if mended != nil {
		r.log.Info(ended, "circuits", brief(hostlist.Compress(mended)))
	}
}

func brief(list string) string {
	const most = 500
	if len(list) > most {
		return list[:most] + "..."
	}
	return list
}
