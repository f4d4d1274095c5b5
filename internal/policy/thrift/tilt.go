package thrift

const (
	mostTilt = 0.08
	// A tilt is the mean of its node's leads and of so many zeros, until each new lead counts for tiltGain.
	tiltZeros, tiltGain = 3, 0.04
	// A reading counts once the job has tellingSlack. It counts half if the draws scatter by noisy, and hungryHeed if the job is hungry.
	tellingSlack, noisy, hungryHeed = 0.006, 0.05, 0.55
	// Settings are even if they differ by no more than this beyond their tilts.
	evenWithin = 0.02
)

// lead returns how much more the node needs than the others of its job, while those need so much.
func (n *Node) lead(at float32) float32 { return n.tilt * (at - n.part(0)) }

// followTilts learns from the new readings how the job's nodes differ. A free node shows its demand, and in a hungry parallel
// job the node that waits least needs most. Nothing is learnt while all are pinned, or while uneven settings explain the waits.
func (j *job) followTilts(v *view) {
	var count, draw, slack, scatter, uneven float32
	for _, n := range j.members {
		if r := &n.reading; r.fresh {
			count, draw, slack = count+1, draw+r.draw-n.lead(r.draw), slack+r.bound-r.draw
		}
	}
	if count < 2 {
		return
	}
	draw, slack = draw/count, slack/count
	for _, n := range j.members {
		if r := &n.reading; r.fresh {
			scatter, uneven = scatter+abs(r.draw-draw-n.lead(draw))/count, uneven+abs(r.bound-draw-slack-n.lead(draw))/count
		}
	}
	heed := ramp(slack, tellingSlack/2, tellingSlack) * toward(1, hungryHeed, v.hunger()) / (1 + scatter*scatter/(noisy*noisy))
	heed *= 1 - ramp(max(uneven, (v.bound-v.lowest)/3), evenWithin, evenWithin)*ramp(v.held, 0, 0.02)
	for _, n := range j.members {
		if r := &n.reading; r.fresh && heed > 0 {
			lead := r.draw - draw
			if r.pinned {
				lead = max(lead, n.lead(draw))
			}
			n.heeded += heed
			n.tilt = toward(n.tilt, clamp(lead/(draw-n.part(0)), -mostTilt, mostTilt), heed*max(1/(n.heeded+tiltZeros), tiltGain))
		}
		n.reading.fresh = false
	}
	j.scatter = toward(j.scatter, min(scatter, 0.06), 0.3*count/float32(len(j.members)))
}
