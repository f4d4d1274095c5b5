package apiserver

import (
	"context"

	"wattlease/internal/base/clock"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root"
)

var drawReaders = &access{roles: append([]string{api.RoleMeter}, readerRoles...), perSecond: 100, burst: 200}

func (s *server) draw(ctx context.Context, in *struct {
	Seconds int `query:"seconds" minimum:"0" maximum:"180" default:"180" doc:"How many of the last seconds to give"`
}) (*answer[api.Draw], error) {
	recent := s.root.Draws().Recent()
	var draw api.Draw
	err := s.whileLeading(ctx, func(_ clock.Time, r *root.Root) {
		draw = overview.DescribeDraw(r.State(), recent[max(len(recent)-in.Seconds, 0):], r.BillClock().Now)
	})
	return encode(draw), err
}
