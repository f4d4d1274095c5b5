package limit

import "sync"

// Quota bounds what callers hold at once. One caller may fill half of it, and any
// may hold a little even when it is full.
type Quota struct {
	most, little int

	mu    sync.Mutex
	held  map[string]int
	total int
}

// NewQuota returns an empty quota.
func NewQuota(most, little int) *Quota {
	return &Quota{most: most, little: little, held: map[string]int{}}
}

// Hold is the part of a Quota that one call has taken. It is for one goroutine.
type Hold struct {
	quota  *Quota
	caller string
	amount int
}

// Hold returns a hold of nothing yet, which must be released.
func (q *Quota) Hold(caller string) *Hold { return &Hold{quota: q, caller: caller} }

// Grow reports whether the hold could take more. The last to take may pass the
// bounds, so that no amount is too large for an empty quota.
func (h *Hold) Grow(amount int) bool {
	q := h.quota
	q.mu.Lock()
	defer q.mu.Unlock()
	held := q.held[h.caller]
	full := held >= q.most/2 || q.total >= q.most
	if full && held+amount > q.little {
		return false
	}
	h.amount, q.held[h.caller], q.total = h.amount+amount, held+amount, q.total+amount
	return true
}

// Release gives back all that the hold has taken.
func (h *Hold) Release() {
	q := h.quota
	q.mu.Lock()
	defer q.mu.Unlock()
	q.held[h.caller] -= h.amount
	if q.held[h.caller] == 0 {
		delete(q.held, h.caller)
	}
	h.amount, q.total = 0, q.total-h.amount
}
