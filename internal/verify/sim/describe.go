package sim

import (
	"fmt"
	"strings"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// kindName gives "Grant" for a *wire.Grant.
func kindName(m wire.Message) string { return strings.TrimPrefix(fmt.Sprintf("%T", m), "*wire.") }

func describe(message wire.Message) string {
	if m, ok := message.(*wire.HallSummary); ok {
		return fmt.Sprintf("%s %+v %s", m.Hall, m.Terms, describe(&m.Summary))
	}
	if m, ok := message.(*wire.Summary); ok { // without its long curve
		return fmt.Sprintf("Summary %s fence %d renewal %d urgent %t seen %d/%d holding %d stuck %d roster %d",
			m.Enclave, m.Fence.Revision, m.Renewal.Number, m.Urgent, m.Leader.Revision, m.Seen, m.Uses[0].Holding, m.Uses[0].Stuck, m.Roster)
	}
	return kindName(message) + " " + strings.TrimPrefix(fmt.Sprintf("%+v", message), "&")
}

func describeRequest(r *state.Request) string {
	words := []string{r.ID, string(r.Kind), r.Name, r.Nodes, r.To}
	if r.Spare {
		words = append(words, "spare")
	}
	if r.Min != 0 {
		words = append(words, fmt.Sprintf("min %d W", r.Min))
	}
	if r.Max != 0 {
		words = append(words, fmt.Sprintf("max %d W", r.Max))
	}
	if r.Watts != 0 {
		words = append(words, fmt.Sprintf("%d W", r.Watts))
	}
	for _, c := range r.Circuits {
		words = append(words, fmt.Sprintf("(%s %s %d W)", c.Name, c.Nodes, c.Limit))
	}
	if r.Prune {
		words = append(words, "and no other")
	}
	return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
}

// describeEntry says what an entry did, and gives the ledger after it as offer/held.
func describeEntry(s *state.State, c state.Command, result state.Result) string {
	var b strings.Builder
	fmt.Fprintf(&b, "revision %d:", s.Revision)
	switch {
	case c.Genesis != nil:
		b.WriteString(" genesis;")
	case c.Request != nil && result.Refusal != nil:
		fmt.Fprintf(&b, " %s is refused (%s);", describeRequest(c.Request), result.Refusal.Code)
	case c.Request != nil:
		fmt.Fprintf(&b, " %s;", describeRequest(c.Request))
	case c.Update != nil:
		for _, a := range c.Update.Assignments {
			fmt.Fprintf(&b, " %s goes to manager:%d;", a.Enclave, a.Manager.Manager)
		}
		for _, p := range c.Update.Progress {
			fmt.Fprintf(&b, " %+v;", p.Step)
		}
		for _, a := range c.Update.Announcements() {
			fmt.Fprintf(&b, " %s is heard at %v with a floor of %d W;", a.Node, a.Addr, a.Floor)
		}
		for _, h := range c.Update.Handovers {
			fmt.Fprintf(&b, " %s goes to another machine;", h.Node)
		}
		for _, r := range c.Update.Halls {
			fmt.Fprintf(&b, " %+v;", r)
		}
		for _, r := range c.Update.HallLoads {
			fmt.Fprintf(&b, " %s has loads of %d W, and a credit of %+v;", r.Hall, r.Counted, s.CreditOf(r.Hall))
		}
		if t := s.Tie; t != nil && c.Update.Tie != nil {
			fmt.Fprintf(&b, " base %d, credit %d, settled %t, the site knows of %+v;", t.Base.Watts, s.Credit(), t.Settled, t.Known)
		}
		if c.Update.Quiet != 0 {
			b.WriteString(" no more machines are found;")
		}
		for _, m := range c.Update.Moves {
			fmt.Fprintf(&b, " regroup %s to %s;", m.Node, m.To)
		}
	}
	fmt.Fprintf(&b, " cap %d floors %d", s.Cap, s.Floors())
	for _, e := range s.Enclaves {
		fmt.Fprintf(&b, " %s %d/%d", e.Name, e.Offer, e.Held)
	}
	for _, c := range s.Circuits[:min(len(s.Circuits), circuitNames)] {
		fmt.Fprintf(&b, "; %s %d floors %d", c.Name, c.Limit, c.Floors())
		for _, p := range c.Parts {
			fmt.Fprintf(&b, " %s#%d %d/%d", p.Enclave.Name, p.ID, p.Offer, p.Held)
		}
	}
	return b.String()
}
