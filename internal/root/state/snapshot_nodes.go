package state

import (
	"cmp"
	"errors"
	"fmt"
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
	img.Nodes, img.Strays, img.Keys = make([]storedNode, 0, len(s.nodes)), s.storedStrays(), s.storeKeys()
	for _, e := range s.Enclaves {
		img.Enclaves = append(img.Enclaves, *e)
		for _, n := range e.Members {
			img.Nodes = append(img.Nodes, storedNode{Node: n})
		}
	}
	for _, n := range s.off {
		img.Off = append(img.Off, storedNode{Node: n})
	}
	slices.SortFunc(img.Off, func(a, b storedNode) int { return cmp.Compare(a.Name, b.Name) })
	slices.SortStableFunc(img.Strays, func(a, b Stray) int { return cmp.Compare(a.Node, b.Node) })
	img.storeSheets()
}

func (s *State) restoreMembership(img *image) error {
	if slices.ContainsFunc(slices.Concat(img.Nodes, img.Off), func(n storedNode) bool { return n.Node == nil }) {
		return errors.New("the snapshot has an empty node")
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
	for _, stray := range img.Strays {
		s.addStray(stray)
	}
	return nil
}

// storeSheets stores each data sheet once, as thousands of nodes have the same.
func (img *image) storeSheets() {
	img.Sheets = nil
	places := map[datasheet.Sheet]int{}
	place := func(sheet datasheet.Sheet) int {
		if _, seen := places[sheet]; !seen {
			places[sheet], img.Sheets = len(img.Sheets), append(img.Sheets, sheet)
		}
		return places[sheet]
	}
	for _, nodes := range [][]storedNode{img.Nodes, img.Off} {
		for i := range nodes {
			n := &nodes[i]
			n.SheetAt = place(*n.Sheet)
			if n.Hardware != nil {
				n.ReportedAt, n.ID = place(n.Hardware.Sheet), n.Hardware.ID
			}
		}
	}
}

// node undoes storeSheets for one node.
func (img *image) node(stored *storedNode) (*Node, error) {
	n := *stored.Node
	if min(stored.SheetAt, stored.ReportedAt) < 0 || max(stored.SheetAt, stored.ReportedAt) >= len(img.Sheets) {
		return nil, fmt.Errorf("the snapshot lacks a data sheet of node %q", n.Name)
	}
	n.Sheet = &img.Sheets[stored.SheetAt]
	if stored.ID != 0 {
		n.Hardware = &datasheet.Hardware{ID: stored.ID, Sheet: img.Sheets[stored.ReportedAt]}
	}
	return &n, nil
}

func (s *State) restoreNodes(img *image) error {
	for i := range img.Off {
		n, err := img.node(&img.Off[i])
		if err != nil {
			return err
		}
		s.off[n.Name] = n
	}
	for i := range img.Nodes {
		n, err := img.node(&img.Nodes[i])
		if err != nil {
			return err
		}
		e, target := s.Enclave(n.Enclave), s.Enclave(n.Target)
		if e == nil || target == nil && n.Target != "" {
			return fmt.Errorf("the snapshot lacks an enclave of node %q", n.Name)
		}
		s.addMember(n)
		e.Members = append(e.Members, n)
		if target != nil {
			target.Size++
		}
		s.count(n)
		s.noteMismatch(n)
		s.setOverdraw(n, n.Overdraw)
	}
	return nil
}
