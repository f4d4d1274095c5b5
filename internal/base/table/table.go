// Package table reads delimited text as tools print it and spreadsheets save it.
//
// Cells are separated by bars, tabs, semicolons, commas or spaces, and may be quoted as in CSV. Titles above the header,
// repeats of it, blank rows, empty cells at a row's end, and comments that start with "# " are skipped.
package table

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"strings"
	"unicode"
)

const (
	// Separators are the characters that may separate cells, besides spaces.
	Separators = "|\t;,"
	// PreambleLines is how far down a header is looked for.
	PreambleLines = 1000
	// maxRowLines is how many lines the quoted cells of one row may span.
	maxRowLines = 100
)

// ErrNoHeader says that no line near the top of the file is the header that was asked for.
var ErrNoHeader = errors.New("no header was found")

// ErrShortRow says that a row has fewer cells than the header.
var ErrShortRow = errors.New("remove a line that is not data, or check whether the file was cut off")

// Header names a table's columns.
type Header struct {
	Names []string // as written
	Keys  []string // as folded by Key
}

// Key folds the spellings of a column's name: "Time (s)" and time_s are the same.
func Key(name string) string {
	words := strings.FieldsFunc(strings.ToLower(name), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
	return strings.Join(words, "_")
}

// Column returns the position of the first of keys that the header has, or -1.
func (h Header) Column(keys ...string) int {
	for _, key := range keys {
		if i := slices.Index(h.Keys, key); i >= 0 {
			return i
		}
	}
	return -1
}

func newHeader(names []string) Header {
	h := Header{Names: slices.Clone(trimEmpty(names, 0))}
	for _, name := range h.Names {
		h.Keys = append(h.Keys, Key(name))
	}
	return h
}

// Table is a file whose header has been read.
type Table struct {
	Header
	// Assumed says that the file has no header, and that the columns are those given to Open.
	Assumed bool
	// Line is the number of the line that was read last.
	Line int
	// Repeats counts how often the header has come again so far, as it does where exports are joined.
	Repeats int
	// Mend, if set, gets each row with too many cells, and may return it with the right number.
	// It is for tools that do not quote the separator in text.
	Mend func(cells []string) []string
	// MayEnd, if set, says whether a row with too few cells lacks only empty ones at its end.
	MayEnd func(cells []string) bool
	// NoRowIsComment refuses a comment that has a cell for each column, since a first cell such as "# 12" looks like one.
	NoRowIsComment bool

	lines   *lines
	above   []string // the lines above the header
	padding int      // empty cells at the header's end
	format
}

// ReadFile calls read with a file, and puts the file's path before its error.
func ReadFile[T any](path string, read func(io.Reader) (T, error)) (none T, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return none, err
	}
	defer file.Close()
	value, err := read(file)
	if err != nil {
		return none, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}

// Open reads down to the header, which is the first line that isHeader takes. If there is none, the
// table starts at the top and has the assumed columns; without those the error is ErrNoHeader.
func Open(r io.Reader, isHeader func(Header) bool, assumed ...string) (*Table, error) {
	t := &Table{lines: newLines(r)}
	at := t.findHeader(isHeader)
	switch {
	case at >= 0:
		line, _ := t.lines.peek(at)
		t.format = formatOf(line)
		names := t.split(nil, line)
		t.Header = newHeader(names)
		t.padding = len(names) - len(t.Names)
		t.above = t.lines.ahead[:at]
		t.lines.take(at + 1)
		t.Line = at + 1
	case t.lines.err() != nil:
		return nil, t.lines.err()
	case len(assumed) == 0:
		return nil, ErrNoHeader
	default:
		t.Header, t.Assumed, t.format = newHeader(assumed), true, formatOf(t.firstRow(0))
	}
	return t, nil
}

// Above yields the number and the cells of each line above the header, other than comments. They are titles,
// unless the sheet was sorted together with its header.
func (t *Table) Above() iter.Seq2[int, []string] {
	return func(yield func(int, []string) bool) {
		for i, line := range t.above {
			if !isComment(line) && !yield(i+1, t.split(nil, line)) {
				return
			}
		}
	}
}

// findHeader returns how many lines lie above the header, or -1. A title can have a header's words, as in
// "Power, over time", so a line that is as wide as the row under it comes first.
func (t *Table) findHeader(isHeader func(Header) bool) int {
	first := -1
	for i := range PreambleLines {
		line, ok := t.lines.peek(i)
		if !ok {
			break
		}
		f := formatOf(line)
		names := f.split(nil, line)
		if !isHeader(newHeader(names)) {
			continue
		}
		row := t.firstRow(i + 1)
		if formatOf(row).separator == f.separator && len(f.split(nil, row)) == len(names) {
			if first >= 0 && slices.Equal(names, f.split(nil, t.lines.ahead[first])) {
				break // a repeat of the header
			}
			return i
		}
		if first < 0 && f.separator != ' ' && !isComment(line) {
			first = i
		}
	}
	return first
}

// firstRow returns the first line after skip others that is neither blank nor a comment.
func (t *Table) firstRow(skip int) string {
	for i := skip; i < skip+PreambleLines; i++ {
		line, ok := t.lines.peek(i)
		if !ok || strings.Trim(line, Separators+` "`) != "" && !isComment(line) {
			return line
		}
	}
	return ""
}

// Rows calls read with the cells of each row, one for each column and with no space around them, and
// gives its error a line number. The slice is used again for the next row.
func (t *Table) Rows(read func(cells []string) error) error {
	var cells []string
	for {
		line, ok := t.lines.peek(0)
		if !ok {
			return t.lines.err()
		}
		t.Line = t.lines.taken + 1
		if isComment(line) {
			if t.NoRowIsComment && t.separator != ' ' && len(t.split(nil, line)) >= len(t.Names) {
				return fmt.Errorf("line %d: this could be a comment or a row: delete it, or take the # off its start", t.Line)
			}
			t.lines.take(1)
			continue
		}
		row, err := t.takeRow(line)
		if err == nil {
			cells = t.split(cells[:0], row)
			err = t.readRow(cells, read)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", t.Line, err)
		}
	}
}

// takeRow takes the next line and, if that ends inside a quoted cell, the lines up to the row's end.
func (t *Table) takeRow(line string) (string, error) {
	if !t.endsInQuote(line) {
		t.lines.take(1)
		return line, nil
	}
	lines := []string{line}
	for count := 1; count < maxRowLines; count++ {
		next, ok := t.lines.peek(count)
		if !ok {
			break
		}
		lines = append(lines, next)
		row := strings.Join(lines, "\n")
		if strings.Count(row, `"`)%2 == 1 {
			continue
		}
		// Only strict CSV may span lines, or a stray quote would swallow the rows after it.
		if _, err := t.reader(row).Read(); err != nil {
			break
		}
		if t.looksLikeRow(line) && slices.ContainsFunc(lines[1:], t.looksLikeRow) { // as with two ditto marks
			return "", fmt.Errorf("a quote that closes on line %d makes one cell of several rows; remove both quotes, or the cell's line breaks", t.Line+count)
		}
		t.lines.take(count + 1)
		return row, nil
	}
	return "", errors.New("a cell opens a quote that it does not close")
}

// looksLikeRow reports whether a line has a cell for each column, if quotes are only characters.
func (t *Table) looksLikeRow(line string) bool {
	return len(format{separator: t.separator}.split(nil, line)) >= len(t.Names)
}

func (t *Table) readRow(cells []string, read func([]string) error) error {
	filled, width := trimEmpty(cells, 0), len(t.Names)
	if len(filled) == 0 {
		return nil
	}
	if slices.Equal(filled, t.Names) {
		t.Repeats++
		return nil
	}
	cells = trimEmpty(cells, max(width, len(cells)-t.padding))
	if len(cells) > width && t.Mend != nil {
		cells = t.Mend(cells)
	}
	if len(cells) < width && t.MayEnd != nil && t.MayEnd(cells) {
		cells = append(cells, make([]string, width-len(cells))...)
	}
	switch cells = trimEmpty(cells, width); {
	case len(cells) < width:
		return fmt.Errorf("the row has %d fields, not %d: %w", len(cells), width, ErrShortRow)
	case len(cells) > width:
		return fmt.Errorf("the row has %d fields, not %d: put text that contains %q in quotes", len(cells), width, t.separator)
	}
	return read(cells)
}

// isComment wants a space after the mark, as #DIV/0! is a spreadsheet's error and no comment. Markdown's fences count too.
func isComment(line string) bool {
	return line == "#" || strings.HasPrefix(line, "# ") || strings.HasPrefix(line, "```")
}

// trimEmpty drops the empty cells at the end, but keeps at least width.
func trimEmpty(cells []string, width int) []string {
	for len(cells) > width && cells[len(cells)-1] == "" {
		cells = cells[:len(cells)-1]
	}
	return cells
}

// IsAbsent reports whether a cell holds one of the usual marks for "no value".
func IsAbsent(cell string) bool {
	if cell != "" && unicode.IsDigit(rune(cell[0])) { // as most do
		return false
	}
	marks := []string{"", "-", "nan", "na", "n/a", "#n/a", "null", "none", "unknown", "not supported", "unknown error"}
	return slices.Contains(marks, strings.ToLower(strings.Trim(cell, "[]")))
}
