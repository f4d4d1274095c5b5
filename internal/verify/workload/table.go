package workload

import (
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

const separators = "|\t;,"

// table is delimited text under a header. A row never spans lines, so that a
// stray quote in a job's name cannot swallow the jobs after it.
type table struct {
	lines     []string
	headerAt  int
	separator rune
	quoted    bool
	header    []string // as written
	keys      []string // the header, folded by columnKey
}

// newTable takes a line as the header, split at its most frequent separator. It is nil if there is none.
func newTable(lines []string, headerAt int) *table {
	line := lines[headerAt]
	separator := slices.MaxFunc([]rune(separators), func(a, b rune) int {
		return strings.Count(line, string(a)) - strings.Count(line, string(b))
	})
	if !strings.ContainsRune(line, separator) {
		return nil
	}
	// sacct quotes nothing, so there a quote is part of a name.
	t := &table{lines: lines, headerAt: headerAt, separator: separator, quoted: separator != '|' || strings.Contains(line, `"`)}
	t.header = t.split(line)
	for _, name := range t.header {
		t.keys = append(t.keys, columnKey(name))
	}
	return t
}

// columnKey folds the spellings of a name: "Time (s)" and time_s are the same.
func columnKey(name string) string {
	words := strings.FieldsFunc(strings.ToLower(name), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
	return strings.Join(words, "_")
}

// column returns the position of the first of keys that the table has, or -1.
func (t *table) column(keys ...string) int {
	for _, key := range keys {
		if i := slices.Index(t.keys, key); i >= 0 {
			return i
		}
	}
	return -1
}

func (t *table) split(line string) []string {
	cells := strings.Split(line, string(t.separator))
	if t.quoted && strings.Contains(line, `"`) {
		r := csv.NewReader(strings.NewReader(line))
		r.Comma, r.LazyQuotes, r.TrimLeadingSpace = t.separator, true, t.separator != '\t'
		cells, _ = r.Read() // one line with lazy quotes always parses
	}
	for i := range cells {
		cells[i] = strings.TrimSpace(cells[i])
	}
	return cells
}

// rows calls read for each row that is neither blank nor a repeat of the header,
// and gives its error a line number.
func (t *table) rows(read func(cells []string) error) error {
	for i := t.headerAt + 1; i < len(t.lines); i++ {
		cells := t.split(t.lines[i])
		if !slices.ContainsFunc(cells, func(cell string) bool { return cell != "" }) || slices.Equal(cells, t.header) {
			continue
		}
		if len(cells) != len(t.header) {
			return fmt.Errorf("line %d has %d fields and the header has %d: remove a line that is not data, "+
				"or a column whose text contains %q", i+1, len(cells), len(t.header), t.separator)
		}
		if err := read(cells); err != nil {
			return fmt.Errorf("line %d: %w", i+1, err)
		}
	}
	return nil
}

// isAbsent reports whether a cell holds one of the usual marks for "no value".
func isAbsent(cell string) bool {
	return slices.Contains([]string{"", "-", "nan", "na", "n/a", "#n/a", "null", "none", "unknown"}, strings.ToLower(cell))
}
