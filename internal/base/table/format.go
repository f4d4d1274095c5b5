package table

import (
	"encoding/csv"
	"regexp"
	"slices"
	"strings"
)

// format is how a file's lines split into cells.
type format struct {
	separator rune
	quoted    bool
}

// enclosed matches text whose commas separate no cells: a quoted cell, or the ranges of a hostlist.
var enclosed = regexp.MustCompile(`"[^"]*"|\[[^]]*]`)

// formatOf takes the most frequent separator of a line, and spaces if it has none.
func formatOf(line string) format {
	bare := enclosed.ReplaceAllString(line, "")
	separator := slices.MaxFunc([]rune(Separators), func(a, b rune) int {
		return strings.Count(bare, string(a)) - strings.Count(bare, string(b))
	})
	if !strings.ContainsRune(bare, separator) {
		separator = ' '
	}
	// Slurm's tools separate by bars and quote nothing, so there a quote is part of a name.
	return format{separator: separator, quoted: separator != '|' || strings.HasPrefix(line, `"`)}
}

// split appends a row's cells to an empty slice.
func (f format) split(cells []string, row string) []string {
	switch {
	case f.quoted && strings.Contains(row, `"`):
		cells = f.splitQuoted(strings.Trim(row, " "))
	case f.separator == ' ':
		cells = strings.Fields(row)
	default:
		start := 0
		for i := range len(row) { // cells are too short for strings.Cut to pay
			if rune(row[i]) == f.separator {
				cells, start = append(cells, row[start:i]), i+1
			}
		}
		cells = append(cells, row[start:])
	}
	for i := range cells {
		cells[i] = strings.TrimSpace(cells[i])
	}
	return cells
}

func (f format) splitQuoted(row string) []string {
	r := f.reader(row)
	r.LazyQuotes = true
	cells, _ := r.Read() // with lazy quotes, a row always parses
	return cells
}

// endsInQuote reports whether the line's last cell is quoted and goes on in the next line.
func (f format) endsInQuote(line string) bool {
	if !f.quoted || strings.Count(line, `"`)%2 == 0 {
		return false
	}
	cells := f.splitQuoted(line + "\n")
	return strings.HasSuffix(cells[len(cells)-1], "\n")
}

func (f format) reader(row string) *csv.Reader {
	r := csv.NewReader(strings.NewReader(row))
	r.Comma, r.TrimLeadingSpace = f.separator, f.separator != '\t'
	return r
}
