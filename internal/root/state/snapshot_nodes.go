package state

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"wattlease/internal/base/datasheet"
)

var nodeSection = section{(*State).storeMembership, (*State).restoreMembership}

// storedNodeSize is ample for an encoded node and its part of the rest, if its name is the longest.
const storedNodeSize = 320

type storedNode struct {
	*Node
	SheetAt    int    `cbor:",omitempty"` // its place in image.Sheets
	ReportedAt int    `cbor:",omitempty"` // that of its Hardware's
	ID         uint64 `cbor:",omitempty"` // of its Hardware; 0 if it has none
	JobName    string `cbor:",omitempty"`
	Sharing    []int  `cbor:",omitempty"` // places in image.Jobs
}

func (s *State) storeMembership(img *image) {
	img.Strays, img.Keys = s.storedStrays(), s.storeKeys()
	img.UnlimitedIfOn = s.unlimitedIfOn
	for _, e := range s.Enclaves {
		img.Enclaves = append(img.Enclaves, *e)
	}
	var members []storedNode
	if img.Format >= Format4 {
		img.Columns = s.storeColumns()
		members = img.Columns.Likes
	} else {
		members = make([]storedNode, 0, len(s.nodes))
		for n := range s.members {
			members = append(members, storedNode{Node: n})
		}
		img.Nodes = members
	}
	for _, n := range s.off {
		img.Off = append(img.Off, storedNode{Node: n})
	}
	slices.SortFunc(img.Off, func(a, b storedNode) int { return cmp.Compare(a.Name, b.Name) })
	slices.SortStableFunc(img.Strays, func(a, b Stray) int { return cmp.Compare(a.Node, b.Node) })
	img.storeSheets(members)
}

func (s *State) restoreMembership(img *image) error {
	if slices.ContainsFunc(img.Nodes, func(n storedNode) bool { return n.Node == nil }) {
		return errEmptyNode
	}
	for _, e := range img.Enclaves {
		s.Enclaves = append(s.Enclaves, &e)
	}
	if img.Format == Format1 {
		s.migrate(img)
	}
	if err := s.restoreNodes(img); err != nil {
		return err
	}
	s.restoreKeys(img.Keys)
	maps.Copy(s.unlimitedIfOn, img.UnlimitedIfOn)
	for _, stray := range img.Strays {
		s.addStray(stray)
	}
	return nil
}

// storeSheets stores each data sheet once, as thousands of nodes have the same.
func (img *image) storeSheets(members []storedNode) {
	img.Sheets = nil
	places := map[datasheet.Sheet]int{}
	place := func(sheet datasheet.Sheet) int {
		if _, seen := places[sheet]; !seen {
			places[sheet], img.Sheets = len(img.Sheets), append(img.Sheets, sheet)
		}
		return places[sheet]
	}
	for _, nodes := range [][]storedNode{members, img.Off} {
		for i := range nodes {
			n := &nodes[i]
			n.SheetAt = place(*n.Sheet)
			if n.Hardware != nil {
				n.ReportedAt, n.ID = place(n.Hardware.Sheet), n.Hardware.ID
			}
		}
	}
}

var errEmptyNode = errors.New("the snapshot has an empty node")

// nodes undoes storeSheets.
func (img *image) nodes(all []storedNode) ([]Node, error) {
	nodes := make([]Node, len(all))
	for i, stored := range all {
		if stored.Node == nil {
			return nil, errEmptyNode
		}
		if min(stored.SheetAt, stored.ReportedAt) < 0 || max(stored.SheetAt, stored.ReportedAt) >= len(img.Sheets) {
			return nil, fmt.Errorf("the snapshot lacks a data sheet of node %q", stored.Name)
		}
		n := &nodes[i]
		*n = *stored.Node
		n.Sheet = &img.Sheets[stored.SheetAt]
		if stored.ID != 0 {
			n.Hardware = &datasheet.Hardware{ID: stored.ID, Sheet: img.Sheets[stored.ReportedAt]}
		}
	}
	return nodes, nil
}

func (s *State) restoreNodes(img *image) error {
	off, err := img.nodes(img.Off)
	if err != nil {
		return err
	}
	for i := range off {
		s.off[off[i].Name] = &off[i]
	}
	members, err := img.members()
	if err != nil {
		return err
	}
	s.nodes = make(map[string]*Node, len(members))
	for i := range members {
		n := &members[i]
		e, target := s.Enclave(n.Enclave), s.Enclave(n.Target)
		if e == nil || target == nil && n.Target != "" {
			return fmt.Errorf("the snapshot lacks an enclave of node %q", n.Name)
		}
		s.addMember(n)
		e.Members, n.seat.Changed = append(e.Members, n), &e.Jobs
		if target != nil {
			target.Size++
		}
		s.count(n)
		s.noteMismatch(n)
		s.setOverdraw(n, n.Overdraw)
		if n.Hung {
			s.hung[n.Name] = n
		}
		if n.OnTrial {
			s.onTrial[n.Name] = n
		}
	}
	return nil
}
