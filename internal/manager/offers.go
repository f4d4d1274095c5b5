package manager

import (
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// pagedOffers holds each enclave's newest offer while some of its pages are missing.
type pagedOffers map[string]*pagedOffer

type pagedOffer struct {
	leader lease.Fence
	parts  pages[wire.PartOffer]
}

// complete returns the whole offer once this page completes it, and otherwise nil.
func (p pagedOffers) complete(page *wire.Offer) *wire.Offer {
	if int(page.Total) == len(page.Parts) {
		return page
	}
	paged := p[page.Enclave]
	if paged == nil || paged.leader.Less(page.Leader) {
		paged = &pagedOffer{leader: page.Leader}
		p[page.Enclave] = paged
	}
	place := wire.Page{Version: page.Seq, First: page.First, Total: page.Total}
	if paged.leader != page.Leader {
		return nil
	}
	complete := paged.parts.add(place, page.Parts, 0)
	if !complete {
		return nil
	}
	delete(p, page.Enclave)
	whole := *page
	whole.Parts = paged.parts.items
	return &whole
}
