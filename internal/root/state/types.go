package state

import (
	"cmp"
	"slices"

	"wattlease/internal/base/datasheet"
)

// Sheets returns the data sheets of the nodes that a request adds and that have a type. The
// request's own range and device take the place of the type's.
func (r *Request) Sheets() (map[string]*datasheet.Sheet, *Refusal) {
	if r.sheets != nil {
		return r.sheets, nil
	}
	sheets := map[string]*datasheet.Sheet{}
	for _, t := range r.Types {
		sheet, refusal := r.amend(t.Sheet)
		if refusal != nil {
			return nil, refusal
		}
		names, refusal := expand(t.Nodes)
		if refusal != nil {
			return nil, refusal
		}
		for _, name := range names {
			sheets[name] = sheet
		}
	}
	return sheets, nil
}

// sheetsToAdd returns the function that gives each of those names its data sheet.
func (s *State) sheetsToAdd(names []string, r *Request) (func(name string) *datasheet.Sheet, *Refusal) {
	sheets, refusal := r.Sheets()
	if refusal != nil {
		return nil, refusal
	}
	usual, refusal := r.amend(*s.defaultSheet())
	if refusal != nil && slices.ContainsFunc(names, func(name string) bool { return sheets[name] == nil }) {
		return nil, refusal
	}
	return func(name string) *datasheet.Sheet { return cmp.Or(sheets[name], usual) }, nil
}
