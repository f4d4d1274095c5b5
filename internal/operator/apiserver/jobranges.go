package apiserver

import (
	"context"

	"github.com/danielgtaylor/huma/v2"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

func (s *server) registerJobRanges() {
	post(s, "/v1/jobs/set", state.SetJobRange, "Give a running job a range for each node", operators, func(in *api.SetJobRange, r *state.Request) {
		r.Name, r.NewRange = in.ID, state.RangeChange{Min: (*power.Watts)(in.MinW), Max: (*power.Watts)(in.MaxW)}
	})
	registerRead(s, withSchema[api.JobCheck](s, huma.Operation{
		OperationID: "check_job", Path: "/v1/jobs/check", Summary: "What a job would get if it started now, and who would lose",
	}), jobReaders, s.checkJob)
}

func (s *server) checkJob(ctx context.Context, in *api.CheckJob) (*answer[api.JobCheck], error) {
	list, err := s.nodesOf(ctx, in.Nodes, false)
	if err != nil {
		return nil, err
	}
	return buildAnswer(ctx, s, func(d *detail) (api.JobCheck, error) {
		names, err := expand(list)
		if err != nil {
			return api.JobCheck{}, err
		}
		check, err := d.CheckJob(names, power.Watts(in.WantW), priority(in.Priority), in.ForS)
		if err != nil { // no cause may pass for the verdict that the job does not fit
			return check, problemf(api.CodeInvalid, "%v", err)
		}
		return check, nil
	})
}
