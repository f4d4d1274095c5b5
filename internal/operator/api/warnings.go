package api

// The severities of a warning. The alert rules use the same words.
const (
	SeverityPage   = "page"   // a limit may be broken, or many nodes are held at their floors
	SeverityTicket = "ticket" // it can wait for working hours
)

// Warning is something that an operator should look at. Its code is stable.
type Warning struct {
	Code     string `json:"code"`
	Text     string `json:"text"`
	Nodes    string `json:"nodes,omitempty" doc:"The nodes that it is about, where the text may have room only for some"`
	Severity string `json:"severity" enum:"page,ticket"`
	PartOf   string `json:"part_of,omitempty" doc:"The code of an earlier warning that this one follows from, or adds detail to"`
}
