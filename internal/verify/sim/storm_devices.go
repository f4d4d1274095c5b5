package sim

import "wattlease/internal/base/datasheet"

// FirstUntimedSeed and the mixed seeds after it also have redfish devices. They are kept apart because reuse often breaks on those.
const FirstUntimedSeed = 140_000_000_000

// featuresFor returns what a mixed seed draws.
func featuresFor(seed uint64) drawnFeatures {
	drawn := drawFeatures(seed, features)
	if isLoadedSeed(seed) {
		drawn = append(drawn, drawFeatures(seed, loadFeatures)...)
	}
	if isPromisedSeed(seed) {
		drawn = append(drawn, drawFeatures(seed, []feature{promiseFeature})...)
	}
	if seed >= FirstUntimedSeed {
		drawn = append(drawn, feature{name: "redfish", layout: withUsualDevice("redfish"), prepare: (*storm).allowForHolds, rng: streamOf(seed, "redfish")})
	}
	return drawn
}

// withUsualDevice gives a named device to the nodes that have no type. One with no timer keeps its setting.
func withUsualDevice(name string) func(*world, *layout) {
	device, _ := datasheet.Named(name)
	return func(_ *world, l *layout) {
		usual := l.sheets[len(l.sheets)-1]
		for i := range l.sheets {
			if l.sheets[i] == usual {
				l.sheets[i].Device = device
			}
		}
		if l.genesis.Device = device; !device.HasTimer() {
			l.genesis.Hold = datasheet.KeepSetting
		}
	}
}
