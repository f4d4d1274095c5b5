// Package table reads delimited text as tools print it and spreadsheets save it.
//
// Cells are separated by bars, tabs, semicolons, commas or spaces, and may be quoted as in CSV. Titles above the header,
// repeats of it, blank rows, empty cells at a row's end, and comments that start with "# " are skipped.
// Rows above the header, as in a sheet that was sorted with it, are read like the others.
package table

import (
	"errors"
	"io"
	"slices"
	"strings"
	"unicode"
)

const (
	// Separators are the characters that may separate cells, besides spaces.
	Separators = "|\t;,"
	// PreambleLines is how far down a header is looked for.
	PreambleLines = 1000
)

// ErrNoHeader says that no line near the top of the file is the header that was asked for.
var ErrNoHeader = errors.New("no header was found")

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
	// Repeats is how often a header has come again so far, as it does where files were joined.
	Repeats int

	// IsRow tells a row from a title, or from another table's header. It gets a cell for each column at least.
	// By default a row has two cells that start with a digit.
	IsRow func(cells []string) bool
	// Mend, if set, gets each row with too many or too few cells, and may return it with the right number.
	// It is for tools that do not quote the separator in text.
	Mend func(cells []string) ([]string, error)
	// Continues, if set, reports whether a line with too few cells belongs to the row before it, which has
	// that width so far. It is for tools that do not quote a line break in text.
	Continues func(width int, next []string) bool

	headerLine int
	lines      *lines
	padding    int // empty cells at the header's end
	format
}

// Open reads down to the header, which is the first line that isHeader takes. If there is none, the
// table starts at the top and has the assumed columns; without those the error is ErrNoHeader.
func Open(r io.Reader, isHeader func(Header) bool, assumed ...string) (*Table, error) {
	t := &Table{lines: newLines(r)}
	at := t.findHeader(isHeader)
	switch {
	case at >= 0:
		t.setHeader(at)
	case t.lines.err() != nil:
		return nil, t.lines.err()
	case len(assumed) == 0:
		return nil, ErrNoHeader
	default:
		t.Header, t.Assumed, t.format = newHeader(assumed), true, formatOf(t.firstRow(0))
	}
	return t, nil
}

// Each calls read, which is to return the error of Rows, for this table and for each one below it whose header isHeader takes.
func (t *Table) Each(isHeader func(Header) bool, read func() error) error {
	for {
		err := read()
		if !errors.Is(err, ErrAnotherTable) {
			return err
		}
		at := t.findHeader(isHeader)
		if at < 0 || t.Line <= t.lines.taken { // The other table must lie ahead.
			return err
		}
		t.setHeader(at)
		t.Repeats++
	}
}

// setHeader takes the line after skip others as the header.
func (t *Table) setHeader(skip int) {
	line, _ := t.lines.peek(skip)
	t.format = formatOf(line)
	names := t.split(nil, line)
	t.Header, t.Assumed = newHeader(names), false
	t.padding = len(names) - len(t.Names)
	t.headerLine = t.lines.taken + skip + 1
	t.Line = t.headerLine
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
		if !ok || !isBlank(line) && !isComment(line) {
			return line
		}
	}
	return ""
}
