package consensus

// CommonFormat implements Log. It goes by the latest run of each replica, so one that restarts must name its format again.
func (r *Replica) CommonFormat() uint8 {
	common := r.config.Format
	for _, p := range r.peers {
		common = min(common, p.report.Format)
	}
	return common
}
