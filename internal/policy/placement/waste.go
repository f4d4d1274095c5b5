package placement

import "time"

const (
	// Surveys begin pacePerPing apart for each ping that was lately wasted, within these bounds. The
	// upper one is how long an enclave whose manager turns deaf may then wait for its survey.
	minSurveyPace, maxSurveyPace = reviewGap / 8, 200 * time.Millisecond
	pacePerPing                  = 5 * time.Microsecond
	// wasteMemory is how long "lately" is. A shorter one lets surveys come in waves.
	wasteMemory = time.Second
)

// waste counts the pings of recent surveys that moved nothing. On an overloaded machine every enclave has unserved
// nodes and no manager would do better, so each survey only adds to the load. Surveys that help slow no others.
type waste int

func (w *waste) fade(elapsed time.Duration) {
	*w = waste(int64(*w) * int64(max(wasteMemory-elapsed, 0)) / int64(wasteMemory))
}

func (w waste) pace() time.Duration {
	return min(max(time.Duration(w)*pacePerPing, minSurveyPace), maxSurveyPace)
}
