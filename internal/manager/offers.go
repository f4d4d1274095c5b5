package manager

import (
	"cmp"
	"slices"

	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// pagedOffers puts each enclave's offers together from their pages and patches, so the books see only whole ones.
type pagedOffers map[string]*pagedOffer

type pagedOffer struct {
	leader lease.Fence
	parts  pages[wire.PartOffer] // of its newest offer
	whole  wire.Offer            // the newest that was complete, with its parts by ID
}

// complete returns the whole offer once this page completes it, and otherwise nil.
func (p pagedOffers) complete(page *wire.Offer) *wire.Offer {
	paged := p[page.Enclave]
	if paged == nil || paged.leader.Less(page.Leader) {
		paged = &pagedOffer{leader: page.Leader}
		p[page.Enclave] = paged
	}
	if paged.leader != page.Leader || page.Seq <= paged.whole.Seq {
		return nil
	}
	parts := page.Parts
	if int(page.Total) != len(parts) {
		if !paged.parts.add(wire.Page{Version: page.Seq, First: page.First, Total: page.Total}, parts, 0) {
			return nil
		}
		parts = paged.parts.items
	}
	whole := &paged.whole
	switch {
	case page.Base == 0:
		parts = append(whole.Parts[:0], parts...)
		slices.SortFunc(parts, byPart)
	case whole.Tenure == page.Tenure && whole.Seq >= page.Base:
		parts = patch(whole.Parts, parts)
	default:
		return nil
	}
	*whole = *page
	whole.Parts = parts
	return whole
}

// forget drops what is kept for a tenure that has ended. An offer of a later one stays, since patches will build on it.
func (p pagedOffers) forget(t wire.Tenure) {
	if paged := p[t.Enclave]; paged != nil && paged.whole.Tenure == t {
		delete(p, t.Enclave)
	}
}

func byPart(a, b wire.PartOffer) int { return cmp.Compare(a.Part, b.Part) }

func patch(parts, changed []wire.PartOffer) []wire.PartOffer {
	for _, p := range changed {
		if i, found := slices.BinarySearchFunc(parts, p, byPart); found {
			parts[i] = p
		}
	}
	return parts
}
