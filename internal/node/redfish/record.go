package redfish

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/durable"
	"wattlease/internal/base/filelock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/redfish/bmc"
)

// recordSize lets one system call replace a record, so a kill leaves the old one or the new.
const recordSize = 1024

// record is what one run of the agent leaves to the next. It is not synced: after a reboot it
// only says whose the node is, and the BMC and the manager are asked for the rest.
type record struct {
	Boot       string
	Host       string          // as in Config
	Owned      bool            // this machine was the last to have grants for the node
	Adopted    bool            // an operator has given it the node since
	Setting    *device.Setting // the highest that may be in force; nil if the cluster may not count it
	Ungoverned bool            // it may draw more than the cluster counts, so it must be heard even if its BMC is silent
	Doubt      power.Watts     // the highest that may yet land
	Quiet      clock.Time      // as in device.Standing
}

var bootID = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // without it, no record is believed
	return string(bytes.TrimSpace(id))
})

// recordFile is locked for as long as it is open.
type recordFile struct {
	file  *os.File
	saved []byte
}

// ErrServed means that another process on this machine has the node.
var ErrServed = errors.New("an agent on this machine serves it")

func statePath(dir, name, suffix string) string {
	return filepath.Join(dir, url.PathEscape(name)+suffix)
}

// openRecord takes a record that is missing or damaged for an empty one.
func openRecord(dir, node string) (*recordFile, record, error) {
	err := os.MkdirAll(dir, 0o700)
	var file *os.File
	if err == nil {
		file, err = os.OpenFile(statePath(dir, node, ".record"), os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	}
	if err != nil {
		return nil, record{}, fmt.Errorf("%w; run as the agent's user, or name another directory with `state:` in the file of BMCs", err)
	}
	if err := filelock.Take(file); err != nil {
		if file.Close(); errors.Is(err, filelock.ErrHeld) {
			err = ErrServed
		}
		return nil, record{}, fmt.Errorf("%s: %w", node, err)
	}
	var r record
	if data, err := io.ReadAll(io.LimitReader(file, recordSize)); err != nil || json.Unmarshal(data, &r) != nil {
		r = record{}
	}
	return &recordFile{file: file}, r, nil
}

func (f *recordFile) save(r record) error {
	data, err := json.Marshal(r)
	if err != nil || bytes.Equal(data, f.saved) {
		return err
	}
	padded := append(bytes.Repeat([]byte{' '}, recordSize-1), '\n')
	copy(padded, data)
	if _, err := f.file.WriteAt(padded, 0); err != nil {
		return err
	}
	f.saved = data
	return nil
}

func (f *recordFile) close() { _ = filelock.Close(f.file) } // every write has been checked

// originals are a node's limits from before its first write, by their paths. It is empty if another machine made that write.
type originals map[string]bmc.Value

func originalsPath(dir, node string) string { return statePath(dir, node, ".original") }

// loadOriginals returns nil if the node has never been written to from here.
func loadOriginals(dir, node string) (o originals, err error) {
	data, err := os.ReadFile(originalsPath(dir, node))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err == nil {
		err = json.Unmarshal(data, &o)
	}
	if err != nil {
		return nil, fmt.Errorf("the original limits in %s cannot be read: %w", originalsPath(dir, node), err)
	}
	return o, nil
}

// HasWritten reports whether a node may have a limit that is not its own. It is true if that cannot be told.
func HasWritten(dir, node string) bool {
	_, err := os.Stat(originalsPath(dir, node))
	return !errors.Is(err, fs.ErrNotExist)
}

// LastHost returns the Host of a node's last agent on this machine. The roots take one at any other for a copy.
func LastHost(dir, node string) string {
	file, r, err := openRecord(dir, node)
	if err == nil { // otherwise the next agent fails in the same way, and says why
		file.close()
	}
	return r.Host
}

// syncing bounds the threads that wait for the disk when a whole hall is first written to.
var syncing = make(chan struct{}, 32)

// keep saves those that have not been saved before, unless another machine has the true ones.
func (o originals) keep(dir, node string) error {
	earlier, err := loadOriginals(dir, node)
	all := maps.Clone(o)
	if maps.Copy(all, earlier); err != nil || earlier != nil && (len(earlier) == 0 || len(earlier) == len(all)) {
		return err
	}
	data, err := json.Marshal(all)
	if err != nil {
		return err
	}
	syncing <- struct{}{}
	defer func() { <-syncing }()
	return durable.WriteFile(originalsPath(dir, node), append(data, '\n'), 0o600)
}

// Adopt gives nodes to this machine's next agent. If their original limits have not been copied here, it returns their names.
// One that was only watched still has its own limits.
func Adopt(dir string, targets []*Target, watched func(*Target) bool) (noOriginals []string, err error) {
	var files []*recordFile
	for _, t := range targets { // so that a refusal changes nothing
		file, _, err := openRecord(dir, t.Name)
		if err != nil {
			return nil, err
		}
		defer file.close()
		files = append(files, file)
	}
	for i, t := range targets {
		kept, err := loadOriginals(dir, t.Name)
		if err == nil && len(kept) == 0 && !watched(t) {
			noOriginals, err = append(noOriginals, t.Name), originals{}.keep(dir, t.Name)
		}
		if err := errors.Join(err, files[i].save(record{Adopted: true})); err != nil {
			return nil, err
		}
	}
	return noOriginals, nil
}
