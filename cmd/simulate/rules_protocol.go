package main

// protocolRules are those of leases and the ledger, which hold the cap at both levels.
var protocolRules = []rule{
	{"waits are stretched for drift", "protocol/lease/lease.go", "term*105/95", "term"},
	{"an agent's wait for settling is stretched for drift", "protocol/lease/lease.go", "(settle*105 + 99) / 100", "settle"},
	{"a parent's wait for settling is stretched for drift", "protocol/lease/lease.go", "Stretch(Settling(settle)) - Stretch(0)", "settle"},
	{"a raise needs room", "protocol/ledger/ledger.go", "w = min(w, a.held+l.limit-l.held)", ""},
	{"a parent that is over its offer only lowers", "protocol/ledger/ledger.go", "if !l.Fits() {\n\t\t\treturn a.offer\n\t\t}\n\t\tw = min(w, a.held+l.limit-l.held)", "w = min(w, a.held+max(l.limit-l.held, 0))"},
	{"a new quarantine's test takes no other's reserve", "manager/quarantine.go", "target = n.lease.BesideReserves(target)", ""},
	{"an agent follows no manager of rolled-back roots", "protocol/datagram/roots.go", " && !l.lacksAChange(m.Roots)", ""},
	{"no raise takes watts that are set aside", "protocol/ledger/ledger.go", "others > 0 && w > least", "others < 0"},
	{"offers leave room for what is set aside", "protocol/ledger/stuck.go", "room := max(l.limit-l.aside, 0)", "room := l.limit"},
	{"a cut frees nothing by itself", "protocol/ledger/ledger.go", "max(offer, a.Sent())", "offer"},
	{"held is never below the offer", "protocol/ledger/ledger.go", "max(offer, a.Sent())", "a.Sent()"},
	{"an acknowledgement covers no later lease", "protocol/ledger/ledger.go", "a.steps[covered].seq <= seq &&", ""},
}
