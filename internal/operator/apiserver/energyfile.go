package apiserver

import (
	"bytes"
	"encoding/json"
	"hash/crc32"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

// A root keeps its energy counters in a file, or a kill would lose what it had counted since its last scrape.
//
// A counter may start again from 0, but one that came back a little lower would be taken for a reset, and count in
// full again. So a root shows no more than it has written, and takes up only a file that nothing can have set back:
// one that was written moments ago, since the machine booted, and by the root itself. That is also why the file needs no sync.

const (
	energyFileName = "energy"

	// The counters are written this often, unless that would take more than one part in energyWriteShare of the time.
	energyWriteGap, energyWriteShare = 100 * time.Millisecond, 50
	// energyFileLife is the age from which a file may be that of a file system's snapshot, which keeps its ctime.
	energyFileLife = time.Minute
)

// counters are a root's, in joules.
type counters struct {
	Measured, Unmeasured float64
	ByEnclave            map[string]float64
	ByPriority           map[power.Priority]float64
	ByCircuit            map[string]float64
}

// moment is a reading of a machine's uptime, and of its date.
type moment struct {
	Boot string
	At   clock.Time
	Date time.Time
}

// isJustBefore reports whether a file that was written at m is young enough at another moment.
func (m moment) isJustBefore(now moment) bool {
	age := now.At.Sub(m.At)
	return m.Boot != "" && m.Boot == now.Boot && age >= 0 && age < energyFileLife
}

type datedCounters struct {
	Written  moment
	Counters counters
}

// summed shows a write that a kill has cut short.
type summed struct {
	Sum  uint32
	Data json.RawMessage
}

// energyFile is written by one goroutine, and anyone may load shown.
type energyFile struct {
	file  *os.File // nil once it has failed
	shown atomic.Pointer[counters]
}

// open returns the counters to go on from.
func (f *energyFile) open(dir string, now moment) (kept counters) {
	path := filepath.Join(dir, energyFileName)
	data, _ := os.ReadFile(path) // without it they start from 0
	f.file, _ = os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	var stored summed
	var last datedCounters
	whole := json.NewDecoder(bytes.NewReader(data)).Decode(&stored) == nil && stored.Sum == crc32.ChecksumIEEE(stored.Data)
	if whole && json.Unmarshal(stored.Data, &last) == nil && last.Written.isJustBefore(now) && f.untouchedSince(last.Written.Date) {
		kept = last.Counters
	}
	f.write(kept, now)
	f.shown.Store(&kept)
	return kept
}

// untouchedSince reports whether the file is open, and has not changed since a write. A copy that is put back has a later
// ctime, which no program can set. A file that cannot be opened would fall behind the counters, and be taken up again.
func (f *energyFile) untouchedSince(written time.Time) bool {
	info, err := f.file.Stat() // it fails for nil
	return err == nil && time.Unix(info.Sys().(*syscall.Stat_t).Ctim.Unix()).Sub(written) < energyWriteGap
}

// write overwrites the file in place, since a rename would make the file system sync it. What is left of a longer one is never read.
func (f *energyFile) write(c counters, now moment) {
	if f.file == nil {
		return
	}
	data, _ := json.Marshal(datedCounters{now, c}) // these types always encode
	data, _ = json.Marshal(summed{crc32.ChecksumIEEE(data), data})
	if _, err := f.file.WriteAt(data, 0); err != nil {
		_ = os.Remove(f.file.Name()) // it is behind what is shown
		f.close()
	}
}

func (f *energyFile) close() {
	_ = f.file.Close() // it may be nil
	f.file = nil
}

// keepEnergy takes up the counters of the root's last run, and writes them until it stops.
func (s *server) keepEnergy() {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	now := func() moment { return moment{string(boot), clock.Uptime{}.Now(), time.Now()} }
	s.energy.counted = s.energyFile.open(s.root.DataDir(), now())
	go func() {
		defer s.energyFile.close()
		for took := time.Duration(0); s.pause(max(energyWriteGap, energyWriteShare*min(took, energyWriteGap))); {
			began := time.Now()
			shown, saved := s.energy.read(began)
			s.energyFile.write(saved, now())
			s.energyFile.shown.Store(&shown)
			took = time.Since(began)
		}
	}()
}
