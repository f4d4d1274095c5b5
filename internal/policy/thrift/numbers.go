package thrift

func toward(x, to, part float32) float32 { return x + float32(part*(to-x)) }
func clamp(x, low, high float32) float32 { return min(max(x, low), high) }
func abs(x float32) float32              { return max(x, -x) }

// ramp goes from 0 to 1 as x goes from some number to so much more.
func ramp(x, from, width float32) float32 { return clamp((x-from)/width, 0, 1) }

func is(b bool) float32 {
	if b {
		return 1
	}
	return 0
}
