package api

// Draw is what a meter's reader needs to know of its cluster.
type Draw struct {
	Seconds []DrawnSecond `json:"seconds" doc:"What the nodes drew in the last seconds, the oldest first. A new leader has few or none"`
	Loads   []LoadTerms   `json:"loads"`

	GrossW       int64 `json:"gross_w" doc:"The lowest of the cap and the limits in effect"`
	FeedW        int64 `json:"feed_w"`
	LoweringMS   int64 `json:"lowering_ms" doc:"How long the draw may take to follow a lower ceiling"`
	ShortestTTLS int64 `json:"shortest_ttl_s" doc:"Of a load that has a fallback. Under it, a reading counts for one second"`
}

// DrawnSecond is the nodes' mean draw in one second.
type DrawnSecond struct {
	AgeMS       int64 `json:"age_ms" doc:"Since it began, so that no two clocks need agree"`
	MeasuredW   int64 `json:"measured_w"`
	UnmeasuredW int64 `json:"unmeasured_w" doc:"The most that the nodes which did not tell of it drew"`
}

// LoadTerms is a load as it was last set.
type LoadTerms struct {
	Name      string `json:"name"`
	LoadW     int64  `json:"load_w"`
	TTLS      int64  `json:"ttl_s"`
	FallbackW int64  `json:"fallback_w"`
	Revision  uint64 `json:"revision" doc:"Of its last reading"`
}

// Metered is what a reader has seen of a meter. It is shown to operators, and takes nothing off the cap.
type Metered struct {
	ByReader      bool  `json:"by_reader,omitempty" doc:"Always set in an answer"`
	IncludesNodes bool  `json:"includes_nodes,omitempty"`
	ReadingW      int64 `json:"reading_w" minimum:"0" maximum:"10000000000" doc:"The meter's last reading that was believed; 0 for none"`
	OtherW        int64 `json:"other_w" minimum:"0" maximum:"10000000000" doc:"That less the nodes' draw at the time, with no margin"`
}
