package sim

import (
	"time"

	"wattlease/internal/root/joblog"
	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/scenario"
)

// lastTallies is how long after its end a job is sure to have its record.
const lastTallies = 11 * time.Second

// Bill is the roots' record of a job, beside what it truly got.
type Bill struct {
	joblog.Record
	Truth audit.JobScore
}

// Bills plays a scenario, and then goes on until all its announced jobs have their records.
func Bills(s scenario.Scenario) ([]Bill, error) {
	s.Duration += lastTallies
	return newPlayback(&s, 1, nil).bills()
}

func (p *playback) bills() (bills []Bill, _ error) {
	played, _, err := p.play()
	if err != nil {
		return nil, err
	}
	analysis, err := audit.Score(played)
	if err != nil {
		return nil, err
	}
	records := map[string]joblog.Record{}
	for key, r := range p.bestRecords() {
		records[key.ID] = r
	}
	for _, truth := range analysis.Jobs {
		if r, found := records[truth.ID]; found {
			bills = append(bills, Bill{r, truth})
		}
	}
	return bills, nil
}
