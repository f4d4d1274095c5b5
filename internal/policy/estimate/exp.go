package estimate
import ("os";"strconv")
func ex(s string, d float32) float32 { if v, err := strconv.ParseFloat(os.Getenv(s), 32); err == nil { return float32(v) }; return d }
var xStep, xGrow, xEvery, xPin, xKeep, xUse, xShort, xSkip, xNoise = ex("STEP", .02), ex("GROW", 3), ex("EVERY", 8), ex("PIN", .02), ex("KEEP", 0), ex("USE", .5), ex("SHORT", 1), ex("SKIP", 0), ex("NOISE", 0)
var xZero, xGap = ex("ZERO", 1), ex("GAP", .04)
var xLong, xStill = ex("LONG", 1), ex("STILL", .025)
