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
	Seconds  int  `query:"seconds" minimum:"0" maximum:"180" default:"180" doc:"How many of the last seconds to give"`
	Circuits bool `query:"circuits" doc:"Give each circuit's too"`
}) (*answer[api.Draw], error) {
	recent := s.root.Draws().Recent()
	recent = recent[max(len(recent)-in.Seconds, 0):]
	var draw api.Draw
	var now int64
	err := s.whileLeading(ctx, func(_ clock.Time, r *root.Root) {
		now = r.BillClock().Now
		if draw = overview.DescribeDraw(r.State(), recent, now); in.Circuits {
			draw.Circuits = overview.ListCircuits(r.State())
			overview.AddCircuitCatches(&draw, r.State(), now)
		}
	})
	if err == nil && in.Circuits {
		err = s.inTurn(ctx, func() error { overview.AddCircuitSeconds(draw.Circuits, recent, now); return nil })
	}
	if err != nil {
		return nil, err
	}
	return encode(draw), nil
}
