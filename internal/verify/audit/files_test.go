package audit

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

func writeLog[T any](path string, lines []T) error {
	log, err := record.OpenLog[T](path)
	if err != nil {
		return err
	}
	for _, line := range lines {
		err = errors.Join(err, log.Append(line))
	}
	return errors.Join(err, log.Close())
}

// save writes a record as the lab does, with ten nodes to a settings file.
func save(t testing.TB, r *record.Record) string {
	t.Helper()
	dir := t.TempDir()
	errs := []error{record.Create(dir, r.Scenario)}
	for i, rows := range r.Settings.Rows {
		var text []byte
		name := r.Scenario.Machine.NodeName(i + 1)
		for _, row := range rows {
			text = record.AppendSetting(text, record.Setting{
				TimeUS: row.TimeUS, Node: name, Cap: power.Watts(row.Cap), Floor: power.Watts(row.Floor),
				UntilUS: row.UntilUS, Enclave: r.Settings.Enclaves[row.Enclave], Manager: row.Manager,
			})
		}
		file, err := record.OpenSettings(filepath.Join(dir, record.SettingsDir, fmt.Sprintf("%d.csv", i/10)))
		if err != nil {
			t.Fatal(err)
		}
		_, err = file.Write(text)
		errs = append(errs, err, file.Close())
	}
	if err := errors.Join(append(errs,
		writeLog(filepath.Join(dir, record.LedgerDir, "1.jsonl"), r.Ledger),
		writeLog(filepath.Join(dir, record.RequestsFile), r.Requests),
		writeLog(filepath.Join(dir, record.FaultsFile), r.Faults),
		record.WriteRun(dir, r.Run))...); err != nil {
		t.Fatal(err)
	}
	return dir
}

func judgeDir(dir string) (*Report, error) {
	r, err := record.Read(dir)
	if err != nil {
		return nil, err
	}
	return Judge(r)
}

func rewrite(t *testing.T, path string, change func([]byte) []byte) {
	t.Helper()
	data, err := os.ReadFile(path)
	if err == nil {
		err = os.WriteFile(path, change(data), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func eventful(t *testing.T) run {
	r := tightRun(t)
	lowering(r, 11*second)
	r.fault(scenario.Pause, second, 2*second, "n[0001-0002]", "root:2")
	return r
}

var someFiles = []string{"settings/3.csv", "ledger/1.jsonl", record.RequestsFile, record.FaultsFile}

func TestFilesGiveTheSameReport(t *testing.T) {
	r := eventful(t)
	r.set(35, 35, 20*second, 20*second+1, 1901)
	want, dir := r.judge(), save(t, r.Record)
	for _, name := range someFiles {
		rewrite(t, filepath.Join(dir, name), func(data []byte) []byte {
			return []byte("\ufeff" + strings.NewReplacer("\n", "\r\n\r\n", ",e001,", `,"e001",`).Replace(string(data)))
		})
	}
	got, err := judgeDir(dir)
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("from files %+v, %v; from memory %+v", got, err, want)
	}
	if broken, ok := errors.AsType[*BrokenError](got.Err()); !ok || broken.ExitCode() != 1 {
		t.Errorf("a broken cap gives %v", got.Err())
	}
}

func TestCutOffRecordNeverPasses(t *testing.T) {
	whole := eventful(t).Record
	if report, err := judgeDir(save(t, whole)); err != nil || !report.OK {
		t.Fatalf("the whole record: %+v, %v", report, err)
	}
	cuts := map[string]func([]byte) []byte{
		"emptied":     func([]byte) []byte { return nil },
		"a line less": func(data []byte) []byte { return data[:bytes.LastIndexByte(data[:len(data)-1], '\n')+1] },
		"mid-line":    func(data []byte) []byte { return data[:len(data)-9] },
	}
	for _, name := range append(someFiles, record.RunFile) {
		for how, cut := range cuts {
			dir := save(t, whole)
			rewrite(t, filepath.Join(dir, name), cut)
			if report, err := judgeDir(dir); err == nil && (report.OK || report.Err() == nil) {
				t.Errorf("passes with %s %s", name, how)
			}
		}
	}
	if _, err := judgeDir(t.TempDir()); err == nil {
		t.Error("an empty directory passes")
	}
	if _, err := judgeDir(save(t, emptyRun(t, busyMachine).Record)); err == nil {
		t.Error("a record with no rows passes")
	}
	short := tightRun(t)
	short.Run.EndUS -= second
	unasked := tightRun(t)
	unasked.Scenario.Events = []scenario.Event{setCap(304_000)}
	if short.judge().OK || unasked.judge().OK {
		t.Error("a run that stopped short of its scenario passes")
	}
}

func TestMalformedLinesAreNotJudged(t *testing.T) {
	for _, c := range []struct{ file, line, cause string }{
		{record.RequestsFile, `{"do": "set_cap", "outcome": "refused"}`, "with cap_w"},
		{record.RequestsFile, `{"do": "set_floor", "nodes": "n0001", "outcome": "refused"}`, "floor_w"},
		{record.RequestsFile, `{"do": "move", "to": "e002", "outcome": "refused"}`, "nodes and to"},
		{record.RequestsFile, `{"do": "set_cap", "cap_w": 1, "outcome": "ok"}`, "no revision"},
		{record.RequestsFile, `{"do": "set_cap", "cap_w": 1}`, "outcome"},
		{record.FaultsFile, `{"do": "kill", "target": ["root:leader"]}`, "resolved"},
		{"ledger/1.jsonl", `{"t_us": 5}`, "line 3"},
		{"settings/0.csv", "5,n0161,2000,1200,9,e001,1", "no node"},
		{"settings/0.csv", "5,n0001,2000,1200,9,e001,1", "time order"},
	} {
		dir := save(t, tightRun(t).Record)
		rewrite(t, filepath.Join(dir, c.file), func(data []byte) []byte { return append(data, c.line...) })
		if _, err := judgeDir(dir); err == nil || !strings.Contains(err.Error(), c.cause) {
			t.Errorf("%s: got %v, want an error with %q", c.line, err, c.cause)
		}
	}
}
