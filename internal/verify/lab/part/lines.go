package part

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"wattlease/internal/verify/record"
)

// LinesFile counts the lines of a part's files. A lab writes it once its processes have stopped.
const LinesFile = "lines.json"

// Seal writes the LinesFile of the part in dir.
func Seal(dir string) error {
	lines, err := record.CountLines(dir)
	if err != nil {
		return err
	}
	return appendLines(filepath.Join(dir, LinesFile), []map[string]int{lines})
}

// checkWhole refuses a part that has lost lines since its lab counted them.
// A lab that died during the run has counted none.
func (m *merger) checkWhole(l *life) error {
	want := m.run.Lines
	if l != m.final {
		counts, _ := record.ReadLog[map[string]int](filepath.Join(l.dir, LinesFile)) // an unreadable count is no count
		switch {
		case len(counts) > 0:
			want = counts[0]
		case l.Seals && l.micros(l.last) >= m.run.EndUS:
			return fmt.Errorf("%s has no whole %s, though its lab reached the end; copy it once that lab has stopped", l.dir, LinesFile)
		default:
			return nil
		}
	}
	have, err := record.CountLines(l.dir)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(want)) {
		if have[name] < want[name] {
			return fmt.Errorf("%s is cut off: %q has %d of its %d lines; copy it again", l.dir, name, have[name], want[name])
		}
	}
	return nil
}
