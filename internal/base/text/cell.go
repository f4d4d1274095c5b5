package text

import (
	"regexp"
	"strings"
)

// A spreadsheet keeps what matches word as text, unless it matches value too.
var (
	word  = regexp.MustCompile(`^\pL`)
	value = regexp.MustCompile(`(?i)^(true|false|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[-/ .]?\d[-/ .,\d]*)$`)
)

// Where semicolons separate, the quotes around a field count for nothing, since they are not at the start of a cell.
var formulaAfterSemicolon = regexp.MustCompile(`;(["\pZ]*[=+\-@])`)

// Cell returns a name as a field of a CSV file. If a spreadsheet might take it for a
// formula, a number or a date, it begins with an apostrophe.
func Cell(name string) string {
	name = formulaAfterSemicolon.ReplaceAllString(Printable(name), ";'$1")
	if !word.MatchString(name) || value.MatchString(name) {
		name = "'" + name
	}
	return Field(name)
}

// Field is Cell for the program's own words, such as (total). No name can be spelt like those, since it would get an apostrophe.
func Field(name string) string {
	if strings.ContainsAny(name, `",; `) { // some split at semicolons or spaces too
		return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
	}
	return name
}
