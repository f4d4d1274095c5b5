package api

// Draw is what a meter's reader needs to know of its cluster.
type Draw struct {
	Seconds []DrawnSecond `json:"seconds" doc:"What the nodes drew in the last seconds, the oldest first. A new leader has few or none"`
	Loads   []LoadTerms   `json:"loads"`

	Circuits *CircuitDraws `json:"circuits,omitempty" doc:"If they were asked for"`
	Catches  []Catch       `json:"catches,omitempty" doc:"The last word on each meter that has read under its nodes. Those of circuits come only if circuits were asked for"`

	GrossW       int64 `json:"gross_w" doc:"The lowest of the cap and the limits in effect"`
	FeedW        int64 `json:"feed_w"`
	LoweringMS   int64 `json:"lowering_ms" doc:"How long the draw may take to follow a lower ceiling"`
	SettleMS     int64 `json:"settle_ms" doc:"The part of that which is the longest settle"`
	SensorMS     int64 `json:"sensor_ms" doc:"The longest sample or window of any node's sensor, over which the seconds are blurred"`
	UnseenW      int64 `json:"unseen_w" doc:"The most by which one node's sensor can be off, if its window leaves out a part of each sample"`
	MisdatedMS   int64 `json:"misdated_ms" doc:"By how much their ages may be wrong"`
	ShortestTTLS int64 `json:"shortest_ttl_s" doc:"Of a load that has a fallback. Under it, a reading counts for one second"`
	TakesLosses  bool  `json:"takes_losses,omitempty" doc:"A load may have losses and catches, and a line dead. Roots of 0.6.0 refuse those"`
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
	Troubled  int    `json:"troubled,omitempty" doc:"The lines of its table that are doubted or have lost a feed"`
}

// Metered is what a reader has seen of a meter. It is shown to operators, and only its losses take anything off the cap.
type Metered struct {
	ByReader      bool  `json:"by_reader,omitempty" doc:"Always set in an answer"`
	IncludesNodes bool  `json:"includes_nodes,omitempty"`
	ReadingW      int64 `json:"reading_w" minimum:"0" maximum:"10000000000" doc:"The meter's last reading that was believed. There is none if stands_ms is 0 too"`
	OtherW        int64 `json:"other_w" minimum:"0" maximum:"10000000000" doc:"That less the nodes' draw at the time, with no margin"`

	PeakW    int64 `json:"peak_w,omitempty" minimum:"0" maximum:"10000000000" doc:"The highest of its last few readings. This and the next two are for the record of the feed"`
	AgeMS    int64 `json:"age_ms,omitempty" minimum:"0" maximum:"600000" doc:"Since the reading's time ended"`
	StandsMS int64 `json:"stands_ms,omitempty" minimum:"0" maximum:"600000" doc:"For how much of the time since the reading before it may stand"`

	Losses Losses `json:"losses,omitzero" required:"false"`
}

// HasReading is true of a steady meter that reads 0 W too.
func (m *Metered) HasReading() bool { return m.ReadingW != 0 || m.StandsMS != 0 }

// Losses has the roots raise a load along with its limit, by what the nodes' supplies then lose.
type Losses struct {
	PPM          int64 `json:"ppm" minimum:"0" maximum:"1000000" doc:"The millionths by which the meter sees more than the nodes' sensors"`
	ForW         int64 `json:"for_w" minimum:"0" maximum:"10000000000" doc:"The limit whose losses load_w has"`
	FallbackForW int64 `json:"fallback_for_w" minimum:"0" maximum:"10000000000" doc:"The limit whose losses fallback_w has"`
}

// Catch says that a meter has read under its own nodes, or is mended since.
type Catch struct {
	Load     string `json:"load,omitempty" doc:"Set in an answer"`
	Circuit  string `json:"circuit,omitempty" maxLength:"63" doc:"If the load is a table"`
	Source   uint32 `json:"source,omitempty" doc:"The same under any name of the meter"`
	MeterW   int64  `json:"meter_w,omitempty" minimum:"0" maximum:"10000000000" doc:"What it read"`
	NodesW   int64  `json:"nodes_w,omitempty" minimum:"0" maximum:"10000000000" doc:"What its nodes drew then"`
	OtherW   int64  `json:"other_w,omitempty" minimum:"0" maximum:"10000000000" doc:"What it had shown of the other loads until then"`
	Mended   bool   `json:"mended,omitempty"`
	AgeMS    int64  `json:"age_ms,omitempty" doc:"Since it was caught, or found mended"`
	Revision uint64 `json:"revision,omitempty" doc:"That saved it. A meter is mended only by a call that names the revision of its catch"`
}

// CircuitTable is what meters take off circuits' limits.
type CircuitTable struct {
	Lines []CircuitLoad `json:"lines" maxItems:"10000" doc:"In the byte order of their circuits' names"`
	After uint64        `json:"after,omitempty" doc:"The load's revision, if lines has only those that have changed since. Without it, lines replaces the table"`
}

// CircuitLoad is one line of a CircuitTable.
type CircuitLoad struct {
	Circuit   string `json:"circuit" minLength:"1" maxLength:"63"`
	LoadW     int64  `json:"load_w,omitempty" minimum:"0" doc:"Is taken off its limits"`
	FallbackW int64  `json:"fallback_w,omitempty" minimum:"0" doc:"Is taken off them once the load's TTL is over, if it is more"`
	OtherW    int64  `json:"other_w,omitempty" minimum:"0" doc:"load_w with no margin, which a limit's proof counts"`
	Doubted   bool   `json:"doubted,omitempty" doc:"Its meter is not believed, which status then says"`
	AloneW    int64  `json:"alone_w,omitempty" minimum:"0" doc:"Its limit while a feed is lost, and once the TTL is over"`
	Lost      bool   `json:"lost,omitempty" doc:"A feed is lost"`
	Dead      bool   `json:"dead,omitempty" doc:"That was read, and is no failure to read it. Other readers then wait for the feed too"`

	Losses Losses `json:"losses,omitzero" required:"false"`
}

// CircuitDraws has an item in each list for each circuit, in the byte order of their names.
type CircuitDraws struct {
	Names   []string        `json:"names"`
	LimitW  []int64         `json:"limit_w"`
	FloorsW []int64         `json:"floors_w"`
	Seconds []CircuitSecond `json:"seconds" doc:"The oldest first, and at most 10"`
	Dead    []string        `json:"dead,omitempty" doc:"Those for which a table says so"`
}

// CircuitSecond is as a DrawnSecond, for each circuit.
type CircuitSecond struct {
	AgeMS       int64   `json:"age_ms"`
	MeasuredW   []int64 `json:"measured_w" doc:"-1 for a circuit that was added since"`
	UnmeasuredW []int64 `json:"unmeasured_w"`
}

// AtMeter is what the meter of the whole feed read in some time.
type AtMeter struct {
	MeanW   int64   `json:"mean_w" doc:"While it was read"`
	PeakW   int64   `json:"peak_w" doc:"The highest reading"`
	UnreadS float64 `json:"unread_s" doc:"Time with no reading that was believed"`
}

// Quarter is one quarter of an hour at the meter, or the part of it that has passed.
type Quarter struct {
	Period
	AtMeter
}
