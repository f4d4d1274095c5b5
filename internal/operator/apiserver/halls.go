package apiserver

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

func (s *server) registerHalls() {
	base := func(in *api.SetBase, r *state.Request) { r.Name, r.Watts = in.Name, power.Watts(in.BaseW) }
	post(s, "/v1/halls/add", state.AddHall, "At a site: reserve a base for a new hall", base)
	post(s, "/v1/halls/base", state.SetBase, "At a site: change a hall's base", base)
	post(s, "/v1/halls/minimum", state.SetMinimum, "At a site: change what a hall gets first, and others may use meanwhile", func(in *api.SetMinimum, r *state.Request) {
		r.Name, r.Watts = in.Name, power.Watts(in.MinimumW)
	})
	post(s, "/v1/halls/remove", state.RemoveHall, "At a site: free the base of a hall that has left", func(in *api.RemoveHall, r *state.Request) {
		r.Name, r.Force, r.NoLoan = in.Name, in.Force, in.NoLoan
	})
	get(s, "ticket", "At a site: the secret with which a cluster joins as a hall", admins, s.ticket)
	post(s, "/v1/site/join", state.JoinSite, "Become a hall of a site", func(in *api.JoinSite, r *state.Request) {
		t := &in.Ticket
		r.Ticket = &state.Ticket{HallID: wire.HallID{Hall: t.Hall, Serial: t.Serial}, Roots: t.Roots, UsedBy: t.UsedBy, Reserved: power.Watts(t.BaseW)}
		r.Ticket.Key, r.Ticket.Digest = s.wrapSiteKey(t.Hall, t.Serial, t.Key)
		if t.Spare != nil {
			key, digest := s.wrapSiteKey(t.Hall, t.Spare.Serial, t.Spare.Key)
			r.Ticket.Spare = state.SpareKey{Serial: t.Spare.Serial, Key: key, Digest: digest}
		}
	})
	post(s, "/v1/site/leave", state.LeaveSite, "Leave the site, with the base as the cap", func(in *api.LeaveSite, r *state.Request) {
		r.Force = in.Force
	})
}

// wrapSiteKey returns one of a ticket's keys as the log keeps it.
func (s *server) wrapSiteKey(hall string, serial uint64, text string) (wrapped [32]byte, digest uint32) {
	var key seal.Key
	_, _ = hex.Decode(key[:], []byte(text[:min(len(text), 2*len(key))])) // the schema has checked it, unless the call is denied
	sum := sha256.Sum256(key[:])
	return s.root.WrapSiteKey(wire.HallID{Hall: hall, Serial: serial}, key), binary.BigEndian.Uint32(sum[:])
}

func (s *server) siteKey(hall string, serial uint64) string {
	key := s.root.NodeKey(hall, serial).Key
	return hex.EncodeToString(key[:])
}

func (s *server) ticket(ctx context.Context, in *struct {
	Hall string `query:"hall" required:"true" maxLength:"256"`
}) (*answer[api.Ticket], error) {
	if _, err := s.confirmed.fresh(ctx); err != nil {
		return nil, err
	}
	ticket := api.Ticket{Hall: in.Hall}
	for _, member := range s.root.Replicas().Replicas {
		ticket.Roots = append(ticket.Roots, s.root.Find(member.ID).Address)
	}
	var spare uint64
	err := s.root.Do(ctx, func(_ clock.Time, r *root.Root) {
		if e := r.State().Enclave(in.Hall); e != nil && e.Hall != nil {
			ticket.Serial, ticket.UsedBy, ticket.BaseW = e.Hall.Serial, e.Manager.Manager, int64(e.Hall.Base)
			spare = r.State().SpareSerial(e)
		}
	})
	if err == nil && ticket.Serial == 0 {
		err = problemf(api.CodeNotFound, "there is no hall %.80q here; `wattlease hall add` makes one at a site", in.Hall)
	}
	if ticket.Key = s.siteKey(ticket.Hall, ticket.Serial); spare != 0 {
		ticket.Spare = &api.SpareKey{Serial: spare, Key: s.siteKey(ticket.Hall, spare)}
	}
	return encode(ticket), err
}

// refuseAtSite refuses the reads to which a site would answer that there is nothing, though its halls have plenty.
func (s *server) refuseAtSite(path string) *api.Problem {
	ofNodes := []string{"/v1/nodes", "/v1/nodes/table", "/v1/why", "/v1/enclaves", "/v1/floors", "/v1/readings", "/v1/jobs", "/v1/jobs/check", "/v1/job", "/v1/runs", "/v1/usage"}
	if s.root.Cluster().IsSite && slices.Contains(ofNodes, path) {
		return problemf(api.CodeInvalid, state.AskAHall)
	}
	return nil
}

func collectHalls(out emitter, s api.Status) {
	for _, h := range s.Halls {
		label := []string{"hall", h.Name}
		flag(out, "hall_borrowing", "Whether a hall and the site hear each other.", h.State == api.HallBorrowing, label...)
		gauge(out, "hall_base_watts", "What a hall is sure of.", h.BaseW, label...)
		gauge(out, "hall_loan_watts", "What a hall is offered above its base.", h.LoanW, label...)
		gauge(out, "hall_held_watts", "The most that a hall may have above its base.", h.HeldW, label...)
		gauge(out, "hall_draw_watts", "A hall's draw, or the most that it may draw while it is silent.", h.DrawW, label...)
		gauge(out, "hall_want_watts", "Sum of the estimated wants of a hall's nodes.", h.WantW, label...)
	}
	if site := s.Site; site != nil {
		flag(out, "site_borrowing", "Whether this hall hears its site, and may borrow.", site.State == api.HallBorrowing)
		flag(out, "site_binds", "Whether the base and the loan leave less than this hall's own ceiling.", site.Binds)
		gauge(out, "site_base_watts", "What this hall is sure of.", site.BaseW)
		gauge(out, "site_loan_watts", "What this hall has borrowed above its base.", site.LoanW)
	}
}
