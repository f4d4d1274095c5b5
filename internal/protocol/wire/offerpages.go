package wire

import (
	"cmp"
	"slices"

	"wattlease/internal/protocol/lease"
)

// maxParts is well above what an enclave can have.
const maxParts = 1 << 18

// PagedOffers holds the parts of each enclave whose offers take several pages.
type PagedOffers map[string]*pagedOffer

// pagedOffer has each part as it last came. Pages add up across offers while no part is cut. Otherwise
// every page of one offer would have to arrive together, and loss would stop the renewals of a large enclave.
type pagedOffer struct {
	leader lease.Fence
	seq    uint64 // of the newest page
	parts  []PartOffer
	from   []uint64 // the Seq that each part came in
}

// Complete returns the whole offer once this page completes it, and otherwise nil.
func (p PagedOffers) Complete(page *Offer) *Offer {
	if int(page.Total) == len(page.Parts) {
		return page
	}
	paged, end := p[page.Enclave], int(page.First)+len(page.Parts)
	stale := paged != nil && (page.Leader.Less(paged.leader) || page.Leader == paged.leader && page.Seq < paged.seq)
	if stale || page.Total > maxParts || end > int(page.Total) {
		return nil
	}
	if paged == nil || paged.leader != page.Leader || len(paged.parts) != int(page.Total) {
		paged = &pagedOffer{leader: page.Leader, parts: make([]PartOffer, page.Total), from: make([]uint64, page.Total)}
		p[page.Enclave] = paged
	}
	paged.seq = page.Seq
	for i, part := range page.Parts {
		paged.parts[int(page.First)+i], paged.from[int(page.First)+i] = part, page.Seq
	}
	// Missing pages are filled from older offers only when the last page arrives. Filling them sooner would delay the raises in the later pages by one offer.
	oldest := page.Seq
	if end == int(page.Total) {
		oldest = cmp.Or(page.Since, page.Seq)
	}
	if slices.Min(paged.from) < oldest {
		return nil
	}
	whole := *page
	whole.Parts = paged.parts
	return &whole
}
