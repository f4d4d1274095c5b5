package apiserver

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

// types returns those of this root's cluster file, and then that of the nodes which have none.
func (s *server) types() []cluster.Type {
	file := s.root.Cluster()
	return append(slices.Clone(file.Types), cluster.Type{Name: "default", Sheet: file.Sheet("")})
}

// fillType gives a request its type's figures, where it has none of its own.
func (s *server) fillType(h *api.HardwareChange) error {
	if h.Type == "" {
		return nil
	}
	for _, t := range s.types() {
		if t.Name == h.Type {
			h.MinW, h.MaxW, h.BootW = cmp.Or(h.MinW, int64(t.Min)), cmp.Or(h.MaxW, int64(t.Max)), cmp.Or(h.BootW, int64(t.Boot))
			h.Device = cmp.Or(h.Device, api.Device(datasheet.Spec(t.Device).String()))
			return nil
		}
	}
	return problemf(api.CodeInvalid, "the cluster file that the leading root started with has no type %q: %s", h.Type, s.typeAdvice())
}

// checkAlike refuses to choose a range for new nodes, unless all types and all registered nodes have the same.
func (s *server) checkAlike(ctx context.Context) error {
	alike, err := afterBarrier(ctx, s, func(r *root.Root) bool {
		usual := datasheet.Range{Min: r.State().Min, Max: r.State().Max}
		differs := func(n *state.Node) bool { return n.Sheet.Range != usual }
		return !slices.ContainsFunc(s.root.Cluster().Types, func(t cluster.Type) bool { return t.Range != usual }) &&
			!slices.ContainsFunc(r.State().Enclaves, func(e *state.Enclave) bool { return e.Sums().Mixed || len(e.Members) > 0 && differs(e.Members[0]) }) &&
			!slices.ContainsFunc(slices.Collect(r.State().OffNodes()), differs)
	})
	if err != nil || alike {
		return err
	}
	return problemf(api.CodeInvalid, "this cluster's nodes differ in range, so say what the new ones are: %s", s.typeAdvice())
}

func (s *server) typeAdvice() string {
	var types []string
	for _, t := range s.types() {
		types = append(types, fmt.Sprintf("%s (%v-%v)", t.Name, t.Min, t.Max))
	}
	return "give --min and --max, or a --type of " + api.Shorten(strings.Join(types, ", "), 400)
}
