package apiserver

import (
	"context"

	"github.com/danielgtaylor/huma/v2"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

func (s *server) registerJobRanges() {
	post(s, "/v1/jobs/set", state.SetJobRange, "Give a running job a range for each node", func(in *api.SetJobRange, r *state.Request) {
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
	var check api.JobCheck
	var off []string
	err = s.withDetail(ctx, func(d *detail) error {
		names, err := expand(list)
		if err != nil {
			return err
		}
		check, err = d.CheckJob(names, power.Watts(in.WantW), priority(in.Priority), in.ForS)
		if err != nil { // no cause may pass for the verdict that the job does not fit
			return problemf(api.CodeInvalid, "%v", err)
		}
		off = d.OffAmong(names)
		return nil
	})
	if err == nil && len(off) > 0 {
		check.Refused, err = s.whyNotOn(ctx, off)
		if check.Refused != "" {
			check.Fits, check.PowerShort = false, true
		}
	}
	if err != nil {
		return nil, err
	}
	return encode(check), nil
}

// whyNotOn returns the refusal that switching those nodes on would get, or nothing.
func (s *server) whyNotOn(ctx context.Context, off []string) (string, error) {
	on := state.Request{Kind: state.NodesOn, Nodes: hostlist.Compress(off)}
	now, err := s.check(ctx, &queued{Request: on, work: changeWork + s.weigh(on.Kind, len(off)), queue: s.laneOf(jobReaders).queue})
	if now.refusal == nil {
		return "", err
	}
	return now.refusal.Message, nil
}
