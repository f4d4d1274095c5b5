package table

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// ErrAnotherTable says that the table has been read whole, and that the file has rows under another header too.
var ErrAnotherTable = errors.New("another table starts here")

// Rows calls read with the cells of each row, one for each column and with no space around them, and
// gives its error a line number. The slice is used again for the next row.
func (t *Table) Rows(read func(cells []string) error) error {
	otherAbove, err := t.rowsAbove(read)
	if err == nil {
		err = t.rowsBelow(read)
	}
	if otherAbove > 0 && (err == nil || errors.Is(err, ErrAnotherTable)) {
		t.Line, err = otherAbove, ErrAnotherTable
	}
	if err != nil {
		return fmt.Errorf("line %d: %w", t.Line, err)
	}
	return t.lines.err()
}

// rowsAbove reads the rows that sorting a sheet has put above its header. Those that have a header of their own
// are not this table's, so it returns that header's line instead.
func (t *Table) rowsAbove(read func([]string) error) (other int, _ error) {
	heading := 0 // the line of the names that the lines since the last blank one are under
	for t.lines.taken < t.headerLine-1 {
		line, _ := t.lines.peek(0)
		t.Line = t.lines.taken + 1
		row, err := t.takeQuoted(line)
		if err != nil { // a title may have a stray quote
			t.lines.take(1)
			row = line
		}
		switch cells := t.split(nil, row); {
		case isComment(line):
		case isBlank(line):
			heading = 0
		case t.areNames(cells):
			heading = t.Line
		case !t.isRow(cells):
		case heading > 0:
			other = cmp.Or(other, heading)
		default:
			if err := t.readRow(cells, read); err != nil {
				return 0, fmt.Errorf("it is above the header, but looks like a row: %w", err)
			}
		}
	}
	t.lines.take(max(t.headerLine-t.lines.taken, 0))
	return other, nil
}

func (t *Table) rowsBelow(read func([]string) error) error {
	var cells []string
	for afterBlank := false; ; {
		line, ok := t.lines.peek(0)
		if !ok {
			return nil
		}
		t.Line = t.lines.taken + 1
		if blank := isBlank(line); blank || isComment(line) {
			afterBlank = afterBlank || blank
			t.lines.take(1)
			continue
		}
		if afterBlank && t.atAnotherTable(line) {
			return ErrAnotherTable
		}
		afterBlank = false
		row, err := t.takeRow(line)
		if err != nil {
			return err
		}
		cells = t.split(cells[:0], row)
		switch err := t.readRow(cells, read); {
		case err != nil && t.areNames(cells) && !HasDigit(row):
			return fmt.Errorf("it seems to be another table's header; if so, put a blank line above it: %w", err)
		case err != nil:
			return err
		}
	}
}

// atAnotherTable reports whether the next line is another table's header, or the title above that.
func (t *Table) atAnotherTable(line string) bool {
	cells := t.split(nil, line)
	if countFunc(cells, isFilled) == 1 {
		cells = t.split(nil, t.firstRow(1))
	}
	return t.areNames(cells) && !slices.Equal(trimEmpty(cells, 0), t.Names)
}

// areNames reports whether cells could be a header's.
func (t *Table) areNames(cells []string) bool {
	filled := countFunc(cells, isFilled)
	return filled >= 2 && 2*countFunc(cells, HasDigit) < filled && !slices.ContainsFunc(cells, StartsWithDigit) && !t.isRow(cells)
}

func (t *Table) isRow(cells []string) bool {
	if t.IsRow == nil {
		return countFunc(cells, StartsWithDigit) >= 2
	}
	return t.IsRow(append(cells, make([]string, max(len(t.Names)-len(cells), 0))...))
}

func (t *Table) readRow(cells []string, read func([]string) error) (err error) {
	filled, width := trimEmpty(cells, 0), len(t.Names)
	if len(filled) == 0 {
		return nil
	}
	if slices.Equal(filled, t.Names) {
		t.Repeats++
		return nil
	}
	cells = trimEmpty(cells, max(width, len(cells)-t.padding))
	if len(cells) != width && t.Mend != nil {
		if cells, err = t.Mend(cells); err != nil {
			return err
		}
	}
	switch cells = trimEmpty(cells, width); {
	case len(cells) < width:
		return fmt.Errorf("the row has %d fields, not %d: remove a line that is not data, or check whether the file was cut off or a cell has a line break", len(cells), width)
	case len(cells) > width:
		return fmt.Errorf("the row has %d fields, not %d: put text that contains %q in quotes", len(cells), width, t.separator)
	}
	return read(cells)
}

// isComment wants a space after the mark, as #DIV/0! is a spreadsheet's error and no comment. Markdown's fences count too.
func isComment(line string) bool {
	return line == "#" || strings.HasPrefix(line, "# ") || strings.HasPrefix(line, "```")
}

func isBlank(line string) bool {
	return !StartsWithDigit(line) && strings.Trim(line, Separators+` "`) == ""
}

func isFilled(cell string) bool { return cell != "" }

func countFunc(cells []string, counts func(string) bool) (n int) {
	for _, cell := range cells {
		if counts(cell) {
			n++
		}
	}
	return n
}

// trimEmpty drops the empty cells at the end, but keeps at least width.
func trimEmpty(cells []string, width int) []string {
	for len(cells) > width && cells[len(cells)-1] == "" {
		cells = cells[:len(cells)-1]
	}
	return cells
}

// StartsWithDigit reports whether a cell does, as numbers and most dates do and names seldom do.
func StartsWithDigit(cell string) bool { return cell != "" && unicode.IsDigit(rune(cell[0])) }

// HasDigit reports whether a cell has one anywhere.
func HasDigit(cell string) bool { return strings.ContainsFunc(cell, unicode.IsDigit) }

// IsAbsent reports whether a cell holds one of the usual marks for "no value".
func IsAbsent(cell string) bool {
	if StartsWithDigit(cell) { // as most do
		return false
	}
	marks := []string{"", "-", "nan", "na", "n/a", "#n/a", "null", "none", "unknown", "not supported", "unknown error"}
	return slices.Contains(marks, strings.ToLower(strings.Trim(cell, "[]")))
}
