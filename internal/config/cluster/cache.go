package cluster

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/google/renameio/v2"
)

// cacheFile keeps a value for the next process. It is in the unit's cache directory or else in the user's,
// since a cluster file is seldom writable.
type cacheFile struct {
	path   string // empty for none
	saving sync.Mutex
	retry  *time.Timer // nil until a write has failed
}

// retryGap spaces the tries at a write that fails, as on a full disk.
const retryGap = time.Second

// cachePath returns the place for one kind of value. Each owner has its own, and only a hash of the owner shows.
func (c *Config) cachePath(kind string, owner any) string {
	cache, _, _ := strings.Cut(os.Getenv("CACHE_DIRECTORY"), ":")
	if own, err := os.UserCacheDir(); err == nil {
		cache = cmp.Or(cache, filepath.Join(own, "wattlease"))
	}
	if cache == "" {
		return ""
	}
	dir, _ := filepath.Abs(c.Dir) // it fails only without a working directory
	name := sha256.Sum256(fmt.Appendf(nil, "%q %q", dir, owner))
	return filepath.Join(cache, fmt.Sprintf("%s-%x.json", kind, name[:8]))
}

// load reports whether the file had a value.
func (f *cacheFile) load(into any) bool {
	data, err := os.ReadFile(f.path)
	return err == nil && json.Unmarshal(data, into) == nil
}

// save takes the value only once it is its turn, so that the last write has the latest. After a
// failure it goes on trying, since the old value would lead the next process back to roots that were replaced.
func (f *cacheFile) save(latest func() any) error {
	if f.path == "" {
		return errors.New("neither CACHE_DIRECTORY nor HOME is set")
	}
	f.saving.Lock()
	defer f.saving.Unlock()
	if f.retry != nil {
		f.retry.Stop()
	}
	err := f.write(latest())
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // or else somebody is deleting the cache
		f.retry = time.AfterFunc(retryGap, func() { _ = f.save(latest) }) // the first failure has been reported
	}
	return err
}

func (f *cacheFile) write(value any) error {
	data, err := json.Marshal(value)
	if err = errors.Join(err, os.MkdirAll(filepath.Dir(f.path), 0o700)); err != nil {
		return err
	}
	err = renameio.WriteFile(f.path, data, ownerOnly, renameio.WithTempDir(filepath.Dir(f.path)))
	if err != nil && f.overwrite(data) == nil {
		return nil
	}
	return err
}

// overwrite needs no free space, since the old file's block has room. Spaces cover the rest of its text.
func (f *cacheFile) overwrite(data []byte) error {
	file, err := os.OpenFile(f.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	size, err := file.Seek(0, io.SeekEnd)
	if err == nil {
		_, err = file.WriteAt(append(data, strings.Repeat(" ", max(int(size)-len(data), 0))...), 0)
	}
	return errors.Join(err, file.Sync(), file.Close())
}
