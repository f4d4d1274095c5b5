package meterd

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"wattlease/internal/operator/meter"
)

// A meter that was caught under its nodes reads like a sound one once those have been cut. So the reader keeps a file
// for each such meter, which outlasts a restart. An operator removes it to say that the meter is mended.

// catches are a reader's meters that can be caught, by the names of their files.
type catches struct {
	dir     string
	meters  map[string]*meter.Meter
	kept    map[string]bool // those that have a file
	failure news
}

// keptCatch is what a file holds.
type keptCatch struct {
	meter.Catch
	At time.Time
}

// resumeCatch comes before a meter is first read. kind tells a circuit's from one of the same name.
func (r *reader) resumeCatch(kind string, m *meter.Meter) {
	c, name := &r.catches, kind+"-"+m.Name+".caught"
	c.meters[name] = m
	data, err := os.ReadFile(filepath.Join(c.dir, name))
	var kept keptCatch
	if c.dir == "" || err != nil || json.Unmarshal(data, &kept) != nil {
		return
	}
	m.Resume(kept.Catch, r.clock.Now().Add(-time.Since(kept.At).Abs()))
	r.noteKept(name)
}

func (r *reader) noteKept(name string) {
	c := &r.catches
	c.kept[name] = true
	r.log.Warn("a meter has read under its nodes; if it is mended and stays in doubt, remove its file", "meter", c.meters[name].Name, "file", filepath.Join(c.dir, name))
}

// keepCatches has a loop of its own, so that no load waits for the disk.
func (r *reader) keepCatches(ctx context.Context) {
	for range ticks(ctx, meter.Turn) {
		if err := r.followCatches(); err == nil {
			r.catches.failure.changesTo("")
		} else if r.catches.failure.changesTo("failing") {
			r.log.Error("a restart of this reader would forget that a meter has read under its nodes", "cause", err)
		}
	}
}

// followCatches brings the files in line with the meters, and the meters with the files that are gone.
func (r *reader) followCatches() (err error) {
	c := &r.catches
	removed := c.removed()
	fresh, ended := map[string]keptCatch{}, []string(nil)
	r.mu.Lock()
	for name, m := range c.meters {
		if removed[name] {
			m.Pardon()
		}
		if catch, caught := m.Caught(); caught && !c.kept[name] {
			fresh[name] = keptCatch{catch, time.Now().Add(-r.clock.Now().Sub(m.CaughtAt()))}
		} else if !caught && c.kept[name] {
			ended = append(ended, name)
		}
	}
	r.mu.Unlock()
	for _, name := range ended {
		_ = os.Remove(filepath.Join(c.dir, name)) // one that stays only makes the next reader wary
		delete(c.kept, name)
	}
	for name, catch := range fresh {
		if err = c.save(name, catch); err != nil {
			return err
		}
		r.noteKept(name)
	}
	return nil
}

// removed returns the files that an operator has removed. The loss of the whole directory is nobody's word, so it is filled again.
func (c *catches) removed() map[string]bool {
	if _, err := os.Stat(c.dir); errors.Is(err, fs.ErrNotExist) {
		clear(c.kept)
	}
	removed := map[string]bool{}
	for name := range c.kept {
		_, err := os.Stat(filepath.Join(c.dir, name))
		removed[name] = errors.Is(err, fs.ErrNotExist)
	}
	return removed
}

func (c *catches) save(name string, catch keptCatch) error {
	if c.dir == "" {
		return errors.New("neither CACHE_DIRECTORY nor HOME is set")
	}
	data, err := json.Marshal(catch)
	if err = errors.Join(err, os.MkdirAll(c.dir, 0o700)); err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(c.dir, name), data, 0o600, renameio.WithTempDir(c.dir))
}
