package record

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"strconv"
	"strings"
)

// ledger decodes each distinct line once. Every replica writes every revision,
// and those lines differ only in their time.
func (r *reader) ledger(cluster int) error {
	var all []Ledger
	var sources []*Ledger
	decoded := map[string]*Ledger{}
	group := onAllCores()
	for _, name := range Glob(r.dir, LedgerDirOf(&r.Scenario.Machine, cluster)+"/*.jsonl") {
		path, root := filepath.Join(r.dir, name), rootOf(name)
		lines, err := eachLine(path, func(line []byte, number int) error {
			us, rest := cutTime(line)
			source := decoded[string(rest)]
			if source == nil {
				source = &Ledger{TimeUS: noTime}
				decoded[string(rest)] = source
				group.Go(func() error { return decodeLedger(line, source, path, number) })
			}
			all, sources = append(all, Ledger{TimeUS: us, Root: root}), append(sources, source)
			return nil
		})
		if err != nil {
			return errors.Join(err, group.Wait())
		}
		r.counted(name, lines)
	}
	err := group.Wait()
	for i, source := range sources {
		us, root := all[i].TimeUS, all[i].Root
		all[i] = *source
		all[i].Root = root
		if us != noTime {
			all[i].TimeUS = us
		}
	}
	*r.LedgerOf(cluster) = all
	return err
}

// rootOf returns the N of a file whose name ends in root-N.jsonl, or else 0.
func rootOf(name string) int {
	_, number, _ := strings.Cut(strings.TrimSuffix(name, ".jsonl"), "root-")
	root, _ := strconv.ParseUint(number, 10, 8) // 0 unless it is a number
	return int(root)
}

const noTime = math.MinInt64

// cutTime splits off the time of a line that starts with it.
func cutTime(line []byte) (us int64, rest []byte) {
	after, starts := bytes.CutPrefix(line, []byte(`{"t_us":`))
	number, rest, _ := bytes.Cut(after, []byte{','})
	if us, err := strconv.ParseInt(string(number), 10, 64); starts && err == nil {
		return us, rest
	}
	return noTime, line
}

func decodeLedger(line []byte, into *Ledger, path string, number int) error {
	err := json.Unmarshal(line, into)
	if err == nil && (into.TimeUS == noTime || into.Cap <= 0) {
		err = errors.New("a ledger line needs a t_us and a cap_w")
	}
	if err != nil {
		return fmt.Errorf("%s: line %d: %w", path, number, err)
	}
	return nil
}
