package api

// Simulated counts the nodes whose agents drive simulated devices.
type Simulated struct {
	Nodes int    `json:"nodes"`
	Names string `json:"names,omitempty" doc:"A hostlist of them, if the cluster has real nodes too. A site names their halls"`
}
