package record

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"wattlease/internal/verify/scenario"
)

// SettingsHeader is the first line of a settings file.
const SettingsHeader = "t_us,node,cap_w,floor_w,until_us,enclave,manager\n"

// Create starts a record in dir: its directories, its scenario, and empty files
// of requests and faults.
func Create(dir string, s *scenario.Scenario) error {
	data, err := scenario.Marshal(s)
	if err != nil {
		return err
	}
	names := []string{SettingsDir}
	for cluster := range s.Machine.Clusters() {
		names = append(names, LedgerDirOf(&s.Machine, cluster))
	}
	for _, name := range names {
		if err := os.MkdirAll(filepath.Join(dir, name), 0o750); err != nil {
			return err
		}
	}
	return errors.Join(
		os.WriteFile(filepath.Join(dir, ScenarioFile), data, 0o600),
		os.WriteFile(filepath.Join(dir, RequestsFile), nil, 0o600),
		os.WriteFile(filepath.Join(dir, FaultsFile), nil, 0o600))
}

// WriteRun finishes the record in dir. Call it once nothing else writes there.
func WriteRun(dir string, run Run) (err error) {
	if run.Lines, err = CountLines(dir); err != nil {
		return err
	}
	data, err := json.Marshal(run)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, RunFile), append(data, '\n'), 0o600)
}

// CountLines counts the whole lines of each file of the record in dir.
func CountLines(dir string) (map[string]int, error) {
	lines := map[string]int{}
	buffer := make([]byte, 1<<20)
	for _, pattern := range []string{settingsFiles, ledgerFiles, hallLedgerFiles, RequestsFile, FaultsFile} {
		for _, name := range Glob(dir, pattern) {
			var err error
			if lines[name], err = countLines(filepath.Join(dir, name), buffer); err != nil {
				return nil, err
			}
		}
	}
	return lines, nil
}

func countLines(path string, buffer []byte) (int, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	for lines := 0; ; {
		n, err := file.Read(buffer)
		lines += bytes.Count(buffer[:n], []byte{'\n'})
		if errors.Is(err, io.EOF) {
			return lines, nil
		} else if err != nil {
			return 0, err
		}
	}
}

// AppendSetting adds a row of a settings file to b. It allocates nothing if b has room.
func AppendSetting(b []byte, s Setting) []byte {
	b = append(strconv.AppendInt(b, s.TimeUS, 10), ',')
	b = append(appendText(b, s.Node), ',')
	b = append(strconv.AppendInt(b, int64(s.Cap), 10), ',')
	b = append(strconv.AppendInt(b, int64(s.Floor), 10), ',')
	b = append(strconv.AppendInt(b, s.UntilUS, 10), ',')
	b = append(appendText(b, s.Enclave), ',')
	return append(strconv.AppendUint(b, uint64(s.Manager), 10), '\n')
}

func appendText(b []byte, s string) []byte {
	if slices.ContainsFunc([]byte(s), func(c byte) bool { return c == ',' || c == '"' }) {
		s = `"` + strings.ReplaceAll(s, `"`, `""`) + `"`
	}
	return append(b, s...)
}

// openToAppend opens a file that no other process is writing to.
func openToAppend(path string) (*os.File, error) {
	if err := trim(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
}

// OpenSettings opens a settings file for appending rows, and gives a new one its header.
func OpenSettings(path string) (*os.File, error) {
	file, err := openToAppend(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil && info.Size() == 0 {
		_, err = file.WriteString(SettingsHeader)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// Log appends to a file of JSON lines. Each line is one unbuffered write, so a
// killed process loses none, and goroutines can share a Log.
type Log[T any] struct{ file *os.File }

// OpenLog opens or creates the file at path.
func OpenLog[T any](path string) (*Log[T], error) {
	file, err := openToAppend(path)
	if err != nil {
		return nil, err
	}
	return &Log[T]{file}, nil
}

// Append writes one line.
func (l *Log[T]) Append(line T) error { return json.NewEncoder(l.file).Encode(line) }

// AppendEncoded writes a line that the caller has encoded, its line break included.
func (l *Log[T]) AppendEncoded(line []byte) error {
	_, err := l.file.Write(line)
	return err
}

// Close closes the file.
func (l *Log[T]) Close() error { return l.file.Close() }
