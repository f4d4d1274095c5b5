package main

// offerRules let the leader look only at the lines that change, and take any target from its policy.
var offerRules = []rule{
	{"a resting part counts as renewed", "root/offers/line.go", "n.account.Send(e.tenure.offer.Seq, n.sent.Headroom, e.expiry)", ""},
	{"a part rests only once its manager has seen its last change", "root/offers/line.go", "n.changed <= n.enclave.tenure.seen", "true"},
	{"a patch has every change since its base", "root/offers/enclave.go", "n.changed > base", "n.changed == b.seq"},
	{"new parts come in a whole offer", "root/offers/enclave.go", "e.lines, e.tenure.base = e.lines[:1], e.books.seq+1", "e.lines = e.lines[:1]"},
	{"an older manager gets no patches", "root/offers/enclave.go", "t.patches && ", ""},
	{"a patch builds on no older offer", "manager/offers.go", " || page.Seq <= paged.whole.Seq", ""},
	{"a patch builds on no earlier leader's offer", "manager/offers.go", "paged.leader != page.Leader || ", ""},
	{"a patch needs its base", "manager/offers.go", "whole.Seq >= page.Base", "true"},
	{"no target is negative", "root/offers/line.go", "max(target, 0)", "target"},
	{"targets are scaled to fit", "root/offers/books.go", "n.limit.fitTargets()", ""},
}
