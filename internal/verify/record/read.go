package record

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"wattlease/internal/base/text"
	"wattlease/internal/verify/scenario"
)

const (
	settingsFiles   = SettingsDir + "/*.csv"
	ledgerFiles     = LedgerDir + "/*.jsonl"
	hallLedgerFiles = HallsDir + "/*/" + ledgerFiles
)

// Glob lists names relative to dir, whose own name may hold any character.
func Glob(dir, pattern string) []string {
	names, _ := fs.Glob(os.DirFS(dir), pattern) // only a bad pattern is an error
	return names
}

// LedgerFiles lists the files of all the ledgers in a record.
func LedgerFiles(dir string) []string {
	return append(Glob(dir, ledgerFiles), Glob(dir, hallLedgerFiles)...)
}

// ReadRun reads the run file of the record in dir.
func ReadRun(dir string) (Run, error) {
	path := filepath.Join(dir, RunFile)
	run := Run{ZeroUS: math.MinInt64, EndUS: math.MinInt64}
	data, err := text.Read(path)
	if err != nil {
		return run, fmt.Errorf("%s is not the record of a finished run: %w", dir, err)
	}
	if err := json.Unmarshal(data, &run); err != nil {
		return run, fmt.Errorf("%s: %w", path, err)
	}
	if run.ZeroUS == math.MinInt64 || run.EndUS <= run.ZeroUS || run.ClockErrorUS < 0 {
		return run, fmt.Errorf("%s needs a zero_us, a later end_us, and no negative clock_error_us", path)
	}
	return run, nil
}

// ReadLog reads a file of JSON lines.
func ReadLog[T any](path string) ([]T, error) {
	var blank T
	all, _, err := readLog(path, blank)
	return all, err
}

// readLog starts each value from blank, and also counts the file's lines.
func readLog[T any](path string, blank T) (all []T, lines int, err error) {
	lines, err = eachLine(path, func(line []byte, _ int) error {
		all = append(all, blank)
		return json.Unmarshal(line, &all[len(all)-1])
	})
	return all, lines, err
}

func eachLine(path string, visit func(line []byte, number int) error) (lines int, err error) {
	data, err := text.Read(path)
	if err != nil {
		return 0, err
	}
	for line := range bytes.Lines(data) {
		lines++
		line = bytes.TrimSpace(line)
		if len(line) > 0 {
			if err := visit(line, lines); err != nil {
				return lines, fmt.Errorf("%s: line %d: %w", path, lines, err)
			}
		}
	}
	return lines, nil
}

// Read loads the record in dir, on all cores. It ignores files that it does not know.
func Read(dir string) (*Record, error) {
	run, err := ReadRun(dir)
	if err != nil {
		return nil, err
	}
	s, err := scenario.Load(filepath.Join(dir, ScenarioFile))
	if err != nil {
		return nil, err
	}
	r := &reader{Record: New(s), dir: dir, lines: map[string]int{}}
	r.Run = run
	var all errgroup.Group
	all.Go(r.settings)
	for cluster := range s.Machine.Clusters() {
		all.Go(func() error { return r.ledger(cluster) })
	}
	all.Go(func() error { return readOptional(r, RequestsFile, &r.Requests, Request{}) })
	all.Go(func() error { return readOptional(r, FaultsFile, &r.Faults, Fault{ToUS: run.EndUS}) })
	if err := all.Wait(); err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(run.Lines)) {
		if r.lines[name] < run.Lines[name] {
			r.Missing = append(r.Missing, fmt.Sprintf("%s has %d of its %d lines", text.Printable(name), r.lines[name], run.Lines[name]))
		}
	}
	return r.Record, nil
}

type reader struct {
	*Record
	dir   string
	mu    sync.Mutex // guards lines and Settings
	lines map[string]int
}

func (r *reader) counted(name string, lines int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lines[name] = lines
}

// readOptional reads a log that a run without requests or faults may lack.
func readOptional[T any](r *reader, name string, into *[]T, blank T) error {
	all, lines, err := readLog(filepath.Join(r.dir, name), blank)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	*into = all
	r.counted(name, lines)
	return err
}

func onAllCores() *errgroup.Group {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	return &group
}

func (r *reader) settings() error {
	names := Glob(r.dir, settingsFiles)
	files := make([]*fileRows, len(names))
	group := onAllCores()
	for i, name := range names {
		group.Go(func() (err error) {
			files[i], err = r.settingsFile(name)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, file := range files {
		for node, rows := range file.byNode {
			all := &r.Settings.Rows[node-1]
			if *all == nil {
				*all = *rows
				continue
			}
			*all = append(*all, *rows...)
			slices.SortStableFunc(*all, func(a, b Row) int { return cmp.Compare(a.TimeUS, b.TimeUS) })
		}
	}
	return nil
}

// fileRows collects the rows of one settings file.
type fileRows struct {
	*reader
	byNode   map[int]*[]Row
	enclaves map[string]uint32 // spares most rows the reader's lock
}

func (r *reader) settingsFile(name string) (*fileRows, error) {
	file, err := os.Open(filepath.Join(r.dir, name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	rows := &fileRows{r, map[int]*[]Row{}, map[string]uint32{}}
	lines, err := ReadSettings(file, rows.add)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file.Name(), err)
	}
	r.counted(name, lines)
	return rows, nil
}

func (f *fileRows) add(s Setting) error {
	node, row, err := pack(&f.Scenario.Machine, s)
	if err != nil {
		return err
	}
	var known bool
	row.Enclave, known = f.enclaves[s.Enclave]
	if !known {
		f.mu.Lock()
		row.Enclave = f.Settings.EnclaveIndex(s.Enclave)
		f.mu.Unlock()
		f.enclaves[s.Enclave] = row.Enclave
	}
	rows := f.byNode[node]
	if rows == nil {
		rows = new([]Row)
		f.byNode[node] = rows
	} else if (*rows)[len(*rows)-1].TimeUS > s.TimeUS {
		return outOfOrder(s.Node)
	}
	*rows = append(*rows, row)
	return nil
}
